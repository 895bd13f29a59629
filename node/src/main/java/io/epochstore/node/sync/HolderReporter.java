package io.epochstore.node.sync;

import io.epochstore.core.PartitionUsage;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.message.LedgerRequest.HolderReport;
import io.epochstore.node.membership.NodeContext;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the partitions outside this node's sets for which the map's former holders disagree with the store. */
final class HolderReporter {
    /** Bounds a heartbeat. The others follow once the map reflects these. */
    private static final int MAX_REPORTS = 4096;

    private final NodeContext context;
    private final AssignedPartitions assignedPartitions;

    /** The newest epoch such that every write accepted before its adoption is indexed or has failed. */
    private long fenceEpoch;

    /** Null after a change of the map or the store. */
    private @Nullable List<HolderReport> reports;

    HolderReporter(NodeContext context, AssignedPartitions assignedPartitions) {
        this.context = context;
        this.assignedPartitions = assignedPartitions;
        context.view().addListener(map -> {
            invalidateReports();
            context.store().awaitWrites(() -> {
                fenceEpoch = Math.max(fenceEpoch, map.epoch());
                invalidateReports();
            });
        });
    }

    /** Must be called when a partition may have become empty. */
    void invalidateReports() {
        reports = null;
    }

    List<HolderReport> listReports() {
        if (!context.view().hasPlacement()) {
            return List.of();
        }
        if (reports == null) {
            reports = computeReports(context.view().getMap());
        }
        return reports;
    }

    private List<HolderReport> computeReports(ClusterMap map) {
        var heldPartitions = new BitSet();
        for (PartitionUsage usage : context.store().listPartitionUsage()) {
            if (usage.blobCount() > 0 && !context.view().isAssignedTo(usage.partition())) {
                heldPartitions.set(usage.partition());
            }
        }
        BitSet differences = assignedPartitions.copyFormerPartitions();
        differences.xor(heldPartitions);
        // Before the fence, a partition that looks empty may have a pending write.
        boolean isFenced = fenceEpoch >= map.epoch();
        return differences.stream()
                .filter(partition -> isFenced || heldPartitions.get(partition))
                .limit(MAX_REPORTS)
                .mapToObj(partition -> new HolderReport(partition, map.epoch(), heldPartitions.get(partition)))
                .toList();
    }
}
