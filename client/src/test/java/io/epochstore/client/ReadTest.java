package io.epochstore.client;

import static io.epochstore.client.ScriptedCluster.assertFailed;
import static io.epochstore.client.ScriptedCluster.assertFound;
import static io.epochstore.client.ScriptedReplica.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.message.BlobRequest.GetFreshEpoch;
import io.epochstore.core.message.BlobRequest.ReadInline;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Request.GetMap;
import io.epochstore.core.message.Request.Ping;
import io.epochstore.testkit.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadTest {
    private static final GetResult NOT_FOUND = new GetResult.NotFound();

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final byte[] content = createContent(1, 1000);
    private final Digest digest = Digest.compute(content);

    @AfterEach
    void checkNoOperationLeaks() {
        cluster.waitUntilIdle();
    }

    @Test
    void readsInOneHopAndSpreadsOverTheReplicas() {
        cluster.storeBlob(content, 1, 2, 3);

        IntStream.range(0, 300).forEach(_ -> assertFound(cluster.get(digest), content));

        assertThat(cluster.countRequests(Request.class)).isEqualTo(300);
        assertThat(cluster.replicas.subList(0, 3)).allMatch(replica -> replica.requests.size() > 70);
    }

    @Test
    void concurrentReadsOfAHotBlobShareOneRequestButNoArray() {
        cluster.storeBlob(content, 1, 2, 3);
        assertFound(cluster.get(digest), content);
        List<GetResult> results = new ArrayList<>();

        for (int index = 0; index < 100; index++) {
            cluster.client.get(digest, result -> {
                assertFound(result, content);
                Arrays.fill(((GetResult.Found) result).content(), (byte) 0);
                results.add(result);
            });
        }
        cluster.waitUntilIdle();

        assertThat(results).hasSize(100);
        assertThat(cluster.countRequests(ReadInline.class)).isEqualTo(2);
    }

    @Test
    void aReadDoesNotShareAnAbsenceThatPrecedesIt() {
        assertThat(cluster.get(digest)).isEqualTo(NOT_FOUND);
        List<GetResult> earlierResults = new ArrayList<>();
        cluster.client.get(digest, earlierResults::add);
        // All three replicas have answered "absent", and an answer is still on its way.
        cluster.scheduler.runUntil(() -> cluster.countRequests(ReadInline.class) == 6, Duration.ofSeconds(1));
        assertThat(earlierResults).isEmpty();

        cluster.storeBlob(content, 1, 2, 3);

        assertFound(cluster.get(digest), content);
        cluster.waitUntilIdle();
        assertThat(earlierResults).containsExactly(NOT_FOUND);
    }

    @Test
    void aFollowerAsksTheNodesItselfAfterTheLeaderIsToldAbsent() {
        assertThat(cluster.get(digest)).isEqualTo(NOT_FOUND);
        cluster.client.get(digest, _ -> {});
        cluster.scheduler.runUntil(() -> cluster.countRequests(ReadInline.class) == 4, Duration.ofSeconds(1));

        cluster.storeBlob(content, 1, 2, 3);

        assertFound(cluster.get(digest), content);
        assertThat(cluster.client.getCounters()).containsEntry("shared_reads", 0L);
    }

    @Test
    void aFollowerKeepsItsOwnDeadlineAfterTheLeaderFails() {
        cluster.storeBlob(content, 1, 2, 3);
        assertFound(cluster.get(digest), content);
        cluster.failRequests(ReadInline.class, ErrorCode.UNAVAILABLE, 1, 2, 3);
        cluster.client.get(digest, result -> {
            assertFailed(result, ErrorCode.UNAVAILABLE);
            cluster.replicas.forEach(replica -> replica.override = _ -> null);
        });
        cluster.scheduler.runFor(Duration.ofSeconds(2));

        assertFound(cluster.get(digest), content);
    }

    @Test
    void allClientsReadAColdBlobFromOneReplica() {
        cluster.storeBlob(content, 1, 2, 3);

        for (int index = 0; index < 20; index++) {
            ProtocolClient client = cluster.createClient("reader-" + index, new ClientConfig(cluster.endpoints));
            client.adoptMap(cluster.getMap());
            assertFound(cluster.await(callback -> client.get(digest, callback)), content);
        }

        assertThat(cluster.replicas.stream().map(replica -> replica.countRequests(ReadInline.class)))
                .containsOnly(0L, 20L);
    }

    @Test
    void everyReadAsksTheOnlyResponsiveNodeAlthoughTheHedgeBudgetIsEmpty() {
        cluster.suspectedNodeIds.addAll(List.of(1, 2, 3));
        cluster.delayResponses(1, _ -> Duration.ofSeconds(10));
        cluster.delayResponses(2, _ -> Duration.ofSeconds(10));
        List<GetResult> results = new ArrayList<>();

        for (int index = 0; index < 900; index++) {
            cluster.client.get(cluster.storeBlob(createContent(index, 100), 1, 2, 3), results::add);
        }
        cluster.waitUntilIdle();

        assertThat(results).filteredOn(GetResult.Found.class::isInstance).size().isEqualTo(900);
    }

    @Test
    void reservedHedgeAsksTheFormerHolderAfterAnEpochChange() {
        Assignment first = ScriptedReplica.createFirstAssignment();
        var assignment =
                new Assignment(first.current(), List.of(), first.syncedEpochs(), List.of(), 1, List.of(), List.of(4));
        cluster.publishEpoch(assignment, node -> node);
        cluster.suspectedNodeIds.addAll(List.of(2, 3));
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            cluster.delayResponses(nodeId, request -> Duration.ofSeconds(request instanceof ReadInline ? 10 : 0));
        }
        // Three unanswered duplicates make the client congested.
        OperationContext context = cluster.client.context;
        for (int count = 0; count < 3; count++) {
            context.duplicateReads.chargeSmallDuplicate();
        }
        cluster.put(createContent(0, 16));
        List<GetResult> results = new ArrayList<>();

        cluster.client.get(cluster.storeBlob(content, 4), results::add);
        for (int elapsedMillis = 1; results.isEmpty(); elapsedMillis++) {
            while (context.router.getHedgePolicy().tryAcquireHedge()) {
                // Empties the hedge budget, as concurrent reads would.
            }
            // Node 1 answers these writes, so the read counts as queued at a working node.
            cluster.client.put(createContent(-elapsedMillis, 16), _ -> {});
            cluster.scheduler.runFor(Duration.ofMillis(1));
            if (elapsedMillis % 100 == 0) {
                cluster.publishEpoch(assignment, node -> node);
            }
        }

        assertFound(results.getFirst(), content);
    }

    /** A {@code FAILED} node is retired without a release, and may be cut off from the ledger only. */
    @Test
    void asksAHolderThatANewerMapHasDropped() {
        Assignment first = ScriptedReplica.createFirstAssignment();
        cluster.publishEpoch(
                new Assignment(first.current(), List.of(), first.syncedEpochs(), List.of(), 1, List.of(), List.of(4)),
                node -> node);
        ProtocolClient client = cluster.createClient("reader", new ClientConfig(cluster.endpoints.subList(0, 1)));
        client.adoptMap(cluster.getMap());
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            cluster.delayResponses(nodeId, request -> Duration.ofSeconds(request instanceof ReadInline ? 10 : 0));
        }
        List<GetResult> results = new ArrayList<>();

        client.get(cluster.storeBlob(content, 4), results::add);
        cluster.scheduler.runFor(Duration.ofMillis(1));
        cluster.publishEpoch(first, node -> node.id() == 4 ? node.withState(NodeState.RETIRED, 0) : node);
        client.adoptMap(cluster.getMap());
        cluster.scheduler.runFor(Duration.ofSeconds(6));

        assertFound(results.getFirst(), content);
    }

    @Test
    void answersNotFoundFromThreeMembersAndOneLedgerRead() {
        assertThat(cluster.get(digest)).isEqualTo(NOT_FOUND);
        assertThat(cluster.countRequests(ReadInline.class)).isEqualTo(3);
        assertThat(cluster.countRequests(GetFreshEpoch.class)).isOne();
    }

    @Test
    void needsAFreshEpochWhenAMemberIsDown() {
        cluster.getLoop(3).kill();
        assertThat(cluster.get(digest)).isEqualTo(NOT_FOUND);

        cluster.failRequests(GetFreshEpoch.class, ErrorCode.NO_QUORUM, 1, 2);
        assertFailed(cluster.get(digest), ErrorCode.UNAVAILABLE);
    }

    @Test
    void neverAnswersNotFoundFromOneMember() {
        cluster.getLoop(2).kill();
        cluster.getLoop(3).pause();

        assertFailed(cluster.get(digest), ErrorCode.UNAVAILABLE);
    }

    @Test
    void neverAnswersNotFoundFromTwoMembersOnAnOldMap() {
        cluster.getLoop(3).kill();
        cluster.commitEpoch(3, 4, 5, true);
        cluster.publishMap(4, 5);
        cluster.storeBlob(content, 4, 5);

        assertFound(cluster.get(digest), content);
    }

    @Test
    void discardsAnswersWhenANodeReportsANewerEpoch() {
        cluster.commitEpoch(3, 4, 5, false);
        cluster.publishMap(3, 4, 5);
        cluster.storeBlob(content, 4, 5);

        assertFound(cluster.get(digest), content);
        assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(10));
    }

    @Test
    void needsACoverOfEveryPreviousSet() {
        cluster.storeBlob(content, 1, 2);
        cluster.commitEpoch(3, 4, 5, false);
        cluster.publishMap(1, 2, 3, 4, 5);
        assertFound(cluster.get(digest), content);

        cluster.getLoop(1).kill();
        cluster.getLoop(2).kill();
        assertFailed(cluster.get(digest), ErrorCode.UNAVAILABLE);
    }

    @Test
    void treatsDamagedCopiesAndWrongBytesAsUnknown() {
        cluster.getReplica(1).blobs.put(digest, createContent(2, 1000));
        cluster.failRequests(ReadInline.class, ErrorCode.DAMAGED_COPY, 2);
        assertFailed(cluster.get(digest), ErrorCode.UNAVAILABLE);

        cluster.storeBlob(content, 3);
        IntStream.range(0, 20).forEach(_ -> assertFound(cluster.get(digest), content));
    }

    @ParameterizedTest
    @ValueSource(strings = {"pause", "kill", "isolate"})
    void failedReplicaCostsOnlyMilliseconds(String fault) {
        cluster.storeBlob(content, 1, 2, 3);
        switch (fault) {
            case "pause" -> cluster.getLoop(1).pause();
            case "kill" -> cluster.getLoop(1).kill();
            default -> cluster.network.isolate(cluster.endpoints.getFirst());
        }

        for (int index = 0; index < 3000; index++) {
            if (index % 10 == 0) {
                assertThat(cluster.get(new Digest(index, 0, 0, 0))).isEqualTo(NOT_FOUND);
            } else {
                assertFound(cluster.get(digest), content);
            }
            assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(index < 20 ? 6 : 3));
        }
    }

    @Test
    void returnsToARecoveredNodeAfterAProbe() {
        cluster.storeBlob(content, 1, 2, 3);
        ScriptedReplica replica = cluster.getReplica(1);
        cluster.getLoop(1).pause();
        IntStream.range(0, 1000).forEach(_ -> cluster.get(digest));
        cluster.getLoop(1).resume();
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(replica.countRequests(ReadInline.class)).isEqualTo(1);
        replica.requests.clear();

        IntStream.range(0, 100).forEach(_ -> cluster.get(digest));

        assertThat(replica.requests.getFirst()).isInstanceOf(Ping.class);
        assertThat(replica.countRequests(ReadInline.class)).isGreaterThan(15);
    }

    @Test
    void congestedReplicasGetFewExtraRequests() {
        cluster.storeBlob(content, 1, 2, 3);
        Duration latency = Duration.ofMillis(300);
        cluster.network.setConditions(NetworkConditions.RELIABLE.withLatency(latency, latency));
        int readCount = 2000;
        long requestCount = 0;
        for (int round = 0; round < 2; round++) {
            long oldCount = cluster.countRequests(ReadInline.class);
            for (int index = 0; index < readCount; index++) {
                cluster.client.get(digest, result -> assertFound(result, content));
                cluster.scheduler.runFor(Duration.ofMillis(1));
            }
            requestCount = cluster.countRequests(ReadInline.class) - oldCount;
        }
        assertThat(requestCount).isLessThan(readCount * 3 / 2);
    }

    @Test
    void aSingleReadIsRepeatedAfterEarlierReadsHaveSpentTheHedgeBudget() {
        cluster.storeBlob(content, 1, 2, 3);
        Duration slowerThanProbes = Duration.ofMillis(150);
        cluster.network.setConditions(NetworkConditions.RELIABLE.withLatency(slowerThanProbes, slowerThanProbes));
        cluster.failRequests(ReadInline.class, ErrorCode.TIMEOUT, 1, 2, 3, 4, 5);
        for (int index = 0; index < 200; index++) {
            cluster.client.get(Digest.compute(new byte[index]), _ -> {});
        }
        cluster.waitUntilIdle();

        cluster.scheduler.schedule(
                Duration.ofSeconds(2).toNanos(),
                () -> cluster.replicas.forEach(replica -> replica.override = _ -> null));

        assertFound(cluster.get(digest), content);
    }

    @Test
    void readsThatTimeOutOnEveryReplicaAreNotRepeated() {
        cluster.storeBlob(content, 1, 2, 3);
        Duration latency = Duration.ofMillis(700);
        cluster.network.setConditions(NetworkConditions.RELIABLE.withLatency(latency, latency));
        int readCount = 1000;
        for (int index = 0; index < readCount; index++) {
            cluster.client.get(digest, _ -> {});
            cluster.scheduler.runFor(Duration.ofMillis(1));
        }
        cluster.waitUntilIdle();
        int replicaRequestCount = cluster.replicas.subList(0, 3).stream()
                .mapToInt(replica -> (int) replica.countRequests(ReadInline.class))
                .sum();
        assertThat(replicaRequestCount).isLessThan(4 * readCount);
    }

    @Test
    void usesSuspectedNodesOnlyAsALastResort() {
        cluster.storeBlob(content, 1, 2, 3);
        cluster.suspectedNodeIds.addAll(List.of(1, 2));
        IntStream.range(0, 50).forEach(_ -> cluster.get(digest));
        assertThat(cluster.getReplica(3).requests).hasSize(50);

        cluster.getLoop(3).kill();
        assertFound(cluster.get(digest), content);
        assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(2));
    }

    @Test
    void readsFromASeedWithoutAnyMap() {
        cluster.storeBlob(content, 5);
        cluster.failRequests(GetMap.class, ErrorCode.UNAVAILABLE, 1, 2, 3, 4, 5);
        ProtocolClient client = cluster.createClient("new", new ClientConfig(cluster.endpoints));

        assertFound(cluster.await(callback -> client.get(digest, callback)), content);
        assertFailed(
                cluster.<GetResult>await(callback -> client.get(new Digest(0, 0, 0, 0), callback)),
                ErrorCode.UNAVAILABLE);
    }

    @Test
    void reportsAnIncompatibleVersionWithOrWithoutAMap() {
        cluster.failRequests(Request.class, ErrorCode.INCOMPATIBLE_VERSION, 1);
        List.of(2, 3, 4, 5).forEach(nodeId -> cluster.getLoop(nodeId).kill());
        ProtocolClient newClient = cluster.createClient("new", new ClientConfig(cluster.endpoints));

        assertFailed(cluster.get(digest), ErrorCode.INCOMPATIBLE_VERSION);
        assertFailed(cluster.put(content), ErrorCode.INCOMPATIBLE_VERSION);
        assertFailed(cluster.findMissing(List.of(digest)), ErrorCode.INCOMPATIBLE_VERSION);
        assertFailed(
                cluster.<GetResult>await(callback -> newClient.get(digest, callback)), ErrorCode.INCOMPATIBLE_VERSION);
    }

    @Test
    void findsTheClusterThroughItsOnlyLiveSeed() {
        cluster.storeBlob(content, 2);
        List.of(1, 3, 4, 5).forEach(nodeId -> cluster.getLoop(nodeId).kill());
        ProtocolClient client = cluster.createClient("new", new ClientConfig(cluster.endpoints));

        assertFound(cluster.await(callback -> client.get(digest, callback)), content);
        assertThat(client.getEpoch()).isEqualTo(1);
    }
}
