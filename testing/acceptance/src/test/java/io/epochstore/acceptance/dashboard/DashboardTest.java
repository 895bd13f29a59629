package io.epochstore.acceptance.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.admin.api.HistoryEntry;
import io.epochstore.common.Polling;
import io.epochstore.core.Digest;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.net.security.Role;
import java.io.IOException;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An operator's work in the dashboard, in Chromium, on a cluster with TLS. */
class DashboardTest {
    private static final String HOSTILE_NAME = "<img src=x onerror=alert(1)>\"'";
    private static final String HOSTILE_RACK = "</button><iframe>&amp;";
    private static final String HOSTILE_REASON = "<script>document.title='x'</script><b>ü</b>";
    private static final String HOSTILE_OPERATOR = "<b onclick=alert(2)>";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private LocalCluster cluster;
    private Browser browser;

    /** The steps share one cluster and one browser, since starting those takes most of the time. */
    @Test
    void observesAndChangesACluster() throws IOException {
        cluster = fixture.startCluster(
                ClusterFixture.createC1Options().setNodeCount(3).setTlsEnabled(true));
        browser = fixture.addResource(new Browser());
        Random random = new Random(1);
        for (int index = 0; index < 100; index++) {
            byte[] content = new byte[50_000];
            random.nextBytes(content);
            fixture.getClient().put(content);
        }

        checkRoles();
        signIn(cluster.getCredentials().readToken(Role.ADMIN));
        checkDiagnostics();
        checkUnsafeDrainIsRefused();
        checkHostileTextStaysText();
        checkDrainAndCancellation();
        checkLossOfQuorum();
        assertThat(browser.takeConsoleErrors()).isEmpty();
    }

    private void checkRoles() {
        signIn("wrong");
        browser.waitForText("#sign-in-error", "not valid");
        signIn(cluster.getCredentials().readToken(Role.WRITE));
        browser.waitForText("#sign-in-error", "lacks the role admin-read");

        signIn(cluster.getCredentials().readToken(Role.ADMIN_READ));
        browser.waitForText("#health", "Healthy");
        browser.waitForText("#totals", "3 of 3 up", "3 live copies: 100 blobs");
        browser.waitForText("#members", "ledger-1", "ledger-2", "ledger-3", "leader");
        browser.waitForText("#members", ProcessVersion.CURRENT.release());
        browser.waitForText("#summary", "Cluster version " + ProcessVersion.CURRENT.maxVersion());
        browser.waitForText("header", "Read-only");
        browser.clickElement("[data-node=node-1]");
        browser.waitForText("#node-details", ProcessVersion.CURRENT.release());
        assertThat(browser.countElements("[data-action]"))
                .isEqualTo(browser.countElements("[data-action]:disabled"))
                .isPositive();
        browser.clickElement("#sign-out");
        browser.waitForText("#sign-in", "Token");
        assertThat(browser.evaluateExpression("sessionStorage.length + localStorage.length + document.cookie.length"))
                .isEqualTo(0L);
    }

    private void checkDiagnostics() {
        Digest digest = fixture.getClient().put(new byte[1000]).digest();
        Polling.waitUntil("a hot blob in the dashboard", ClusterFixture.TIMEOUT, () -> {
            IntStream.range(0, 100).forEach(_ -> fixture.getClient().get(digest));
            return browser.countElements("#hot-blobs [title='%s']".formatted(digest)) == 1
                    && browser.countElements("#heavy-clients li") > 0;
        });
        browser.waitForText("#slow-nodes", "None");
        browser.waitForText("#scrub", "% of this pass");
        browser.waitForText("#capacity", " free");
    }

    private void checkUnsafeDrainIsRefused() {
        startAction("node-1", "drain");
        browser.waitForText("#action-result", "Refused as unsafe", "TOO_FEW_NODES", "add nodes first");
        assertThat(browser.countElements("#action-confirm:disabled")).isOne();
        browser.saveScreenshot("refused");
        browser.clickElement("#action-close");
        browser.clickElement("#action-bar [data-select]");
    }

