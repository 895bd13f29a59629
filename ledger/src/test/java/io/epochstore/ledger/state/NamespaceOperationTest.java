package io.epochstore.ledger.state;

import static io.epochstore.core.map.OperationType.CREATE_NAMESPACE;
import static io.epochstore.core.map.OperationType.DELETE_NAMESPACE;
import static io.epochstore.core.map.OperationType.OPEN_GENERATION;
import static io.epochstore.core.map.OperationType.SWEEP;
import static io.epochstore.core.map.OperationType.UPDATE_NAMESPACE;
import static io.epochstore.ledger.state.NamespaceFixture.HOUR_NANOS;
import static io.epochstore.ledger.state.NamespaceFixture.createPurge;
import static io.epochstore.ledger.state.NamespaceFixture.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.LedgerFixture;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** R1, R3, R7 and R8 in the state machine, with a tick of 1 hour and an undo period of 3. */
class NamespaceOperationTest {
    private static final NamespaceArguments SHOW = NamespaceArguments.of("show");
    private static final NamespaceArguments BUILDS = NamespaceArguments.of("builds");
    private static final NamespaceArguments DEFAULT = NamespaceArguments.of("default");
    private static final Digest DIGEST = new Digest(1, 2, 3, 4);

    private final NamespaceFixture fixture = new NamespaceFixture();

    @BeforeEach
    void createNamespaces() {
        fixture.changeSetting("undo_period", "3h");
        fixture.submitOperation(CREATE_NAMESPACE, SHOW);
    }

    @Test
    void nothingExpiresByDefault() {
        NamespaceTable table = fixture.getState().map().namespaces();

        assertThat(RetentionTick.isNeeded(fixture.getState())).isFalse();
        fixture.runTicks(400);

        assertThat(fixture.getState().map().namespaces()).isEqualTo(table);
        assertThat(table.getDefault()).isEqualTo(Namespace.INITIAL_DEFAULT);
    }

    @Test
    void creationMakesOneEpochWhichIsTheIdAndTheFirstGeneration() {
        NamespaceArguments arguments = BUILDS.withRetention(48 * HOUR_NANOS).withQuota(1 << 30);
        long epoch = fixture.submitOperation(CREATE_NAMESPACE, arguments).epoch();

        assertThat(fixture.submitOperation(CREATE_NAMESPACE, arguments).state()).isEqualTo(OperationState.DONE);
        assertThat(fixture.getNamespace("builds"))
                .isEqualTo(new Namespace(epoch, "builds", 48 * HOUR_NANOS, 1 << 30, epoch, 0, false, false, false));
        assertThat(fixture.getState().recentHistory().getLast())
                .isEqualTo(new HistoryEntry(
                        epoch,
                        0,
                        "create_namespace",
                        List.of(),
                        "alice",
                        "namespace=builds retention=2d quota=1GiB patching"));
    }

    static List<Arguments> listInvalidRequests() {
        return List.of(
                Arguments.of(createRequest(CREATE_NAMESPACE, NamespaceArguments.of("Show")), "lowercase"),
                Arguments.of(createRequest(CREATE_NAMESPACE, SHOW.withQuota(1)), "exists with id=3"),
                Arguments.of(
                        createRequest(CREATE_NAMESPACE, BUILDS.withRetention(8 * HOUR_NANOS - 1)),
                        "at least 8 times retention_tick=1h"),
                Arguments.of(createRequest(CREATE_NAMESPACE, BUILDS.withId(3)), "the map has it"),
                Arguments.of(createRequest(CREATE_NAMESPACE, BUILDS.withId(4)), "exceeds the epoch"),
                Arguments.of(
                        createRequest(CREATE_NAMESPACE, BUILDS.withId(2).withRetention(9 * HOUR_NANOS)),
                        "without a retention"),
                Arguments.of(createRequest(UPDATE_NAMESPACE, SHOW), "neither a retention nor a quota"),
                Arguments.of(createRequest(UPDATE_NAMESPACE, BUILDS.withQuota(1)), "no namespace is named 'builds'"),
                Arguments.of(createRequest(UPDATE_NAMESPACE, DEFAULT.withRetention(9 * HOUR_NANOS)), "cannot expire"),
                Arguments.of(createRequest(DELETE_NAMESPACE, DEFAULT), "cannot expire or be deleted"),
                Arguments.of(createRequest(DELETE_NAMESPACE, SHOW.withGeneration(3)), "only to sweep"),
                Arguments.of(createRequest(DELETE_NAMESPACE, SHOW.withRetention(9 * HOUR_NANOS)), "do not apply"),
                Arguments.of(LedgerFixture.createRequest(DELETE_NAMESPACE), "names no namespace"),
                Arguments.of(createRequest(SWEEP, SHOW), "needs the generation"),
                Arguments.of(createRequest(SWEEP, SHOW.withGeneration(-1)), "must be positive"),
                Arguments.of(createRequest(SWEEP, SHOW.withGeneration(4)), "has no generation 4"),
                Arguments.of(createRequest(SWEEP, DEFAULT.withGeneration(3)), "has no generation 3"),
                Arguments.of(createPurge(), "names no digests"),
                Arguments.of(createPurge(DIGEST, Digest.EMPTY_BLOB), "the empty blob"),
                Arguments.of(createPurge(DIGEST).withNamespace(SHOW), "does not apply to type=purge"));
    }

