package io.epochstore.acceptance.gateway;

import static io.epochstore.acceptance.gateway.GatewayClient.assertError;
import static io.epochstore.acceptance.gateway.GatewayClient.createContent;
import static io.epochstore.acceptance.gateway.GatewayClient.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.CommandResult;
import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.common.Polling;
import io.epochstore.core.Digest;
import io.epochstore.launcher.ClusterManifest;
import io.epochstore.launcher.ClusterOptions;
import io.epochstore.launcher.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The HTTP data API while parts of the cluster are gone or full. */
class GatewayFaultTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final GatewayClient gateway = new GatewayClient(fixture, "node-1");

    @Test
    void servesItsOwnBlobsAfterRestartWithoutAnyOtherProcess() {
        LocalCluster cluster = fixture.startCluster(createOptions());
        List<byte[]> contents = List.of(createContent(100), createContent(500_000), createContent(3_000_000));
        for (byte[] content : contents) {
            Digest digest = gateway.putBlob(content);
            Polling.waitUntil(
                    "node-1 holds " + digest,
                    ClusterFixture.TIMEOUT,
                    () -> fixture.getAdminClient().locateBlob(digest).holders().contains("node-1"));
        }

        cluster.killAll();
        cluster.startProcesses(List.of("node-1"));
        Polling.waitUntil("node-1 listens", ClusterFixture.TIMEOUT, gateway::isListening);

        for (byte[] content : contents) {
            assertThat(gateway.getBlob(Digest.compute(content)).body()).isEqualTo(content);
        }
        HttpResponse<byte[]> node = gateway.getPath("/v1/node");
        assertThat(parseJson(node).get("epoch").isNull()).isTrue();
        assertThat(node.headers().firstValue("Epochstore-Epoch")).isEmpty();
        assertError(gateway.getPath("/readyz"), 503, "UNAVAILABLE");
        byte[] newContent = createContent(100);
        assertError(gateway.getBlob(Digest.compute(newContent)), 503, "UNAVAILABLE", "NO_QUORUM");
        assertError(gateway.sendRequest(gateway.createPut(newContent)), 503, "UNAVAILABLE", "NO_QUORUM");
    }

    @Test
    void servesItsPeersBlobsWithAnEmptyDiskAndNoLedgerMember() {
        LocalCluster cluster = fixture.startCluster(createOptions());
        List<byte[]> contents = List.of(createContent(100), createContent(3_000_000));
        contents.forEach(gateway::putBlob);
        cluster.getManifest().ledger().forEach(member -> cluster.killProcess(member.name()));
        cluster.killProcess("node-1");
        cluster.wipeProcess("node-1");
        cluster.startProcesses(List.of("node-1"));
        Polling.waitUntil("node-1 listens", ClusterFixture.TIMEOUT, gateway::isListening);

        Polling.waitUntil(
                "node-1 has a peer's map",
                ClusterFixture.TIMEOUT,
                () -> gateway.getBlob(Digest.compute(contents.getFirst())).statusCode() != 503);
        for (byte[] content : contents) {
            HttpResponse<byte[]> response = gateway.getBlob(Digest.compute(content));
            assertThat(response.body()).isEqualTo(content);
            assertThat(response.headers().firstValue("Epochstore-Epoch")).isEmpty();
        }
        assertThat(parseJson(gateway.getPath("/v1/node")).get("epoch").isNull()).isTrue();
    }

    @Test
    void getByUrlFindsTheNodesThroughARestartedMemberWithoutAMajority() throws IOException {
        LocalCluster cluster = fixture.startCluster(createOptions());
        byte[] content = createContent(100);
        Digest digest = gateway.putBlob(content);
        ClusterManifest manifest = cluster.getManifest();
        Path tokenFile = Files.writeString(fixture.getScratchDirectory().resolve("token"), manifest.adminToken());
        manifest.ledger().forEach(member -> cluster.killProcess(member.name()));
        cluster.startProcesses(List.of("ledger-1"));
        GatewayClient member = new GatewayClient(fixture, "ledger-1");
        Polling.waitUntil("ledger-1 listens", ClusterFixture.TIMEOUT, member::isListening);

        CommandResult result =
                Commands.runCli("get", digest, "--url", manifest.listAdminUrls().getFirst(), "--token-file", tokenFile);

        assertThat(result.assertSuccess().stdoutBytes()).isEqualTo(content);
        assertThat(parseJson(member.getPath("/v1/cluster")).get("epoch").isNull())
                .isTrue();
    }

    @Test
    void refusesWritesWhenFullAndStillReads() {
        fixture.startCluster(createOptions().setNodeCapacityBytes(16 << 20));
        byte[] content = createContent(1_000_000);
        Digest digest = gateway.putBlob(content);

        assertError(gateway.sendRequest(gateway.createPut(createContent(20_000_000))), 507, "NO_SPACE");

        assertThat(gateway.getBlob(digest).body()).isEqualTo(content);
    }

    @Test
    void finishesDownloadDuringGracefulShutdown() throws Exception {
        LocalCluster cluster = fixture.startCluster(createOptions());
        byte[] content = createContent(30_000_000);
        HttpRequest request =
                gateway.createRequest("/cas/" + gateway.putBlob(content)).build();

        try (InputStream body = fixture.getHttpClient()
                .send(request, BodyHandlers.ofInputStream())
                .body()) {
            cluster.findProcess("node-1").orElseThrow().destroy();
            Polling.waitUntil("node-1 stops listening", ClusterFixture.TIMEOUT, () -> !gateway.isListening());
            assertThat(body.readAllBytes()).isEqualTo(content);
        }
    }

    private static ClusterOptions createOptions() {
        return ClusterFixture.createOptions().setNodeCount(3).setRackCount(3);
    }
}
