package io.epochstore.ledger.status;

import static io.epochstore.admin.api.HealthCheck.Severity.CRITICAL;
import static io.epochstore.admin.api.HealthCheck.Severity.WARNING;

import io.epochstore.admin.api.ClusterStatus;
import io.epochstore.admin.api.HealthCheck;
import io.epochstore.admin.api.OperationBlocker;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.OperationState;
import io.epochstore.ledger.planner.ClusterObservation;
import io.epochstore.ledger.planner.Layout;
import io.epochstore.ledger.state.LedgerState;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Lists what is wrong with the cluster. docs/failure-handling.md has a table of the codes. */
final class HealthChecks {
    private final LedgerState state;
    private final ClusterMap map;
    private final ClusterObservation observation;
    private final Layout layout;
    private final Advisor advisor;
    private final CheckList checks;

    HealthChecks(LedgerState state, ClusterObservation observation, Layout layout) {
        this.layout = layout;
        this.state = state;
        this.map = state.map();
        this.observation = observation;
        this.advisor = new Advisor(state, observation);
        this.checks = new CheckList(map);
    }

    /** Returns the most severe first. */
    List<HealthCheck> listChecks(
            MemberFacts member,
            CopyCounter.CopyCounts copyCounts,
            List<OperationStatus> operations,
            NamespaceReport namespaces) {
        checkLedger(member);
        checkRedundancy(copyCounts.levels());
        checkRepairSpace(copyCounts.singleCopyPartitions());
        checkAvailability();
        RackCheck.addCheck(state, checks);
        new NodeChecks(state, observation, checks).addChecks();
        namespaces.addChecks(checks);
        for (OperationStatus operation : operations) {
            if (operation.state() == OperationState.BLOCKED) {
                OperationBlocker blocker = operation.blockers().getFirst();
                String message = "operation %d (%s) is blocked".formatted(operation.id(), operation.typeName());
                checks.addCheck(
                        new HealthCheck("OPERATION_BLOCKED", WARNING, message, blocker.message(), blocker.nodes()));
            }
        }
        return checks.listChecks();
    }

    private void checkLedger(MemberFacts member) {
        if (member.status().leaderName() == null) {
            checks.addCheck(
                    "NO_LEADER",
                    CRITICAL,
                    "this member knows no leader",
                    "Start or reconnect a majority of the ledger.");
        }
        if (member.highestRefusedEpoch() > map.epoch() && member.status().isCaughtUp()) {
            checks.addCheck(
                    "LEDGER_BEHIND_NODES",
                    CRITICAL,
                    "a node has stored epoch %d, above the ledger's".formatted(member.highestRefusedEpoch()),
                    "The ledger has lost history. Run `epochstore ledger recover`.");
        }
        if (!map.hasPlacement()) {
            checks.addCheck(
                    "NO_PLACEMENT", CRITICAL, "the cluster takes no writes yet", "Start and add at least 3 nodes.");
        }
    }

    private void checkRedundancy(List<ClusterStatus.Redundancy> redundancy) {
        int criticalCount =
                redundancy.get(0).partitionCount() + redundancy.get(1).partitionCount();
        if (criticalCount > 0) {
            checks.addCheck(
                    "BELOW_TWO_COPIES",
                    CRITICAL,
                    criticalCount + " partitions have fewer than 2 live copies",
                    "Stop no node. These are repaired first, where space permits; starting the absent nodes is faster.");
        }
        int degradedCount = redundancy.get(2).partitionCount();
        if (degradedCount > 0) {
            checks.addCheck(
                    "REDUCED_REDUNDANCY",
                    WARNING,
                    degradedCount + " partitions have 2 live copies",
                    "This ends when the absent nodes return, full nodes have space, or repair completes.");
        }
    }

    /** A repair copies a whole partition. It does not start if that fits nowhere, although the blobs that lack a copy might. */
    private void checkRepairSpace(BitSet singleCopyPartitions) {
        Set<Integer> substituteIds = new TreeSet<>();
        int partitionCount = 0;
        int singleCopyCount = 0;
        for (int partition : state.partitionIndex().streamIrregular().toArray()) {
            boolean needsRepair = singleCopyPartitions.get(partition)
                    || state.partitionRecords().get(partition).homeIds().stream()
                            .anyMatch(id -> state.isLost(map.getNode(id)));
            List<Integer> nodeIds = needsRepair ? layout.listSubstitutesWithoutSpace(partition) : List.of();
            if (!nodeIds.isEmpty()) {
                substituteIds.addAll(nodeIds);
                partitionCount++;
                singleCopyCount += singleCopyPartitions.get(partition) ? 1 : 0;
            }
        }
        if (partitionCount > 0) {
            checks.addCheck(new HealthCheck(
                    "REPAIR_NEEDS_SPACE",
                    singleCopyCount > 0 ? CRITICAL : WARNING,
                    "%d partitions are not repaired, since no node has space for a whole copy; in %d of them, blobs may have one live copy"
                            .formatted(partitionCount, singleCopyCount),
                    "Add nodes, free space, or bring the absent nodes back. The named substitutes keep their space for new writes.",
                    map.listNames(substituteIds)));
        }
    }

    private void checkAvailability() {
        Set<Integer> awaitedIds = state.streamUnsettled()
                .flatMap(assignment -> CoverAnalysis.listAwaitedNodeIds(map, observation, assignment).stream())
                .collect(Collectors.toSet());
        checks.checkNodes(
                "NO_COVER",
                CRITICAL,
                "are absent or have lost data, and may have had the only copies of saved blobs",
                advisor::adviseCover,
                node -> awaitedIds.contains(node.id()));

        NavigableSet<Digest> digests = observation.collectUnavailableDigests();
        if (!digests.isEmpty()) {
            String message = observation.describeUnavailableBlobs(digests.size()) + ", such as " + digests.first();
            Advisor.Advice advice = advisor.adviseUnavailableBlobs(digests);
            checks.addCheck(new HealthCheck(
                    "BLOBS_UNAVAILABLE", CRITICAL.name(), message, advice.text(), List.of(), advice.request()));
        }
    }
}