    @ParameterizedTest
    @MethodSource("listInvalidRequests")
    void invalidRequestChangesNothing(OperationRequest request, String message) {
        checkRejected(request, message);
    }

    @Test
    void deletionClosesAtOnceAndEndsAllGenerationsAfterTheUndoPeriod() {
        long id = fixture.getNamespace("show").id();
        Operation deletion = fixture.submitOperation(DELETE_NAMESPACE, SHOW);
        assertThat(fixture.submitOperation(DELETE_NAMESPACE, SHOW).id()).isEqualTo(deletion.id());
        assertThat(fixture.getState().map().namespaces().getFenceEpoch()).isEqualTo(deletion.epoch());
        checkRejected(createRequest(CREATE_NAMESPACE, SHOW), "operation cancel " + deletion.id());
        checkRejected(createRequest(CREATE_NAMESPACE, SHOW.withId(id)), "operation cancel " + deletion.id());

        IntStream.range(0, 10).forEach(_ -> fixture.applyCommand(fixture.createNextTick()));
        fixture.runTicks(3);
        fixture.applyCommand(new Command.CompleteOperation(0, deletion.id()));
        assertThat(fixture.getNamespace("show")).matches(Namespace::isClosed).returns(0L, Namespace::cutoff);
        assertThat(fixture.getOperationState(deletion)).isEqualTo(OperationState.RUNNING);

        fixture.runTicks(1);
        assertThat(fixture.getOperationState(deletion)).isEqualTo(OperationState.DONE);
        assertThat(fixture.getState().map().namespaces().findById(id).cutoff()).isEqualTo(deletion.epoch());
        assertThat(fixture.submitOperation(CREATE_NAMESPACE, SHOW).epoch())
                .isEqualTo(fixture.getNamespace("show").id())
                .isNotEqualTo(id);
    }

    @Test
    void deletionEndsTheOperationsThatWouldApplyToALaterNamespaceOfItsName() {
        fixture.submitOperation(UPDATE_NAMESPACE, SHOW.withQuota(1));
        Operation opening = fixture.submitOperation(OPEN_GENERATION, SHOW);
        fixture.submitOperation(DELETE_NAMESPACE, SHOW);

        fixture.runTicks(4);

        assertThat(fixture.getOperationState(opening)).isEqualTo(OperationState.CANCELLED);
        assertThat(fixture.getState().listActiveOperations()).isEmpty();
        assertThat(fixture.getState().retention().generationsByNamespaceId()).containsOnlyKeys(0L);
    }

