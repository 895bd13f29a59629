package io.epochstore.ledger.coordinator;

import static io.epochstore.core.map.OperationType.CREATE_NAMESPACE;
import static io.epochstore.core.map.OperationType.DELETE_NAMESPACE;
import static io.epochstore.core.map.OperationType.OPEN_GENERATION;
import static io.epochstore.core.map.OperationType.SWEEP;
import static io.epochstore.core.map.OperationType.UPDATE_NAMESPACE;
import static io.epochstore.ledger.state.NamespaceFixture.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.admin.api.OperationStatus;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.MapValidation;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.NamespaceArguments;
import io.epochstore.ledger.state.Operation;
import io.epochstore.ledger.state.RetentionRecovery;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * R7 and R9 under random elections, outages, pauses, clock jumps, repeated ticks, and recoveries from old backups. The promises
 * are checked against the uptime, which is the simulated time without the outages. {@code -Dretention.seedCount} runs more seeds.
 */
class RetentionScheduleTest {
    private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long UNDO_NANOS = 4 * TICK_NANOS;
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final NamespaceArguments BUILDS = NamespaceArguments.of("builds");
    private static final NamespaceArguments SHOW = NamespaceArguments.of("show");

    private final CoordinatorFixture fixture = new CoordinatorFixture(3, 3);

    /** The last uptime at which a request for "builds" could be acknowledged in each generation that has not ended. */
    private final NavigableMap<Long, Long> lastClaimNanosByGeneration = new TreeMap<>();

    /** The uptime at which the operator asked for each cutoff of "show" that has not been cancelled. */
    private final Map<Long, Long> requestNanosByCutoff = new HashMap<>();

    /** The highest cutoff that any ledger has published, which a store keeps, by namespace ID. */
    private final Map<Long, Long> storedCutoffs = new HashMap<>();

