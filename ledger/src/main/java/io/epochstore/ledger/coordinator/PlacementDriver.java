package io.epochstore.ledger.coordinator;

import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.ledger.planner.ClusterObservation;
import io.epochstore.ledger.planner.Layout;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.planner.Plan;
import io.epochstore.ledger.planner.Planner;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Move;
import io.epochstore.ledger.state.Operation;
import io.epochstore.ledger.state.ReplacementGate;
import io.epochstore.ledger.status.OperationProgress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/** On the leader, runs the planner off the loop whenever its input changes, and commits moves and completions. */
final class PlacementDriver {
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** What one run of the planner asks for. Each command takes the time at which it is proposed. */
    private record Decision(List<LongFunction<Command>> commands, boolean isWaitingForGate, boolean hasDeclaredGates) {}

    private final EventLoop loop;
    private final LocalLedger ledger;
    private final HeartbeatTable heartbeats;
    private final BatchTrigger trigger;
    private final LossFence lossFence;
    private final ReturnHold returnHold = new ReturnHold();
    private boolean isWaitingForGate;
    private BitSet evidence = new BitSet();

    PlacementDriver(EventLoop loop, Transport transport, LocalLedger ledger, HeartbeatTable heartbeats) {
        this.loop = loop;
        this.ledger = ledger;
        this.heartbeats = heartbeats;
        trigger = new BatchTrigger(loop, 0, MIN_INTERVAL_NANOS, this::startPlan);
        lossFence = new LossFence(loop, transport, ledger, this::requestPlan);
    }

    void requestPlan() {
        trigger.requestRun();
    }

    /** Plans again if a node has fallen silent or returned, or if a heartbeat may have opened a gate or completed a removal. */
    void checkEvidence(NavigableMap<Integer, NodeObservation> observations) {
        BitSet newEvidence = new BitSet();
        observations.forEach((nodeId, observed) -> {
            newEvidence.set(4 * nodeId, observed.isResponsive());
            newEvidence.set(4 * nodeId + 1, observed.isSilent());
            newEvidence.set(
                    4 * nodeId + 2, ledger.getMap().getNode(nodeId).isRetiring() && observed.hasConfirmedHoldings(0));
            newEvidence.set(
                    4 * nodeId + 3, observed.contents().unverifiedPartitions().isEmpty());
        });
        boolean hasHoldEnded = returnHold.recordObservations(ledger.getMap(), observations, loop.readNanos());
        if (isWaitingForGate || hasHoldEnded || !newEvidence.equals(evidence)) {
            requestPlan();
        }
        evidence = newEvidence;
    }

    private boolean startPlan(Runnable onFinished) {
        if (!ledger.isLeader()) {
            return false;
        }
        lossFence.confirmDeclarations();
        LedgerState state = ledger.getState();
        ClusterObservation observation = heartbeats.observeCluster();

        long seed = loop.getRandom().nextLong();
        long nowMillis = loop.readWallClockMillis();
        Set<Integer> heldNodeIds = returnHold.copyHeldNodeIds();
        loop.offload(() -> decideCommands(state, observation, heldNodeIds, seed, nowMillis), decision -> {
            isWaitingForGate = decision.isWaitingForGate();
            if (decision.hasDeclaredGates()) {
                lossFence.openGates();
            }
            long pauseNanos = decision.commands().isEmpty() ? 0 : ledger.getEpochSpacingNanos();
            submitCommands(decision.commands().iterator(), () -> loop.schedule(pauseNanos, onFinished));
        });
        return true;
    }

    private void submitCommands(Iterator<LongFunction<Command>> commands, Runnable onFinished) {
        if (commands.hasNext()) {
            ledger.submitCommand(
                    commands.next().apply(loop.readWallClockMillis()), _ -> submitCommands(commands, onFinished));
        } else {
            onFinished.run();
        }
    }

    private static Decision decideCommands(
            LedgerState state, ClusterObservation observation, Set<Integer> heldNodeIds, long seed, long nowMillis) {
        if (!state.map().hasPlacement()) {
            List<Integer> nodeIds = Planner.placePartitions(state, observation, seed);
            if (!nodeIds.isEmpty()) {
                return new Decision(
                        List.of(timeMillis -> new Command.PlacePartitions(timeMillis, nodeIds)), false, false);
            }
        }
        Plan plan = Planner.planMoves(state, observation, seed);
        List<Move> neededMoves = ReturnHold.listPermittedMoves(state, observation, plan.moves(), heldNodeIds);
        List<Move> moves = MaintenanceHold.listPermittedMoves(state, neededMoves, nowMillis);
        List<LongFunction<Command>> commands = new ArrayList<>();
        for (Operation operation : listCompleteOperations(state, observation, !neededMoves.isEmpty())) {
            commands.add(timeMillis -> new Command.CompleteOperation(timeMillis, operation.id()));
        }
        if (!moves.isEmpty()) {
            commands.add(timeMillis -> new Command.ApplyMoves(timeMillis, moves, observation.collectAdoptedEpochs()));
        }
        return new Decision(
                commands,
                plan.isWaitingForGate(),
                plan.isWaitingForGate()
                        && !ReplacementGate.listDeclaredGates(state).isEmpty());
    }

    /**
     * A removal is complete by P8 alone, so it need not wait for a plan without moves, which a large busy cluster rarely has. Any
     * other operation may own one of the moves.
     */
    static List<Operation> listCompleteOperations(LedgerState state, ClusterObservation observation, boolean hasMoves) {
        List<Operation> operations = state.listActiveOperations().stream()
                .filter(operation -> !operation.getType().isRetention())
                .filter(operation -> !hasMoves || operation.getType().isRemoval())
                .toList();
        if (operations.isEmpty()) {
            return List.of();
        }
        Layout layout = new Layout(state, observation);
        return operations.stream()
                .filter(operation -> new OperationProgress(state, observation, layout, operation).isComplete())
                .toList();
    }
}