    @Test
    void cancelledDeletionReopensInANewGenerationWithAWholeRetention() {
        fixture.changeSetting("undo_period", "7d");
        fixture.submitOperation(CREATE_NAMESPACE, BUILDS.withRetention(8 * HOUR_NANOS));
        fixture.runTicks(20);
        long cutoff = fixture.getNamespace("builds").cutoff();
        Operation deletion = fixture.submitOperation(DELETE_NAMESPACE, BUILDS);
        fixture.runTicks(100);

        fixture.cancelOperation(deletion);

        assertThat(fixture.getNamespace("builds"))
                .returns(false, Namespace::isClosed)
                .returns(fixture.getState().getEpoch(), Namespace::openGeneration);
        fixture.runTicks(8);
        assertThat(fixture.getNamespace("builds").cutoff()).isPositive().isEqualTo(cutoff);
        fixture.runTicks(200);
        assertThat(fixture.getNamespace("builds").cutoff()).isGreaterThan(deletion.epoch());
    }

    @Test
    void sweepEndsOnlyTheGenerationsBeforeTheOneThatItNames() {
        long generation = fixture.openGeneration("show");
        long laterGeneration = fixture.openGeneration("show");
        Operation sweep = fixture.submitOperation(SWEEP, SHOW.withGeneration(generation));
        fixture.cancelOperation(fixture.submitOperation(SWEEP, SHOW.withGeneration(laterGeneration)));

        fixture.runTicks(3);
        assertThat(fixture.getNamespace("show").cutoff()).isZero();
        fixture.runTicks(20);

        assertThat(fixture.getNamespace("show").cutoff()).isEqualTo(generation);
        assertThat(fixture.getNamespace("default").cutoff()).isZero();
        assertThat(fixture.cancelOperation(sweep)).isInstanceOf(Outcome.Rejected.class);
    }

    @Test
    void earlierSweepThatIsAppliedLaterLowersNoCutoff() {
        long generation = fixture.openGeneration("show");
        long laterGeneration = fixture.openGeneration("show");
        fixture.submitOperation(SWEEP, SHOW.withGeneration(laterGeneration));
        fixture.runTicks(2);
        Operation sweep = fixture.submitOperation(SWEEP, SHOW.withGeneration(generation));

        fixture.runTicks(4);

        assertThat(fixture.getOperationState(sweep)).isEqualTo(OperationState.DONE);
        assertThat(fixture.getNamespace("show").cutoff()).isEqualTo(laterGeneration);
    }

    @Test
    void sweepNeedsAFencedGenerationAndInDefaultOneThatAllNodesHaveApplied() {
        Operation opening = fixture.submitOperation(OPEN_GENERATION, SHOW);
        Operation defaultOpening = fixture.submitOperation(OPEN_GENERATION, DEFAULT);
        fixture.applyCommand(new Command.CompleteOperation(0, opening.id()));
        assertThat(fixture.getOperationState(opening)).isEqualTo(OperationState.RUNNING);
        checkRejected(createRequest(SWEEP, SHOW.withGeneration(opening.epoch())), "no open_generation");

        fixture.confirmFence();
        fixture.submitOperation(SWEEP, SHOW.withGeneration(opening.epoch()));
        checkRejected(createRequest(SWEEP, DEFAULT.withGeneration(defaultOpening.epoch())), "no open_generation");

        fixture.applyCommand(new Command.CompleteOperation(0, defaultOpening.id()));
        fixture.submitOperation(SWEEP, DEFAULT.withGeneration(defaultOpening.epoch()));
        fixture.runTicks(4);
        assertThat(fixture.getNamespace("default").cutoff()).isEqualTo(defaultOpening.epoch());
    }

    @Test
    void generationThatARecoveryOpenedInDefaultIsNotSweepable() {
        fixture.setState(RetentionRecovery.restartRetention(fixture.getState(), Map.of()));
        long recoveryGeneration = fixture.getNamespace("default").openGeneration();

        long generation = fixture.openGeneration("default");
        fixture.openGeneration("default");

        checkRejected(createRequest(SWEEP, DEFAULT.withGeneration(recoveryGeneration)), "no open_generation");
        fixture.submitOperation(SWEEP, DEFAULT.withGeneration(generation));
    }

    @Test
    void recoveryGivesAClosedNamespaceTheCutoffOfTheStores() {
        fixture.submitOperation(DELETE_NAMESPACE, SHOW);
        Namespace closed = fixture.getNamespace("show");
        fixture.changeSetting("undo_period", "4h");

        fixture.setState(
                RetentionRecovery.restartRetention(fixture.getState(), Map.of(closed.id(), closed.openGeneration())));

        assertThat(fixture.getNamespace("show"))
                .returns(true, Namespace::isClosed)
                .returns(closed.openGeneration(), Namespace::cutoff);
    }

