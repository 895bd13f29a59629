package io.epochstore.ledger.state;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.map.ReportRule;
import io.epochstore.core.map.SyncedEpoch;
import io.epochstore.core.message.LedgerRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** P7, the ledger's side: accepts sync reports, and drops the previous sets that readers no longer need. */
final class Settling {
    private Settling() {}

    static Transition applyReports(Draft draft, Command.ApplyReports command) {
        ClusterMap map = draft.getBase().map();
        int reportCount = 0;
        int nodeCount = 0;
        for (Command.NodeReports node : command.nodes()) {
            int oldReportCount = reportCount;
            for (LedgerRequest.SyncReport report : node.reports()) {
                if (ReportFilter.isAcceptable(map, node.nodeId(), node.incarnation(), report)) {
                    raiseSyncedEpoch(draft, node.nodeId(), report);
                    reportCount++;
                }
            }
            for (LedgerRequest.HolderReport report : node.holderReports()) {
                if (ReportFilter.isAcceptable(map, node.nodeId(), node.incarnation(), report)) {
                    recordHolder(draft, node.nodeId(), report);
                    reportCount++;
                }
            }
            nodeCount += reportCount > oldReportCount ? 1 : 0;
        }
        if (reportCount == 0) {
            return draft.discard();
        }
        String reason = "%d reports from %d nodes".formatted(reportCount, nodeCount);
        return draft.commitDecision(command.timeMillis(), "sync", List.of(), reason);
    }

    private static void raiseSyncedEpoch(Draft draft, int nodeId, LedgerRequest.SyncReport report) {
        Assignment assignment = draft.getAssignment(report.partition());
        long claimedEpoch = report.hasCover() ? report.epoch() : ReportRule.UNCOVERED_SYNCED_EPOCH;
        List<SyncedEpoch> entries = Assignments.replaceEpoch(
                assignment.syncedEpochs(), nodeId, Math.max(claimedEpoch, assignment.getSyncedEpoch(nodeId)));
        draft.putAssignment(
                report.partition(), Assignments.withSyncedEpochs(assignment, entries, assignment.retainedEpochs()));
    }

    private static void recordHolder(Draft draft, int nodeId, LedgerRequest.HolderReport report) {
        Assignment assignment = draft.getAssignment(report.partition());
        draft.putAssignment(
                report.partition(),
                report.isHeld()
                        ? Assignments.withFormerHolders(
                                assignment, Stream.concat(assignment.formerHolderIds().stream(), Stream.of(nodeId)))
                        : Assignments.withoutFormerHolders(assignment, List.of(nodeId)));
    }

    /** Returns {@code assignment} without its settled and its redundant previous sets. */
    static Assignment settleSets(Draft draft, int partition, Assignment assignment) {
        if (assignment.isSettled()) {
            return assignment;
        }
        ReplacementGate.openIfSynced(draft, partition, assignment);
        long commonSyncedEpoch = Long.MAX_VALUE;
        for (int nodeId : assignment.current().listNodeIds()) {
            commonSyncedEpoch = Math.min(commonSyncedEpoch, assignment.getSyncedEpoch(nodeId));
        }
        long settledEpoch = assignment.settledEpoch();
        List<ReplicaSet> remaining = new ArrayList<>();
        for (ReplicaSet set : assignment.previous()) {
            if (set.endEpoch() <= commonSyncedEpoch) {
                settledEpoch = draft.getEpoch();
            } else {
                remaining.removeIf(older -> hasSameCovers(draft, older, set));
                remaining.add(set);
            }
        }
        Assignment settled = Assignments.withSettledEpoch(
                Assignments.withSets(assignment, assignment.current(), remaining), settledEpoch);
        if (!draft.isVersion1()) {
            settled = Assignments.withFormerHolders(
                    settled,
                    Stream.concat(assignment.formerHolderIds().stream(), assignment.listAssignedNodeIds().stream()));
        }
        // No later set ends as early as a retained epoch.
        List<SyncedEpoch> retainedEpochs =
                settled.isSettled() ? List.of() : selectAssignedEntries(settled.retainedEpochs(), settled);
        return Assignments.withSyncedEpochs(
                settled, selectAssignedEntries(settled.syncedEpochs(), settled), retainedEpochs);
    }

    private static List<SyncedEpoch> selectAssignedEntries(List<SyncedEpoch> entries, Assignment assignment) {
        return entries.stream()
                .filter(entry -> assignment.isAssignedTo(entry.nodeId()))
                .toList();
    }

    /** Whether every cover of {@code later} is, and always will be, a cover of {@code older}. */
    private static boolean hasSameCovers(Draft draft, ReplicaSet older, ReplicaSet later) {
        for (int nodeId : older.listNodeIds()) {
            NodeInfo node = draft.getNode(nodeId);
            if (!later.contains(nodeId)
                    || node.hasRestartedSince(older) != node.hasRestartedSince(later)
                    || node.isReformattedSince(older) != node.isReformattedSince(later)
                    || Stream.of(ReplicaSet.Mark.values())
                            .anyMatch(mark -> older.hasMark(nodeId, mark) != later.hasMark(nodeId, mark))) {
                return false;
            }
        }
        return Version1Rules.isDeclared(older) == Version1Rules.isDeclared(later);
    }
}
