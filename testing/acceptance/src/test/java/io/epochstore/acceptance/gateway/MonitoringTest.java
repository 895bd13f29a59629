package io.epochstore.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.common.Polling;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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
        fixture.startCluster(ClusterFixture.createOptions().setNodeCount(3).setRackCount(3));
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
    }

    private String scrapeMetrics(String processName) {
        return new String(
                new GatewayClient(fixture, processName).getPath("/metrics").body(), StandardCharsets.UTF_8);
    }

    private static Set<String> listMetricNames(String text) {
        return METRIC_NAME.matcher(text).results().map(match -> match.group()).collect(Collectors.toSet());
    }
}
