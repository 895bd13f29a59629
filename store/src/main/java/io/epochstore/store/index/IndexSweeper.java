package io.epochstore.store.index;

/** One pass over the partitions, in short steps, that removes the entries of ended claims and rebuilds the logs that need it. */
public final class IndexSweeper {
    private static final int MAX_STEP_VISITS = 32_768;
    private static final int MAX_STEP_REMOVALS = 1024;
    private static final int MAX_STEP_COPIES = 2048;

    private final BlobIndex index;
    private int partitionId;

    /** The entries of that partition up to this sequence have been visited. */
    private long lastSequence;

    public IndexSweeper(BlobIndex index) {
        this.index = index;
    }

    /** Returns false if the pass is complete. */
    public boolean runStep() {
        for (Partition partition = index.findPartitionFrom(partitionId);
                partition != null;
                partition = index.findPartitionFrom(partitionId)) {
            lastSequence = partition.id == partitionId ? lastSequence : 0;
            partitionId = partition.id;
            if (partition.totals.getEndedCount() > 0 && removeEndedEntries(partition)) {
                return true;
            }
            // The log lists the removed entries of a release until that is durable.
            if (partition.log.needsRebuild() && !index.hasUnsavedRelease(partition)) {
                partition.continueRebuild(MAX_STEP_COPIES);
                return true;
            }
            partition.log.recordSweep();
            partitionId++;
            lastSequence = 0;
        }
        return false;
    }

    /** Returns whether there was an entry to visit. */
    private boolean removeEndedEntries(Partition partition) {
        PartitionLog log = partition.log;
        int startIndex = log.findIndexAfter(lastSequence);
        int endIndex = Math.min(log.getLength(), startIndex + MAX_STEP_VISITS);
        int removalCount = 0;
        int entryIndex = startIndex;
        for (; entryIndex < endIndex && removalCount < MAX_STEP_REMOVALS; entryIndex++) {
            if (partition.hasEnded(entryIndex) && !log.isRemoved(entryIndex)) {
                index.removeEndedClaims(partition, log.getEntry(entryIndex).getDigest());
                removalCount++;
            }
        }
        if (entryIndex == startIndex) {
            return false;
        }
        lastSequence = log.getSequence(entryIndex - 1);
        return true;
    }
}
