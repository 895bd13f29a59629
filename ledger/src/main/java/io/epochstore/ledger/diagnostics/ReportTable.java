package io.epochstore.ledger.diagnostics;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.ledger.planner.ClusterObservation;
import io.epochstore.ledger.state.LedgerState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The diagnostics that the nodes have lately sent to this member. Confined to the member's loop. */
public final class ReportTable {
    /** An evaluation takes about 50 ms at 1,000 nodes, so requests share one. */
    private static final long SNAPSHOT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Map<Integer, ReportHistory> histories = new HashMap<>();
    private @Nullable DiagnosticsReport snapshot;
    private long snapshotEpoch;
    private long snapshotNanos;

    /** Ignores a report that is not from a node's present incarnation in {@code map}. */
    public void recordReport(ClusterMap map, LedgerRequest.ReportDiagnostics report, long nowNanos) {
        if (!isCurrent(map, report.nodeId(), report.incarnation())) {
            return;
        }
        ReportHistory history = histories.get(report.nodeId());
        if (history == null || history.incarnation() != report.incarnation()) {
            history = new ReportHistory(report.incarnation(), nowNanos, List.of());
        }
        histories.put(report.nodeId(), history.withReport(report.diagnostics(), nowNanos));
        if (histories.size() > map.nodes().size()) {
            removeOutdatedHistories(map);
        }
    }

    /** Returns a recent snapshot at the epoch of {@code state}, which other threads may evaluate. */
    public DiagnosticsReport getSnapshot(LedgerState state, Supplier<ClusterObservation> observer, long nowNanos) {
        if (snapshot == null
                || snapshotEpoch != state.getEpoch()
                || nowNanos - snapshotNanos >= SNAPSHOT_LIFETIME_NANOS) {
            removeOutdatedHistories(state.map());
            snapshot = new DiagnosticsReport(state, observer.get(), new HashMap<>(histories), nowNanos);
            snapshotEpoch = state.getEpoch();
            snapshotNanos = nowNanos;
        }
        return snapshot;
    }

    private void removeOutdatedHistories(ClusterMap map) {
        histories
                .entrySet()
                .removeIf(entry ->
                        !isCurrent(map, entry.getKey(), entry.getValue().incarnation()));
    }

    private static boolean isCurrent(ClusterMap map, int nodeId, long incarnation) {
        NodeInfo node = map.findNode(nodeId);
        return node != null && node.state() != NodeState.RETIRED && node.incarnation() == incarnation;
    }
}
