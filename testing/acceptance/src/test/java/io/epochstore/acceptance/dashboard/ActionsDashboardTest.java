package io.epochstore.acceptance.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.net.security.Role;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Every action of the dashboard takes effect on a real cluster when it is confirmed after its dry run. */
class ActionsDashboardTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private LocalCluster cluster;
    private Browser browser;

    @BeforeEach
    void signIn() {
        cluster = fixture.startCluster(ClusterFixture.createOptions()
                .setLedgerCount(1)
                .putSetting("down_timeout", "3s")
                .addJvmOption("-XX:TieredStopAtLevel=1"));
        browser = fixture.addResource(new Browser());
        browser.signIn(
                cluster.getManifest().ledger().getFirst().adminUrl(),
                cluster.getCredentials().readToken(Role.ADMIN),
                "ops");
    }

    @AfterEach
    void checkConsole() {
        assertThat(browser.takeConsoleErrors()).isEmpty();
    }

    @Test
    void takesANodeThroughEveryState() {
        String name = cluster.spawnNodes(1).getFirst();
        runAction("add", "Add", name);
        runAction("maintenance", "Maintenance", name);
        runAction("resume", "Resume", name);
        runAction("drain", "Drain", name);
        runAction("retire", "Retire", name);
    }

    @Test
    void declaresTheLossOfDeadNodes() {
        runAction("add", "Add", cluster.spawnNodes(1).getFirst());
        cluster.killProcess("node-1");
        cluster.killProcess("node-2");
        browser.waitForText("#legend", "Down 2");
        runAction("declare_loss", "Declare loss", "node-1", "node-2");
    }

    @Test
    void declaresTheLossOfNodesThatAreUpOnEmptyDisks() {
        List<String> names = List.of("node-1", "node-2");
        names.forEach(cluster::wipeProcess);
        cluster.startProcesses(names);
        cluster.waitUntilReady(names);
        browser.waitForText("#legend", "Active 4");
        runAction("declare_loss", "Declare loss", "node-1", "node-2");
        browser.waitForText("#totals", "All settled");
    }

    private void runAction(String type, String label, String... nodeNames) {
        for (String name : nodeNames) {
            browser.clickElement("[data-node=%s]".formatted(name));
        }
        browser.clickElement("[data-action=%s]".formatted(type));
        browser.waitForText("#action-result", "Dry run: accepted");
        browser.clickElement("#action-confirm");
        browser.waitForText(".operation", label + " node-", "done");
    }
}
