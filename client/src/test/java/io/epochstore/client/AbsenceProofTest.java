package io.epochstore.client;

import static io.epochstore.client.ScriptedCluster.assertFailed;
import static io.epochstore.client.ScriptedCluster.assertFound;
import static io.epochstore.client.ScriptedReplica.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest.GetFreshEpoch;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** P6 in reads and existence checks: the ledger read, {@code FAILED} members and former holders. */
class AbsenceProofTest {
    private static final Digest ABSENT = new Digest(1, 2, 3, 4);
    private static final int FORMER_HOLDER_ID = 4;

    private final ScriptedCluster cluster = new ScriptedCluster();

    /** Has no seeds, so it reaches a node only because the map lists it for the partition. */
    private final ProtocolClient client = cluster.createClient("seedless", new ClientConfig(List.of()));

    @AfterEach
    void checkNoOperationLeaks() {
        assertThat(cluster.scheduler.runUntil(() -> client.getOperationCount() == 0, Duration.ofMinutes(1)))
                .isTrue();
    }

    @Test
    void needsTheLedgerAlthoughAllMembersClaimALease() {
        client.adoptMap(cluster.getMap());
        assertProvenAbsent();
        assertThat(cluster.countRequests(GetFreshEpoch.class)).isEqualTo(3);

        cluster.failRequests(GetFreshEpoch.class, ErrorCode.NO_QUORUM, 1, 2, 3);
        assertUndecided();
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "1, 3", "2, 3"})
    void oneMemberThatReachesTheLedgerSuffices(int firstNodeId, int secondNodeId) {
        client.adoptMap(cluster.getMap());
        cluster.failRequests(GetFreshEpoch.class, ErrorCode.NO_QUORUM, firstNodeId, secondNodeId);

        assertProvenAbsent();

        assertThat(cluster.countRequests(GetFreshEpoch.class)).isLessThanOrEqualTo(9);
    }

    @Test
    void slowLedgerReadIsRequestedOnceFromEachMember() {
        client.adoptMap(cluster.getMap());
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            cluster.delayResponses(nodeId, request -> Duration.ofMillis(request instanceof GetFreshEpoch ? 90 : 0));
        }

        assertThat(getBlob(ABSENT)).isEqualTo(new GetResult.NotFound());

        assertThat(cluster.countRequests(GetFreshEpoch.class)).isEqualTo(3);
    }

    @Test
    void ordinaryMissAsksOnlyTheThreeMembersAndReadsTheLedgerOnce() {
        publishEpoch(UnaryOperator.identity());

        assertProvenAbsent();

        assertThat(cluster.countRequests(GetFreshEpoch.class)).isEqualTo(3);
        assertThat(cluster.countRequests(Request.class)).isEqualTo(12);
        assertThat(cluster.replicas.stream()
                        .map(replica ->
                                replica.countRequests(Request.class) - replica.countRequests(GetFreshEpoch.class)))
                .containsExactly(3L, 3L, 3L, 0L, 0L);
    }

    @Test
    void failedMemberCompletesTheCoverAndServesItsBlobs() {
        publishFailedMemberAndRestartedPeer();
        byte[] content = createContent(1, 100);

        assertProvenAbsent();
        assertFound(getBlob(cluster.storeBlob(content, 2)), content);
    }

    @Test
    void existenceCheckAnswersPromptlyWithoutACover() {
        publishFailedMemberAndRestartedPeer();
        cluster.getLoop(2).pause();

        assertUndecided();

        assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(500));
    }

    @ParameterizedTest
    @CsvSource({"kill, 100", "pause, 100", "corrupt, 100", "kill, 20000000", "pause, 20000000", "corrupt, 20000000"})
    void readsFromAFormerHolder(String fault, int size) {
        publishEpoch(UnaryOperator.identity());
        byte[] content = createContent(1, size);
        Digest digest = cluster.storeBlob(content, 1, 2, 3, FORMER_HOLDER_ID);
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            switch (fault) {
                case "kill" -> cluster.getLoop(nodeId).kill();
                case "pause" -> cluster.getLoop(nodeId).pause();
                default -> cluster.corruptCopies(digest, nodeId);
            }
        }

        assertFound(getBlob(digest), content);
        assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(100));
        assertThat(getSize(digest))
                .isInstanceOfSatisfying(
                        GetResult.Found.class, found -> assertThat(found.size()).isEqualTo(size));
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 3 * Limits.CHUNK_BYTES})
    void declaredLossNeedsTheFormerHolder(int size) {
        cluster.getLoop(2).kill();
        cluster.getLoop(3).kill();
        publishEpoch(
                new ReplicaSet(1, 5, 3, 2, 0, 0),
                node -> node.id() == 2 || node.id() == 3
                        ? node.withHealth(NodeHealth.FAILED).withLoss(2, true)
                        : node);
        Digest digest = cluster.storeBlob(createContent(1, size), FORMER_HOLDER_ID);

        assertThat(findMissing(digest)).isEqualTo(new ExistenceResult.Checked(List.of(), List.of()));
        assertThat(cluster.listHolders(digest)).containsExactly(1, FORMER_HOLDER_ID, 5);
        assertProvenAbsent();

        cluster.getLoop(FORMER_HOLDER_ID).kill();
        assertUndecided();
    }

    private void publishFailedMemberAndRestartedPeer() {
        publishEpoch(node -> switch (node.id()) {
            case 1 -> node.withIncarnation(node.profile(), node.storeId(), 2, 1);
            case 2 -> node.withHealth(NodeHealth.FAILED);
            default -> node;
        });
    }

    private void publishEpoch(UnaryOperator<NodeInfo> nodeChange) {
        publishEpoch(new ReplicaSet(1, 2, 3, 2, 0, 0), nodeChange);
    }

    /** Publishes epoch 2, in which {@code current} supersedes the set of nodes 1, 2 and 3. */
    private void publishEpoch(ReplicaSet current, UnaryOperator<NodeInfo> nodeChange) {
        List<ReplicaSet> previous = List.of(new ReplicaSet(1, 2, 3, 1, 2, 0));
        cluster.publishEpoch(
                new Assignment(current, previous, List.of(), List.of(), 1, List.of(), List.of(FORMER_HOLDER_ID)),
                nodeChange);
        client.adoptMap(cluster.getMap());
    }

    private void assertProvenAbsent() {
        assertThat(getBlob(ABSENT)).isEqualTo(new GetResult.NotFound());
        assertThat(getSize(ABSENT)).isEqualTo(new GetResult.NotFound());
        assertThat(findMissing(ABSENT)).isEqualTo(new ExistenceResult.Checked(List.of(ABSENT), List.of()));
    }

    private void assertUndecided() {
        assertFailed(getBlob(ABSENT), ErrorCode.UNAVAILABLE);
        assertFailed(getSize(ABSENT), ErrorCode.UNAVAILABLE);
        assertThat(findMissing(ABSENT)).isEqualTo(new ExistenceResult.Checked(List.of(ABSENT), List.of(ABSENT)));
    }

    private GetResult getBlob(Digest digest) {
        return cluster.await(callback -> client.get(digest, callback));
    }

    private GetResult getSize(Digest digest) {
        return cluster.await(callback -> client.getSize(digest, callback));
    }

    private ExistenceResult findMissing(Digest digest) {
        return cluster.await(callback -> client.findMissing(List.of(digest), callback));
    }
}