    private long uptimeNanos;
    private long intendedRetentionNanos = 8 * TICK_NANOS;
    private long showId;
    private int endedGenerationCount;
    private LedgerState backup;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("retention.seedCount", 20));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void noClaimEndsEarly(int seed) {
        var random = new SplittableRandom(seed);
        startCluster();
        for (int eventIndex = 0; eventIndex < 40; eventIndex++) {
            runFor(random.nextLong(random.nextBoolean() ? TICK_NANOS : 5 * TICK_NANOS));
            switch (random.nextInt(11)) {
                case 0 -> runOutage(() -> fixture.isLeader = false, () -> fixture.isLeader = true, random, 0);
                // The leader cannot tell such an outage from uptime, and counts it as one interval at most.
                case 1 ->
                    runOutage(() -> fixture.hasQuorum = false, () -> fixture.hasQuorum = true, random, TICK_NANOS);
                case 2 -> runOutage(fixture.loop::pause, fixture.loop::resume, random, TICK_NANOS);
                case 3 -> fixture.loop.shiftWallClock(random.nextLong(-1L << 35, 1L << 35));
                case 4 -> repeatLastTick();
                case 5 -> backup = fixture.getState();
                case 6 -> recoverLedger(random);
                case 7 -> {
                    long retentionNanos = intendedRetentionNanos + random.nextInt(3) * TICK_NANOS;
                    submitOperation(UPDATE_NAMESPACE, BUILDS.withRetention(retentionNanos));
                    // A tick that the log orders before the request rightly uses the old retention.
                    checkCutoffs();
                    intendedRetentionNanos = retentionNanos;
                }
                case 8 -> submitOperation(OPEN_GENERATION, BUILDS);
                case 9 -> requestCutoffOfShow(random);
                default -> cancelOperations();
            }
        }
        runFor(2 * intendedRetentionNanos + 10 * TICK_NANOS);

        assertThat(endedGenerationCount).isPositive();
        assertThat(fixture.getState().listActiveOperations()).isEmpty();
        assertThat(fixture.getState().map().namespaces().getDefault().cutoff()).isZero();
    }

    @Test
    void claimEndsWithinNineEighthsOfTheRetentionAndFourTicks() {
        intendedRetentionNanos = 100 * TICK_NANOS;
        startCluster();
        NavigableMap<Long, Long> openNanosByGeneration = new TreeMap<>();
        long maxLifetimeNanos = 0;
        while (endedGenerationCount < 10) {
            Namespace builds = fixture.getState().map().namespaces().findByName("builds");
            openNanosByGeneration.putIfAbsent(builds.openGeneration(), uptimeNanos);
            maxLifetimeNanos = Math.max(
                    maxLifetimeNanos,
                    uptimeNanos
                            - openNanosByGeneration
                                    .ceilingEntry(builds.cutoff())
                                    .getValue());
            runFor(STEP_NANOS);
        }

        assertThat(maxLifetimeNanos).isLessThanOrEqualTo(intendedRetentionNanos * 9 / 8 + 4 * TICK_NANOS);
    }

    private void startCluster() {
        fixture.changeSetting("retention_tick", TICK_NANOS + "ns");
        fixture.changeSetting("undo_period", UNDO_NANOS + "ns");
        submitOperation(CREATE_NAMESPACE, BUILDS.withRetention(intendedRetentionNanos));
        showId = submitOperation(CREATE_NAMESPACE, SHOW).epoch();
        backup = fixture.getState();
    }

    private void runOutage(Runnable start, Runnable end, SplittableRandom random, long maxCountedNanos) {
        long durationNanos = random.nextLong(2 * STEP_NANOS, random.nextBoolean() ? TICK_NANOS : 20 * TICK_NANOS);
        start.run();
        fixture.runSeconds(durationNanos / 1e9);
        end.run();
        uptimeNanos += Math.min(durationNanos, maxCountedNanos);
        // The generation was open until now.
        checkCutoffs();
    }

    private void repeatLastTick() {
        fixture.appendedCommands.reversed().stream()
                .filter(Command.Tick.class::isInstance)
                .findFirst()
                .ifPresent(tick -> fixture.submitCommand(tick, _ -> {}));
    }

    /** Forgets everything since the backup, which is more than a recovery that reaches the nodes does. */
    private void recoverLedger(SplittableRandom random) {
        fixture.isLeader = false;
        runFor(4 * STEP_NANOS);
        LedgerState lost = fixture.getState();
        ClusterMap map = lost.map();
        fixture.appendedCommands.clear();
        fixture.replaceState(RetentionRecovery.restartRetention(
                new LedgerState(
                        new ClusterMap(
                                map.clusterId(),
                                map.epoch() + 100,
                                map.partitionBits(),
                                backup.map().settings(),
                                map.nodes(),
                                map.assignments(),
                                map.lostDigests(),
                                map.clusterVersion(),
                                backup.map().namespaces()),
                        lost.nodeRecords(),
                        lost.partitionRecords(),
                        backup.operations(),
                        backup.recentHistory(),
                        lost.retiredStoreIds(),
                        lost.lastNodeId(),
                        lost.lastOperationId(),
                        lost.movedBytes(),
                        backup.changeRecords(),
                        backup.retention(),
                        null),
                Map.of()));
        fixture.isLeader = true;
        runFor(random.nextLong(15 * TICK_NANOS));
        // The operator repeats what the recovery has lost.
        submitOperation(UPDATE_NAMESPACE, BUILDS.withRetention(intendedRetentionNanos));
        cancelOperations();
        fixture.changeSetting("deletion_paused", "0");
    }

    private void requestCutoffOfShow(SplittableRandom random) {
        Namespace show = fixture.getState().map().namespaces().findOpenById(showId);
        if (show == null) {
            return;
        }
        if (random.nextInt(3) == 0) {
            requestNanosByCutoff.put(submitOperation(DELETE_NAMESPACE, SHOW).epoch(), uptimeNanos);
            return;
        }
        OperationStatus opening = submitOperation(OPEN_GENERATION, SHOW);
        while (fixture.getState().operations().get(opening.id()).isActive()) {
            runFor(STEP_NANOS);
        }
        submitOperation(SWEEP, SHOW.withGeneration(opening.epoch()));
        requestNanosByCutoff.put(opening.epoch(), uptimeNanos);
    }

    private void cancelOperations() {
        for (Operation operation : fixture.getState().listActiveOperations()) {
            fixture.submitCommand(new Command.CancelOperation(0, operation.id(), "alice"), _ -> {});
        }
        runFor(STEP_NANOS);
        requestNanosByCutoff.clear();
    }

    private OperationStatus submitOperation(OperationType type, NamespaceArguments arguments) {
        long startNanos = fixture.scheduler.readNanos();
        checkCutoffs();
        OperationStatus operation = fixture.submitRequest(createRequest(type, arguments), false);
        uptimeNanos += fixture.scheduler.readNanos() - startNanos;
        return operation;
    }

    private void runFor(long durationNanos) {
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += STEP_NANOS) {
            fixture.runSeconds(STEP_NANOS / 1e9);
            uptimeNanos += STEP_NANOS;
            checkCutoffs();
        }
    }

    private void checkCutoffs() {
        ClusterMap map = fixture.getState().map();
        MapValidation.checkMap(map, null);
        for (Namespace namespace : map.namespaces().entries()) {
            long storedCutoff = storedCutoffs.getOrDefault(namespace.id(), 0L);
            assertThat(namespace.isClosed() || namespace.openGeneration() >= storedCutoff)
                    .as("no store has ended the open generation of %s", namespace)
                    .isTrue();
            if (namespace.id() == showId && namespace.cutoff() > storedCutoff) {
                assertThat(requestNanosByCutoff).as("the requested cutoffs").containsKey(namespace.cutoff());
                assertThat(uptimeNanos - requestNanosByCutoff.get(namespace.cutoff()))
                        .as("the undo period")
                        .isGreaterThanOrEqualTo(UNDO_NANOS);
            }
            storedCutoffs.merge(namespace.id(), namespace.cutoff(), Math::max);
        }
        Namespace builds = map.namespaces().findByName("builds");
        if (builds == null) {
            return;
        }
        lastClaimNanosByGeneration.put(builds.openGeneration(), uptimeNanos);
        Map<Long, Long> ended = lastClaimNanosByGeneration.headMap(builds.cutoff());
        ended.forEach((generation, lastClaimNanos) -> assertThat(uptimeNanos - lastClaimNanos)
                .as("the age of the last claim of generation=%d", generation)
                .isGreaterThanOrEqualTo(intendedRetentionNanos));
        endedGenerationCount += ended.size();
        ended.clear();
    }
}
