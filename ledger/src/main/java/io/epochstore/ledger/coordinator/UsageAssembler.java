package io.epochstore.ledger.coordinator;

import io.epochstore.core.ClaimUsage;
import io.epochstore.core.PartitionUsage;
import io.epochstore.core.message.LedgerRequest.Heartbeat;
import io.epochstore.core.message.LedgerRequest.UsagePart;
import io.epochstore.ledger.planner.UsageReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Joins the parts of one incarnation's usage reports, and discards a report of which a part is missing. */
final class UsageAssembler {
    /** Twice what the most namespaces need with the most generations. */
    private static final int MAX_PART_COUNT = 64;

    private final List<Heartbeat> heartbeats = new ArrayList<>();
    private long reportNumber;

    /** Returns the report that {@code heartbeat} completes, or null. */
    @Nullable
    UsageReport addHeartbeat(Heartbeat heartbeat) {
        List<PartitionUsage> partitionUsage = heartbeat.partitionUsage();
        UsagePart part = heartbeat.usagePart();
        if (part == null) {
            return partitionUsage == null
                    ? null
                    : new UsageReport(heartbeat.epoch(), partitionUsage, heartbeat.claimUsage());
        }
        if (part.reportNumber() != reportNumber || part.index() == 0) {
            reportNumber = part.reportNumber();
            heartbeats.clear();
        }
        if (part.index() != heartbeats.size() || part.index() >= MAX_PART_COUNT) {
            return null;
        }
        heartbeats.add(heartbeat);
        return partitionUsage == null ? null : joinParts(partitionUsage);
    }

    private UsageReport joinParts(List<PartitionUsage> partitionUsage) {
        List<ClaimUsage> claimUsage = new ArrayList<>();
        List<ClaimUsage> weightedUsage = new ArrayList<>();
        Map<Integer, Integer> weights = new HashMap<>();
        for (Heartbeat heartbeat : heartbeats) {
            UsagePart part = Objects.requireNonNull(heartbeat.usagePart());
            claimUsage.addAll(heartbeat.claimUsage());
            weightedUsage.addAll(part.weightedClaimUsage());
            weights.putAll(part.weightsByPartition());
        }
        long epoch = heartbeats.getFirst().epoch();
        heartbeats.clear();
        return new UsageReport(epoch, partitionUsage, claimUsage, weights, weightedUsage);
    }
}
