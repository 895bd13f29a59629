package io.epochstore.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.admin.api.AdminRoute;
import io.epochstore.admin.api.Diagnostics;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.common.Polling;
import io.epochstore.core.Digest;
import io.epochstore.launcher.LocalCluster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The diagnostics of a cluster of real processes, in the admin API, the command line and the metrics. */
class DiagnosticsTest {
    @RegisterExtension
    static final ClusterFixture FIXTURE = new ClusterFixture();

    @BeforeAll
    static void startCluster() {
        FIXTURE.startCluster(ClusterFixture.createC1Options().setNodeCount(5).setRackCount(5));
    }

    @Test
    void namesNodeThatIsPausedMostOfTheTime() {
        LocalCluster cluster = FIXTURE.getCluster();
        Runnable pauseCycle = () -> {
            cluster.pauseProcess("node-2");
            Polling.sleep(Duration.ofMillis(400));
            cluster.resumeProcess("node-2");
            Polling.sleep(Duration.ofMillis(100));
        };

        runWhileRepeating(pauseCycle, () -> {
            Diagnostics diagnostics = waitForDiagnostics(
                    "only node-2 is slow", answer -> listSlowNames(answer).equals(List.of("node-2")));
            assertThat(diagnostics.slowNodes().getFirst().causes()).contains("probes");
            waitForOutput("status", "NODE_SLOW");
            waitForOutput("diagnostics", "SLOW NODE");
            waitForMetric("epochstore_cluster_slow_node{cause=\"probes\",node=\"node-2\"");
        });

        waitForDiagnostics(
                "node-2 has recovered", answer -> !listSlowNames(answer).contains("node-2"));
    }

    @Test
    void namesHotBlobAndJavaClient() {
        EpochstoreClient client = FIXTURE.getClient();
        Digest digest = client.put(GatewayClient.createContent(1000)).digest();

        runWhileRepeating(() -> client.get(digest), () -> {
            Diagnostics diagnostics = waitUntilHottest(digest, "rpc");
            assertThat(diagnostics.heavyClients().getFirst().name())
                    .isEqualTo("pid " + ProcessHandle.current().pid());
            waitForOutput("diagnostics", digest.toString());
            waitForMetric("epochstore_cluster_hot_blob_requests_per_second{digest=\"" + digest);
            waitForMetric("epochstore_cluster_heavy_client_requests_per_second{address=");
            waitForMetric("epochstore_cluster_heavy_client_bytes_per_second{address=");
        });
    }

    @Test
    void namesHotBlobAndHttpClientButNoGateway() {
        var gateway = new GatewayClient(FIXTURE, "node-1");
        byte[] content = GatewayClient.createContent(300_000);
        gateway.putBlob(content);
        Digest digest = Digest.compute(content);

        runWhileRepeating(() -> gateway.getPath("/cas/" + digest), () -> {
            Diagnostics diagnostics = waitUntilHottest(digest, "http");
            assertThat(diagnostics.heavyClients().getFirst().name()).startsWith("Java-http-client");
            assertThat(diagnostics.hotBlobs().getFirst().nodes()).containsExactly("node-1");
            waitForMetric("epochstore_cluster_hot_blob_bytes_per_second{digest=\"" + digest);
        });
    }

    @Test
    void showsScrubAndTimeUntilFull() {
        EpochstoreClient client = FIXTURE.getClient();
        waitForDiagnostics("all nodes report", answer -> answer.reportingNodeCount() == 5);
        client.put(GatewayClient.createContent(1 << 20));

        waitForDiagnostics(
                "the scrub and the growth cover the blob's copies",
                answer -> answer.scrub().scrubbedBytes() >= 3 << 20
                        && answer.scrub().estimatedPassSeconds() != null
                        && answer.capacity().estimatedSecondsUntilFull() != null);
        waitForOutput("diagnostics", "full in ~");
    }

    private static Diagnostics waitUntilHottest(Digest digest, String protocol) {
        return waitForDiagnostics(
                "digest=%s and a client with protocol=%s rank first".formatted(digest, protocol),
                answer -> !answer.hotBlobs().isEmpty()
                        && answer.hotBlobs().getFirst().digest().equals(digest)
                        && !answer.heavyClients().isEmpty()
                        && answer.heavyClients().getFirst().protocol().equals(protocol));
    }

    private static List<String> listSlowNames(Diagnostics diagnostics) {
        return diagnostics.slowNodes().stream().map(Diagnostics.SlowNode::node).toList();
    }

    private static Diagnostics waitForDiagnostics(String description, Predicate<Diagnostics> condition) {
        var answer = new AtomicReference<Diagnostics>();
        Polling.waitUntil(description, ClusterFixture.TIMEOUT, () -> {
            answer.set(
                    FIXTURE.getAdminClient().sendRequest(AdminRoute.DIAGNOSTICS).value());
            return condition.test(answer.get());
        });
        return answer.get();
    }

    private static void waitForOutput(String command, String expectedText) {
        Polling.waitUntil(
                "`%s` prints %s".formatted(command, expectedText),
                ClusterFixture.TIMEOUT,
                () -> FIXTURE.runCli(command).stdout().contains(expectedText));
    }

    private static void waitForMetric(String expectedText) {
        var leader = new GatewayClient(FIXTURE, FIXTURE.getCluster().waitForLeader());
        Polling.waitUntil(
                "the metrics have " + expectedText,
                ClusterFixture.TIMEOUT,
                () -> new String(leader.getPath("/metrics").body(), StandardCharsets.UTF_8).contains(expectedText));
    }

    private static void runWhileRepeating(Runnable backgroundStep, Runnable check) {
        var isRunning = new AtomicBoolean(true);
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            CompletableFuture<Void> background = CompletableFuture.runAsync(
                    () -> {
                        while (isRunning.get()) {
                            backgroundStep.run();
                        }
                    },
                    executor);
            try {
                check.run();
            } finally {
                isRunning.set(false);
            }
            background.join();
        }
    }
}
