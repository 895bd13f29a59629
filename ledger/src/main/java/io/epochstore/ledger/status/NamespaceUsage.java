package io.epochstore.ledger.status;

import io.epochstore.admin.api.NamespaceList;
import io.epochstore.core.Claim;
import io.epochstore.core.ClaimUsage;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CopyRule;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.map.UsageWeight;
import io.epochstore.ledger.planner.NodeContents;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.planner.UsageReport;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The live claims of each generation, from the responsive nodes' latest reports. A node reports a generation's total over its partitions, each
 * with its {@link UsageWeight}. The sum is exact if every partition's reported weights add up to the same, and has bounds otherwise. Visits every
 * partition, and so runs off the loop.
 */
public final class NamespaceUsage {
    /** Of one copy of each blob. */
    public record Size(long blobCount, long byteCount) {
        static final Size ZERO = new Size(0, 0);

        Size addSize(Size other) {
            return new Size(blobCount + other.blobCount, byteCount + other.byteCount);
        }
    }

    /** Reports are of different moments, so a smaller share of missing blobs does not make the usage an estimate. */
    private static final double MAX_MISSING_FRACTION = 0.02;

    /** Of a mean node's partitions. The report of a node that lags in fewer is still better than none. */
    private static final double MIN_LAGGING_FRACTION = 0.25;

    private final ClusterMap map;
    private final Map<Integer, NodeObservation> observations;
    private final Set<Integer> reporterIds = new HashSet<>();
    private final NavigableSet<Long> reportedNamespaceIds = new TreeSet<>();
    private final NavigableMap<Claim, Size> sumsByClaim = new TreeMap<>();

    /** By partition, the weights of the nodes that report blobs of it. */
    private final int[] reportedWeights;

    private final boolean[] hasBlobs;
    private final MissedWrites missedWrites;
    private final boolean[] hasNonMemberCopy;
    private final IntSummaryStatistics partitionWeights = new IntSummaryStatistics();
    private NamespaceList.Usage accuracy = NamespaceList.Usage.COMPLETE;

    public NamespaceUsage(ClusterMap map, Map<Integer, NodeObservation> observations) {
        this.map = map;
        this.observations = observations;
        reportedWeights = new int[map.assignments().size()];
        hasBlobs = new boolean[reportedWeights.length];
        missedWrites = new MissedWrites(reportedWeights.length);
        hasNonMemberCopy = new boolean[reportedWeights.length];
        Set<Integer> omittedIds = findReplaceableLaggingIds();
        observations.forEach((nodeId, node) -> {
            if (!omittedIds.contains(nodeId)) {
                addReport(nodeId, node);
            }
        });
        sumWeights();
    }

    /** A node that is catching up counts as silent, if each of its partitions has a complete member that reports and does not lag. */
    private Set<Integer> findReplaceableLaggingIds() {
        Set<Integer> laggingIds = new HashSet<>();
        observations.forEach((nodeId, node) -> {
            int laggingCount = node.contents().laggingPartitions().size();
            if (laggingCount > MIN_LAGGING_FRACTION * ReplicaSet.SIZE * reportedWeights.length / observations.size()) {
                laggingIds.add(nodeId);
            }
        });
        Set<Integer> replaceableIds = new HashSet<>(laggingIds);
        for (int partition = 0; partition < reportedWeights.length && !replaceableIds.isEmpty(); partition++) {
            Assignment assignment = map.getAssignment(partition);
            List<Integer> memberIds = assignment.current().listNodeIds();
            if (memberIds.stream().noneMatch(id -> !laggingIds.contains(id) && isCompleteReporter(assignment, id))) {
                assignment.listAssignedNodeIds().forEach(replaceableIds::remove);
            }
        }
        return replaceableIds;
    }

    private boolean isCompleteReporter(Assignment assignment, int nodeId) {
        NodeObservation node = observations.getOrDefault(nodeId, NodeObservation.UNKNOWN);
        return node.isResponsive()
                && !node.contents().latestUsage().equals(UsageReport.NONE)
                && !map.getNode(nodeId).isFull()
                && CopyRule.holdsEndedSets(map, assignment, nodeId);
    }

    private void addReport(int nodeId, NodeObservation node) {
        UsageReport report = node.contents().latestUsage();
        if (!node.isResponsive() || report.equals(UsageReport.NONE)) {
            return;
        }
        NamespaceTable table = map.namespaces();
        List<ClaimUsage> claims = report.getClaimUsage();
        if (claims.isEmpty() && report.sumBlobCounts() > 0) {
            // A report below version 4 has no claims, and all blobs of those versions have the default one.
            if (table.entries().size() > 1 || table.getDefault().hasFencedChecks()) {
                return;
            }
            claims = List.of(new ClaimUsage(Claim.DEFAULT, report.sumBlobCounts(), report.sumByteCounts()));
        }
        reporterIds.add(nodeId);
        streamLiveClaims(claims)
                .forEach(usage -> reportedNamespaceIds.add(usage.claim().namespaceId()));
        List<ClaimUsage> weightedClaims = report.findWeightedClaimUsage();
        int factor = weightedClaims == null ? UsageWeight.DEFAULT : 1;
        streamLiveClaims(weightedClaims == null ? claims : weightedClaims)
                .forEach(usage -> sumsByClaim.merge(
                        usage.claim(),
                        new Size(factor * usage.blobCount(), factor * usage.byteCount()),
                        Size::addSize));
        report.forEachPartition(usage -> {
            int partition = usage.partition();
            if (partition >= 0 && partition < reportedWeights.length && usage.blobCount() > 0) {
                reportedWeights[partition] += report.getWeight(partition);
                missedWrites.addReport(usage, report.getWeight(partition));
                hasBlobs[partition] = true;
                hasNonMemberCopy[partition] |=
                        !map.getAssignment(partition).current().contains(nodeId);
            }
        });
    }

