package io.epochstore.simulator.driver;

import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.settings.Setting;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.NamespaceArguments;
import io.epochstore.ledger.state.RetentionState;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.Environment;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates namespaces, and changes them at random: generations, retentions, quotas, sweeps, deletions and purges. */
public final class NamespaceOperator {
    /** What a run does with namespaces. */
    public enum Scope {
        DEFAULT_ONLY,
        /** Blobs are shared, listed and renewed, and nothing ends. */
        PERMANENT,
        DESTRUCTIVE
    }

    private static final List<String> NAMES = List.of(Namespace.DEFAULT_NAME, "x", "y");
    private static final double RECOVERY_RUN_PROBABILITY = 0.2;
    private static final Duration CREATION_TIME = Duration.ofMillis(100);

    /** A change takes 2.5 s to be fenced, so even the shortest keeps a blob for over 4 s. */
    private static final List<Duration> RETENTIONS =
            List.of(Duration.ZERO, Duration.ofMillis(1600), Duration.ofSeconds(8));

    private final Cluster cluster;
    private final Environment environment;
    private final Operator operator;
    private final Target target;
    private final Scope scope;
    private final boolean recoversLedger;
    private @Nullable LedgerState backup;
    private boolean isRunning;

    public NamespaceOperator(Cluster cluster, Operator operator, Target target, Scope scope) {
        this.cluster = cluster;
        this.environment = cluster.environment;
        this.operator = operator;
        this.target = target;
        this.scope = scope;
        recoversLedger = scope == Scope.DESTRUCTIVE && environment.drawChance(RECOVERY_RUN_PROBABILITY);
    }

    /** Returns the names that clients use, whether or not a namespace has them at present. */
    public List<String> listNames() {
        return scope == Scope.DEFAULT_ONLY ? List.of(Namespace.DEFAULT_NAME) : NAMES;
    }

    public void createNamespaces() {
        environment.countPath("namespaces." + scope);
        if (scope != Scope.DEFAULT_ONLY) {
            NAMES.stream().skip(1).forEach(this::createNamespace);
            environment.scheduler.runFor(CREATION_TIME);
        }
    }

    public void startChanges() {
        isRunning = scope != Scope.DEFAULT_ONLY;
        scheduleChange(environment.pickElement(List.of(1000, 3000, 8000)));
    }

    public void stopChanges() {
        isRunning = false;
    }

    private void scheduleChange(double maxIntervalMillis) {
        environment.scheduler.schedule(environment.drawNanos(maxIntervalMillis / 30, maxIntervalMillis), () -> {
            if (isRunning) {
                backUpOrRecover();
                changeNamespace(environment.pickElement(NAMES));
                scheduleChange(maxIntervalMillis);
            }
        });
    }

    /** The operator clears {@code deletion_paused} after half of the recoveries, and repeats no lost change. */
    private void backUpOrRecover() {
        if (backup == null || !recoversLedger) {
            backup = cluster.log.getState();
        } else if (environment.drawChance(0.15)) {
            cluster.log.recoverFromBackup(backup);
            if (environment.drawChance(0.5)) {
                environment.scheduler.schedule(
                        environment.drawNanos(100, 3000), () -> operator.changeSetting(Setting.DELETION_PAUSED, "0"));
            }
        }
    }

    private void createNamespace(String name) {
        long retentionNanos =
                scope == Scope.DESTRUCTIVE ? environment.pickElement(RETENTIONS).toNanos() : 0;
        operator.submitNamespaceOperation(
                OperationType.CREATE_NAMESPACE, NamespaceArguments.of(name).withRetention(retentionNanos));
    }

    private void changeNamespace(String name) {
        Namespace namespace = cluster.getMap().namespaces().findByName(name);
        NamespaceArguments arguments = NamespaceArguments.of(name);
        int choice = environment.random.nextInt(scope == Scope.DESTRUCTIVE ? 100 : 40);
        if (namespace == null) {
            createNamespace(name);
        } else if (choice < 32) {
            operator.submitNamespaceOperation(OperationType.OPEN_GENERATION, arguments);
        } else if (choice < 40) {
            operator.submitNamespaceOperation(
                    OperationType.UPDATE_NAMESPACE, arguments.withQuota(namespace.quotaBytes() == 0 ? 100 : 0));
        } else if (choice < 70) {
            sweepNamespace(namespace);
        } else if (choice < 80) {
            operator.submitNamespaceOperation(
                    OperationType.UPDATE_NAMESPACE,
                    arguments.withRetention(environment.pickElement(RETENTIONS).toNanos()));
        } else if (choice < 90) {
            operator.submitNamespaceOperation(OperationType.DELETE_NAMESPACE, arguments);
        } else if (!environment.contents.isEmpty()) {
            operator.purgeDigest(
                    environment.drawChance(0.1)
                            ? target.getDigest()
                            : environment.pickElement(List.copyOf(environment.contents.keySet())));
        }
    }

    /** Sweeps without a mark, since the checkers accept the end of any claim below a cutoff. */
    private void sweepNamespace(Namespace namespace) {
        List<RetentionState.Generation> generations =
                cluster.log.getState().retention().listGenerations(namespace.id());
        if (!generations.isEmpty()) {
            operator.submitNamespaceOperation(
                    OperationType.SWEEP,
                    NamespaceArguments.of(namespace.name())
                            .withGeneration(environment.pickElement(generations).epoch()));
        }
    }
}
