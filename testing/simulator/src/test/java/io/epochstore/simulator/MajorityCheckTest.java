package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.ProbeKey;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.probe.ProbeMessage;
import io.epochstore.core.probe.ProbeSigner;
import io.epochstore.core.probe.ProbeSocket;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.core.settings.Settings;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterShape;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.testkit.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The cost of P9 and its behavior under faults, in simulated time. The cluster is a model of 1,000 nodes: {@code
 * majority_probe_rate} shrinks with it. {@code -DmajorityCheck.nodeCount=1000} runs the full size.
 */
class MajorityCheckTest {
    private static final int NODE_COUNT = Integer.getInteger("majorityCheck.nodeCount", 30);
    private static final int PROBE_RATE = 40 * NODE_COUNT;
    private static final int WRITES_PER_NODE_SECOND = 200;
    private static final Duration LATENCY = Duration.ofNanos(100_000);
    private static final long ROUND_TRIP_NANOS = 2 * LATENCY.toNanos();
    private static final long MAX_ADDED_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    private final Environment environment = new Environment(1, null);
    private final Simulation simulation = new Simulation(
            environment,
            new ClusterShape(
                    NODE_COUNT, 0, 5, 5, 11, Settings.DEFAULTS.withValue("majority_probe_rate", "" + PROBE_RATE)));
    private final Cluster cluster = simulation.cluster;
    private final List<Endpoint> members = cluster.log.listEndpoints();
    private final Transport client =
            environment.network.attach(Cluster.createEndpoint("client"), environment.scheduler.createLoop());
    private final List<Long> latenciesNanos = new ArrayList<>();
    private final List<Response> failures = new ArrayList<>();
    private long memberMessageCount;

    @BeforeEach
    void distributeKeys() {
        environment.network.setConditions(NetworkConditions.RELIABLE.withLatency(LATENCY, LATENCY));
        cluster.listMachines().forEach(machine -> machine.setDiskLatency(0.001, 0.001));
        environment.scheduler.runFor(Duration.ofSeconds(12));
        environment.addFilter((_, target, message) -> {
            boolean isProbe = message instanceof byte[] || message instanceof LedgerRequest.ProbeMajority;
            memberMessageCount += isProbe && members.contains(target) ? 1 : 0;
            return false;
        });
    }

    @Test
    void addsAtMostThreeMillisToItsRoundTripsWithinTheProbeRate() {
        runEpochReads();

        assertThat(failures).isEmpty();
        // The round trips are those to the node, to its relay and to the members.
        assertThat(getLatencyNanos(1) - 3 * ROUND_TRIP_NANOS).isLessThanOrEqualTo(MAX_ADDED_NANOS);
        assertThat(memberMessageCount / members.size()).isLessThan(PROBE_RATE);
    }

    /** The rate of 120 probes for each node is that of 250 nodes by default. */
    @Test
    void mediumClusterNeedsNoRelayWithinTheProbeRate() {
        setProbeRate(3 * PROBE_RATE);
        Set<Endpoint> senders = new LinkedHashSet<>();
        environment.addFilter((source, target, message) -> {
            if (message instanceof byte[] && members.contains(target)) {
                senders.add(source);
            }
            return false;
        });

        runWrites();

        assertThat(failures).isEmpty();
        assertThat(senders).hasSize(NODE_COUNT);
        assertThat(memberMessageCount / members.size()).isLessThan(3L * PROBE_RATE);
        assertThat(getLatencyNanos(0.5))
                .as("half of the spacing of 6.7 ms")
                .isLessThan(2 * ROUND_TRIP_NANOS + 3_400_000);
    }

    @Test
    void writesThatWaitForTheDiskShareMoreProbes() {
        setProbeRate(100 * PROBE_RATE);
        runWrites();
        long fastDiskCount = memberMessageCount;
        cluster.listMachines().forEach(machine -> machine.setDiskLatency(8, 8));
        runWrites();

        runWrites();

        assertThat(failures).isEmpty();
        assertThat(memberMessageCount).isLessThan(fastDiskCount * 4 / 5);
    }

    private void setProbeRate(int rate) {
        Objects.requireNonNull(cluster.log.findLeader())
                .callAdmin(admin ->
                        admin.changeSettings(Map.of("majority_probe_rate", "" + rate), "test", "", null, _ -> {}));
        environment.scheduler.runFor(Duration.ofSeconds(1));
    }

    @Test
    void lossAtTheMembersHardlyRaisesTheTail() {
        runEpochReads();
        long baselineNanos = getLatencyNanos(0.99);
        environment.addFilter((source, target, _) ->
                (members.contains(source) || members.contains(target)) && environment.drawChance(0.01));
        runEpochReads();

        assertThat(failures).isEmpty();
        assertThat(getLatencyNanos(0.99)).isLessThan(baselineNanos * 3 / 2);
    }

    @Test
    void lossAtTheMembersHardlyRaisesTheTailOfWrites() {
        runWrites();
        long baselineNanos = getLatencyNanos(0.99);
        environment.addFilter((source, target, _) ->
                (members.contains(source) || members.contains(target)) && environment.drawChance(0.01));
        runWrites();

        assertThat(failures).isEmpty();
        assertThat(getLatencyNanos(0.99)).isLessThan(baselineNanos * 3 / 2);
    }

    @Test
    void twoSilentMembersCostNoTimeOnceTheyAreKnown() {
        members.subList(0, 2).forEach(environment.network::isolate);
        runEpochReads();
        runEpochReads();

        assertThat(failures).isEmpty();
        assertThat(getLatencyNanos(0.99)).isLessThan(3 * ROUND_TRIP_NANOS + MAX_ADDED_NANOS);
    }

