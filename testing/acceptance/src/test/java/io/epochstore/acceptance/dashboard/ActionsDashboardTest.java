package io.epochstore.acceptance.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.ReverseProxy;
import io.epochstore.admin.api.NodeStatus;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.net.security.Role;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Every action of the dashboard takes effect on a real cluster with the admin token, and is refused with the admin-read token.
 * The cluster has no TLS, and both browsers reach it through nginx, under a path prefix.
 */
class ActionsDashboardTest {
    private static final String OPERATOR = "José 李";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private LocalCluster cluster;
    private Browser admin;
    private Browser reader;

    @BeforeEach
    void signIn() throws IOException {
        cluster = fixture.startCluster(
                ClusterFixture.createC1Options().setLedgerCount(1).putSetting("down_timeout", "3s"));
        URI url = ReverseProxy.startProxy(fixture, "ledger-1").getUrl("/");
        admin = fixture.addResource(new Browser());
        admin.signIn(url, cluster.getCredentials().readToken(Role.ADMIN), OPERATOR);
        reader = fixture.addResource(new Browser());
        reader.signIn(url, cluster.getCredentials().readToken(Role.ADMIN_READ), "reader");
        reader.waitForText("header", "Read-only");
    }

    @AfterEach
    void checkConsoles() {
        assertThat(admin.takeConsoleErrors()).isEmpty();
        assertThat(reader.takeConsoleErrors()).isEmpty();
    }

    @Test
    void takesANodeThroughEveryState() {
        String name = addNodeWithOneCancellation();
        runAction("maintenance", "Maintenance", name);
        admin.waitForText("#legend", "Safe to stop 1");
        cluster.stopProcess(name);
        admin.waitForText("#legend", "Stopped 1");
        cluster.restartProcesses(name);
        runAction("resume", "Resume", name);

        runAction("drain", "Drain", name);
        admin.waitForText("#legend", "Drained 1");
        checkResumePreview(name);
        cluster.stopProcess(name);
        admin.waitForText("#totals", "4 of 5 up");
        admin.waitForText("#legend", "Stopped 1");
        assertThat(admin.countElements("#totals .critical")).isZero();
        cluster.restartProcesses(name);
        runAction("retire", "Retire", name);

        cluster.killProcess("ledger-1");
        admin.waitForText("#banner", "does not answer (HTTP status 502)");
    }

    @Test
    void showsTheTimeLimitOfAMaintenanceAndResumesAnExpiredOne() {
        fixture.getAdminClient().updateSettings(Map.of("maintenance_timeout", "3s"));
        admin.clickElement("[data-node=node-1]");
        admin.clickElement("[data-action=maintenance]");
        admin.waitForText("#action-result", "The time limit is 3s");
        admin.clickElement("#action-confirm");
        admin.waitForText("#checks", "MAINTENANCE_EXPIRED");
        admin.clickElement("[data-node=node-1]");
        admin.waitForText("#node-details", "Time limit\n3 s");
        admin.saveScreenshot("expired-maintenance");

        runPreviewedChange("#checks [data-request*=resume]");

        waitForOperation("Resume node-1", "done");
    }

    @Test
    void previewsAndApprovesAChangedRack() {
        fixture.restartInRack("node-1", "rack-2");
        admin.waitForText("#checks", "LABEL_UNAPPROVED", "rack rack-1 -> rack-2");
        admin.clickElement("[data-node=node-1]");
        admin.waitForText("#node-details", "Unapproved\nrack rack-1 → rack-2");
        admin.clickElement("[data-action=relabel]");
        admin.waitForText(
                "#action-result", "It approves rack rack-1 → rack-2 (node-1)", "After the moves", "Fullest node");
        admin.saveScreenshot("relabel");

        fixture.restartInRack("node-1", "rack-3");
        admin.clickElement("#action-confirm");
        admin.waitForText("#action-result", "confirm again", "rack rack-1 → rack-3");
        admin.clickElement("#action-close");
        runPreviewedChange("#checks [data-request*=relabel]");

        waitForOperation("Relabel node-1", "done");
        admin.waitForText("#history", "rack rack-1 -> rack-3 (node-1)");
        assertThat(fixture.getAdminClient().findNode("node-1").orElseThrow().rack())
                .isEqualTo("rack-3");
    }

