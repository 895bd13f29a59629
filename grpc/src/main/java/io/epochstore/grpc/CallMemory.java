package io.epochstore.grpc;

import io.epochstore.core.Limits;
import io.epochstore.core.admission.MemoryAccount;
import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.core.admission.Priority;

/** What one call holds of its loop's budget. It is released when the transport and all work of the call have ended. */
final class CallMemory {
    /** Covers the objects of an HTTP/2 stream and its call. */
    static final int CALL_BYTES = 2 << 10;

    /** Memory that the client fills, and for which it therefore cannot wait. */
    private final MemoryAccount inputAccount;

    private final MemoryAccount workAccount;
    private final boolean sharesSmallRequestLoop;
    private long inputBytes;
    private long messageBytes;
    private long unwrittenBytes;
    private int referenceCount = 1;

    /** On a loop that {@code sharesSmallRequestLoop}, large input leaves a part of the budget to small requests. */
    CallMemory(MemoryBudget budget, boolean sharesSmallRequestLoop) {
        this.sharesSmallRequestLoop = sharesSmallRequestLoop;
        inputAccount = budget.openAccount(Priority.INTERACTIVE);
        workAccount = budget.openAccount(Priority.INTERACTIVE);
        inputAccount.charge(CALL_BYTES);
    }

    /** Counts {@link CallInput#getMemoryBytes}, and returns whether it is within the call's share. */
    boolean setInputBytes(long byteCount) {
        inputBytes = byteCount;
        return updateInputAccount();
    }

    /** Counts a delivered message, whose memory has been part of the input. */
    void deliverMessage(int byteCount, long remainingInputBytes) {
        inputBytes = remainingInputBytes;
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

    /** Counts an encoded response, unless the call has reserved memory for its responses. */
    void addResponse(int byteCount) {
        if (workAccount.getUsedBytes() == 0) {
            unwrittenBytes += byteCount;
            updateInputAccount();
        }
    }

    void releaseResponses() {
        unwrittenBytes = 0;
        updateInputAccount();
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
        if (sharesSmallRequestLoop && inputBytes > Limits.MAX_INLINE_BYTES) {
            inputAccount.setPriority(Priority.BULK);
        }
        long addedBytes = CALL_BYTES + inputBytes + messageBytes + unwrittenBytes - inputAccount.getUsedBytes();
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