    private Stream<ClaimUsage> streamLiveClaims(List<ClaimUsage> claims) {
        return claims.stream()
                .filter(usage -> usage.blobCount() > 0
                        && !map.namespaces()
                                .hasGenerationEnded(
                                        usage.claim().namespaceId(),
                                        usage.claim().generation()));
    }

    private void sumWeights() {
        for (int partition = 0; partition < reportedWeights.length; partition++) {
            Assignment assignment = map.getAssignment(partition);
            int weight = hasBlobs[partition]
                    ? reportedWeights[partition] + sumEmptyWeights(partition, assignment)
                    : UsageWeight.TOTAL;
            if (weight != UsageWeight.TOTAL || !isRegular(partition, assignment)) {
                if (weight <= 0 || !hasCompleteReporter(assignment)) {
                    accuracy = NamespaceList.Usage.UNKNOWN;
                    return;
                }
                accuracy = NamespaceList.Usage.ESTIMATED;
            }
            if (hasBlobs[partition]) {
                partitionWeights.accept(weight);
                missedWrites.finishPartition(partition, weight);
            }
        }
        if (missedWrites.getMissingFraction() > MAX_MISSING_FRACTION) {
            accuracy = NamespaceList.Usage.ESTIMATED;
        }
        if (partitionWeights.getCount() == 0) {
            partitionWeights.accept(UsageWeight.TOTAL);
        }
    }

    /**
     * Sums the weights of the nodes whose report has no blob of the partition. Nodes report at different times, so the first writes of a busy
     * namespace would otherwise distort the counts of an idle one.
     */
    private int sumEmptyWeights(int partition, Assignment assignment) {
        int sum = 0;
        for (int nodeId : assignment.listAssignedNodeIds()) {
            if (reporterIds.contains(nodeId)
                    && getContents(nodeId).latestUsage().getBlobCount(partition) <= 0) {
                int weight = UsageWeight.computeWeight(map, partition, nodeId);
                sum += map.hasVersion5Rules() ? weight : Math.min(weight, UsageWeight.DEFAULT);
            }
        }
        return sum;
    }

    private NodeContents getContents(int nodeId) {
        return observations.getOrDefault(nodeId, NodeObservation.UNKNOWN).contents();
    }

    private boolean isRegular(int partition, Assignment assignment) {
        if (!assignment.isSettled() || hasNonMemberCopy[partition]) {
            return false;
        }
        for (int slot = 0; slot < ReplicaSet.SIZE; slot++) {
            int nodeId = assignment.current().getNodeId(slot);
            if (!reporterIds.contains(nodeId)
                    || getContents(nodeId).laggingPartitions().contains(partition)) {
                return false;
            }
        }
        return true;
    }

    private boolean hasCompleteReporter(Assignment assignment) {
        return assignment.listAssignedNodeIds().stream()
                .anyMatch(nodeId -> reporterIds.contains(nodeId) && CopyRule.holdsEndedSets(map, assignment, nodeId));
    }

    public NamespaceList.Usage getAccuracy() {
        return accuracy;
    }

    /** Returns the size of the namespace's live generations, or null if the usage is unknown. */
    public @Nullable Size findSize(long namespaceId) {
        return findSizeBefore(namespaceId, Long.MAX_VALUE);
    }

    /** As {@link #findSize}, but the least that the reports allow. */
    public @Nullable Size findMinSize(long namespaceId) {
        return findSize(namespaceId, Long.MAX_VALUE, partitionWeights.getMax());
    }

    /** As {@link #findSize}, but the most that the reports allow. */
    public @Nullable Size findMaxSize(long namespaceId) {
        Size size = findSize(namespaceId, Long.MAX_VALUE, partitionWeights.getMin());
        return size == null ? null : missedWrites.computeMaxSize(size);
    }

    /** As {@link #findSize}, for the generations below {@code generation}. */
    @Nullable
    Size findSizeBefore(long namespaceId, long generation) {
        return findSize(namespaceId, generation, partitionWeights.getAverage());
    }

    private @Nullable Size findSize(long namespaceId, long endGeneration, double weight) {
        return accuracy == NamespaceList.Usage.UNKNOWN
                ? null
                : divideByWeight(
                        selectSums(namespaceId, endGeneration).values().stream().reduce(Size.ZERO, Size::addSize),
                        weight);
    }

    /** Returns nothing if the usage is unknown. */
    NavigableMap<Long, Size> listSizesByGeneration(long namespaceId) {
        NavigableMap<Long, Size> sizes = new TreeMap<>();
        if (accuracy != NamespaceList.Usage.UNKNOWN) {
            selectSums(namespaceId, Long.MAX_VALUE)
                    .forEach((claim, sum) ->
                            sizes.put(claim.generation(), divideByWeight(sum, partitionWeights.getAverage())));
        }
        return sizes;
    }

    /** R9. A namespace above the map's epoch is only newer than this member's state. */
    List<Long> listUnknownNamespaceIds() {
        return reportedNamespaceIds.stream()
                .filter(id -> id <= map.epoch() && map.namespaces().findById(id) == null)
                .toList();
    }

    private Map<Claim, Size> selectSums(long namespaceId, long endGeneration) {
        return sumsByClaim.subMap(new Claim(namespaceId, 0), new Claim(namespaceId, endGeneration));
    }

    /** A generation of which a node with a weight reports a blob has at least one. */
    private static Size divideByWeight(Size sum, double weight) {
        return new Size(
                Math.max(Math.min(1, sum.blobCount()), Math.round(sum.blobCount() / weight)),
                Math.round(sum.byteCount() / weight));
    }
}
