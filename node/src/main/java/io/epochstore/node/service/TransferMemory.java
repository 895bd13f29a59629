package io.epochstore.node.service;

import io.epochstore.client.Failed;
import io.epochstore.core.admission.MemoryAccount;
import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.core.admission.Priority;
import io.epochstore.core.message.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one large transfer. It always has {@link #BASE_BYTES}, with which it can proceed one block at a time. More
 * only makes it faster, so it takes that if it is free and never waits for it.
 */
public final class TransferMemory {
    static final int BLOCK_BYTES = 64 << 10;

    /** An upload fills one block while it spools another. A download holds one, and TLS holds a copy of it. */
    public static final int BASE_BYTES = 2 * BLOCK_BYTES;

    /** Covers the objects of an upload. */
    private static final int SINGLE_BLOCK_OVERHEAD_BYTES = 2 << 10;

    private static final long MAX_UPLOAD_BYTES = 32 << 20;

    private final MemoryBudget budget;
    private final long capacityBytes;
    private final MemoryAccount baseAccount;
    private final MemoryAccount extraAccount;

    /** {@code basePriority} is {@link Priority#BULK} on a loop whose small requests must keep their part of the budget. */
    TransferMemory(MemoryBudget budget, long capacityBytes, Priority basePriority) {
        this.budget = budget;
        this.capacityBytes = capacityBytes;
        baseAccount = budget.openAccount(basePriority);
        extraAccount = budget.openAccount(Priority.BULK);
    }

    /** Reserves the base, or returns why the transfer cannot start. */
    @Nullable
    Failed reserveBase() {
        return reserveBase(budget, baseAccount, BASE_BYTES);
    }

    /** As {@link #reserveBase()}, for an upload that is never spooled and has one block of {@code byteCount}. */
    @Nullable
    Failed reserveSingleBlock(int byteCount) {
        return reserveBase(budget, baseAccount, SINGLE_BLOCK_OVERHEAD_BYTES + byteCount);
    }

    /** As {@link #reserveBase()}, for a transfer that needs {@code byteCount} in an interactive {@code account} and never more. */
    public static @Nullable Failed reserveBase(MemoryBudget budget, MemoryAccount account, int byteCount) {
        return !budget.isOvercommitted() && account.tryReserve(byteCount)
                ? null
                : new Failed(ErrorCode.OVERLOADED, "this node has too many large transfers in progress; retry");
    }

    /** Returns the most content that one upload keeps in memory. A larger one is spooled. */
    long getMaxUploadBytes() {
        return Math.min(capacityBytes / 6, MAX_UPLOAD_BYTES);
    }

    /** Whether memory may go to a client that has not yet shown that it is fast. */
    boolean isAbundant() {
        return budget.getUsedBytes() < capacityBytes / 4;
    }

    /** Sets the bytes beyond the base, and returns whether it could. Half of the budget is left for further transfers' bases. */
    boolean trySetExtraBytes(long byteCount) {
        long addedBytes = Math.max(0, byteCount) - extraAccount.getUsedBytes();
        if (addedBytes <= 0) {
            extraAccount.release(-addedBytes);
            return true;
        }
        return budget.getUsedBytes() + addedBytes <= capacityBytes / 2 && extraAccount.tryReserve(addedBytes);
    }

    void close() {
        extraAccount.close();
        baseAccount.close();
    }
}
