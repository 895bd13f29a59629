package io.epochstore.ledger.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.admin.api.OperationStatus;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.CredentialStatus;
import io.epochstore.ledger.state.OperationRequest;
import io.epochstore.ledger.state.PartitionRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Twelve nodes in four racks; node-1, node-5 and node-9 share one. */
class FailureDetectorTest {
    private final CoordinatorFixture fixture = new CoordinatorFixture(12, 4);
    private final CoordinatorFixture.FakeNode node = fixture.nodes.get("node-1");
    private final long initialEpoch = fixture.getState().getEpoch();

    @Test
    void repeatedPausesMakeNoEpoch() {
        for (int count = 0; count < 6; count++) {
            node.setRunning(false);
            fixture.runSeconds(3);
            assertThat(fixture.listCheckCodes()).containsExactly("REDUCED_REDUNDANCY", "NODE_SUSPECTED");
            node.setRunning(true);
            fixture.runSeconds(7);
        }

        assertThat(fixture.getState().getEpoch()).isEqualTo(initialEpoch);
    }

    @Test
    void deadNodeIsDownAfterTheTimeoutAndRepairedAfterTheDelayWhateverTheWallClock() {
        fixture.changeSetting("repair_delay", "30s");
        node.setRunning(false);
        fixture.loop.shiftWallClock(TimeUnit.HOURS.toMillis(1));

        fixture.runSeconds(9);
        assertThat(fixture.getHealth("node-1")).isEqualTo(NodeHealth.UP);
        fixture.runUntil(() -> fixture.getHealth("node-1") == NodeHealth.DOWN, 2);
        fixture.runSeconds(29);
        assertThat(fixture.getHealth("node-1")).isEqualTo(NodeHealth.DOWN);
        assertThat(fixture.describeCluster().minLiveCopies()).isEqualTo(2);
        fixture.runSeconds(4);
        assertThat(fixture.getHealth("node-1")).isEqualTo(NodeHealth.FAILED);
        assertThat(fixture.describeCluster().minLiveCopies()).isEqualTo(3);
    }

    /** Successful pings void a suspicion from any number of racks, so only the case without them tests the count. */
    @ParameterizedTest(name = "canRequestPings={0}")
    @ValueSource(booleans = {true, false})
    void suspicionFromOneRackIsNotEnough(boolean canRequestPings) {
        fixture.canConnect = _ -> canRequestPings;
        fixture.isLinkBlocked = (source, target) -> source.profile.rack().equals("rack-1") && target.equals(node);
        node.reachesLedger = false;

        fixture.runSeconds(30);

        assertThat(fixture.getState().getEpoch()).isEqualTo(initialEpoch);
    }

    @Test
    void nodeThatOnlyTheLedgerCannotHearStaysUp() {
        node.reachesLedger = false;

        fixture.runSeconds(30);

        assertThat(fixture.getState().getEpoch()).isEqualTo(initialEpoch);
        assertThat(fixture.listCheckCodes()).containsExactly("REDUCED_REDUNDANCY", "NODE_SILENT");
    }

    @Test
    void nodeThatOnlyTheLedgerCanHearIsDownUntilPeersReachIt() {
        node.isReachable = false;
        fixture.runUntil(() -> fixture.getHealth("node-1") == NodeHealth.DOWN, 12);

        assertThat(fixture.scheduler.runUntil(
                        () -> fixture.getHealth("node-1") == NodeHealth.UP, Duration.ofSeconds(30)))
                .isFalse();

        node.isReachable = true;
        fixture.runUntil(() -> fixture.getHealth("node-1") == NodeHealth.UP, 2);
    }

    @Test
    void onlyAnExpiredCertificateIsReportedForASilentNode() {
        long nowMillis = fixture.loop.readWallClockMillis();
        node.credentials = new CredentialStatus(nowMillis, 1, false);
        fixture.nodes.get("node-2").credentials = new CredentialStatus(nowMillis + TimeUnit.DAYS.toMillis(1), 1, false);
        fixture.runSeconds(1);

        fixture.killNodes("node-1", "node-2");

        assertThat(fixture.coordinator.getAdmin().collectCredentialStatuses()).containsOnlyKeys("node-1");
    }

