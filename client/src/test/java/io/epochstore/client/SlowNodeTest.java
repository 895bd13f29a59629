package io.epochstore.client;

import static io.epochstore.client.SimulatedFleet.Results.computeP99Millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a client sends to a node that answers late. */
class SlowNodeTest {
    private static final Duration LATE_DELAY = Duration.ofMillis(400);
    private static final int WRITE_COUNT = 80;

    private final ScriptedCluster cluster = new ScriptedCluster();
    private int blobCount;

    @Test
    void tenthOfTheNodesAtAQuarterOfTheirSpeedFailNoOperation() {
        var fleet = new SimulatedFleet(1, 30, 2000, SimulatedFleet.Mix.FLEET);
        SimulatedFleet.Results healthy = fleet.runFor(Duration.ofSeconds(8));
        fleet.replicas.subList(0, 3).forEach(replica -> replica.slowdown = 4);

        SimulatedFleet.Results onset = fleet.runFor(Duration.ofSeconds(10));
        SimulatedFleet.Results steady = fleet.runFor(Duration.ofSeconds(10));

        assertThat(onset.failureCount + steady.failureCount).isZero();
        assertThat(computeP99Millis(steady.getNanos)).isLessThan(2 * computeP99Millis(healthy.getNanos));
        assertThat(computeP99Millis(steady.putNanos)).isLessThan(3 * computeP99Millis(healthy.putNanos));
    }

    @Test
    void overloadedNodeGetsOneThirdCopyInEight() {
        overloadNode(3);

        writeBlobs(WRITE_COUNT);

        assertThat(countCopies(3)).isEqualTo(WRITE_COUNT / 8);
        assertThat(List.of(countCopies(1), countCopies(2))).containsOnly((long) WRITE_COUNT);
    }

    @Test
    void recoveredNodeGetsEveryCopyAgain() {
        overloadNode(3);
        cluster.delayResponses(3, _ -> Duration.ZERO);
        writeBlobs(8);

        writeBlobs(WRITE_COUNT);

        assertThat(countCopies(3)).isEqualTo(WRITE_COUNT);
    }

    @Test
    void evidenceOfAnOverloadExpires() {
        overloadNode(3);
        cluster.scheduler.runFor(Duration.ofSeconds(30));

        writeBlobs(1);

        assertThat(countCopies(3)).isEqualTo(1);
    }

    @Test
    void skippedCopyIsSentOnceAnotherMemberIsLate() {
        overloadNode(3);
        cluster.getLoop(2).pause();

        assertThat(cluster.put(createContent())).isInstanceOf(PutResult.Saved.class);

        assertThat(cluster.lastLatency).isLessThan(LATE_DELAY.plusMillis(100));
    }

    @Test
    void skippedCopyIsSentAtOnceIfAnotherMemberFails() {
        overloadNode(3);
        cluster.failRequests(BlobRequest.Put.class, ErrorCode.NO_SPACE, 2);

        assertThat(cluster.put(createContent())).isInstanceOf(PutResult.Saved.class);

        assertThat(cluster.lastLatency).isLessThan(LATE_DELAY.plusMillis(5));
    }

    /** Each failed copy keeps its slot for a moment, so the window of a dead member is full under load. */
    @Test
    void noCopyIsSkippedWhileTheWindowOfAnotherMemberIsFull() {
        cluster.failRequests(BlobRequest.Put.class, ErrorCode.UNREACHABLE, 2);
        writeBlobs(2000); // Shrinks the window to its minimum.
        overloadNode(3);
        cluster.delayResponses(3, _ -> Duration.ofMillis(20));
        long startNanos = cluster.scheduler.readNanos();
        List<Duration> latencies = new ArrayList<>();

        for (int count = 0; count < 800; count++) {
            cluster.client.put(createContent(), result -> {
                assertThat(result).isInstanceOf(PutResult.Saved.class);
                latencies.add(Duration.ofNanos(cluster.scheduler.readNanos() - startNanos));
            });
        }
        cluster.waitUntilIdle();

        assertThat(latencies).hasSize(800);
        assertThat(Collections.max(latencies)).isLessThan(Duration.ofMillis(30));
    }

    @Test
    void twoOverloadedMembersGetEveryCopy() {
        overloadNode(3);
        overloadNode(2);

        writeBlobs(WRITE_COUNT);

        assertThat(List.of(countCopies(2), countCopies(3))).containsOnly((long) WRITE_COUNT);
    }

    @Test
    void promptReadsDoNotEndTheSkipsOfANodeThatRefusesWrites() {
        cluster.failRequests(BlobRequest.Put.class, ErrorCode.OVERLOADED, 3);
        writeBlobs(1);
        for (int count = 0; count < 20; count++) {
            cluster.get(cluster.storeBlob(createContent(), 1, 2, 3));
        }
        assertThat(cluster.getReplica(3).countRequests(BlobRequest.ReadInline.class))
                .isPositive();

        writeBlobs(7);

        assertThat(countCopies(3)).isZero();
    }

    @Test
    void lateThirdCopiesCauseNoPingsOrMapPolls() {
        overloadNode(3);

        writeBlobs(WRITE_COUNT);

        assertThat(cluster.replicas.stream().flatMap(replica -> replica.requests.stream()))
                .hasOnlyElementsOfType(BlobRequest.Put.class);
    }

    @Test
    void waitingWriteFindsARelayAlthoughAProxyAcknowledgesItsRequests() {
        List<Endpoint> hiddenEndpoints = cluster.endpoints.subList(1, 3);
        cluster.network.setMessageFilter(
                (source, target, _) -> source.name().equals("client") && hiddenEndpoints.contains(target));
        for (int nodeId : List.of(1, 4, 5)) {
            cluster.getReplica(nodeId).override = request -> request instanceof BlobRequest.Relay relay
                    ? answerRelayedRequest(relay.nodeId(), relay.getRequest())
                    : null;
        }

        assertThat(cluster.put(createContent())).isInstanceOf(PutResult.Saved.class);

        assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(1500));
    }

    private Response answerRelayedRequest(int nodeId, Request request) {
        Response[] responses = new Response[1];
        cluster.getReplica(nodeId).handleRequest(request, response -> responses[0] = response);
        return responses[0];
    }

    /** Lets the client learn the usual latency, and then get one late answer of the node. */
    private void overloadNode(int nodeId) {
        writeBlobs(1);
        cluster.delayResponses(nodeId, _ -> LATE_DELAY);
        writeBlobs(1);
    }

    /** Clears the recorded requests, and writes new blobs one at a time. */
    private void writeBlobs(int writeCount) {
        cluster.replicas.forEach(replica -> replica.requests.clear());
        for (int count = 0; count < writeCount; count++) {
            assertThat(cluster.put(createContent())).isInstanceOf(PutResult.Saved.class);
            cluster.waitUntilIdle();
        }
    }

    private long countCopies(int nodeId) {
        return cluster.getReplica(nodeId).countRequests(BlobRequest.Put.class);
    }

    private byte[] createContent() {
        return ScriptedReplica.createContent(blobCount++, 100);
    }
}