    @Test
    void mapShowsARetentionWhileItIsPending() {
        var fixture = new NamespaceFixture(5);
        fixture.changeSetting("undo_period", "3h");
        fixture.submitOperation(CREATE_NAMESPACE, SHOW);
        fixture.submitOperation(UPDATE_NAMESPACE, SHOW.withRetention(16 * HOUR_NANOS));
        assertThat(fixture.getNamespace("show").hasPendingRetention()).isTrue();

        fixture.submitOperation(UPDATE_NAMESPACE, SHOW.withRetention(0));
        assertThat(fixture.getNamespace("show").hasPendingRetention()).isFalse();

        fixture.submitOperation(UPDATE_NAMESPACE, SHOW.withRetention(16 * HOUR_NANOS));
        fixture.runTicks(4);
        assertThat(fixture.getNamespace("show"))
                .returns(true, Namespace::hasRetention)
                .returns(false, Namespace::hasPendingRetention);
    }

    @Test
    void shorterRetentionWaitsAndALongerOneAppliesAtOnceAndSupersedesIt() {
        Operation first = fixture.submitOperation(
                UPDATE_NAMESPACE, SHOW.withRetention(16 * HOUR_NANOS).withQuota(5));
        fixture.runTicks(3);
        assertThat(fixture.getNamespace("show"))
                .returns(0L, Namespace::retentionNanos)
                .returns(5L, Namespace::quotaBytes);
        fixture.runTicks(1);
        assertThat(fixture.getOperationState(first)).isEqualTo(OperationState.DONE);
        assertThat(fixture.getNamespace("show").retentionNanos()).isEqualTo(16 * HOUR_NANOS);

        Operation shorter = fixture.submitOperation(UPDATE_NAMESPACE, SHOW.withRetention(8 * HOUR_NANOS));
        fixture.submitOperation(UPDATE_NAMESPACE, SHOW.withQuota(0));
        assertThat(fixture.getOperationState(shorter)).isEqualTo(OperationState.RUNNING);
        fixture.submitOperation(UPDATE_NAMESPACE, SHOW.withRetention(0));
        fixture.runTicks(50);

        assertThat(fixture.getOperationState(shorter)).isEqualTo(OperationState.CANCELLED);
        assertThat(fixture.getNamespace("show"))
                .returns(0L, Namespace::retentionNanos)
                .returns(0L, Namespace::cutoff);
    }

    @Test
    void pauseKeepsEveryCutoffAndBoundsTheGenerations() {
        fixture.submitOperation(CREATE_NAMESPACE, BUILDS.withRetention(8 * HOUR_NANOS));
        Operation deletion = fixture.submitOperation(DELETE_NAMESPACE, SHOW);
        fixture.changeSetting("deletion_paused", "1");

        fixture.runTicks(600);

        assertThat(fixture.getState().map().namespaces().entries()).allMatch(namespace -> namespace.cutoff() == 0);
        assertThat(fixture.getState()
                        .retention()
                        .listGenerations(fixture.getNamespace("builds").id()))
                .hasSize(RetentionState.MAX_GENERATIONS);
        checkRejected(createRequest(OPEN_GENERATION, BUILDS), "256 generations");
        fixture.changeSetting("deletion_paused", "0");
        fixture.runTicks(1);
        assertThat(fixture.getOperationState(deletion)).isEqualTo(OperationState.DONE);
        assertThat(fixture.getNamespace("builds").cutoff()).isPositive();
    }

