package io.epochstore.grpc;

import io.epochstore.core.Limits;
import io.epochstore.core.admission.MemoryAccount;
import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.core.admission.Priority;

/** What one call holds of its loop's budget. It is released when the transport and all work of the call have ended. */
final class CallMemory {
    /** Covers the objects of an HTTP/2 stream and its call. */
    private static final int CALL_BYTES = 4 << 10;

    /** Memory that the client fills, and for which it therefore cannot wait. */
    private final MemoryAccount inputAccount;

    private final MemoryAccount workAccount;
    private long messageBytes;
    private int referenceCount = 1;

    CallMemory(MemoryBudget budget) {
        inputAccount = budget.openAccount(Priority.INTERACTIVE);
        workAccount = budget.openAccount(Priority.INTERACTIVE);
        inputAccount.charge(CALL_BYTES);
    }

    /** Counts bytes of a request message that have arrived, and returns whether they are within the call's share. */
    boolean addMessageBytes(long byteCount) {
        messageBytes += byteCount;
        boolean isWithinShare = inputAccount.tryReserve(byteCount);
        if (!isWithinShare) {
            inputAccount.charge(byteCount);
        }
        return isWithinShare;
    }

    void releaseMessages() {
        long byteCount = messageBytes;
        messageBytes = 0;
        inputAccount.release(byteCount);
    }

    boolean tryReserveInput(long byteCount) {
        return inputAccount.tryReserve(byteCount);
    }

    MemoryAccount.Waiter reserveWork(long byteCount, Runnable onReserved) {
        if (workAccount.getUsedBytes() + byteCount > Limits.MAX_INLINE_BYTES) {
            workAccount.setPriority(Priority.BULK);
        }
        return workAccount.reserve(byteCount, onReserved);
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
}
