package io.epochstore.ledger.status;

import io.epochstore.core.Digest;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.planner.UsageReport;
import java.util.List;

/** A live node that answers reads, and what it has reported of its copies. */
record ServingNode(NodeInfo info, NodeObservation observed) {
    UsageReport getUsage() {
        return observed.contents().latestUsage();
    }

    boolean isFull() {
        return info.isFull() || observed.isFull();
    }

    /** Whether it has space, and knows of no damage or lag in any partition. */
    boolean isSound() {
        return !isFull()
                && observed.contents().damagedPartitions().isEmpty()
                && observed.contents().laggingPartitions().isEmpty();
    }

    boolean isDamaged(int partition) {
        return observed.contents().damagedPartitions().contains(partition);
    }

    /** Returns all of its damaged copies, or none if it has too many or runs an older release. */
    List<Digest> listDamagedDigests() {
        LedgerRequest.Heartbeat heartbeat = observed.lastHeartbeat();
        return heartbeat == null ? List.of() : heartbeat.damagedDigests();
    }

    boolean mayBeDamaged(int partition, Digest digest) {
        List<Digest> digests = listDamagedDigests();
        return isDamaged(partition) && (digests.isEmpty() || digests.contains(digest));
    }

    boolean isLagging(int partition) {
        return observed.contents().laggingPartitions().contains(partition);
    }

    /** Returns a lower bound: of the node's damaged copies, all but one for each other damaged partition may be here. */
    long countIntactBlobs(int partition) {
        long blobCount = getUsage().getBlobCount(partition);
        if (!isDamaged(partition)) {
            return blobCount;
        }
        long otherPartitionCount = observed.contents().damagedPartitions().size() - 1L;
        long damagedCount = Math.max(1, observed.getStatistics().damagedBlobCount() - otherPartitionCount);
        return Math.max(0, blobCount - damagedCount);
    }
}
