package io.epochstore.ledger.coordinator;

import static io.epochstore.ledger.coordinator.CoordinatorFixture.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.admin.api.ClusterStatus;
import io.epochstore.admin.api.HealthCheck;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Settings;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.LedgerFixture;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.HistoryEntry;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.RejectionCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CoordinatorTest {
    private final CoordinatorFixture fixture = new CoordinatorFixture(12, 4);

    @Test
    void countsThePartitionsThatFullRacksDegrade() {
        CoordinatorFixture threeRacks = new CoordinatorFixture(3, 3);
        threeRacks.nodes.get("node-1").freeBytes = 0;
        threeRacks.runSeconds(2);
        assertThat(threeRacks.describeCluster().checks())
                .extracting(HealthCheck::message)
                .contains(
                        "1 node(s) are full: 128 partitions save new blobs with only 2 copies, and 0 refuse writes, unless a blob fits into the remaining space");

        threeRacks.nodes.get("node-2").freeBytes = 0;
        threeRacks.runSeconds(2);
        assertThat(threeRacks.describeCluster().checks())
                .extracting(HealthCheck::message)
                .contains(
                        "2 node(s) are full: 0 partitions save new blobs with only 2 copies, and 128 refuse writes, unless a blob fits into the remaining space");
    }

    @Test
    void answersAChangeBeforeTheFirstEpochAsIfThereWereNoLeader() {
        CoordinatorFixture newLedger = new CoordinatorFixture();

        assertThat(newLedger.submitOperation(OperationType.ADD, false, "node-1"))
                .isEqualTo(new AdminResult.Failure<>(RejectionCode.NOT_LEADER, "ledger-1 is not the leader"));
        assertThat(newLedger.appendedCommands).containsExactly(new Command.Barrier());
    }

    @Test
    void raisesTheHealthToTheSeverityOfAnAddedCheck() {
        ClusterStatus cluster = fixture.describeCluster();
        HealthCheck warning = new HealthCheck("LEDGER_MEMBER_DOWN", HealthCheck.Severity.WARNING, "", "", List.of());

        assertThat(cluster.withAddedChecks(List.of()).health()).isEqualTo(HealthCheck.Severity.OK);
        assertThat(cluster.withAddedChecks(List.of(warning)).health()).isEqualTo(HealthCheck.Severity.WARNING);
    }

    @Test
    void drivesEveryOperationToItsEnd() {
        fixture.runOperation(OperationType.DRAIN, "node-1", "node-2");
        fixture.runOperation(OperationType.ADD, fixture.startNodes(3));
        fixture.nodes.get("node-3").setRunning(false);
        fixture.runOperation(OperationType.RETIRE, "node-1", "node-2");
        fixture.runUntil(() -> fixture.getHealth("node-3") == NodeHealth.DOWN, 12);
        fixture.runOperation(OperationType.RETIRE, "node-3");
        fixture.runSeconds(2);
        fixture.runOperation(OperationType.MAINTENANCE, "node-4");
        fixture.restartNode("node-4");
        fixture.runSeconds(1);
        fixture.runOperation(OperationType.RESUME, "node-4");

        ClusterStatus cluster = fixture.describeCluster();
        assertThat(cluster.checks()).isEmpty();
        assertThat(cluster.unsettledPartitions()).isZero();
        assertThat(cluster.nodesByState()).isEqualTo(Map.of("ACTIVE", 12, "RETIRED", 3));
        List<HistoryEntry> history = fixture.getState().recentHistory();
        assertThat(history).hasSize(cluster.epoch().intValue());
        List<Long> syncTimes = history.stream()
                .filter(entry -> entry.type().equals("sync"))
                .map(HistoryEntry::timeMillis)
                .toList();
        assertThat(IntStream.range(1, syncTimes.size()))
                .isNotEmpty()
                .allMatch(index -> syncTimes.get(index) - syncTimes.get(index - 1) >= 500);
    }

    @Test
    void thousandNodesRegisterInFourEpochs() {
        long oldEpoch = fixture.getState().getEpoch();

        fixture.startNodes(1000);

        assertThat(fixture.getState().getEpoch() - oldEpoch).isEqualTo(4);
    }

    @Test
    void refusesASecondProcessOnlyWhileTheFirstStillServes() {
        CoordinatorFixture.FakeNode node = fixture.nodes.get("node-1");
        NodeProfile movedProfile = LedgerFixture.createProfile("node-1", "rack-0", "other-host", 1);
        Request register = fixture.createRegister(movedProfile, node.storeId);

        assertThat(sendRequest(register))
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.REGISTRATION_REFUSED));

        node.setRunning(false);
        assertThat(sendRequest(register)).isInstanceOf(Response.Registered.class);
    }

    @Test
    void refusesANodeWhoseNameHasALineBreak() {
        NodeProfile profile = LedgerFixture.createProfile("node-9\nforged", "rack-0", "host-9", 1);

        assertThat(sendRequest(fixture.createRegister(profile, new UUID(9, 9))))
                .isEqualTo(new Response.Failure(
                        ErrorCode.REGISTRATION_REFUSED, "name has the control character U+000A at index 6"));
    }

    @Test
    void registersANodeThatReportsEveryPossiblePartitionAsLost() {
        var profile = new NodeProfile(new Endpoint("node-99", "a", 1), "", "rack-0", "host-9", 1);
        var request = new LedgerRequest.Register(
                fixture.getState().map().clusterId(),
                profile,
                new UUID(9, 9),
                new UUID(9, 1),
                0,
                ProcessVersion.CURRENT,
                IntStream.range(0, 1 << 16).boxed().toList());

        assertThat(sendRequest(request)).isInstanceOf(Response.Registered.class);
    }

    @Test
    void refusesANodeWithAnInvalidAddressOrCapacity() {
        long epoch = fixture.getState().getEpoch();
        Map.of(
                        "invalid port=70000",
                                new NodeProfile(new Endpoint("node-9", "a", 70_000), "", "rack-0", "host-9", 1),
                        "invalid address '[::1]:80'",
                                new NodeProfile(new Endpoint("node-9", "[::1]:80", 1), "", "rack-0", "host-9", 1),
                        "httpUrl has the control",
                                new NodeProfile(new Endpoint("node-9", "a", 1), "http://a\r\n", "rack-0", "host-9", 1),
                        "capacityBytes=",
                                new NodeProfile(new Endpoint("node-9", "a", 1), "", "rack-0", "host-9", Long.MAX_VALUE))
                .forEach((expectedText, profile) -> assertThat(
                                sendRequest(fixture.createRegister(profile, new UUID(9, 9)))
                                        .toString())
                        .contains("REGISTRATION_REFUSED", expectedText));
        assertThat(fixture.getState().getEpoch()).isEqualTo(epoch);
    }

    @Test
    void heldPollIsAnsweredByTheNextEpochOrItsTimeout() {
        long epoch = fixture.getState().getEpoch();
        List<Response> responses = new ArrayList<>();
        fixture.coordinator.handleRequest(new Request.GetMap(epoch, 1000), responses::add);
        fixture.coordinator.handleRequest(new Request.GetMap(epoch, 30_000), responses::add);

        fixture.runSeconds(2);
        assertThat(responses).hasSize(1);
        fixture.changeSetting("down_timeout", "20s");

        assertThat(responses)
                .map(response -> ((Response.MapUpdate) response).deltas().size())
                .containsExactly(0, 1);
    }

    @Test
    void requestWithoutAQuorumNeverEntersTheLog() {
        fixture.hasQuorum = false;
        fixture.appendedCommands.clear();

        assertFailure(fixture.submitOperation(OperationType.DRAIN, false, "node-1"), RejectionCode.NO_QUORUM);
        fixture.isLeader = false;
        assertFailure(fixture.submitOperation(OperationType.DRAIN, false, "node-1"), RejectionCode.NOT_LEADER);

        assertThat(fixture.appendedCommands).containsExactly(new Command.Barrier());
    }

    @Test
    void admissionProbesNoticeAPeerThatHasJustDied() {
        fixture.nodes.get("node-2").setRunning(false);

        OperationStatus view = getValue(fixture.submitOperation(OperationType.MAINTENANCE, false, "node-1"));

        assertThat(view.state()).isEqualTo(OperationState.REFUSED);
        assertThat(view.blockers().getFirst().nodes()).containsExactly("node-1", "node-2");
    }

    @Test
    void safeRequestDoesNotWaitForASilentNode() {
        fixture.nodes.get("node-5").setRunning(false);
        long startNanos = fixture.scheduler.readNanos();

        OperationStatus view = getValue(fixture.submitOperation(OperationType.MAINTENANCE, false, "node-1"));

        assertThat(view.state()).isEqualTo(OperationState.RUNNING);
        assertThat(fixture.scheduler.readNanos() - startNanos).isLessThan(TimeUnit.MILLISECONDS.toNanos(200));
    }

    @Test
    void dryRunShowsTheBytesToMoveAndChangesNothing() {
        fixture.runSeconds(60);
        LedgerState expectedState = fixture.getState();

        OperationStatus view = getValue(fixture.submitOperation(OperationType.DRAIN, true, "node-1"));

        assertThat(view.id()).isZero();
        assertThat(view.affectedPartitions()).isEqualTo(32);
        assertThat(view.bytesLeft()).isEqualTo(32_000);
        assertThat(fixture.getState()).isSameAs(expectedState);
    }

    @Test
    void invalidSettingChangesNoOther() {
        Map<String, String> values = Map.of("down_timeout", "5s", "repair_delay", "soon");

        AdminResult<Settings> result = fixture.awaitResult(
                callback -> fixture.coordinator.getAdmin().changeSettings(values, "alice", "", null, callback));

        assertFailure(result, RejectionCode.INVALID_REQUEST);
        assertThat(fixture.getState().map().settings()).isEqualTo(Settings.DEFAULTS);
    }

    @Test
    void movedBytesSurviveARestartOfTheNode() {
        fixture.nodes.get("node-1").movedBytes = 700;
        fixture.runSeconds(0.5);
        fixture.restartNode("node-1");
        fixture.nodes.get("node-1").movedBytes = 30;
        fixture.runSeconds(1);

        assertThat(fixture.describeCluster().bytesMoved()).isEqualTo(730);
    }

    private Response sendRequest(Request request) {
        return fixture.awaitResult(callback -> fixture.coordinator.handleRequest(request, callback));
    }

    private static void assertFailure(AdminResult<?> result, RejectionCode expectedCode) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        AdminResult.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(expectedCode));
    }
}
