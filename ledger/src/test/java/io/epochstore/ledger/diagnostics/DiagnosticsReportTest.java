package io.epochstore.ledger.diagnostics;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.admin.api.Diagnostics;
import io.epochstore.admin.api.HealthCheck;
import io.epochstore.core.Digest;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.ClientIdentity;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.LoadEstimate;
import io.epochstore.core.message.NodeDiagnostics;
import io.epochstore.core.message.NodeDiagnostics.BlobLoad;
import io.epochstore.core.message.NodeDiagnostics.ClientLoad;
import io.epochstore.core.message.NodeDiagnostics.GossipProbe;
import io.epochstore.core.message.NodeDiagnostics.Latency;
import io.epochstore.core.message.NodeDiagnostics.Load;
import io.epochstore.core.message.NodeDiagnostics.Scrub;
import io.epochstore.ledger.LedgerFixture;
import io.epochstore.ledger.planner.ClusterObservation;
import io.epochstore.ledger.planner.NodeObservation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.LongBinaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Feeds modelled reports to a table. The node with the ID N is named node-N. */
class DiagnosticsReportTest {
    private static final long PROMPT_MICROS = 300;
    private static final long LATE_MICROS = 80_000;
    private static final int PROBES_PER_REPORT = 10;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ReportTable table = new ReportTable();
    private final Map<Integer, Long> stopNanosByNodeId = new HashMap<>();
    private LedgerFixture ledger = LedgerFixture.createCluster(6, 3);
    private long nowNanos;

    /** By observer and target. A negative value is a lost probe. */
    private LongBinaryOperator roundTripMicros = (_, _) -> PROMPT_MICROS;

    private IntFunction<Latency> latencies = _ -> new Latency(2000, 20, 1500);
    private IntFunction<Load> loads = _ -> new Load(LoadEstimate.ZERO, List.of(), List.of());
    private IntFunction<Scrub> scrubs = _ -> new Scrub(0, 0, 0, false);
    private IntToLongFunction growthRates = _ -> 0;

    @ParameterizedTest
    @ValueSource(ints = {3, 6, 240, 1000})
    void namesOnlyTheMostlyPausedNodeWithinSecondsAndUntilItRecovers(int nodeCount) {
        ledger = LedgerFixture.createCluster(nodeCount, 3);
        assertThat(collectSlowNames(20)).isEmpty();

        roundTripMicros = (observer, target) ->
                random.nextDouble() < (target == 2 ? 0.8 : observer == 2 ? 0.1 : 0) ? LATE_MICROS : PROMPT_MICROS;

        assertThat(collectSlowNames(8)).containsOnly("node-2");
        assertThat(createReport().listHealthChecks())
                .singleElement()
                .returns("NODE_SLOW", HealthCheck::code)
                .returns(List.of("node-2"), HealthCheck::nodes);
        roundTripMicros = (_, _) -> PROMPT_MICROS;
        collectSlowNames(4);
        assertThat(createReport().listHealthChecks()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 8, 240})
    void slowObserversBlameNoHealthyNode(int nodeCount) {
        ledger = LedgerFixture.createCluster(nodeCount, 3);
        int slowCount = nodeCount / 3 + (nodeCount == 5 ? 1 : 0);
        roundTripMicros = (observer, _) -> observer <= slowCount ? LATE_MICROS : PROMPT_MICROS;

        assertThat(collectSlowNames(120)).isEmpty();
    }

    @Test
    void oneSlowLinkOrADistantSiteNamesNoNode() {
        roundTripMicros = (observer, target) -> observer * target == 2 ? LATE_MICROS : PROMPT_MICROS;
        assertThat(collectSlowNames(60)).isEmpty();

        ledger = LedgerFixture.createCluster(60, 3);
        roundTripMicros = (observer, target) -> observer % 2 == target % 2 ? PROMPT_MICROS : LATE_MICROS;
        collectSlowNames(12);
        assertThat(collectSlowNames(60)).isEmpty();
    }

    @Test
    void oneHiccupNamesNoNode() {
        collectSlowNames(20);
        roundTripMicros = (_, target) -> target == 2 ? LATE_MICROS : PROMPT_MICROS;
        assertThat(collectSlowNames(2)).isEmpty();
        roundTripMicros = (_, _) -> PROMPT_MICROS;
        assertThat(collectSlowNames(20)).isEmpty();
    }

    @Test
    void killedAndRestartedNodeIsNotSlow() {
        collectSlowNames(20);
        stopNanosByNodeId.put(2, nowNanos);
        roundTripMicros = (_, target) -> target == 2 ? -1 : PROMPT_MICROS;
        assertThat(collectSlowNames(8)).isEmpty();

        ledger.restartNode("node-2");
        stopNanosByNodeId.clear();
        assertThat(collectSlowNames(2)).isEmpty();
        roundTripMicros = (_, _) -> PROMPT_MICROS;
        assertThat(collectSlowNames(20)).isEmpty();
    }

    @Test
    void slowDiskIsNamedAndSlowClientIsNoEvidence() {
        latencies = nodeId -> new Latency(nodeId == 1 ? 900_000 : 2000, 20, nodeId == 3 ? 200_000 : 1500);
        collectSlowNames(20);

        Diagnostics diagnostics = createReport().describeDiagnostics();

        assertThat(diagnostics.slowNodes())
                .containsExactly(new Diagnostics.SlowNode(
                        "node-3",
                        "rack-2",
                        "host-2",
                        List.of("writes"),
                        new Diagnostics.Latency(300L, 2000L, 20L, 200_000L)));
        assertThat(diagnostics.typicalLatency()).isEqualTo(new Diagnostics.Latency(300L, 2000L, 20L, 1500L));
    }

