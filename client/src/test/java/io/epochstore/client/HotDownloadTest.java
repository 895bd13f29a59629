package io.epochstore.client;

import static io.epochstore.client.ScriptedCluster.assertFound;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.Response;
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

    private void declareHot() {
        for (ScriptedReplica replica : cluster.replicas) {
            replica.override =
                    request -> request instanceof BlobRequest.ReportDownload ? new Response.HotBlob(1) : null;
        }
    }
}
