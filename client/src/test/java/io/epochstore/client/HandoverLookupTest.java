package io.epochstore.client;

import static io.epochstore.client.ScriptedCluster.assertFound;
import static io.epochstore.client.ScriptedReplica.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.ListedBlob;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Node 5 is declared lost, so the cover includes the former holder, node 4. It hands the only copy over to the members just before it
 * answers. The parameter delays a member's earlier "absent" until after that answer.
 */
class HandoverLookupTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final byte[] content = createContent(1, 100);
    private final Digest digest = Digest.compute(content);

    @ParameterizedTest
    @ValueSource(ints = {0, 300})
    void readFindsTheBlob(int delayMillis) {
        prepareHandover(delayMillis);

        assertFound(cluster.get(digest), content);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300})
    void existenceCheckFindsTheBlob(int delayMillis) {
        prepareHandover(delayMillis);

        assertThat(cluster.findMissing(List.of(digest))).isEqualTo(new ExistenceResult.Checked(List.of(), List.of()));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300})
    void listingIncludesTheBlob(int delayMillis) {
        prepareHandover(delayMillis);
        // Only the blob's partition is listed.
        Digest afterDigest = new Digest(digest.word0(), 0, 0, 0);

        ListResult result = cluster.await(callback -> cluster.client.listBlobs(afterDigest, 10, callback));

        assertThat(((ListResult.Page) result).blobs()).containsExactly(new ListedBlob(digest, content.length));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300})
    void absentBlobIsStillProvenAbsent(int delayMillis) {
        prepareHandover(delayMillis);
        Digest absentDigest = Digest.compute(createContent(2, 100));

        assertThat(cluster.get(absentDigest)).isInstanceOf(GetResult.NotFound.class);
        assertThat(cluster.findMissing(List.of(absentDigest)))
                .isEqualTo(new ExistenceResult.Checked(List.of(absentDigest), List.of()));
    }

    private void prepareHandover(int delayMillis) {
        cluster.publishEpoch(
                new Assignment(
                        ReplicaSet.create(List.of(1, 2, 3), 2, 0),
                        List.of(ReplicaSet.create(List.of(1, 2, 5), 1, 2)),
                        List.of(),
                        List.of(),
                        1,
                        List.of(),
                        List.of(4)),
                node -> switch (node.id()) {
                    case 1 -> node.withIncarnation(node.profile(), node.storeId(), 2, 1);
                    case 5 -> node.withHealth(NodeHealth.FAILED).withLoss(2, true);
                    default -> node;
                });
        cluster.network.isolate(cluster.endpoints.get(4));
        cluster.delayResponses(1, _ -> Duration.ofMillis(delayMillis));
        cluster.storeBlob(content, 4);
        cluster.getReplica(4).override = request -> {
            if (request instanceof BlobRequest && cluster.getReplica(4).blobs.remove(digest) != null) {
                cluster.storeBlob(content, 1, 2, 3);
            }
            return null;
        };
    }
}
