package io.epochstore.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.map.MapValidation;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.settings.Settings;
import io.epochstore.ledger.LedgerFixture;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Applies the commands of retention to a ledger without nodes. Checks each map, and that each state survives a snapshot. */
public final class NamespaceFixture {
    public static final long HOUR_NANOS = TimeUnit.HOURS.toNanos(1);

    private LedgerState state = LedgerState.EMPTY;

    public NamespaceFixture() {
        this(4);
    }

    public NamespaceFixture(int clusterVersion) {
        applyCommand(new Command.Initialize(0, LedgerFixture.CLUSTER_ID, 1, Settings.DEFAULTS, clusterVersion));
    }

    public static OperationRequest createRequest(OperationType type, NamespaceArguments arguments) {
        return LedgerFixture.createRequest(type).withNamespace(arguments);
    }

    public static OperationRequest createPurge(Digest... digests) {
        return new OperationRequest(OperationType.PURGE, List.of(), List.of(digests), "alice", "leak", null, null);
    }

    public LedgerState getState() {
        return state;
    }

    public void setState(LedgerState newState) {
        state = newState;
    }

    public Namespace getNamespace(String name) {
        return state.map().namespaces().findByName(name);
    }

    public Outcome applyCommand(Command command) {
        Transition transition =
                StateMachine.applyCommand(state, LedgerFormat.decodeCommand(LedgerFormat.encodeCommand(command, 4)));
        if (transition.delta() == null) {
            assertThat(transition.state().map()).isSameAs(state.map());
        }
        MapValidation.checkMap(transition.state().map(), null);
        state = LedgerFormat.decodeSnapshot(LedgerFormat.encodeSnapshot(transition.state()));
        assertThat(state.retention()).isEqualTo(transition.state().retention());
        assertThat(state.map()).isEqualTo(transition.state().map());
        return transition.outcome();
    }

    public Outcome submitRequest(OperationRequest request) {
        return applyCommand(new Command.SubmitOperation(
                0, request, new AdmissionEvidence(new TreeMap<>(), new TreeMap<>(), List.of())));
    }

    public Operation submitOperation(OperationType type, NamespaceArguments arguments) {
        Outcome outcome = submitRequest(createRequest(type, arguments));
        assertThat(outcome).isInstanceOf(Outcome.Decided.class);
        return ((Outcome.Decided) outcome).operation();
    }

    /** Returns the new generation, once its operation is done. */
    public long openGeneration(String name) {
        Operation operation = submitOperation(OperationType.OPEN_GENERATION, NamespaceArguments.of(name));
        confirmFence();
        applyCommand(new Command.CompleteOperation(0, operation.id()));
        assertThat(getOperationState(operation)).isEqualTo(OperationState.DONE);
        return operation.epoch();
    }

    public OperationState getOperationState(Operation operation) {
        return state.operations().get(operation.id()).state();
    }

    public Outcome cancelOperation(Operation operation) {
        return applyCommand(new Command.CancelOperation(0, operation.id(), "alice"));
    }

    public void changeSetting(String key, String value) {
        assertThat(applyCommand(new Command.ChangeSettings(0, new TreeMap<>(Map.of(key, value)), "alice", "")))
                .isEqualTo(Outcome.APPLIED);
    }

    public void confirmFence() {
        applyCommand(new Command.ConfirmFence(NamespaceChanges.getEpochToFence(state)));
    }

    public Command.Tick createNextTick() {
        return new Command.Tick(
                0, state.retention().tickNumber() + 1, state.map().settings().getValue(Setting.RETENTION_TICK), 0);
    }

    /** Confirms the fence before each tick. */
    public void runTicks(int count) {
        for (int index = 0; index < count; index++) {
            confirmFence();
            applyCommand(createNextTick());
        }
    }
}
