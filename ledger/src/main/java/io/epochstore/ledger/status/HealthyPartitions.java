package io.epochstore.ledger.status;

import io.epochstore.core.PartitionUsage;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.NodeFilter;
import io.epochstore.ledger.state.PartitionIndex;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/**
 * The regular partitions whose three members serve, know of no deficiency, and have each reached the others' baselines.
 * {@link PartitionCopies} would find 3 copies for each. This reads the usage reports in sequence, and visits no assignment.
 */
final class HealthyPartitions {
    private final PartitionIndex index;
    private final BitSet excludedPartitions = new BitSet();

    // Indexed by partition.
    private final long[] baselineBlobCounts;
    private final int[] upToDateMemberCounts;
    private final long[] blobCounts;
    private final long[] byteCounts;

    HealthyPartitions(LedgerState state, Collection<ServingNode> servingNodes) {
        index = state.partitionIndex();
        int partitionCount = state.map().assignments().size();
        baselineBlobCounts = new long[partitionCount];
        upToDateMemberCounts = new int[partitionCount];
        blobCounts = new long[partitionCount];
        byteCounts = new long[partitionCount];

        List<ServingNode> soundNodes =
                servingNodes.stream().filter(ServingNode::isSound).toList();
        NodeFilter sound =
                new NodeFilter(soundNodes.stream().map(node -> node.info().id()).toList());
        NodeFilter others = NodeFilter.selectNodes(state.map(), node -> !sound.containsNode(node.id()));
        Arrays.stream(index.listCandidates(others)).forEach(excludedPartitions::set);

        soundNodes.forEach(node -> node.observed().contents().baselineUsage().forEachPartition(this::raiseBaseline));
        soundNodes.forEach(node ->
                node.getUsage().forEachPartition(usage -> addUsage(node.info().id(), usage)));
    }

    boolean containsPartition(int partition) {
        return !excludedPartitions.get(partition)
                && (baselineBlobCounts[partition] == 0 || upToDateMemberCounts[partition] == ReplicaSet.SIZE);
    }

    long getBlobCount(int partition) {
        return blobCounts[partition];
    }

    long getByteCount(int partition) {
        return byteCounts[partition];
    }

    private void raiseBaseline(PartitionUsage usage) {
        int partition = usage.partition();
        if (isPlaced(partition)) {
            baselineBlobCounts[partition] = Math.max(baselineBlobCounts[partition], usage.blobCount());
        }
    }

    private void addUsage(int nodeId, PartitionUsage usage) {
        int partition = usage.partition();
        for (int slot = 0; slot < ReplicaSet.SIZE && isPlaced(partition); slot++) {
            if (index.getMemberId(partition, slot) == nodeId) {
                upToDateMemberCounts[partition] += usage.blobCount() >= baselineBlobCounts[partition] ? 1 : 0;
                blobCounts[partition] = Math.max(blobCounts[partition], usage.blobCount());
                byteCounts[partition] = Math.max(byteCounts[partition], usage.byteCount());
            }
        }
    }

    private boolean isPlaced(int partition) {
        return partition >= 0 && partition < blobCounts.length;
    }
}
