package io.epochstore.core.admission;

import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** What one client or transfer holds of a {@link MemoryBudget}. Its own reservations are granted in order. */
public final class MemoryAccount implements AutoCloseable {
    /** A reservation that may still be waiting. */
    public final class Waiter {
        private final long byteCount;
        private final Runnable callback;

        private Waiter(long byteCount, Runnable callback) {
            this.byteCount = byteCount;
            this.callback = callback;
        }

        /** Withdraws the reservation, and returns false if it was already granted or withdrawn. */
        public boolean cancel() {
            if (waiters == null || !waiters.contains(this)) {
                return false;
            }
            boolean wasFirst = waiters.getFirst().equals(this);
            waiters.remove(this);
            if (wasFirst) {
                requeue();
                budget.grantWaiters();
            }
            return true;
        }
    }

    private final MemoryBudget budget;
    private MemoryPool pool;
    private long usedBytes;
    private boolean isClosed;

    /** Null until the first wait, since most accounts never wait. */
    private @Nullable SequencedSet<Waiter> waiters;

    /** Null unless the account waits. */
    private MemoryPool.@Nullable Entry entry;

    MemoryAccount(MemoryBudget budget, MemoryPool pool) {
        this.budget = budget;
        this.pool = pool;
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    /** Reserves {@code byteCount} if it is within the account's share now, and returns whether it did. */
    public boolean tryReserve(long byteCount) {
        if (isClosed || entry != null || !pool.tryGrant(this, byteCount)) {
            return false;
        }
        addUsedBytes(byteCount);
        return true;
    }

    /**
     * Runs {@code callback} once {@code byteCount} is reserved: in this call, or in a later call on any account of the
     * budget. What the account already holds must be released without this reservation, or it may wait forever.
     */
    public Waiter reserve(long byteCount, Runnable callback) {
        var waiter = new Waiter(byteCount, callback);
        if (tryReserve(byteCount)) {
            callback.run();
        } else if (!isClosed) {
            waiters = Objects.requireNonNullElseGet(waiters, LinkedHashSet::new);
            waiters.add(waiter);
            if (entry == null) {
                requeue();
                budget.grantWaiters();
            }
        }
        return waiter;
    }

    /** Counts memory that is already in use, even beyond the account's share and the budget. */
    public void charge(long byteCount) {
        addUsedBytes(byteCount);
        if (entry != null) {
            budget.grantWaiters();
        }
    }

    public void release(long byteCount) {
        if (byteCount > usedBytes && !isClosed) {
            throw new IllegalArgumentException("byteCount=%d exceeds usedBytes=%d".formatted(byteCount, usedBytes));
        }
        addUsedBytes(-byteCount);
        budget.grantWaiters();
    }

    /** Moves the account, with its memory and its waiters. */
    public void setPriority(Priority priority) {
        MemoryPool newPool = budget.getPool(priority);
        if (!newPool.equals(pool)) {
            leaveQueue();
            pool.addUsedBytes(-usedBytes);
            pool = newPool;
            pool.addUsedBytes(usedBytes);
            requeue();
            budget.grantWaiters();
        }
    }

    /** Withdraws all waiters and releases all memory. Later calls reserve and release nothing. */
    @Override
    public void close() {
        waiters = null;
        leaveQueue();
        addUsedBytes(-usedBytes);
        isClosed = true;
        budget.grantWaiters();
    }

    long getAwaitedBytes() {
        return Objects.requireNonNull(waiters).getFirst().byteCount;
    }

    void grantFirstWaiter() {
        Waiter waiter = Objects.requireNonNull(waiters).removeFirst();
        leaveQueue();
        addUsedBytes(waiter.byteCount);
        requeue();
        waiter.callback.run();
    }

    /** Enters the pool's queue as a newcomer, if a reservation waits. */
    void requeue() {
        leaveQueue();
        if (waiters != null && !waiters.isEmpty()) {
            entry = pool.addEntry(this);
        }
    }

    private void leaveQueue() {
        if (entry != null) {
            pool.removeEntry(entry);
            entry = null;
        }
    }

    private void addUsedBytes(long byteCountChange) {
        if (!isClosed) {
            usedBytes += byteCountChange;
            pool.addUsedBytes(byteCountChange);
            if (entry != null) {
                entry = pool.updateEntry(entry);
            }
        }
    }
}
