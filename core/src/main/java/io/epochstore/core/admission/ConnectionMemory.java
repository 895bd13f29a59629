package io.epochstore.core.admission;

import io.epochstore.core.Limits;
import java.util.concurrent.TimeUnit;

/** The accounts of one RPC connection, and the watch on memory whose release depends on the client's speed. */
final class ConnectionMemory {
    /** The largest request or response that is not a transfer: an inline blob with its headers. */
    static final int MAX_SMALL_BYTES = Limits.MAX_INLINE_BYTES + (4 << 10);

    private static final long MAX_UNSENT_BYTES = 16 << 20;

    /** A client is slow if it needs this long for a frame, or for {@link Limits#CHUNK_BYTES} of its responses. */
    private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long OVERCOMMITTED_STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long CONTENDED_STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    final MemoryAccount controlAccount;
    final MemoryAccount queryAccount;
    final MemoryAccount writeAccount;
    final MemoryAccount transferAccount;

    private final MemoryBudget budget;
    private long unsentBytes;

    /** The part of {@link #unsentBytes} that is charged to {@link #transferAccount}, not to {@link #queryAccount}. */
    private long unsentTransferBytes;

    private long sentBytesSinceProgress;

    /** Whether a check has found the server waiting for the client, which has made no progress since. */
    private boolean isAwaitingClient;

    private long awaitingSinceNanos;
    private boolean isSlow;

    ConnectionMemory(MemoryBudget budget) {
        this.budget = budget;
        controlAccount = budget.openAccount(Priority.INTERACTIVE);
        queryAccount = budget.openAccount(Priority.INTERACTIVE);
        writeAccount = budget.openAccount(Priority.INTERACTIVE);
        transferAccount = budget.openAccount(Priority.BULK);
    }

    MemoryAccount selectAccount(RequestClass requestClass, int byteCount) {
        return switch (requestClass) {
            case CONTROL -> controlAccount;
            case QUERY -> queryAccount;
            case WRITE, COPY -> byteCount > MAX_SMALL_BYTES ? transferAccount : writeAccount;
            case TRANSFER -> byteCount > MAX_SMALL_BYTES ? transferAccount : queryAccount;
        };
    }

    void chargeResponse(long byteCount) {
        unsentBytes += byteCount;
        if (byteCount > MAX_SMALL_BYTES) {
            unsentTransferBytes += byteCount;
            transferAccount.charge(byteCount);
        } else {
            queryAccount.charge(byteCount);
        }
    }

    void releaseSentBytes(long byteCount) {
        long transferBytes = Math.min(byteCount, unsentTransferBytes);
        unsentBytes -= byteCount;
        unsentTransferBytes -= transferBytes;
        sentBytesSinceProgress += byteCount;
        if (unsentBytes == 0 || sentBytesSinceProgress >= Limits.CHUNK_BYTES) {
            recordProgress(sentBytesSinceProgress);
        }
        transferAccount.release(transferBytes);
        queryAccount.release(byteCount - transferBytes);
    }

    /** At half of the account's share, so that unread responses pause a connection before its requests are refused. */
    boolean isOutputFull() {
        return unsentBytes > 0
                && unsentBytes >= Math.min(MAX_UNSENT_BYTES, budget.getFreeBytes(Priority.INTERACTIVE) / 4);
    }

    /** Records that the client has sent or read {@code byteCount}. A large transfer that no check saw ends its demotion. */
    void recordProgress(long byteCount) {
        if (isSlow && !isAwaitingClient && byteCount > MAX_SMALL_BYTES) {
            isSlow = false;
            transferAccount.setPriority(Priority.BULK);
        }
        isAwaitingClient = false;
        sentBytesSinceProgress = 0;
    }

    /** Demotes a slow client, and returns whether it has stalled with memory that others need. */
    boolean checkStall(boolean isReceivingFrame, long nowNanos) {
        if (!isAwaitingClient) {
            awaitingSinceNanos = nowNanos;
        }
        isAwaitingClient = isReceivingFrame || unsentBytes > 0;
        long waitNanos = isAwaitingClient ? nowNanos - awaitingSinceNanos : 0;
        if (waitNanos >= SLOW_NANOS) {
            isSlow = true;
            transferAccount.setPriority(Priority.SLOW);
        }
        return (waitNanos >= OVERCOMMITTED_STALL_TIMEOUT_NANOS && budget.isOvercommitted())
                || (waitNanos >= CONTENDED_STALL_TIMEOUT_NANOS && budget.hasWaiters());
    }
}