    @Test
    void addsLoadOverNodesAndOmitsChanceSamplesAndOldReports() {
        Digest hotDigest = Digest.compute(new byte[1]);
        var client = new ClientIdentity("http", "10.0.0.1", "curl");
        loads = nodeId -> {
            var load = new LoadEstimate(100 * nodeId, 1000, 0);
            var chanceSample =
                    new BlobLoad(new Digest(random.nextLong(), 0, 0, 0), new LoadEstimate(1, 0, 0).extrapolate(1e-6));
            return new Load(
                    load, List.of(chanceSample, new BlobLoad(hotDigest, load)), List.of(new ClientLoad(client, load)));
        };
        collectSlowNames(20);

        Diagnostics diagnostics = createReport().describeDiagnostics();

        var expectedLoad = new Diagnostics.Load(1050, 3000, 0);
        assertThat(diagnostics.clientLoad()).isEqualTo(expectedLoad);
        assertThat(diagnostics.hotBlobs())
                .containsExactly(
                        new Diagnostics.HotBlob(hotDigest, expectedLoad, 6, List.of("node-6", "node-5", "node-4")));
        assertThat(diagnostics.heavyClients())
                .containsExactly(new Diagnostics.HeavyClient("10.0.0.1", "curl", "http", expectedLoad));
        nowNanos += 5 * NodeDiagnostics.INTERVAL_NANOS;
        assertThat(createReport().describeDiagnostics())
                .returns(0, Diagnostics::reportingNodeCount)
                .returns(List.of(), Diagnostics::hotBlobs);
    }

    @Test
    void scrubTimesAreTheSlowestNodesAndUnknownWhileOneIsStalled() {
        scrubs = nodeId -> new Scrub(400, 1000, nodeId == 4 ? 10 : 100, false);
        collectSlowNames(2);
        assertThat(createReport().describeDiagnostics().scrub())
                .isEqualTo(new Diagnostics.Scrub(2400, 6000, 510, 100L, 60L, "node-4", List.of()));

        scrubs = nodeId -> new Scrub(1000, 1000, nodeId == 5 ? 0 : 100, nodeId == 5);
        collectSlowNames(2);
        assertThat(createReport().describeDiagnostics().scrub())
                .isEqualTo(new Diagnostics.Scrub(6000, 6000, 500, null, null, "node-5", List.of("node-5")));
    }

    @Test
    void estimatesTimeUntilFullOnlyWithGrowth() {
        ledger.getMap()
                .nodes()
                .forEach(node -> ledger.freeBytesByName.put(node.name(), node.id() == 3 ? 1000L : 7000L));
        collectSlowNames(2);
        assertThat(createReport().describeDiagnostics().capacity())
                .isEqualTo(new Diagnostics.Capacity(36_000, 0, null, null, null));

        growthRates = _ -> 10;
        collectSlowNames(2);
        assertThat(createReport().describeDiagnostics().capacity())
                .isEqualTo(new Diagnostics.Capacity(36_000, 60, 600L, "node-3", 100L));
    }

    @Test
    void growthOfADrainingNodeShortensTheTimeOfTheOthers() {
        ledger.submitOperation(OperationType.DRAIN, "node-1");
        ledger.getMap().nodes().forEach(node -> ledger.freeBytesByName.put(node.name(), 6000L));
        growthRates = _ -> 10;
        collectSlowNames(2);

        assertThat(createReport().describeDiagnostics().capacity())
                .isEqualTo(new Diagnostics.Capacity(30_000, 60, 500L, "node-2", 500L));
    }

    /** Runs the cluster, and returns every name that was slow after any round of reports. */
    private List<String> collectSlowNames(int seconds) {
        List<String> names = new ArrayList<>();
        for (int round = 0; round < seconds / 2; round++) {
            nowNanos += NodeDiagnostics.INTERVAL_NANOS;
            ledger.getMap().nodes().stream()
                    .filter(node -> !stopNanosByNodeId.containsKey(node.id()))
                    .forEach(this::sendReport);
            createReport().describeDiagnostics().slowNodes().forEach(node -> names.add(node.node()));
        }
        return names;
    }

    private void sendReport(NodeInfo node) {
        int nodeCount = ledger.getMap().nodes().size();
        List<GossipProbe> probes = new ArrayList<>();
        for (int index = 0; index < PROBES_PER_REPORT; index++) {
            int targetId = 1 + (node.id() + random.nextInt(nodeCount - 1)) % nodeCount;
            long micros = roundTripMicros.applyAsLong(node.id(), targetId);
            probes.add(
                    micros < 0 ? new GossipProbe(targetId, 1_000_000, false) : new GossipProbe(targetId, micros, true));
        }
        int id = node.id();
        var diagnostics = new NodeDiagnostics(
                2000, probes, latencies.apply(id), loads.apply(id), scrubs.apply(id), growthRates.applyAsLong(id));
        table.recordReport(
                ledger.getMap(), new LedgerRequest.ReportDiagnostics(id, node.incarnation(), diagnostics), nowNanos);
    }

    private DiagnosticsReport createReport() {
        ClusterObservation observation = ledger.observeCluster();
        stopNanosByNodeId.forEach((nodeId, stopNanos) -> observation
                .nodes()
                .computeIfPresent(
                        nodeId,
                        (_, node) -> new NodeObservation(
                                node.lastHeartbeat(),
                                node.adoptedEpoch(),
                                nowNanos - stopNanos,
                                false,
                                true,
                                node.traffic(),
                                node.contents(),
                                node.reachability())));
        return table.getSnapshot(ledger.getState(), () -> observation, nowNanos);
    }
}
