package io.epochstore.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.settings.Settings;
import io.epochstore.core.settings.Unit;
import io.epochstore.ledger.LedgerFixture;
import io.epochstore.ledger.planner.NodeContents;
import io.epochstore.ledger.planner.UsageReport;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P8: a peer counts for a maintenance only once it has verified its copies. */
class MaintenanceVerificationTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void maintenanceWaitsUntilAPeerHasVerifiedItsCopies(boolean hasStoppedSpare) {
        LedgerFixture fixture = LedgerFixture.createCluster(3, 3);
        if (hasStoppedSpare) {
            fixture.setHealth(NodeHealth.DOWN, fixture.registerNodes(1, 1).getFirst());
        }
        fixture.contentsByName.put(
                "node-2", new NodeContents(UsageReport.NONE, UsageReport.NONE, Set.of(), Set.of(), Set.of(0)));

        fixture.submitOperation(OperationType.MAINTENANCE, "node-1");
        fixture.runUntilIdle();
        assertThat(fixture.getNode("node-1").state()).isEqualTo(NodeState.ENTERING_MAINTENANCE);

        fixture.contentsByName.clear();
        fixture.runUntilIdle();
        assertThat(fixture.getNode("node-1").state()).isEqualTo(NodeState.MAINTENANCE);
    }

    @Test
    void requestOverridesTheAgeUntilTheResumeAndTheHistoryRecordsIt() {
        LedgerFixture fixture = LedgerFixture.createCluster(3, 3);
        fixture.applyCommand(
                new Command.ChangeSettings(0, new TreeMap<>(Map.of("verification_max_age", "14d")), "alice", ""));
        fixture.contentsByName.put(
                "node-2", new NodeContents(UsageReport.NONE, UsageReport.NONE, Set.of(), Set.of(), Set.of(0)));
        OperationRequest request = LedgerFixture.createRequest(OperationType.MAINTENANCE, "node-1");

        fixture.submitRequest(request);
        fixture.runUntilIdle();
        assertThat(fixture.getNode("node-1").state()).isEqualTo(NodeState.ENTERING_MAINTENANCE);
        fixture.submitRequest(request.withVerificationMaxAge(Unit.UNLIMITED));
        fixture.runUntilIdle();
        assertThat(fixture.getNode("node-1").state()).isEqualTo(NodeState.MAINTENANCE);
        fixture.submitOperation(OperationType.RESUME, "node-1");

        assertThat(fixture.getNode("node-1").verificationMaxAgeNanos()).isNull();
        assertThat(fixture.history)
                .filteredOn(entry -> entry.type().equals("maintenance"))
                .map(HistoryEntry::reason)
                .containsExactly("verification_max_age=14d patching", "verification_max_age=unlimited patching");
    }

    @Test
    void version3RefusesAnOverrideAndItsLogHasTheSettingUnderItsFormerKey() {
        LedgerState state = StateMachine.applyCommand(
                        LedgerState.EMPTY, new Command.Initialize(1, new UUID(0, 1), 2, Settings.DEFAULTS, 3))
                .state();
        var request =
                LedgerFixture.createRequest(OperationType.MAINTENANCE, "node-1").withVerificationMaxAge(0);
        assertThat(VersionGate.findRejection(
                                state,
                                new Command.SubmitOperation(
                                        2, request, new AdmissionEvidence(new TreeMap<>(), new TreeMap<>(), List.of())))
                        .message())
                .contains("verificationMaxAgeNanos=0 needs version=4");

        var values = new TreeMap<>(Map.of("maintenance_verification", "0"));
        state = StateMachine.applyCommand(state, new Command.ChangeSettings(2, values, "alice", ""))
                .state();
        assertThat(state.map().getVerificationMaxAgeNanos()).as("for releases").isZero();

        state = StateMachine.applyCommand(state, new Command.CommitVersion(3, 4, "alice", ""))
                .state();
        assertThat(state.map().getVerificationMaxAgeNanos()).isEqualTo(Unit.UNLIMITED);
        values = new TreeMap<>(Map.of("verification_max_age", "0"));
        state = StateMachine.applyCommand(state, new Command.ChangeSettings(4, values, "alice", ""))
                .state();
        assertThat(state.map().getVerificationMaxAgeNanos()).isZero();
    }

    @Test
    void requestWithTheFormerKeyOrAnInapplicableAgeIsRefusedWithTheCause() {
        assertThat(RequestValidation.findSettingsError(Map.of("maintenance_verification", "0"), "", ""))
                .contains("verification_max_age=unlimited");
        assertThat(RequestValidation.findError(LedgerFixture.createRequest(OperationType.DRAIN, "node-1")
                        .withVerificationMaxAge(0)))
                .contains("applies only to maintenance");
    }
}