    @Test
    void retiredNodeReportsItsCredentialsWhileItRuns() {
        node.credentials = new CredentialStatus(Long.MAX_VALUE, 1, false);
        fixture.runOperation(OperationType.RETIRE, "node-1");
        fixture.runSeconds(20);
        assertThat(fixture.coordinator.getAdmin().collectCredentialStatuses()).containsOnlyKeys("node-1 (retired)");

        node.setRunning(false);
        fixture.runSeconds(20);

        assertThat(fixture.coordinator.getAdmin().collectCredentialStatuses()).isEmpty();
    }

    @Test
    void badDiskIsDownWithoutSuspicion() {
        node.isDiskHealthy = false;

        fixture.runUntil(() -> fixture.getHealth("node-1") == NodeHealth.DOWN, 3);

        assertThat(fixture.listCheckCodes()).contains("DISK_FAULT", "NODE_DOWN");
    }

    @Test
    void pausedLeaderBlamesNoNode() {
        fixture.loop.pause();
        fixture.runSeconds(30);
        fixture.loop.resume();
        fixture.runSeconds(5);

        assertThat(fixture.getState().getEpoch()).isEqualTo(initialEpoch);
    }

    @Test
    void newLeaderListensFirstAndKeepsTheTimersOfItsTimeAsFollower() {
        fixture.isLeader = false;
        node.setRunning(false);
        fixture.runSeconds(20);

        fixture.isLeader = true;
        fixture.runSeconds(1.5);
        assertThat(fixture.getHealth("node-1")).isEqualTo(NodeHealth.UP);
        fixture.runUntil(() -> fixture.getHealth("node-1") == NodeHealth.DOWN, 1);
    }

    @Test
    void flappingNodeMustStayHealthyForLongerEachTime() {
        List<Long> holdSeconds = new ArrayList<>();
        for (int count = 0; count < 4; count++) {
            node.setRunning(false);
            fixture.runUntil(() -> fixture.getHealth("node-1") == NodeHealth.DOWN, 12);
            fixture.runSeconds(1);
            node.setRunning(true);
            long startNanos = fixture.scheduler.readNanos();
            fixture.runUntil(() -> fixture.getHealth("node-1") == NodeHealth.UP, 20);
            holdSeconds.add(TimeUnit.NANOSECONDS.toSeconds(fixture.scheduler.readNanos() - startNanos));
        }

        assertThat(holdSeconds).containsExactly(0L, 2L, 4L, 8L);
    }

    @Test
    void nodeInACrashLoopIsRepaired() {
        fixture.changeSetting("repair_delay", "30s");
        for (int count = 0; count < 15; count++) {
            node.setRunning(false);
            fixture.runSeconds(7);
            if (count < 3) {
                assertThat(fixture.getHealth("node-1")).isEqualTo(NodeHealth.UP);
            }
            fixture.restartNode("node-1");
            fixture.runSeconds(1);
        }
        assertThat(fixture.getHealth("node-1")).isEqualTo(NodeHealth.FAILED);

        fixture.runUntil(() -> fixture.getHealth("node-1") == NodeHealth.UP, 10);
    }

    @Test
    void twoSilentMembersAreSwappedBeforeEitherIsDown() {
        List<PartitionRecord> oldRecords = fixture.getState().partitionRecords();
        node.setRunning(false);
        fixture.nodes.get("node-2").setRunning(false);

        fixture.runSeconds(2.5);

        assertThat(fixture.getHealth("node-1")).isEqualTo(NodeHealth.UP);
        for (int partition = 0; partition < oldRecords.size(); partition++) {
            boolean isShared = oldRecords.get(partition).homeIds().containsAll(List.of(1, 2));
            assertThat(fixture.getState().map().getAssignment(partition).deferredNodeIds())
                    .hasSize(isShared ? 1 : 0);
        }
        assertThat(fixture.getState().getEpoch()).isGreaterThan(initialEpoch);

        fixture.nodes.values().forEach(peer -> peer.setRunning(true));
        fixture.runSeconds(9);
        assertThat(fixture.describeCluster().unsettledPartitions())
                .as("while the return is held")
                .isPositive();
        fixture.runSeconds(14);
        assertThat(fixture.describeCluster().unsettledPartitions()).isZero();
    }

