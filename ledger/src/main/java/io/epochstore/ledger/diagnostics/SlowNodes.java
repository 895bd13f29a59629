package io.epochstore.ledger.diagnostics;

import io.epochstore.admin.api.Diagnostics;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.message.NodeDiagnostics;
import io.epochstore.core.message.NodeDiagnostics.Latency;
import io.epochstore.ledger.planner.ClusterObservation;
import io.epochstore.ledger.planner.NodeObservation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the running nodes that are much slower than the others: by their peers' probes, which show a stalled process or network,
 * or by their own service times, which show a slow disk. The clients' latency is shown but is no evidence, since it includes the
 * delays of a slow client.
 */
final class SlowNodes {
    static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(8);
    static final int SLOWDOWN_FACTOR = 4;

    /** After a longer silence, a node counts as absent. */
    private static final long MAX_HEARTBEAT_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long MIN_SLOW_SERVICE_MICROS = TimeUnit.MILLISECONDS.toMicros(50);
    private static final int MIN_REPORT_COUNT = 3;

    private final ClusterMap map;
    private final Map<Integer, List<Latency>> latenciesByNodeId = new TreeMap<>();
    private final ProbeEvidence probes;
    private final long typicalReadMicros;
    private final long typicalWriteMicros;

    SlowNodes(ClusterMap map, ClusterObservation observation, Map<Integer, ReportHistory> histories, long nowNanos) {
        this.map = map;
        Map<Integer, ProbeEvidence.Window> windows = new HashMap<>();
        histories.forEach((nodeId, history) -> {
            NodeObservation node = observation.getNode(nodeId);
            if (node.heartbeatAgeNanos() < MAX_HEARTBEAT_AGE_NANOS
                    && !node.hasDiskFault()
                    && map.getNode(nodeId).state() != NodeState.MAINTENANCE) {
                ProbeEvidence.Window window = createWindow(history, nowNanos - node.heartbeatAgeNanos());
                windows.put(nodeId, window);
                latenciesByNodeId.put(
                        nodeId,
                        history.listReportsAfter(window.startNanos()).stream()
                                .map(NodeDiagnostics::latency)
                                .toList());
            }
        });
        probes = new ProbeEvidence(histories, windows);
        typicalReadMicros = computeTypicalMicros(Latency::readMedianMicros);
        typicalWriteMicros = computeTypicalMicros(Latency::writeMedianMicros);
    }

    /** Returns the slowest first. */
    List<Diagnostics.SlowNode> listSlowNodes() {
        List<Diagnostics.SlowNode> slowNodes = new ArrayList<>();
        for (int nodeId : latenciesByNodeId.keySet()) {
            List<String> causes = listCauses(nodeId);
            if (!causes.isEmpty()) {
                NodeInfo node = map.getNode(nodeId);
                slowNodes.add(new Diagnostics.SlowNode(
                        node.name(), node.profile().rack(), node.profile().host(), causes, describeLatency(nodeId)));
            }
        }
        slowNodes.sort(Comparator.comparingLong(SlowNodes::getWorstMicros).reversed());
        return slowNodes;
    }

    Diagnostics.Latency describeTypicalLatency() {
        return createLatency(
                probes.getTypicalP75Micros(),
                Percentiles.computeMedian(latenciesByNodeId.keySet().stream().mapToLong(this::computeClientP99Micros)),
                typicalReadMicros,
                typicalWriteMicros);
    }

    /** Only the probes of a running process count: those reported after its start, and before its last heartbeat. */
    private static ProbeEvidence.Window createWindow(ReportHistory history, long lastHeartbeatNanos) {
        long runningNanos = lastHeartbeatNanos - history.firstArrivalNanos() - NodeDiagnostics.INTERVAL_NANOS;
        return new ProbeEvidence.Window(
                lastHeartbeatNanos - Math.clamp(runningNanos, 0, WINDOW_NANOS), lastHeartbeatNanos);
    }

    private List<String> listCauses(int nodeId) {
        List<String> causes = new ArrayList<>();
        if (probes.isSlow(nodeId)) {
            causes.add("probes");
        }
        if (hasSlowService(nodeId, Latency::readMedianMicros, typicalReadMicros)) {
            causes.add("reads");
        }
        if (hasSlowService(nodeId, Latency::writeMedianMicros, typicalWriteMicros)) {
            causes.add("writes");
        }
        return causes;
    }

    private boolean hasSlowService(int nodeId, ToLongFunction<Latency> getter, long typicalMicros) {
        long slowMicros = Math.max(MIN_SLOW_SERVICE_MICROS, SLOWDOWN_FACTOR * typicalMicros);
        return streamMicros(nodeId, getter)
                        .filter(micros -> micros > slowMicros)
                        .count()
                >= MIN_REPORT_COUNT;
    }

    private Diagnostics.Latency describeLatency(int nodeId) {
        return createLatency(
                probes.computeP75Micros(nodeId),
                computeClientP99Micros(nodeId),
                Percentiles.computeMedian(streamMicros(nodeId, Latency::readMedianMicros)),
                Percentiles.computeMedian(streamMicros(nodeId, Latency::writeMedianMicros)));
    }

    private long computeClientP99Micros(int nodeId) {
        return streamMicros(nodeId, Latency::clientP99Micros).max().orElse(0);
    }

    private long computeTypicalMicros(ToLongFunction<Latency> getter) {
        return Percentiles.computeMedian(latenciesByNodeId.keySet().stream()
                .mapToLong(nodeId -> Percentiles.computeMedian(streamMicros(nodeId, getter))));
    }

    private LongStream streamMicros(int nodeId, ToLongFunction<Latency> getter) {
        return latenciesByNodeId.getOrDefault(nodeId, List.of()).stream().mapToLong(getter);
    }

    private static long getWorstMicros(Diagnostics.SlowNode node) {
        Diagnostics.Latency latency = node.latency();
        return Stream.of(latency.peerP75Micros(), latency.readMedianMicros(), latency.writeMedianMicros())
                .filter(Objects::nonNull)
                .reduce(0L, Math::max);
    }

    private static Diagnostics.Latency createLatency(
            long peerMicros, long clientMicros, long readMicros, long writeMicros) {
        return new Diagnostics.Latency(
                toNullable(peerMicros), toNullable(clientMicros), toNullable(readMicros), toNullable(writeMicros));
    }

    private static @Nullable Long toNullable(long micros) {
        return micros == 0 ? null : micros;
    }
}
