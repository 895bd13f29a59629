package io.epochstore.simulator.driver;

import io.epochstore.admin.api.AdvisedRequest;
import io.epochstore.admin.api.ClusterStatus;
import io.epochstore.simulator.check.Checkers;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.Invariant;
import io.epochstore.simulator.cluster.StorageMachine;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Predicate;

/** Checks the leader's status and advice once the cluster has been left alone for long enough to learn the facts. */
public final class StatusAudit {
    /** Longer than the failure detector and the nodes' reports of lag take. */
    private static final Duration DETECTION_TIME = Duration.ofSeconds(25);

    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
    private static final int SAMPLE_COUNT = 4;

    private final Cluster cluster;
    private final Checkers checkers;
    private final Operator operator;

    public StatusAudit(Cluster cluster, Checkers checkers, Operator operator) {
        this.cluster = cluster;
        this.checkers = checkers;
        this.operator = operator;
    }

    /** Only steady faults may be active. {@code isReachable} selects the machines whose requests they do not block. */
    public void auditSteadyState(Predicate<StorageMachine> isReachable) {
        cluster.environment.trace(() -> "status audit");
        cluster.environment.scheduler.runFor(DETECTION_TIME);
        for (int index = 0; index < SAMPLE_COUNT; index++) {
            cluster.environment.scheduler.runFor(SAMPLE_INTERVAL);
            operator.fetchClusterStatus().ifPresent(view -> {
                checkers.status().checkView(view, isReachable);
                Operator.listAdvice(view).forEach(advice -> checkAdvice(view, advice, isReachable));
            });
        }
    }

    private void checkAdvice(ClusterStatus view, AdvisedRequest advice, Predicate<StorageMachine> isReachable) {
        Invariant.TRUE_ADVICE.require(
                !checkers.status().abandonsReachableData(advice, isReachable),
                () -> advice + " gives up data that a running node has");
        operator.fetchDryRunAnswer(advice)
                .ifPresent(answer -> Invariant.TRUE_ADVICE.require(
                        answer.equals(Operator.ACCEPTED)
                                || !Objects.equals(
                                        view.epoch(), cluster.getMap().epoch()),
                        () -> "%s was advised, and got answer=%s".formatted(advice, answer)));
    }
}
