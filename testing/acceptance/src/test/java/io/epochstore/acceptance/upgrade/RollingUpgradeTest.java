package io.epochstore.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.CommandResult;
import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.acceptance.fixture.LedgerObserver;
import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.admin.api.AdminRoute;
import io.epochstore.admin.api.HistoryEntry;
import io.epochstore.admin.api.SettingList;
import io.epochstore.admin.client.AdminException;
import io.epochstore.core.version.ProcessVersion;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Upgrades a loaded cluster to {@link NextRelease}. The load's clients stay on this release throughout. */
class RollingUpgradeTest {
    private static final String OLD_CLASS_PATH = System.getProperty("java.class.path");
    private static final int OLD_VERSION = ProcessVersion.CURRENT.maxVersion();
    private static final int NEW_VERSION = NextRelease.VERSION.maxVersion();
    private static final List<String> MEMBER_NAMES = List.of("ledger-1", "ledger-2", "ledger-3");

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private LoadedCluster cluster;
    private String newClassPath;

    @Test
    void upgradesRollsBackAndCommitsWithoutAFailedOperation() throws IOException {
        newClassPath = NextRelease.buildRelease(fixture.getScratchDirectory().resolve("next-release"));
        cluster = LoadedCluster.start(fixture, LoadedCluster.createOptions());
        var ledgerObserver = new LedgerObserver(fixture);

        upgradeWithRefusedChanges();
        restartMembers(OLD_CLASS_PATH, MEMBER_NAMES);
        patchNodes(OLD_CLASS_PATH);
        assertVersions(ProcessVersion.CURRENT, OLD_VERSION);

        patchNodes(newClassPath);
        restartMembers(newClassPath, MEMBER_NAMES);
        commitVersion().assertSuccess();
        assertVersions(NextRelease.VERSION, NEW_VERSION);
        assertRollbackIsRefused("node-1");
        assertRollbackIsRefused("ledger-1");
        assertThat(changeNewSetting().settings().get(NextRelease.SETTING_KEY)).isEqualTo("7");
        submitNewCommand();

        // Only node-1 has registered since the commit, and so has its new field in the replicated state.
        // The history entries before the commit must lack it too, as they do on a member that has loaded a snapshot.
        assertThat(cluster.admin().listHistory(0, 10_000))
                .filteredOn(entry -> entry.type().equals(NextRelease.COMMAND_NAME))
                .extracting(HistoryEntry::nodes, HistoryEntry::reason)
                .containsExactly(tuple(List.of("node-1"), "version"));
        cluster.load().waitForWrites(50);
        cluster.verifyRecovery();
        ledgerObserver.assertOneOrderedHistory(MEMBER_NAMES);
    }

    private void upgradeWithRefusedChanges() {
        restartMembers(newClassPath, MEMBER_NAMES.subList(0, 2));
        commitVersion().assertFailure(1, ProcessVersion.CURRENT + " runs on ledger-3");
        // A new member leads while the old one is stopped, and the old one then applies the same entries.
        cluster.processes().stopProcess("ledger-3");
        cluster.processes().waitForLeader();
        commitVersion().assertFailure(1, "[ledger-3] do not answer");
        assertNewChangesAreRefused();
        restartMembers(OLD_CLASS_PATH, List.of("ledger-3"));

        restartMembers(newClassPath, List.of("ledger-3"));
        commitVersion().assertFailure(1, "version " + NEW_VERSION, ProcessVersion.CURRENT + " runs on node-1, node-2");
        patchNodes(newClassPath);
        assertVersions(NextRelease.VERSION, OLD_VERSION);
        assertNewChangesAreRefused();
    }

    private void assertNewChangesAreRefused() {
        String expectedText = "needs version=%d, but version=%d is in use".formatted(NEW_VERSION, OLD_VERSION);
        assertThatThrownBy(this::changeNewSetting)
                .isInstanceOf(AdminException.class)
                .hasMessageContaining(expectedText);
        assertThatThrownBy(this::submitNewCommand)
                .isInstanceOf(AdminException.class)
                .hasMessageContaining(expectedText);
    }

    private void assertRollbackIsRefused(String processName) {
        CommandResult result =
                runCli(OLD_CLASS_PATH, "cluster", "restart", processName).assertExitCode(1);
        assertThat(result.stderr())
                .contains(ProcessVersion.CURRENT.toString())
                .containsPattern("(?i)version[ =]" + NEW_VERSION);
        runCli(newClassPath, "cluster", "restart", processName).assertSuccess();
    }

    private void assertVersions(ProcessVersion expectedProcessVersion, int expectedClusterVersion) {
        JsonNode status = runCli(newClassPath, "upgrade", "status", "--json")
                .assertSuccess()
                .parseJson();
        assertThat(status.path("cluster_version").asInt()).isEqualTo(expectedClusterVersion);
        assertThat(status.path("processes").findValuesAsString("version"))
                .hasSameSizeAs(cluster.processes().getManifest().listProcesses())
                .containsOnly(expectedProcessVersion.release());
        cluster.load().assertNoErrors();
    }

    private SettingList changeNewSetting() {
        return cluster.admin().updateSettings(Map.of(NextRelease.SETTING_KEY, "7"));
    }

    private void submitNewCommand() {
        cluster.admin()
                .sendRequest(
                        AdminRoute.CHANGE_SETTINGS.withQueryParameter("reason", NextRelease.COMMAND_NAME),
                        Map.of("scrub_rate", "0"));
    }

    private CommandResult commitVersion() {
        return runCli(newClassPath, "upgrade", "commit", NEW_VERSION);
    }

    private void restartMembers(String classPath, List<String> names) {
        for (String name : names) {
            runCli(classPath, "cluster", "restart", name).assertSuccess();
            cluster.processes().waitUntilReady(List.of(name));
        }
    }

    /** The patch's command inherits the class path, and passes it on to the node. */
    private void patchNodes(String classPath) {
        String script = Commands.createCli("cluster", "restart").command().stream()
                .collect(Collectors.joining("' '", "'", "' $EPOCHSTORE_NODES"));
        runCli(classPath, "node", "patch", "--per-node", "--no-reboot", "--command", script)
                .assertSuccess();
    }

    private CommandResult runCli(String classPath, Object... arguments) {
        ProcessBuilder builder = fixture.createCli(arguments);
        builder.environment().put("CLASSPATH", classPath);
        return Commands.runProcess(builder);
    }
}
