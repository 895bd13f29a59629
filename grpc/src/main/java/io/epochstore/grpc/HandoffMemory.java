package io.epochstore.grpc;

import io.epochstore.core.admission.MemoryAccount;
import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.core.admission.Priority;
import io.epochstore.core.runtime.EventLoop;

/**
 * The input of one moved call that waits in the task queue of the call's loop. That loop has a low priority and can charge the input only
 * when it runs, and a reset frees the stream at once. So the connection's budget holds it until then. Confined to the connection's loop.
 */
final class HandoffMemory {
    /** Covers a message's array header, its task and its entry in the queue. */
    static final int TASK_BYTES = 96;

    /** Less stays charged until the stream closes, which saves large messages a round trip between the loops. */
    private static final int MIN_RELEASED_BYTES = 8 << 10;

    private final MemoryAccount account;
    private final EventLoop connectionLoop;
    private final EventLoop callLoop;
    private boolean isReleasePending;
    private boolean isClosed;

    HandoffMemory(MemoryBudget budget, EventLoop connectionLoop, EventLoop callLoop) {
        account = budget.openAccount(Priority.BULK);
        this.connectionLoop = connectionLoop;
        this.callLoop = callLoop;
    }

    /** Charges a task that is about to be queued, or throws {@link io.grpc.StatusRuntimeException}. */
    void reserveBytes(long byteCount) {
        if (!account.tryReserve(byteCount)) {
            throw CallAdmission.OUT_OF_MEMORY.asRuntimeException();
        }
    }

    /** Releases all memory once the call's loop has run the tasks so far. */
    void close() {
        isClosed = true;
        scheduleRelease();
    }

    /** Called only when each charged task is in the queue. */
    void scheduleRelease() {
        long byteCount = account.getUsedBytes();
        if (!isReleasePending && byteCount >= (isClosed ? 1 : MIN_RELEASED_BYTES)) {
            isReleasePending = true;
            callLoop.execute(() -> connectionLoop.execute(() -> {
                isReleasePending = false;
                account.release(byteCount);
                scheduleRelease();
            }));
        }
    }
}
