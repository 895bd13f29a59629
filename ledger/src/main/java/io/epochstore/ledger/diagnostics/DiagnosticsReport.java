package io.epochstore.ledger.diagnostics;

import io.epochstore.admin.api.Diagnostics;
import io.epochstore.admin.api.HealthCheck;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.message.NodeDiagnostics;
import io.epochstore.ledger.planner.ClusterObservation;
import io.epochstore.ledger.state.LedgerState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Builds the operator's diagnostics from one snapshot of the reports. Thread-safe, and runs off the loop. */
public final class DiagnosticsReport {
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final LedgerState state;
    private final ClusterObservation observation;
    private final Map<Integer, ReportHistory> histories;
    private final long nowNanos;
    private @Nullable SlowNodes slowNodes;
    private @Nullable Diagnostics diagnostics;

    DiagnosticsReport(
            LedgerState state, ClusterObservation observation, Map<Integer, ReportHistory> histories, long nowNanos) {
        this.state = state;
        this.observation = observation;
        this.histories = histories;
        this.nowNanos = nowNanos;
    }

    public synchronized Diagnostics describeDiagnostics() {
        if (diagnostics == null) {
            diagnostics = computeDiagnostics();
        }
        return diagnostics;
    }

    private Diagnostics computeDiagnostics() {
        List<NodeInfo> nodes = state.map().nodes().stream()
                .filter(node -> node.state() != NodeState.RETIRED)
                .toList();
        Map<String, List<NodeDiagnostics>> reportsByNodeName = new LinkedHashMap<>();
        for (NodeInfo node : nodes) {
            ReportHistory history = histories.get(node.id());
            List<NodeDiagnostics> reports =
                    history == null ? List.of() : history.listReportsAfter(nowNanos - WINDOW_NANOS);
            if (!reports.isEmpty()) {
                reportsByNodeName.put(node.name(), reports);
            }
        }
        LoadRanking ranking = new LoadRanking(reportsByNodeName);
        return new Diagnostics(
                nodes.size(),
                reportsByNodeName.size(),
                findSlowNodes().listSlowNodes(),
                findSlowNodes().describeTypicalLatency(),
                ranking.describeTotal(),
                ranking.listHotBlobs(),
                ranking.listHeavyClients(),
                describeScrub(reportsByNodeName),
                describeCapacity(nodes, reportsByNodeName));
    }

    public synchronized List<HealthCheck> listHealthChecks() {
        List<String> names = findSlowNodes().listSlowNodes().stream()
                .map(Diagnostics.SlowNode::node)
                .toList();
        if (names.isEmpty()) {
            return List.of();
        }
        return List.of(new HealthCheck(
                "NODE_SLOW",
                HealthCheck.Severity.WARNING,
                names.size() + " node(s) are much slower than the others",
                "Run `epochstore diagnostics` for the cause, and check the CPU, memory, disk and network of their hosts.",
                names));
    }

    private SlowNodes findSlowNodes() {
        if (slowNodes == null) {
            slowNodes = new SlowNodes(state.map(), observation, histories, nowNanos);
        }
        return slowNodes;
    }

    private static Diagnostics.Scrub describeScrub(Map<String, List<NodeDiagnostics>> reportsByNodeName) {
        long scrubbedBytes = 0;
        long totalBytes = 0;
        double bytesPerSecond = 0;
        double passSeconds = 0;
        double secondsLeft = 0;
        String slowestName = null;
        List<String> stalledNames = new ArrayList<>();
        for (var entry : reportsByNodeName.entrySet()) {
            NodeDiagnostics.Scrub scrub = entry.getValue().getLast().scrub();
            scrubbedBytes += scrub.scrubbedBytes();
            totalBytes += scrub.totalBytes();
            bytesPerSecond += scrub.bytesPerSecond();
            if (scrub.isStalled()) {
                stalledNames.add(entry.getKey());
            }
            if (scrub.totalBytes() > 0) {
                secondsLeft =
                        Math.max(secondsLeft, (scrub.totalBytes() - scrub.scrubbedBytes()) / scrub.bytesPerSecond());
                if (scrub.totalBytes() / scrub.bytesPerSecond() > passSeconds) {
                    passSeconds = scrub.totalBytes() / scrub.bytesPerSecond();
                    slowestName = entry.getKey();
                }
            }
        }
        boolean isKnown = slowestName != null && Double.isFinite(passSeconds);
        return new Diagnostics.Scrub(
                scrubbedBytes,
                totalBytes,
                Math.round(bytesPerSecond),
                isKnown ? (long) Math.ceil(passSeconds) : null,
                isKnown ? (long) Math.ceil(secondsLeft) : null,
                slowestName,
                stalledNames);
    }

    /** The free space is that of the cluster's status. The growth of nodes that are leaving ends up on the others. */
    private Diagnostics.Capacity describeCapacity(
            List<NodeInfo> nodes, Map<String, List<NodeDiagnostics>> reportsByNodeName) {
        long freeBytes = 0;
        long totalGrowth = 0;
        long homeGrowth = 0;
        String firstFullName = null;
        double firstFullSeconds = Double.POSITIVE_INFINITY;
        for (NodeInfo node : nodes) {
            List<NodeDiagnostics> reports = reportsByNodeName.get(node.name());
            long nodeGrowth = reports == null ? 0 : reports.getLast().growthBytesPerSecond();
            totalGrowth += nodeGrowth;
            if (state.canBeHome(node)) {
                long nodeFreeBytes =
                        observation.getNode(node.id()).getStatistics().freeBytes();
                freeBytes += nodeFreeBytes;
                homeGrowth += nodeGrowth;
                if (nodeGrowth > 0 && (double) nodeFreeBytes / nodeGrowth < firstFullSeconds) {
                    firstFullSeconds = (double) nodeFreeBytes / nodeGrowth;
                    firstFullName = node.name();
                }
            }
        }
        return new Diagnostics.Capacity(
                freeBytes,
                totalGrowth,
                totalGrowth == 0 ? null : freeBytes / totalGrowth,
                firstFullName,
                firstFullName == null ? null : (long) (firstFullSeconds * homeGrowth / totalGrowth));
    }
}
