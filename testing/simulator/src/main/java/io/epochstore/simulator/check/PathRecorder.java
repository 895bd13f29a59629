package io.epochstore.simulator.check;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CoverRule;
import io.epochstore.core.map.MapDelta;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.HistoryEntry;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Operation;
import io.epochstore.ledger.state.Outcome;
import io.epochstore.ledger.state.Transition;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterListener;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.testkit.NetworkObserver;
import java.util.Objects;

/** Counts the ledger's decisions for the coverage report, and writes them and the messages to the trace. */
final class PathRecorder implements ClusterListener, NetworkObserver {
    private final Cluster cluster;
    private final Environment environment;

    PathRecorder(Cluster cluster) {
        this.cluster = cluster;
        this.environment = cluster.environment;
    }

    @Override
    public void observeCommit(LedgerState oldState, Command command, Transition transition) {
        if (transition.outcome() instanceof Outcome.Decided(Operation operation)
                && operation.state() == OperationState.REFUSED) {
            environment.trace(() -> "refusal " + operation.blockers());
            operation.blockers().forEach(blocker -> environment.countPath("ledger.refusal." + blocker.code()));
        }
        HistoryEntry entry = transition.historyEntry();
        MapDelta delta = transition.delta();
        if (entry == null || delta == null) {
            return;
        }
        environment.countPath("epoch." + entry.type());
        environment.trace(
                () -> "epoch=%d %s %s %s".formatted(entry.epoch(), entry.type(), entry.nodes(), entry.reason()));
        delta.changes()
                .forEach(change -> environment.trace(
                        () -> "    " + Traces.formatAssignment(cluster.getMap(), change.partition())));
        if (command instanceof Command.ApplyMoves moves) {
            moves.moves().forEach(move -> environment.countPath("move." + move.kind()));
        } else if (command instanceof Command.ApplyReports) {
            delta.changes().forEach(change -> countCovers(oldState.map(), change));
        }
    }

    @Override
    public void observeResponse(
            Endpoint client, Endpoint server, Request request, long receiveNanos, Response response) {
        if (environment.isTracing()) {
            environment.trace(() -> "  rpc %s>%s %s => %s"
                    .formatted(
                            client.host(),
                            server.host(),
                            Traces.formatMessage(request),
                            Traces.formatMessage(response)));
        }
    }

    /** Counts the clause of P5 that a settled set needed: the first one that the surviving members could satisfy. */
    private void countCovers(ClusterMap oldMap, MapDelta.Change change) {
        Assignment old = oldMap.getAssignment(change.partition());
        for (ReplicaSet set : old.previous()) {
            if (change.assignment().settledEpoch() > old.settledEpoch()
                    && !change.assignment().previous().contains(set)) {
                CoverRule.Clause clause = CoverRule.findClause(
                        oldMap, old, set, id -> oldMap.getNode(id).health() == NodeHealth.UP);
                environment.countPath("cover." + Objects.toString(clause, "MEMBER_DOWN_SINCE"));
            }
        }
    }
}
