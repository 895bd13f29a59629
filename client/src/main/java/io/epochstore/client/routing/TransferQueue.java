package io.epochstore.client.routing;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** Starts transfers in the order of their arrival, while the weights of those in progress fit into a capacity. */
public final class TransferQueue {
    /** One transfer's entry. It can be acquired once. */
    public final class Permit {
        private final long weight;
        private boolean isHeld;

        private Permit(long weight) {
            this.weight = weight;
        }

        /** Runs {@code callback}, now or later, when the transfer may start. */
        public void acquire(Runnable callback) {
            waiters.put(this, callback);
            startWaiters();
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
    private final SequencedMap<Permit, Runnable> waiters = new LinkedHashMap<>();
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
