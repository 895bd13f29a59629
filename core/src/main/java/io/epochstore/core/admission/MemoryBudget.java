package io.epochstore.core.admission;

/**
 * Memory that the clients of one event loop share, each through a {@link MemoryAccount}.
 *
 * <p>An account may hold at most half of the memory that is free for its {@link Priority}. So one busy account gets a third,
 * N of them get 1/(N+2) each, and some memory always remains for a client that needs less than they hold. This is the
 * dynamic threshold with which network switches share their buffers.
 */
public final class MemoryBudget {
    private final long capacityBytes;
    private final MemoryPool interactivePool = new MemoryPool(this, Priority.INTERACTIVE);
    private final MemoryPool bulkPool = new MemoryPool(this, Priority.BULK);
    private final MemoryPool slowPool = new MemoryPool(this, Priority.SLOW);
    private boolean isGranting;

    public MemoryBudget(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Returns a new account. The budget refers to it only while it waits, so an empty one need not be closed. */
    public MemoryAccount openAccount(Priority priority) {
        return new MemoryAccount(this, getPool(priority));
    }

    public long getCapacityBytes() {
        return capacityBytes;
    }

    public long getUsedBytes() {
        return interactivePool.getUsedBytes() + bulkPool.getUsedBytes() + slowPool.getUsedBytes();
    }

    public boolean hasWaiters() {
        return interactivePool.hasWaiters() || bulkPool.hasWaiters() || slowPool.hasWaiters();
    }

    public boolean hasBulkWaiters() {
        return bulkPool.hasWaiters();
    }

    /** Whether stalled clients should be disconnected: slow ones hold more than their part, or small requests are at risk. */
    public boolean isOvercommitted() {
        return getFreeBytes(Priority.INTERACTIVE) < capacityBytes / 8
                || (bulkPool.hasWaiters() && slowPool.getUsedBytes() > capacityBytes / 4);
    }

    /** Whether less than an eighth of the budget is left for {@link Priority#BULK}. */
    public boolean isBulkMemoryScarce() {
        return getFreeBytes(Priority.BULK) < capacityBytes / 8;
    }

    /** Returns the memory that accounts of {@code priority} can still take, which a charge can make negative. */
    long getFreeBytes(Priority priority) {
        long freeBytes = capacityBytes - getUsedBytes();
        if (priority == Priority.INTERACTIVE) {
            return freeBytes;
        }
        long transferFreeBytes = capacityBytes / 4 * 3 - bulkPool.getUsedBytes() - slowPool.getUsedBytes();
        long limitBytes = priority == Priority.BULK ? capacityBytes / 8 * 5 : capacityBytes / 4;
        return Math.min(
                Math.min(freeBytes, transferFreeBytes),
                limitBytes - getPool(priority).getUsedBytes());
    }

    /** As {@link #getFreeBytes}, but transfers that exceed their part take nothing from the quarter of the small requests. */
    long getGrantableBytes(Priority priority) {
        long freeBytes = getFreeBytes(priority);
        return priority == Priority.INTERACTIVE
                ? Math.max(freeBytes, capacityBytes / 4 - interactivePool.getUsedBytes())
                : freeBytes;
    }

    MemoryPool getPool(Priority priority) {
        return switch (priority) {
            case INTERACTIVE -> interactivePool;
            case BULK -> bulkPool;
            case SLOW -> slowPool;
        };
    }

    /** Callbacks reserve and release too, so only the outermost call runs the loop. */
    void grantWaiters() {
        if (isGranting || !hasWaiters()) {
            return;
        }
        isGranting = true;
        try {
            boolean hasGranted;
            do {
                hasGranted = interactivePool.grantNext() || bulkPool.grantNext() || slowPool.grantNext();
            } while (hasGranted);
        } finally {
            isGranting = false;
        }
    }
}
