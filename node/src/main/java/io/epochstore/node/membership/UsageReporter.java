package io.epochstore.node.membership;

import io.epochstore.core.Claim;
import io.epochstore.core.ClaimUsage;
import io.epochstore.core.PartitionUsage;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.UsageWeight;
import io.epochstore.core.message.LedgerRequest.UsagePart;
import io.epochstore.store.BlobStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Builds a node's usage reports, in parts that fit into a heartbeat. */
public final class UsageReporter {
    /** At most 500 KB, of the 2 MiB of a request. The heartbeat's lists of partitions may need the rest. */
    static final int MAX_PART_ENTRIES = 16_384;

    /** Version 4 has no parts. Beyond this, its report has no claims, so that the ledger calls the usage unknown. */
    private static final int MAX_VERSION_4_CLAIMS = 4 * MAX_PART_ENTRIES;

    /** The usage in one heartbeat. */
    public record Usage(
            @Nullable List<PartitionUsage> partitionUsage,
            List<ClaimUsage> claimUsage,
            @Nullable UsagePart part) {
        static final Usage NONE = new Usage(null, List.of(), null);
    }

    private final BlobStore store;
    private long reportNumber;

    UsageReporter(BlobStore store) {
        this.store = store;
    }

    /** Returns the report's parts, one for each heartbeat. {@code claimUsage} is the store's, of this step of the loop. */
    List<Usage> createReport(ClusterMap map, int nodeId, List<ClaimUsage> claimUsage) {
        List<PartitionUsage> partitionUsage = store.listPartitionUsage();
        if (!map.hasVersion5Rules()) {
            return List.of(
                    new Usage(partitionUsage, claimUsage.size() > MAX_VERSION_4_CLAIMS ? List.of() : claimUsage, null));
        }
        NavigableMap<Integer, Integer> weights = new TreeMap<>();
        for (PartitionUsage usage : partitionUsage) {
            int partition = usage.partition();
            if (usage.blobCount() > 0) {
                int weight =
                        partition < map.assignments().size() ? UsageWeight.computeWeight(map, partition, nodeId) : 0;
                if (weight != UsageWeight.DEFAULT) {
                    weights.put(partition, weight);
                }
            }
        }
        List<ClaimUsage> weightedUsage = weights.isEmpty() ? List.of() : weighClaims(claimUsage, weights);
        return splitReport(++reportNumber, partitionUsage, claimUsage, weights, weightedUsage);
    }

    /** Corrects the store's totals, so that it visits only the partitions whose weight is not the default. */
    private List<ClaimUsage> weighClaims(List<ClaimUsage> claimUsage, Map<Integer, Integer> weights) {
        Map<Claim, ClaimUsage> sums = new HashMap<>();
        claimUsage.forEach(usage -> addUsage(sums, usage, UsageWeight.DEFAULT));
        weights.forEach((partition, weight) ->
                store.listClaimUsage(partition).forEach(usage -> addUsage(sums, usage, weight - UsageWeight.DEFAULT)));
        return claimUsage.stream()
                .map(usage -> sums.getOrDefault(usage.claim(), usage))
                .filter(usage -> usage.blobCount() > 0)
                .toList();
    }

    private static void addUsage(Map<Claim, ClaimUsage> sums, ClaimUsage usage, int factor) {
        sums.merge(
                usage.claim(),
                new ClaimUsage(usage.claim(), factor * usage.blobCount(), factor * usage.byteCount()),
                (sum, next) -> new ClaimUsage(
                        sum.claim(), sum.blobCount() + next.blobCount(), sum.byteCount() + next.byteCount()));
    }

    static List<Usage> splitReport(
            long reportNumber,
            List<PartitionUsage> partitionUsage,
            List<ClaimUsage> claimUsage,
            NavigableMap<Integer, Integer> weights,
            List<ClaimUsage> weightedUsage) {
        if (claimUsage.size() + weights.size() + weightedUsage.size() <= MAX_PART_ENTRIES) {
            return List.of(
                    new Usage(partitionUsage, claimUsage, new UsagePart(reportNumber, 0, weights, weightedUsage)));
        }
        List<Usage> parts = new ArrayList<>();
        NavigableMap<Integer, Integer> noWeights = Collections.emptyNavigableMap();
        // The weighted claims are no more than the others.
        for (int start = 0; start == 0 || start < claimUsage.size(); start += MAX_PART_ENTRIES / 2) {
            var part = new UsagePart(
                    reportNumber, parts.size(), start == 0 ? weights : noWeights, selectPart(weightedUsage, start));
            parts.add(new Usage(null, selectPart(claimUsage, start), part));
        }
        parts.add(
                new Usage(partitionUsage, List.of(), new UsagePart(reportNumber, parts.size(), noWeights, List.of())));
        return parts;
    }

    private static List<ClaimUsage> selectPart(List<ClaimUsage> usages, int start) {
        return usages.subList(Math.min(start, usages.size()), Math.min(start + MAX_PART_ENTRIES / 2, usages.size()));
    }
}