    private void checkHostileTextStaysText() throws IOException {
        fixture.runCli("credentials", "issue", "cluster/credentials", "--host=localhost", "--node=" + HOSTILE_NAME)
                .assertSuccess();
        Process server = fixture.createCli(
                        "server",
                        "--config=cluster/config/node-1.conf",
                        "--data-dir=hostile",
                        "--credentials=cluster/credentials/machines/localhost",
                        "--http-port=0",
                        "--rpc-port=0",
                        "--name=" + HOSTILE_NAME,
                        "--rack=" + HOSTILE_RACK,
                        "--host=" + HOSTILE_RACK)
                .redirectError(
                        fixture.getScratchDirectory().resolve("hostile.log").toFile())
                .start();
        fixture.addResource(() -> server.destroyForcibly().waitFor());

        browser.clickElement(".node:has(.pending)");
        browser.waitForText("#racks", HOSTILE_NAME, HOSTILE_RACK);
        browser.waitForText("#node-details", HOSTILE_NAME, HOSTILE_RACK);
        browser.clickElement("[data-action=add]");
        browser.waitForText("#action-dialog", HOSTILE_NAME, "Dry run: accepted");
        browser.typeText("#reason", HOSTILE_REASON);
        browser.clickElement("#action-confirm");
        browser.waitForText(".operation", "done", HOSTILE_NAME, HOSTILE_OPERATOR, HOSTILE_REASON);
        browser.waitForText("#history", HOSTILE_NAME, HOSTILE_OPERATOR, HOSTILE_REASON);

        assertThat(browser.countElements("body :is(script, iframe, b, [onerror], [onclick]), img:not(h1 img)"))
                .isZero();
        assertThat(fixture.getAdminClient().listHistory(0, 1000))
                .extracting(HistoryEntry::reason)
                .contains(HOSTILE_REASON);
        browser.saveScreenshot("hostile");
    }

    private void checkDrainAndCancellation() {
        fixture.getAdminClient().updateSettings(Map.of("repair_node_rate", "1KiB"));
        startAction("node-2", "drain");
        browser.waitForText("#action-result", "Dry run: accepted", "MiB");
        assertThat(getState("node-2")).isEqualTo(NodeState.ACTIVE);
        browser.saveScreenshot("preview");

        browser.clickElement("#action-confirm");
        browser.waitForText(".operation", "Drain node-2", "left");
        browser.waitForText("#legend", "Draining 1");
        assertThat(getState("node-2")).isEqualTo(NodeState.DRAINING);

        browser.clickElement("[data-cancel]");
        browser.clickElement("#action-confirm");
        browser.waitForText("#operations", "cancelled");
        assertThat(getState("node-2")).isEqualTo(NodeState.ACTIVE);
    }

    private void checkLossOfQuorum() {
        cluster.killProcess("node-3");
        browser.waitForText("#checks", "NODE_DOWN");
        browser.clickElement(".node:has(.down)");
        browser.waitForText("#node-details", "node-3", "Suspected by");
        cluster.killProcess("ledger-2");
        cluster.killProcess("ledger-3");
        browser.waitForText("#banner", "ledger-1 cannot reach the ledger's majority");
        browser.waitForText("#health", "Unknown");
        browser.waitForText("#node-details", "Safe to stop\nUnknown");
        browser.saveScreenshot("stale");
        cluster.killProcess("ledger-1");
        browser.waitForText("#banner", "does not answer");
    }

    private void signIn(String token) {
        browser.signIn(cluster.getManifest().ledger().getFirst().adminUrl(), token, HOSTILE_OPERATOR);
    }

    private void startAction(String nodeName, String type) {
        browser.clickElement("[data-node=%s]".formatted(nodeName));
        browser.clickElement("[data-action=%s]".formatted(type));
    }

    private NodeState getState(String name) {
        return fixture.getAdminClient().findNode(name).orElseThrow().state();
    }
}
