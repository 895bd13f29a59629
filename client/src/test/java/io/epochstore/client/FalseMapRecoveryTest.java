package io.epochstore.client;

import static io.epochstore.client.ScriptedCluster.assertFailed;
import static io.epochstore.client.ScriptedReplica.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request.GetMap;
import io.epochstore.core.runtime.Endpoint;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FalseMapRecoveryTest {
    private static final byte[] CONTENT = createContent(1, 100);

    private final ScriptedCluster cluster = new ScriptedCluster();

    @ParameterizedTest
    @ValueSource(longs = {1, 1_000_000})
    void replacesAMapWithFalseAddressesAfterOneTimeout(long falseEpoch) {
        List<Endpoint> falseEndpoints = cluster.endpoints.stream()
                .map(endpoint -> new Endpoint(endpoint.name(), "other-host", endpoint.port()))
                .toList();
        cluster.client.replaceMap(createMap(falseEpoch, falseEndpoints));

        failWrite();

        assertThat(cluster.put(CONTENT)).isInstanceOf(PutResult.Saved.class);
    }

    @Test
    void replacesAMapWhoseEpochTheLedgerHasNotCommitted() {
        cluster.client.replaceMap(createMap(1_000_000, cluster.endpoints));

        assertFailed(cluster.get(Digest.compute(CONTENT)), ErrorCode.UNAVAILABLE);
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(cluster.client.getEpoch()).isEqualTo(cluster.getMap().epoch());
        assertThat(cluster.put(CONTENT)).isInstanceOf(PutResult.Saved.class);
    }

    @Test
    void keepsATrueMapThatNoNodeHasYet() {
        cluster.commitEpoch(1, 2, 3, true);
        cluster.client.adoptMap(cluster.getMap());
        cluster.failRequests(BlobRequest.Put.class, ErrorCode.UNAVAILABLE, 1, 2, 3);

        failWrite();

        assertThat(countSnapshotRequests()).isOne();
        assertThat(cluster.client.getEpoch()).isEqualTo(cluster.getMap().epoch());
    }

    @Test
    void requestsOneSnapshotAMinuteWhileOperationsTimeOut() {
        cluster.failRequests(BlobRequest.Put.class, ErrorCode.UNAVAILABLE, 1, 2, 3);

        for (int count = 0; count < 9; count++) {
            failWrite();
        }

        assertThat(countSnapshotRequests()).isOne();
    }

    @Test
    void requestsNoSnapshotFromSlowNodes() {
        cluster.replicas.forEach(replica -> cluster.delayResponses(replica.nodeId, _ -> Duration.ofMillis(600)));
        cluster.failRequests(BlobRequest.Put.class, ErrorCode.UNAVAILABLE, 1, 2, 3);

        failWrite();

        assertThat(cluster.countRequests(BlobRequest.GetFreshEpoch.class)).isOne();
        assertThat(countSnapshotRequests()).isZero();
    }

    @Test
    void replacesAFalsePlacementAtAMissAfterANodeHasGoneDown() {
        cluster.commitEpoch(3, 4, 5, true);
        cluster.publishMap(1, 2, 3, 4, 5);
        Digest digest = cluster.storeBlob(CONTENT, 4, 5);
        cluster.client.replaceMap(createMap(cluster.getMap().epoch(), cluster.endpoints));
        assertThat(cluster.get(digest)).isInstanceOf(GetResult.NotFound.class);

        cluster.publishEpoch(cluster.getMap().getAssignment(0), FalseMapRecoveryTest::markSecondNodeDown);
        cluster.client.replaceMap(ScriptedReplica.createMap(
                cluster.getMap().epoch(),
                cluster.endpoints,
                ScriptedReplica.createFirstAssignment(),
                FalseMapRecoveryTest::markSecondNodeDown));
        repeatRead(digest, 12);

        ScriptedCluster.assertFound(cluster.get(digest), CONTENT);
    }

    @Test
    void missesRequestOneSnapshotForEachNodeThatGoesDown() {
        Digest digest = cluster.storeBlob(CONTENT);
        repeatRead(digest, 100);
        long initialCount = countSnapshotRequests();

        cluster.publishEpoch(cluster.getMap().getAssignment(0), FalseMapRecoveryTest::markSecondNodeDown);
        repeatRead(digest, 200);

        assertThat(initialCount).isZero();
        assertThat(countSnapshotRequests()).isOne();
    }

    private static NodeInfo markSecondNodeDown(NodeInfo node) {
        return node.id() == 2 ? node.withHealth(NodeHealth.DOWN) : node;
    }

    private void repeatRead(Digest digest, int durationSeconds) {
        for (int count = 0; count < durationSeconds; count++) {
            cluster.get(digest);
            cluster.scheduler.runFor(Duration.ofSeconds(1));
        }
    }

    private void failWrite() {
        assertFailed(cluster.put(CONTENT), ErrorCode.UNAVAILABLE);
        cluster.scheduler.runFor(Duration.ofSeconds(1));
    }

    private long countSnapshotRequests() {
        return cluster.replicas.stream()
                .flatMap(replica -> replica.requests.stream())
                .filter(new GetMap(0, 0)::equals)
                .count();
    }

    private static ClusterMap createMap(long epoch, List<Endpoint> endpoints) {
        return ScriptedReplica.createMap(epoch, endpoints, ScriptedReplica.createFirstAssignment());
    }
}
