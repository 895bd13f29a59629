package io.epochstore.acceptance.grpc;

import static io.epochstore.acceptance.grpc.CacheClient.computeDigest;
import static io.epochstore.acceptance.grpc.CacheClient.createContent;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.common.Polling;
import io.epochstore.grpc.CacheMethods;
import io.epochstore.reapi.proto.ActionResult;
import io.epochstore.reapi.proto.Directory;
import io.epochstore.reapi.proto.FileNode;
import io.epochstore.reapi.proto.GetActionResultRequest;
import io.epochstore.reapi.proto.OutputDirectory;
import io.epochstore.reapi.proto.SizedDigest;
import io.epochstore.reapi.proto.Tree;
import io.epochstore.reapi.proto.UpdateActionResultRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LargeTreeTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void actionIsHitAlthoughItsParsedTreeWouldExceedTheBudget() {
        fixture.startCluster(ClusterFixture.createOptions().setLedgerCount(1));
        var client = new CacheClient(fixture, "node-1");
        SizedDigest fileDigest = client.saveBlob(createContent(200));
        Directory.Builder root = Directory.newBuilder();
        for (int index = 0; index < 200_000; index++) {
            root.addFiles(FileNode.newBuilder().setName("%09d".formatted(index)).setDigest(fileDigest));
        }
        SizedDigest treeDigest =
                client.saveBlob(Tree.newBuilder().setRoot(root).build().toByteString());
        SizedDigest actionDigest = computeDigest(createContent(16));
        var result = ActionResult.newBuilder()
                .addOutputDirectories(OutputDirectory.newBuilder().setTreeDigest(treeDigest));
        var update = UpdateActionResultRequest.newBuilder()
                .setActionDigest(actionDigest)
                .setActionResult(result);
        client.sendRequest(CacheMethods.UPDATE_ACTION_RESULT, update.build()).awaitResponse();

        var lookup = GetActionResultRequest.newBuilder().setActionDigest(actionDigest);
        Polling.waitUntil(
                "the action to be a hit",
                ClusterFixture.TIMEOUT,
                () -> client.sendRequest(CacheMethods.GET_ACTION_RESULT, lookup.build())
                        .awaitStatus()
                        .isOk());
    }
}