    @Test
    void declaresTheLossOfDeadNodesAsACheckAdvises() {
        runAction("add", "Add", cluster.spawnNodes(1).getFirst());
        cluster.killProcess("node-1");
        cluster.killProcess("node-2");
        admin.waitForText("#legend", "Down 2");
        admin.waitForText("#totals", "Copies unproven", "No proof of copies: ");
        admin.saveScreenshot("unproven-copies");
        runPreviewedChange("#checks [data-request*=declare_loss][data-request*=node-1][data-request*=node-2]");
        waitForOperation("Declare loss", "done");
        // The advice lists the nodes in the order in which they registered.
        admin.waitForText(".operation", "node-1", "node-2");
    }

    @Test
    void declaresTheLossOfNodesThatAreUpOnEmptyDisks() {
        List<String> names = List.of("node-1", "node-2");
        names.forEach(cluster::wipeProcess);
        cluster.startProcesses(names);
        cluster.waitUntilReady(names);
        admin.waitForText("#legend", "Active 4");
        runAction("declare_loss", "Declare loss", "node-1", "node-2");
        admin.waitForText("#totals", "All settled");
    }

    private void checkResumePreview(String drainedName) {
        admin.clickElement("[data-node=%s]".formatted(drainedName));
        admin.clickElement("[data-action=resume]");
        admin.waitForText("#action-result", "Dry run: accepted");
        assertThat((String) admin.evaluateExpression("document.getElementById('action-result').innerText"))
                .containsPattern("It affects [1-9]");
        admin.saveScreenshot("resume");
        admin.clickElement("#action-close");
        admin.clickElement("#action-bar [data-select]");
    }

    /** Returns the name of the new node. A low repair rate keeps its add running. */
    private String addNodeWithOneCancellation() {
        Random random = new Random(1);
        for (int index = 0; index < 100; index++) {
            byte[] content = new byte[50_000];
            random.nextBytes(content);
            fixture.getClient().put(content);
        }
        fixture.getAdminClient().updateSettings(Map.of("repair_node_rate", "1KiB"));
        String name = cluster.spawnNodes(1).getFirst();
        startAction("add", name);
        waitForOperation("Add " + name, "left");

        reader.forceClick("[data-cancel]");
        reader.clickElement("#action-confirm");
        closeRefusal();
        admin.clickElement("[data-cancel]");
        admin.clickElement("#action-confirm");
        waitForOperation("Add " + name, "cancelled");

        runPreviewedChange("#operations [data-request]");
        fixture.getAdminClient().updateSettings(Map.of("repair_node_rate", "1GiB"));
        waitForOperation("Add " + name, "done");
        assertThat(admin.countElements("#operations [data-request]")).isZero();
        NodeStatus node = fixture.getAdminClient().findNode(name).orElseThrow();
        assertThat(node.partitionCount()).isGreaterThanOrEqualTo(node.targetPartitionCount() - 1);
        return name;
    }

    private void runAction(String type, String label, String... nodeNames) {
        startAction(type, nodeNames);
        waitForOperation(label + " " + String.join(", ", nodeNames), "done");
    }

    private void startAction(String type, String... nodeNames) {
        for (String name : nodeNames) {
            admin.clickElement("[data-node=%s]".formatted(name));
            reader.clickElement("[data-node=%s]".formatted(name));
        }
        runPreviewedChange("[data-action=%s]".formatted(type));
        reader.clickElement("#action-bar [data-select]");
    }

    /** The reader's button is disabled, and the ledger refuses its request too. */
    private void runPreviewedChange(String buttonSelector) {
        admin.clickElement(buttonSelector);
        admin.waitForText("#action-result", "Dry run: accepted");
        reader.forceClick(buttonSelector);
        closeRefusal();
        admin.clickElement("#action-confirm");
        admin.waitForCount("dialog[open]", 0);
    }

    private void closeRefusal() {
        reader.waitForText("#action-result", "lacks the role admin");
        reader.clickElement("#action-close");
    }

    private void waitForOperation(String expectedTitle, String expectedState) {
        admin.waitForText(".operation", expectedTitle, expectedState, OPERATOR);
        reader.waitForText(".operation", expectedTitle, expectedState);
    }
}
