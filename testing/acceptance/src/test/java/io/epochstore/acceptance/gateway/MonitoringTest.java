package io.epochstore.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.common.Polling;
import io.epochstore.core.Digest;
import io.epochstore.launcher.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The alert rules, checked by {@code promtool} and against the metrics of running processes. */
class MonitoringTest {
    private static final Path RULE_DIRECTORY = Commands.CHECKOUT.resolve("deploy/prometheus");
    private static final Pattern METRIC_NAME = Pattern.compile("\\bepochstore_\\w+");

    /** These exist only while a node is slow or a client is active. {@link DiagnosticsTest} checks them. */
    private static final Pattern RANKING_METRIC_NAME =
            Pattern.compile("epochstore_cluster_(slow_node|(hot_blob|heavy_client)_(requests|bytes)_per_second)");

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void alertRulesPassTheirTests() {
        Commands.runProcess(
                        Commands.createProgram("promtool", "test", "rules", RULE_DIRECTORY.resolve("alerts-test.yml")))
                .assertSuccess();
        Commands.runProcess(Commands.createProgram(
                        "promtool", "check", "config", "--syntax-only", RULE_DIRECTORY.resolve("prometheus.yml")))
                .assertSuccess();
    }

    @Test
    void processesExportEveryMetricThatRulesAndDocsName() throws IOException {
        fixture.startCluster(ClusterFixture.createC1Options().setNodeCount(3).setRackCount(3));
        new GatewayClient(fixture, "node-1").putBlob(GatewayClient.createContent(100));
        String nodeMetrics = scrapeMetrics("node-1");
        assertThat(nodeMetrics)
                .contains(
                        "epochstore_node_http_requests_seconds_count{method=\"PUT\",node=\"node-1\",status=\"201\"} 1");
        Path metricsFile = Files.writeString(fixture.getScratchDirectory().resolve("metrics.txt"), nodeMetrics);
        Commands.runProcess(
                        Commands.createProgram("promtool", "check", "metrics").redirectInput(metricsFile.toFile()))
                .assertSuccess();

        // A health check is exported only while it fails.
        fixture.getCluster().killProcess("node-3");
        String leaderName = fixture.getCluster().waitForLeader();
        Polling.waitUntil(
                "a health check fails",
                ClusterFixture.TIMEOUT,
                () -> scrapeMetrics(leaderName).contains("epochstore_cluster_check{"));

        String references = Files.readString(RULE_DIRECTORY.resolve("alerts.yml"))
                + Files.readString(Commands.CHECKOUT.resolve("docs/monitoring.md"));
        assertThat(listMetricNames(nodeMetrics + scrapeMetrics(leaderName)))
                .containsAll(
                        listMetricNames(RANKING_METRIC_NAME.matcher(references).replaceAll("")));

        fixture.getCluster().getManifest().ledger().stream()
                .filter(member -> !member.name().equals(leaderName))
                .limit(1)
                .forEach(follower -> fixture.getCluster().killProcess(follower.name()));
        assertThat(scrapeMetrics(leaderName)).contains("epochstore_cluster_check{code=\"LEDGER_MEMBER_DOWN\"");
    }

    @Test
    void readsFromTheGatewaysCachesCountAsTraffic() {
        fixture.startCluster(ClusterFixture.createC1Options().setNodeCount(3).setRackCount(3));
        var gateway = new GatewayClient(fixture, "node-1");
        int readCount = 200;

        for (int size : List.of(1000, 100_000)) {
            Digest digest = gateway.putBlob(GatewayClient.createContent(size));
            double oldReadCount = sumNodeMetric("epochstore_node_reads_total");
            double oldReadBytes = sumNodeMetric("epochstore_node_read_bytes_total");
            for (int count = 0; count < readCount; count++) {
                assertThat(gateway.getBlob(digest).body()).hasSize(size);
            }

            assertThat(sumNodeMetric("epochstore_node_reads_total") - oldReadCount)
                    .isGreaterThanOrEqualTo(readCount);
            assertThat((sumNodeMetric("epochstore_node_read_bytes_total") - oldReadBytes) / size)
                    .isBetween((double) readCount, 1.5 * readCount);
        }
    }

    @Test
    void trafficIncludesCacheEntriesAndTheRangesAndLatencyOfCachedReads() {
        fixture.startCluster(ClusterFixture.createC1Options().setNodeCount(3).setRackCount(3));
        var gateway = new GatewayClient(fixture, "node-1");
        var cache = new CacheClient(gateway);

        for (int size : List.of(1000, 1_000_000)) {
            byte[] value = GatewayClient.createContent(size);
            double oldWriteBytes = sumNodeMetric("epochstore_node_write_bytes_total");
            double oldReadBytes = sumNodeMetric("epochstore_node_read_bytes_total");
            cache.putValue("/cache/" + size, value);
            cache.assertHit("/cache/" + size, value);

            assertThat(sumNodeMetric("epochstore_node_write_bytes_total") - oldWriteBytes)
                    .isGreaterThanOrEqualTo(2.0 * size);
            assertThat(sumNodeMetric("epochstore_node_read_bytes_total") - oldReadBytes)
                    .isEqualTo(size);
        }

        byte[] content = GatewayClient.createContent(60_000);
        var rangeRequest =
                gateway.createRequest("/cas/" + gateway.putBlob(content)).header("Range", "bytes=100-109");
        double oldReadBytes = sumNodeMetric("epochstore_node_read_bytes_total");
        for (int count = 0; count < 200; count++) {
            assertThat(gateway.sendRequest(rangeRequest).body()).isEqualTo(Arrays.copyOfRange(content, 100, 110));
        }
        assertThat(sumNodeMetric("epochstore_node_read_bytes_total") - oldReadBytes)
                .isLessThan(50.0 * content.length);

        Polling.waitUntil(
                "a window without reads",
                ClusterFixture.TIMEOUT,
                () -> sumNodeMetric("epochstore_node_read_p99_seconds") == 0);
        Polling.waitUntil("a latency of cached reads", ClusterFixture.TIMEOUT, () -> {
            gateway.sendRequest(rangeRequest);
            return sumNodeMetric("epochstore_node_read_p99_seconds") > 0;
        });
    }

    @Test
    void restartedNodeExportsNoEpochUntilItHasRegistered() {
        LocalCluster cluster = fixture.startCluster(
                ClusterFixture.createC1Options().setNodeCount(3).setRackCount(3));
        assertThat(listMetricNames(scrapeMetrics("node-1"))).contains("epochstore_node_epoch");

        cluster.killAll();
        cluster.startProcesses(List.of("node-1"));
        Polling.waitUntil("node-1 listens", ClusterFixture.TIMEOUT, new GatewayClient(fixture, "node-1")::isListening);

        assertThat(listMetricNames(scrapeMetrics("node-1")))
                .contains("epochstore_node_disk_healthy")
                .doesNotContain("epochstore_node_epoch");
    }

    private double sumNodeMetric(String name) {
        return Stream.of("node-1", "node-2", "node-3")
                .flatMap(node -> scrapeMetrics(node).lines())
                .filter(line -> line.startsWith(name + "{"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    private String scrapeMetrics(String processName) {
        return new String(
                new GatewayClient(fixture, processName).getPath("/metrics").body(), StandardCharsets.UTF_8);
    }

    private static Set<String> listMetricNames(String text) {
        return METRIC_NAME.matcher(text).results().map(match -> match.group()).collect(Collectors.toSet());
    }
}
