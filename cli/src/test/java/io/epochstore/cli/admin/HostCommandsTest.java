package io.epochstore.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.process.BootId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** The commands that stop a host, while its nodes and the ledger change. */
class HostCommandsTest {
    @AutoClose
    private ScriptedAdminApi api;

    private ObjectNode firstNode;
    private Path runLog;

    @BeforeEach
    void startApi(@TempDir Path directory) throws IOException {
        api = new ScriptedAdminApi(directory);
        firstNode = api.putNode("node-1", 1, "ACTIVE");
        runLog = directory.resolve("runs");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void maintenanceWaitsForADrainingNodeOfTheHost(int hostNumber) {
        ObjectNode node = api.putNode("node-2", hostNumber, "DRAINING").put("safe_to_stop", false);
        assertThat(api.runNodeCommand("maintenance", "--host=host-" + hostNumber, "--timeout=100ms"))
                .isEqualTo(5);
        assertThat(api.runNodeCommand("maintenance", "--rack=rack-" + hostNumber, "--timeout=100ms"))
                .isEqualTo(5);

        node.put("safe_to_stop", true);
        assertThat(api.runNodeCommand("maintenance", "--host=host-" + hostNumber))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"--host=host-1", "--host=host-2"})
    void selectionByAHostThatANodeHasLeftOrJoinedWithoutApprovalIsRefused(String selection) {
        api.putNode("node-2", 2, "ACTIVE");
        firstNode.putObject("unapproved_labels").put("rack", "rack-1").put("host", "host-2");

        assertThat(api.runNodeCommand("maintenance", selection)).isEqualTo(1);
        assertThat(api.runNodeCommand("retire", selection)).isEqualTo(1);
        assertThat(api.runNodeCommand("patch", "node-2", "--no-restart", "--command=true"))
                .isEqualTo(1);
        assertThat(api.operations).isEmpty();

        assertThat(api.runNodeCommand("maintenance", "--rack=rack-1")).isZero();
        assertThat(api.runNodeCommand("relabel", selection)).isZero();
        assertThat(api.operations).containsExactly("maintenance node-1", "relabel node-1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"add", "resume"})
    void repeatForAHostIncludesTheNodesOfTheUnfinishedOperation(String type) {
        api.operations.add(type + " node-1");
        assertThat(api.runNodeCommand(type, "--host=host-1")).isZero();
        assertThat(api.operations).hasSize(1);

        api.listedState = "blocked";
        api.runNodeCommand(type, "--host=host-1");

        assertThat(api.operations).containsExactly(type + " node-1", type + " node-1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"add", "resume"})
    void repeatForAHostContinuesACancelledOperation(String type) {
        api.operations.add(type + " node-1");
        api.listedState = "cancelled";

        api.runNodeCommand(type, "--host=host-1");

        assertThat(api.operations).containsExactly(type + " node-1", type + " node-1");
    }

    @Test
    void patchOfAHostThatWasLeftInMaintenanceFails() {
        api.setState("node-1", "MAINTENANCE");

        assertThat(runPatch("--host=host-1")).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({
        "DRAINED, --host=host-1 --host=host-2",
        "PENDING, --rack=rack-1 --rack=rack-2",
        "MAINTENANCE, --batch-size=1"
    })
    void patchFailsAfterTheOtherHostsIfASelectedOneHasNoActiveNode(String state, String options) {
        api.putNode("node-2", 2, state);

        assertThat(runPatch(("--no-restart " + options).split(" ", -1))).isEqualTo(1);

        assertThat(runLog).hasContent("node-1");
        assertThat(runPatch("--no-restart", "--host=host-1")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"add, --all-pending, PENDING", "add, --rack=rack-1, PENDING", "resume, --rack=rack-1, MAINTENANCE"})
    void unapprovedRackOfANodeToWhichTheCommandDoesNotApplyIsIgnored(String type, String selection, String state) {
        firstNode.putObject("unapproved_labels").put("rack", "rack-9").put("host", "host-1");
        api.putNode("node-2", 1, state);

        assertThat(api.runNodeCommand(type, selection)).isZero();

        assertThat(api.operations).containsExactly(type + " node-2");
    }

    @Test
    void staleNodeListSelectsNoNodes() {
        api.isStale = true;

        assertThat(api.runNodeCommand("resume", "--host=host-1")).isEqualTo(4);
        assertThat(api.runNodeCommand("add", "--all-pending")).isEqualTo(4);
    }

    @Test
    void resumeOfAHostEndsADrainOnlyWithoutMaintenanceAndNeverARetire() {
        api.setState("node-1", "MAINTENANCE");
        api.putNode("node-2", 1, "DRAINED");
        api.putNode("node-3", 1, "DRAINING").put("retiring", true);

        assertThat(api.runNodeCommand("resume", "--host=host-1")).isZero();
        assertThat(api.operations).containsExactly("resume node-1");
        assertThat(api.runNodeCommand("resume", "--host=host-1", "--maintenance-only"))
                .isZero();
        assertThat(api.operations).hasSize(1);
        assertThat(api.runNodeCommand("resume", "--host=host-1")).isZero();
        assertThat(api.operations).containsExactly("resume node-1", "resume node-2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void repeatedResumeOfAHostEndsNoDrain(boolean isDrainedDuringMaintenance) {
        api.putNode("node-2", 1, "DRAINED");
        api.operations.add(isDrainedDuringMaintenance ? "maintenance node-1 node-2" : "drain node-2");
        api.operations.add(isDrainedDuringMaintenance ? "drain node-2" : "maintenance node-1");
        api.setState("node-1", "MAINTENANCE");

        assertThat(api.runNodeCommand("resume", "--host=host-1")).isZero();
        assertThat(api.runNodeCommand("resume", "--host=host-1")).isZero();
        assertThat(api.operations).hasSize(3).endsWith("resume node-1");

        api.operations.add("drain node-2");
        assertThat(api.runNodeCommand("resume", "--host=host-1")).isZero();
        assertThat(api.operations).endsWith("resume node-2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"resume node-1", "maintenance node-2"})
    void patchIncludesNodesThatBecomeActiveMeanwhile(String event) {
        api.putNode("node-2", 2, "ACTIVE");
        api.putNode("node-3", 2, "DRAINED");
        runAtEvent(event, () -> {
            api.setState("node-3", "ACTIVE");
            api.putNode("node-4", 2, "ACTIVE");
        });

        assertThat(runPatch("--no-restart")).isZero();

        assertThat(runLog).hasContent("node-1\nnode-2 node-3 node-4");
        assertThat(api.operations)
                .anyMatch(operation -> operation.matches("maintenance.* node-3 node-4"))
                .endsWith("resume node-2 node-3 node-4");
    }

    @Test
    void patchKeepsADrainThatStartedMeanwhile() {
        runAtEvent("maintenance node-1", () -> api.setState("node-1", "DRAINING"));

        assertThat(runPatch("--no-restart")).isZero();

        assertThat(api.operations).containsExactly("maintenance node-1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/cluster", "maintenance node-1"})
    void patchDoesNotStopAMemberWhileAnotherIsDown(String event) {
        runAtEvent(event, () -> api.secondMemberRole = "unreachable");

        assertThat(runPatch("--restart-timeout=100ms")).isEqualTo(5);

        assertThat(runLog).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void patchDistinguishesARestartFromTheReboot(boolean expectsReboot) {
        firstNode.put("boot_id", UUID.randomUUID().toString());
        AtomicInteger listCount = new AtomicInteger();
        runAtEvent("/v1/nodes", () -> {
            if (Files.exists(runLog)) {
                firstNode.put("incarnation", 1);
                if (listCount.incrementAndGet() >= 10) {
                    firstNode.put("incarnation", 2).put("boot_id", new UUID(0, 2).toString());
                }
            }
        });

        assertThat(runPatch(expectsReboot ? "--reason=reboot" : "--no-reboot")).isZero();

        assertThat(firstNode.get("incarnation").asInt()).isEqualTo(expectsReboot ? 2 : 1);
    }

    @Test
    void patchRecognizesTheHostOfAMemberByItsBootId() {
        api.setState("node-1", "RETIRED");
        api.putNode("node-2", 2, "ACTIVE").put("boot_id", ScriptedAdminApi.SECOND_MEMBER_BOOT_ID);
        api.firstMemberRole = "unreachable";

        assertThat(runPatch("--restart-timeout=100ms")).isEqualTo(5);

        assertThat(runLog).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"no boot ID", "own boot ID", "--per-node"})
    void patchWithoutEvidenceOfARebootKeepsTheMaintenanceForTheRestartTimeout(String situation) {
        boolean isPerNode = situation.equals("--per-node");
        if (!situation.equals("no boot ID")) {
            firstNode.put("boot_id", String.valueOf(isPerNode ? UUID.randomUUID() : BootId.CURRENT));
        }
        Map<String, Long> nanosByEvent = new ConcurrentHashMap<>();
        api.eventListener = event -> {
            nanosByEvent.put(event, System.nanoTime());
            firstNode.put("incarnation", Files.exists(runLog) ? 1 : 0);
        };

        assertThat(runPatch("--restart-timeout=2s", "--per-node=" + isPerNode)).isZero();

        assertThat(Duration.ofNanos(nanosByEvent.get("resume node-1") - nanosByEvent.get("maintenance node-1")))
                .isGreaterThanOrEqualTo(Duration.ofSeconds(2));
    }

    private void runAtEvent(String expectedEvent, Runnable action) {
        api.eventListener = event -> {
            if (event.equals(expectedEvent)) {
                action.run();
            }
        };
    }

    private int runPatch(String... options) {
        return api.runNodeCommand(Stream.concat(
                        Stream.of("patch", "--timeout=30s", "--command=echo $EPOCHSTORE_NODES >>" + runLog),
                        Stream.of(options))
                .toArray(String[]::new));
    }
}