    @Test
    void briefSilenceOfManyNodesMakesNoEpoch() {
        var largeFixture = new CoordinatorFixture(24, 4);
        long epoch = largeFixture.getState().getEpoch();
        largeFixture.nodes.values().stream().limit(9).forEach(peer -> peer.reachesLedger = false);

        largeFixture.runSeconds(5);

        assertThat(largeFixture.getState().getEpoch()).isEqualTo(epoch);
    }

    @Test
    void rackOutageIsNotRepairedUntilAnOperatorDecides() {
        fixture.changeSetting("repair_delay", "5s");
        String[] names = {"node-1", "node-5", "node-9"};
        Stream.of(names).forEach(name -> fixture.nodes.get(name).setRunning(false));

        fixture.runSeconds(60);
        assertThat(fixture.describeCluster().nodesByHealth()).containsEntry("DOWN", 3);
        assertThat(fixture.listCheckCodes()).contains("MASS_FAILURE");
        assertThat(fixture.describeCluster().minLiveCopies()).isEqualTo(2);

        fixture.runOperation(OperationType.RETIRE, names);
        assertThat(fixture.describeCluster().minLiveCopies()).isEqualTo(3);
    }

    @Test
    void maintenanceOutlastsTheRepairDelayAndExpiresIntoRepair() {
        fixture.changeSetting("repair_delay", "1s");
        fixture.changeSetting("maintenance_timeout", "40s");
        fixture.runOperation(OperationType.MAINTENANCE, "node-1");
        node.setRunning(false);

        fixture.runSeconds(30);
        assertThat(fixture.describeCluster().minLiveCopies()).isEqualTo(2);
        fixture.runSeconds(15);
        assertThat(fixture.describeCluster().minLiveCopies()).isEqualTo(3);
        assertThat(fixture.listCheckCodes()).contains("MAINTENANCE_EXPIRED");
    }

    @Test
    void durationReplacesTheMaintenanceTimeoutForOneMaintenance() {
        fixture.changeSetting("maintenance_timeout", "10s");
        startMaintenance(Duration.ofSeconds(30));
        fixture.runSeconds(20);
        startMaintenance(Duration.ofSeconds(60));
        startMaintenance(Duration.ZERO);

        fixture.runSeconds(30);
        assertThat(fixture.listCheckCodes()).doesNotContain("MAINTENANCE_EXPIRED");
        fixture.runSeconds(15);
        assertThat(fixture.listCheckCodes()).contains("MAINTENANCE_EXPIRED");

        fixture.runOperation(OperationType.RESUME, "node-1");
        startMaintenance(Duration.ZERO);
        fixture.runSeconds(15);
        assertThat(fixture.listCheckCodes()).contains("MAINTENANCE_EXPIRED");
    }

    private void startMaintenance(Duration duration) {
        var request = new OperationRequest(
                OperationType.MAINTENANCE, List.of("node-1"), List.of(), "alice", "", null, null, duration.toNanos());
        AdminResult<OperationStatus> result = fixture.awaitResult(
                callback -> fixture.coordinator.getAdmin().submitOperation(request, false, callback));
        assertThat(result).isInstanceOf(AdminResult.Success.class);
    }

    @Test
    void nodeThatDiesInMaintenanceFailsOnceItsMaintenanceHasExpired() {
        fixture.changeSetting("maintenance_timeout", "60s");
        fixture.changeSetting("repair_delay", "10s");
        fixture.runOperation(OperationType.MAINTENANCE, "node-1");
        fixture.nodes.get("node-1").setRunning(false);

        fixture.runSeconds(55);
        assertThat(fixture.getHealth("node-1")).isEqualTo(NodeHealth.DOWN);

        fixture.runUntil(() -> fixture.getHealth("node-1") == NodeHealth.FAILED, 20);
    }
}
