package io.epochstore.client;

/** Limits the number of transfers in progress. Short ones have half of the slots, so that they never wait for long ones. */
final class TransferSlots {
    private static final long MAX_SHORT_BYTES = 64 << 20;

    private final TransferQueue shortTransfers;
    private final TransferQueue longTransfers;

    TransferSlots(int slotCount) {
        shortTransfers = new TransferQueue(Math.max(1, slotCount / 2));
        longTransfers = new TransferQueue(Math.max(1, slotCount / 2));
    }

    TransferQueue.Permit createPermit(long transferBytes) {
        return (transferBytes <= MAX_SHORT_BYTES ? shortTransfers : longTransfers).createPermit(1);
    }
}
