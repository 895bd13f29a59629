package io.epochstore.client.routing;

import io.epochstore.core.runtime.EventLoop;

/** Limits the transfers in progress. Short ones have half of the slots, so that they never wait for long ones. */
public final class TransferSlots {
    private static final long MAX_SHORT_BYTES = 64 << 20;

    private final EventLoop loop;
    private final TransferQueue shortTransfers;
    private final TransferQueue longTransfers;
    private long lastProgressNanos;

    public TransferSlots(EventLoop loop, int slotCount) {
        this.loop = loop;
        shortTransfers = new TransferQueue(Math.max(1, slotCount / 2));
        longTransfers = new TransferQueue(Math.max(1, slotCount / 2));
        lastProgressNanos = loop.readNanos() - Long.MAX_VALUE / 2;
    }

    public TransferQueue.Permit createPermit(long transferBytes, int slotCount) {
        return (transferBytes <= MAX_SHORT_BYTES ? shortTransfers : longTransfers).createPermit(slotCount);
    }

    /** Records that a transfer has made progress, which brings the waiting ones nearer to their turn. */
    public void recordProgress() {
        lastProgressNanos = loop.readNanos();
    }

    /** Returns the time of the last {@link #recordProgress}, or one in the distant past. */
    public long getLastProgressNanos() {
        return lastProgressNanos;
    }
}
