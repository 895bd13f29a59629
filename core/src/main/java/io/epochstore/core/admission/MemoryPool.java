package io.epochstore.core.admission;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The usage and the waiting accounts of one {@link Priority}. The account that would hold least goes first. A virtual time,
 * which advances with the bytes granted, moves the others forward, so that small reservations cannot starve a large one.
 */
final class MemoryPool {
    /** At 1 the first of a long queue would precede every newcomer. At 4, one that needs a quarter less still passes it. */
    private static final int AGING_DIVISOR = 4;

    /** An account's position in the queue. {@code rank} is {@code startTime} plus what the account would hold. */
    record Entry(MemoryAccount account, long startTime, long rank, long sequence) {}

    private final MemoryBudget budget;
    private final Priority priority;
    private final NavigableSet<Entry> queue =
            new TreeSet<>(Comparator.comparingLong(Entry::rank).thenComparingLong(Entry::sequence));

    /** Mirrors the queue, since every request asks several times. */
    private boolean hasWaiters;

    private long usedBytes;
    private long virtualTime;
    private long nextSequence;

    MemoryPool(MemoryBudget budget, Priority priority) {
        this.budget = budget;
        this.priority = priority;
    }

    long getUsedBytes() {
        return usedBytes;
    }

    void addUsedBytes(long byteCountChange) {
        usedBytes += byteCountChange;
    }

    boolean hasWaiters() {
        return hasWaiters;
    }

    /** Whether {@code account}, which is not in the queue, gets {@code byteCount} now. */
    boolean tryGrant(MemoryAccount account, long byteCount) {
        if (!isWithinShare(account, byteCount)) {
            return false;
        }
        if (hasWaiters()) {
            Entry first = queue.first();
            if (first.account.getUsedBytes() == 0 && first.rank <= virtualTime + account.getUsedBytes() + byteCount) {
                return false;
            }
            advanceTime(byteCount);
        }
        return true;
    }

    Entry addEntry(MemoryAccount account) {
        return addEntry(account, virtualTime, nextSequence++);
    }

    /** Ranks an account again after its usage has changed. */
    Entry updateEntry(Entry entry) {
        queue.remove(entry);
        return addEntry(entry.account, entry.startTime, entry.sequence);
    }

    void removeEntry(Entry entry) {
        queue.remove(entry);
        hasWaiters = !queue.isEmpty();
    }

    /** Grants one waiting reservation if it can, and returns whether it did. */
    boolean grantNext() {
        while (hasWaiters()) {
            Entry first = queue.first();
            long byteCount = first.account.getAwaitedBytes();
            if (isWithinShare(first.account, byteCount)) {
                advanceTime(byteCount);
                first.account.grantFirstWaiter();
                return true;
            }
            if (first.account.getUsedBytes() == 0 || first.startTime == virtualTime) {
                return false;
            }
            // It waits for its own memory, perhaps forever, so its waiting time must not block the others.
            first.account.requeue();
        }
        return false;
    }

    private Entry addEntry(MemoryAccount account, long startTime, long sequence) {
        var entry =
                new Entry(account, startTime, startTime + account.getUsedBytes() + account.getAwaitedBytes(), sequence);
        queue.add(entry);
        hasWaiters = true;
        return entry;
    }

    /** The pool's only reservation is always granted, so that no size and no other priority can block it forever. */
    private boolean isWithinShare(MemoryAccount account, long byteCount) {
        return account.getUsedBytes() + byteCount <= budget.getGrantableBytes(priority) / 2 || usedBytes == 0;
    }

    private void advanceTime(long byteCount) {
        virtualTime += Math.ceilDiv(byteCount, (long) AGING_DIVISOR * queue.size());
    }
}
