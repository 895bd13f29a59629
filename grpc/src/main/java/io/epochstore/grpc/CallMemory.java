package io.epochstore.grpc;

import io.epochstore.core.Limits;
import io.epochstore.core.admission.MemoryAccount;
import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.core.admission.Priority;
import java.util.ArrayDeque;
import java.util.Deque;

/** What one call holds of its loop's budget. It is released when the transport and all work of the call have ended. */
final class CallMemory {
    /** Covers the objects of an HTTP/2 stream and its call. */
    private static final int CALL_BYTES = 4 << 10;

    /** A message's compression flag and length. */
    private static final int MESSAGE_PREFIX_BYTES = 5;

    private record Frame(long endOffset, int memoryBytes) {}

    /** Memory that the client fills, and for which it therefore cannot wait. */
    private final MemoryAccount inputAccount;

    private final MemoryAccount workAccount;
    private final Deque<Frame> frames = new ArrayDeque<>(2);
    private long receivedOffset;
    private long deliveredOffset;
    private long headerBytes;
    private long frameBytes;
    private long windowBytes;
    private long messageBytes;
    private int referenceCount = 1;

    CallMemory(MemoryBudget budget) {
        inputAccount = budget.openAccount(Priority.INTERACTIVE);
        workAccount = budget.openAccount(Priority.INTERACTIVE);
        inputAccount.charge(CALL_BYTES);
    }

    void addHeaderBytes(int byteCount) {
        headerBytes += byteCount;
        updateInputAccount();
    }

    /** Counts a frame that the transport holds until its data is delivered, and returns whether it is within the call's share. */
    boolean addFrame(int dataBytes, int memoryBytes) {
        receivedOffset += dataBytes;
        frames.addLast(new Frame(receivedOffset, memoryBytes));
        frameBytes += memoryBytes;
        return updateInputAccount();
    }

    /** Counts a message instead of the frames that it has used up. */
    void deliverMessage(int byteCount) {
        deliveredOffset += MESSAGE_PREFIX_BYTES + byteCount;
        while (!frames.isEmpty() && frames.getFirst().endOffset() <= deliveredOffset) {
            frameBytes -= frames.removeFirst().memoryBytes();
        }
        addMessageBytes(byteCount);
    }

    /** Counts memory of a delivered message, and returns whether it is within the call's share. */
    boolean addMessageBytes(long byteCount) {
        messageBytes += byteCount;
        return updateInputAccount();
    }

    void releaseMessages() {
        messageBytes = 0;
        updateInputAccount();
    }

    /** Reserves {@code byteCount} for frames that have yet to arrive, and returns whether that is within the call's share. */
    boolean tryReserveInput(long byteCount) {
        windowBytes = byteCount;
        return updateInputAccount();
    }

    MemoryAccount.Waiter reserveWork(long byteCount, Runnable onReserved) {
        return selectWorkAccount(byteCount).reserve(byteCount, onReserved);
    }

    boolean tryReserveWork(long byteCount) {
        return selectWorkAccount(byteCount).tryReserve(byteCount);
    }

    boolean holdsBulkMemory() {
        return workAccount.getUsedBytes() > Limits.MAX_INLINE_BYTES;
    }

    void releaseWork(long byteCount) {
        workAccount.release(byteCount);
    }

    void retain() {
        referenceCount++;
    }

    void release() {
        if (--referenceCount == 0) {
            workAccount.close();
            inputAccount.close();
        }
    }

    private MemoryAccount selectWorkAccount(long addedBytes) {
        if (workAccount.getUsedBytes() + addedBytes > Limits.MAX_INLINE_BYTES) {
            workAccount.setPriority(Priority.BULK);
        }
        return workAccount;
    }

    private boolean updateInputAccount() {
        long addedBytes = CALL_BYTES
                + headerBytes
                + Math.max(windowBytes, frameBytes)
                + messageBytes
                - inputAccount.getUsedBytes();
        if (addedBytes <= 0) {
            inputAccount.release(-addedBytes);
            return true;
        }
        boolean isWithinShare = inputAccount.tryReserve(addedBytes);
        if (!isWithinShare) {
            inputAccount.charge(addedBytes);
        }
        return isWithinShare;
    }
}
