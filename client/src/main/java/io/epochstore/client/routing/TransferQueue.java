package io.epochstore.client.routing;

import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Starts transfers in the order of their arrival, while the weights of those in progress fit into a capacity. */
public final class TransferQueue {
    /** One transfer's entry. It can be acquired once. */
    public final class Permit {
        private final long weight;
        private final long sequence = permitCount++;
        private long rank;
        private boolean isHeld;

        private Permit(long weight) {
            this.weight = weight;
        }

        /** Runs {@code callback}, now or later, when the transfer may start. */
        public void acquire(Runnable callback) {
            acquire(sequence, callback);
        }

        /** As {@link #acquire(Runnable)}, before all waiting transfers with a higher {@code newRank}. */
        public void acquire(long newRank, Runnable callback) {
            rank = newRank;
            waiters.put(this, callback);
            startWaiters();
        }

        /** Takes the permit if that needs no wait, and returns whether it did. */
        public boolean tryAcquire() {
            isHeld = waiters.isEmpty() && usedWeight + weight <= capacity;
            usedWeight += isHeld ? weight : 0;
            return isHeld;
        }

        public boolean isHeld() {
            return isHeld;
        }

        /** Ends the transfer or its wait. Further calls do nothing. */
        public void release() {
            waiters.remove(this);
            usedWeight -= isHeld ? weight : 0;
            isHeld = false;
            startWaiters();
        }
    }

    private final long capacity;
    private final NavigableMap<Permit, Runnable> waiters = new TreeMap<>(
            Comparator.<Permit>comparingLong(permit -> permit.rank).thenComparingLong(permit -> permit.sequence));
    private long permitCount;
    private long usedWeight;
    private boolean isStartingWaiters;

    public TransferQueue(long capacity) {
        this.capacity = capacity;
    }

    /** A transfer whose {@code weight} exceeds the capacity runs alone. */
    public Permit createPermit(long weight) {
        return new Permit(Math.min(weight, capacity));
    }

    /** Iterates instead of recursing, since a transfer may end before its callback returns. */
    private void startWaiters() {
        if (isStartingWaiters) {
            return;
        }
        isStartingWaiters = true;
        try {
            while (!waiters.isEmpty() && usedWeight + waiters.firstEntry().getKey().weight <= capacity) {
                Map.Entry<Permit, Runnable> waiter = waiters.pollFirstEntry();
                usedWeight += waiter.getKey().weight;
                waiter.getKey().isHeld = true;
                waiter.getValue().run();
            }
        } finally {
            isStartingWaiters = false;
        }
    }
}
