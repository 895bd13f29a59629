package io.epochstore.simulator.cluster;

import io.epochstore.core.runtime.Endpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;

/** Records which faults could keep which client from reading at which node. No other fault excuses a failed read. */
public final class ReadDisturbances {
    private static final class Disturbance {
        final BiPredicate<Endpoint, Endpoint> scope;
        long endNanos = Long.MAX_VALUE;

        Disturbance(BiPredicate<Endpoint, Endpoint> scope) {
            this.scope = scope;
        }
    }

    private final Environment environment;
    private final List<Disturbance> disturbances = new ArrayList<>();

    ReadDisturbances(Environment environment) {
        this.environment = environment;
    }

    /**
     * Begins a disturbance, and returns the action that ends it.
     *
     * @param scope accepts the affected pairs of a client and a node
     * @param aftereffect how long a message or disk task that the fault has delayed can outlast it
     */
    public Runnable beginDisturbance(BiPredicate<Endpoint, Endpoint> scope, Duration aftereffect) {
        var disturbance = new Disturbance(scope);
        disturbances.add(disturbance);
        return () -> disturbance.endNanos = environment.readNanos() + aftereffect.toNanos();
    }

    public boolean isPathDisturbedSince(Endpoint client, Endpoint node, long startNanos) {
        return disturbances.stream()
                .anyMatch(disturbance -> disturbance.endNanos >= startNanos && disturbance.scope.test(client, node));
    }

    /** Whether a fault has affected {@code node} itself, and not only its links to some clients. */
    public boolean isNodeDisturbedSince(Endpoint node, long startNanos) {
        return isPathDisturbedSince(node, node, startNanos);
    }
}
