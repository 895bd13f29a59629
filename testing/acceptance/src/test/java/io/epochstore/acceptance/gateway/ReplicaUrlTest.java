package io.epochstore.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.core.Digest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** URLs that lead to a replica, and repeated reads at a node that is none. */
class ReplicaUrlTest {
    @RegisterExtension
    static final ClusterFixture FIXTURE = new ClusterFixture();

    private static final int NODE_COUNT = 4;

    private final List<GatewayClient> gateways = IntStream.rangeClosed(1, NODE_COUNT)
            .mapToObj(index -> new GatewayClient(FIXTURE, "node-" + index))
            .toList();

    @BeforeAll
    static void startCluster() {
        FIXTURE.startCluster(
                ClusterFixture.createOptions().setNodeCount(NODE_COUNT).setRackCount(NODE_COUNT));
        FIXTURE.getAdminClient().waitUntilSettled(ClusterFixture.TIMEOUT);
    }

    @Test
    void leadsToAReplicaOnlyOnRequest() {
        byte[] content = GatewayClient.createContent(100);
        String path = "/cas/" + Digest.compute(content);
        List<GatewayClient> nonReplicas = gateways.stream()
                .filter(node -> node.getPath(path + "?redirect=true").statusCode() == 307)
                .toList();
        assertThat(nonReplicas).hasSize(1);
        GatewayClient gateway = nonReplicas.getFirst();
        List<String> replicaUrls = gateways.stream()
                .filter(node -> !node.equals(gateway))
                .map(node -> node.getUrl().resolve(path).toString())
                .toList();

        HttpResponse<byte[]> redirect = gateway.sendRequest(
                gateway.createRequest(path + "?redirect=true").PUT(BodyPublishers.ofByteArray(content)));
        assertThat(redirect.headers().firstValue("Location").orElseThrow()).isIn(replicaUrls);

        var batch = Map.of(
                "operation",
                "upload",
                "objects",
                List.of(Map.of("oid", Digest.compute(content).toString(), "size", content.length)));
        String pointer = "/objects/0/actions/upload/href";
        assertThat(GatewayClient.parseJson(gateway.postJson("/lfs/direct/objects/batch", batch))
                        .at(pointer)
                        .asString())
                .isIn(replicaUrls);
        assertThat(GatewayClient.parseJson(gateway.postJson("/lfs/objects/batch", batch))
                        .at(pointer)
                        .asString())
                .isEqualTo(gateway.getUrl().resolve(path).toString());
        GatewayClient.assertError(gateway.getPath(path), 404, "NOT_FOUND");
        GatewayClient.assertError(gateway.getPath(path + "?redirect=1"), 400, "INVALID_REQUEST");
    }

    @ParameterizedTest
    @ValueSource(ints = {4096, 70_000, 3_000_000})
    void servesHotBlobAndItsRangesAtEveryNode(int size) {
        byte[] content = GatewayClient.createContent(size);
        Digest digest = gateways.getFirst().putBlob(content);
        for (GatewayClient gateway : gateways) {
            for (int count = 0; count < 12; count++) {
                assertThat(Digest.compute(gateway.getBlob(digest).body())).isEqualTo(digest);
            }
            HttpResponse<byte[]> response =
                    gateway.sendRequest(gateway.createRequest("/cas/" + digest).header("Range", "bytes=9-"));
            assertThat(Digest.compute(response.body())).isEqualTo(Digest.compute(Arrays.copyOfRange(content, 9, size)));
        }
    }
}