    @Test
    void recoveryRestartsEveryPeriodOnceItsEpochIsFenced() {
        fixture.submitOperation(CREATE_NAMESPACE, BUILDS.withRetention(8 * HOUR_NANOS));
        fixture.runTicks(20);
        Operation deletion = fixture.submitOperation(DELETE_NAMESPACE, SHOW);
        fixture.runTicks(3);
        long cutoff = fixture.getNamespace("builds").cutoff();
        fixture.changeSetting("scrub_rate", "0");
        long recoveryEpoch = fixture.getState().getEpoch();

        fixture.setState(RetentionRecovery.restartRetention(fixture.getState(), Map.of()));
        fixture.changeSetting("deletion_paused", "0");
        IntStream.range(0, 20).forEach(_ -> fixture.applyCommand(fixture.createNextTick()));

        fixture.runTicks(3);
        assertThat(fixture.getOperationState(deletion)).isEqualTo(OperationState.RUNNING);
        fixture.runTicks(5);
        assertThat(fixture.getOperationState(deletion)).isEqualTo(OperationState.DONE);
        assertThat(fixture.getNamespace("builds").cutoff()).isEqualTo(cutoff);
        fixture.runTicks(1);
        assertThat(fixture.getNamespace("builds").cutoff()).isEqualTo(recoveryEpoch);
    }

    @Test
    void purgeTakesEffectInItsOwnEpochAndCannotBeCancelled() {
        Operation purge = ((Outcome.Decided) fixture.submitRequest(createPurge(DIGEST))).operation();
        NamespaceTable table = fixture.getState().map().namespaces();

        assertThat(table.purgeEpochs()).isEqualTo(Map.of(DIGEST, purge.epoch()));
        assertThat(table.getFenceEpoch()).isEqualTo(purge.epoch());
        assertThat(fixture.cancelOperation(purge)).isInstanceOf(Outcome.Rejected.class);
    }

    @Test
    void purgeBeyondTheLimitIsRejectedAsAWhole() {
        fixture.submitRequest(createPurge(LongStream.range(1, NamespaceTable.MAX_PURGED_DIGESTS)
                .mapToObj(word -> new Digest(word, 0, 0, 0))
                .toArray(Digest[]::new)));

        checkRejected(createPurge(DIGEST, new Digest(0, 0, 0, 1)), "4097 purged digests");
        assertThat(fixture.submitRequest(createPurge(DIGEST, new Digest(1, 0, 0, 0))))
                .isInstanceOf(Outcome.Decided.class);
    }

    @Test
    void quotaFlagAppliesOnlyToTheQuotaOnWhichItWasDecided() {
        fixture.submitOperation(UPDATE_NAMESPACE, SHOW.withQuota(100));
        var flag = new Command.ChangeQuotaFlags(
                0, true, new TreeMap<>(Map.of(fixture.getNamespace("show").id(), 100L)));
        fixture.applyCommand(flag);
        assertThat(fixture.getNamespace("show").isOverQuota()).isTrue();

        fixture.submitOperation(UPDATE_NAMESPACE, SHOW.withQuota(200));
        fixture.applyCommand(flag);

        assertThat(fixture.getNamespace("show").isOverQuota()).isFalse();
    }

    @Test
    void idempotencyKeyBelongsToOneNamespace() {
        var request = new OperationRequest(OPEN_GENERATION, List.of(), List.of(), "alice", "", null, "key");
        Outcome first = fixture.submitRequest(request.withNamespace(SHOW));

        assertThat(fixture.submitRequest(request.withNamespace(SHOW))).isEqualTo(first);
        checkRejected(request.withNamespace(DEFAULT), "idempotency key");
    }

    @Test
    void leaderRefusesEveryOperationBelowVersion4() {
        LedgerState state = new LedgerFixture(1, 1, 3).getState();
        for (OperationType type : OperationType.values()) {
            var command = new Command.SubmitOperation(
                    0,
                    LedgerFixture.createRequest(type),
                    new AdmissionEvidence(new TreeMap<>(), new TreeMap<>(), List.of()));

            assertThat(VersionGate.findRejection(state, command) != null)
                    .isEqualTo(type.isRetention() || type == OperationType.RELABEL);
        }
    }

    private void checkRejected(OperationRequest request, String message) {
        LedgerState before = fixture.getState();

        assertThat(fixture.submitRequest(request))
                .isInstanceOfSatisfying(
                        Outcome.Rejected.class,
                        rejected -> assertThat(rejected.message()).contains(message));
        assertThat(fixture.getState().map()).isEqualTo(before.map());
        assertThat(fixture.getState().operations()).isEqualTo(before.operations());
    }
}