    @Test
    void usesRpcWhileAFirewallDropsDatagramsToTheMembers() {
        environment.addFilter((_, target, message) -> message instanceof byte[] && members.contains(target));
        runWrites();
        runWrites();

        assertThat(failures).isEmpty();
        assertThat(getLatencyNanos(0.99)).as("two spacings of RPC probes").isLessThan(30_000_000);
    }

    @Test
    void nodesThatReachOnlyTheirPeersAcknowledgeWrites() {
        environment.network.partition(cluster.listNodeEndpoints().subList(0, 2), members);
        runWrites();

        assertThat(failures).isEmpty();
        assertThat(getLatencyNanos(1)).isLessThan(100_000_000);
    }

    @Test
    void otherNodesTakeOverIfNoPlannedRelayReachesTheMembers() {
        Set<Endpoint> relays = new LinkedHashSet<>();
        Runnable endRecording = environment.addFilter((source, target, message) -> {
            if (message instanceof byte[] && members.contains(target)) {
                relays.add(source);
            }
            return false;
        });
        runEpochReads();
        endRecording.run();
        assertThat(relays).isNotEmpty().hasSizeLessThan(NODE_COUNT / 2);

        environment.network.partition(relays, members);
        for (int second = 0; second < 4; second++) {
            runEpochReads();
            assertThat(failures).isEmpty();
            assertThat(getLatencyNanos(1)).isLessThan(500_000_000);
        }
    }

    @Test
    void replayedAnswersAcknowledgeNoWrite() {
        List<Runnable> replays = new ArrayList<>();
        environment.addFilter((_, target, message) -> {
            if (message instanceof byte[] payload && ProbeSocket.decodeMessage(payload) != null) {
                replays.add(() -> environment.network.injectDatagram(target, payload));
            }
            return false;
        });
        runWrites();
        environment.network.partition(cluster.listNodeEndpoints(), members);
        environment.scheduler.schedule(
                MAX_ADDED_NANOS, () -> List.copyOf(replays).forEach(Runnable::run));

        assertRefusesWrites();
    }

    /** The relays answer with the progress of real answers and the nonces of new probes, but lack the keys. */
    @Test
    void answersOfARelayAcknowledgeNoWrite() {
        environment.network.partition(cluster.listNodeEndpoints(), members);
        var signer = new ProbeSigner(ProbeKey.generateKey(environment.random));
        var progress = new ProbeMessage.LogProgress(cluster.getMap().epoch(), 1, 1);
        environment.addFilter((source, _, message) -> {
            if (message instanceof byte[] payload
                    && ProbeSocket.decodeMessage(payload) instanceof ProbeMessage.Probe probe) {
                var answer = new ProbeMessage.MajorityAnswer(IntStream.range(0, members.size())
                        .mapToObj(index ->
                                new ProbeMessage.MemberAnswer(index, progress, signer.createProof(probe, progress, 0)))
                        .toList());
                environment.network.injectDatagram(source, ProbeSocket.encodeMessage(answer, 0));
            }
            return false;
        });

        assertRefusesWrites();
    }

    private void assertRefusesWrites() {
        runWrites();
        assertThat(latenciesNanos).isEmpty();
        assertThat(failures)
                .isNotEmpty()
                .allMatch(response -> response instanceof Response.Failure failure
                        && List.of(ErrorCode.NO_QUORUM, ErrorCode.OVERLOADED).contains(failure.code()));
    }

    /** These take the path of a write's check, without the delays of the simulator's stores, whose segments are tiny. */
    private void runEpochReads() {
        runRequests(_ -> new BlobRequest.GetFreshEpoch());
    }

    private void runWrites() {
        runRequests(digest -> new BlobRequest.Put(cluster.getMap().epoch(), digest, environment.getContent(digest)));
    }

    /** Sends requests to single replicas of new blobs, at random times for one second, and waits for the answers. */
    private void runRequests(Function<Digest, Request> requestFactory) {
        latenciesNanos.clear();
        memberMessageCount = 0;
        int expectedCount = failures.size() + NODE_COUNT * WRITES_PER_NODE_SECOND;
        for (int index = 0; index < NODE_COUNT * WRITES_PER_NODE_SECOND; index++) {
            environment.scheduler.schedule(
                    environment.random.nextLong(TimeUnit.SECONDS.toNanos(1)), () -> sendRequest(requestFactory));
        }
        simulation.waitUntil(
                "all writes are answered",
                Duration.ofSeconds(10),
                () -> latenciesNanos.size() + failures.size() == expectedCount);
        Collections.sort(latenciesNanos);
    }

    private void sendRequest(Function<Digest, Request> requestFactory) {
        Digest digest = environment.createBlob(16);
        ClusterMap map = cluster.getMap();
        int nodeId = environment.pickElement(
                map.getAssignment(map.getPartition(digest)).current().listNodeIds());
        long startNanos = environment.readNanos();
        client.sendRequest(
                map.getNode(nodeId).endpoint(),
                Lane.INTERACTIVE,
                requestFactory.apply(digest),
                TimeUnit.SECONDS.toNanos(5),
                response -> {
                    if (!(response instanceof Response.Failure)) {
                        latenciesNanos.add(environment.readNanos() - startNanos);
                    } else {
                        failures.add(response);
                    }
                });
    }

    private long getLatencyNanos(double quantile) {
        return latenciesNanos.get((int) (quantile * (latenciesNanos.size() - 1)));
    }
}
