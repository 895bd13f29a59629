package io.epochstore.acceptance.grpc;

import static io.epochstore.acceptance.grpc.CacheClient.computeDigest;
import static io.epochstore.acceptance.grpc.CacheClient.createContent;
import static io.epochstore.acceptance.grpc.CacheClient.createWriteName;
import static io.epochstore.acceptance.grpc.CacheClient.formatReadName;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.common.Polling;
import io.epochstore.grpc.CacheMethods;
import io.epochstore.launcher.ClusterOptions;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.reapi.SizedDigests;
import io.epochstore.reapi.proto.GetTreeRequest;
import io.epochstore.reapi.proto.SizedDigest;
import io.epochstore.reapi.proto.WriteRequest;
import io.grpc.Status.Code;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The cache services, in plain text, while parts of the cluster are gone or full. */
class CacheServicesFaultTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void claimsNeitherAbsenceNorPresenceWithoutEvidence() {
        LocalCluster cluster = fixture.startCluster(createOptions());
        var client = new CacheClient(fixture, "node-1");
        ByteString savedContent = createContent(2_000_000);
        SizedDigest saved = client.saveBlob(savedContent);
        Polling.waitUntil(
                "node-1 holds the blob",
                ClusterFixture.TIMEOUT,
                () -> fixture.getAdminClient()
                        .locateBlob(SizedDigests.parseDigest(saved))
                        .holders()
                        .contains("node-1"));
        cluster.killProcess("node-2");
        cluster.killProcess("node-3");
        ByteString content = createContent(100);
        SizedDigest absent = computeDigest(content);
        ByteString otherContent = createContent(100);

        var read = client.startRead(formatReadName(absent), 0, 0);
        var batchRead = client.readBatch(List.of(absent));
        var tree = client.sendRequest(
                CacheMethods.GET_TREE,
                GetTreeRequest.newBuilder().setRootDigest(absent).build());
        var write = client.writeBlob(otherContent);
        var repeatedWrite = client.writeBlob(savedContent);
        var batchWrite = client.updateBatch(List.of(computeDigest(otherContent)), List.of(otherContent));

        assertThat(client.readBlob(saved)).isEqualTo(savedContent);
        assertThat(client.findMissing(List.of(saved, absent))).containsExactly(saved, absent);
        assertThat(List.of(read, tree, write, repeatedWrite))
                .extracting(call -> call.awaitStatus().getCode())
                .containsOnly(Code.UNAVAILABLE);
        assertThat(batchRead.awaitResponse().getResponses(0).getStatus().getCode())
                .isEqualTo(Code.UNAVAILABLE.value());
        assertThat(batchWrite.awaitResponse().getResponses(0).getStatus().getCode())
                .isEqualTo(Code.UNAVAILABLE.value());
    }

    @Test
    void refusesWriteWhenFullAndFinishesWriteDuringShutdown() {
        LocalCluster cluster = fixture.startCluster(createOptions().setNodeCapacityBytes(16 << 20));
        var client = new CacheClient(fixture, "node-1");
        ByteString content = createContent(200_000);
        String name = createWriteName(computeDigest(content));
        var write = client.writeData(name, 0, content.substring(0, 1000), false);
        Polling.waitUntil(
                "the write has begun",
                ClusterFixture.TIMEOUT,
                () -> client.queryWrite(name).getCommittedSize() > 0);

        client.writeBlob(createContent(20_000_000)).assertFailure(Code.RESOURCE_EXHAUSTED, "NO_SPACE");
        cluster.findProcess("node-1").orElseThrow().destroy();
        Polling.waitUntil(
                "node-1 takes no new call",
                ClusterFixture.TIMEOUT,
                () -> !client.readBatch(List.of()).awaitStatus().isOk());
        write.sendMessage(WriteRequest.newBuilder()
                        .setWriteOffset(1000)
                        .setData(content.substring(1000))
                        .setFinishWrite(true)
                        .build())
                .endInput()
                .awaitResponse();

        assertThat(new CacheClient(fixture, "node-2").readBlob(computeDigest(content)))
                .isEqualTo(content);
    }

    private static ClusterOptions createOptions() {
        return ClusterFixture.createOptions().setNodeCount(3).setRackCount(3);
    }
}
