package io.epochstore.client;

import static io.epochstore.client.ScriptedCluster.assertFailed;
import static io.epochstore.client.ScriptedCluster.assertFound;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Nodes 4 and 5 are no replicas, and stand for caches. */
class HotDownloadTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final byte[] content = ScriptedReplica.createContent(1, 5 * RemoteCacheSource.STRIPE_BYTES);

    @Test
    void readsOnlyReplicasUnlessTheBlobIsHot() {
        Digest digest = cluster.storeBlob(content, 1, 2, 3, 4, 5);
        assertFound(cluster.get(digest), content);
        assertThat(cluster.getReplica(4).countRequests(BlobRequest.Read.class)).isZero();

        declareHot();
        assertFound(cluster.get(digest), content);
        assertThat(cluster.replicas).allMatch(replica -> replica.countRequests(BlobRequest.Read.class) > 0);
    }

    @Test
    void readsReplicasWhenCachesLackTheBlob() {
        declareHot();

        assertFound(cluster.get(cluster.storeBlob(content, 1, 2, 3)), content);
    }

    @Test
    void reportsDamagedCacheAndStartsAgainAtAReplica() {
        declareHot();
        Digest digest = cluster.storeBlob(content, 1, 2, 3);
        cluster.getReplica(4).blobs.put(digest, new byte[content.length]);

        assertFound(cluster.get(digest), content);
        assertThat(cluster.getReplica(4).countRequests(BlobRequest.ReportDamage.class))
                .isOne();
    }

    @Test
    void leavesASilentCacheWithinTheTimeout() {
        declareHot();
        cluster.delayResponses(4, _ -> Duration.ofHours(1));

        assertFound(cluster.get(cluster.storeBlob(content, 1, 2, 3, 4, 5)), content);
        assertThat(cluster.lastLatency).isLessThan(ClientConfig.DEFAULT_TIMEOUT);
    }

    @Test
    void waitsForASlowCacheThatAnswersPings() {
        declareHot();
        AtomicBoolean isFirstRead = new AtomicBoolean(true);
        cluster.delayResponses(
                4,
                request -> Duration.ofSeconds(
                        request instanceof BlobRequest.Read && isFirstRead.getAndSet(false) ? 8 : 0));

        assertFound(cluster.get(cluster.storeBlob(content, 1, 2, 3, 4, 5)), content);
        assertThat(cluster.lastLatency).isGreaterThan(Duration.ofSeconds(8));
    }

    @Test
    void failsAfterTheTimeoutInAnOutage() {
        declareHot();
        Digest digest = cluster.storeBlob(content, 1, 2, 3, 4, 5);
        for (ScriptedReplica replica : cluster.replicas) {
            cluster.delayResponses(
                    replica.nodeId, _ -> Duration.ofHours(cluster.countRequests(BlobRequest.Read.class) > 3 ? 1 : 0));
        }

        assertFailed(cluster.get(digest), ErrorCode.UNAVAILABLE);
        assertThat(cluster.lastLatency).isLessThan(ClientConfig.DEFAULT_TIMEOUT.plusSeconds(1));
    }

    private void declareHot() {
        for (ScriptedReplica replica : cluster.replicas) {
            replica.override =
                    request -> request instanceof BlobRequest.ReportDownload ? new Response.HotBlob(1) : null;
        }
    }
}
