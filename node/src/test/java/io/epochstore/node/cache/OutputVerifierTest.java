package io.epochstore.node.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.node.cache.OutputReferences.Blob;
import io.epochstore.testkit.Scheduler;
import io.epochstore.testkit.SimulatedLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The replicas are a queue that verifies 2,000 outputs a second. */
class OutputVerifierTest {
    private static final long OUTPUT_BYTES = 70_000;
    private static final long NANOS_PER_OUTPUT = TimeUnit.MICROSECONDS.toNanos(500);

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedLoop loop = scheduler.createLoop();
    private final OutputVerifier verifier = new OutputVerifier(loop);
    private final List<Boolean> results = new ArrayList<>();
    private long queueEndNanos = loop.readNanos();
    private long namespaceId;
    private long remainingNanos = ActionCache.DEFAULT_CALLER_TIMEOUT_NANOS;
    private boolean areCopiesIntact = true;
    private boolean areCopiesIndexed = true;

    @Test
    void surgeOfDifferentActionsGetsHitsAndLeavesNoBacklog() {
        IntStream.range(0, 64).forEach(actionIndex -> lookUpAction(actionIndex, 2000));
        scheduler.runFor(Duration.ofSeconds(4));
        assertThat(results).hasSize(64).contains(true, false);

        lookUpAction(64, 2000);
        scheduler.runFor(Duration.ofSeconds(2));
        assertThat(results).hasSize(65).endsWith(true);
    }

    @Test
    void concurrentLookupsOfOneActionAllHit() {
        IntStream.range(0, 64).forEach(_ -> lookUpAction(0, 2000));
        scheduler.runFor(Duration.ofSeconds(3));

        assertThat(results).hasSize(64).containsOnly(true);
    }

    @Test
    void verificationExpires() {
        lookUpAction(0, 1);
        scheduler.runFor(Duration.ofNanos(OutputVerifier.VALIDITY_NANOS).plusSeconds(1));
        areCopiesIntact = false;

        lookUpAction(0, 1);
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(results).containsExactly(true, false);
    }

    @Test
    void verificationDoesNotCountInAnotherNamespace() {
        lookUpAction(0, 1);
        scheduler.runFor(Duration.ofSeconds(1));
        areCopiesIntact = false;
        namespaceId = 7;

        lookUpAction(0, 1);
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(results).containsExactly(true, false);
    }

    @Test
    void recentlyVerifiedOutputIsMissingOnceItsCopiesAreGone() {
        lookUpAction(0, 1);
        scheduler.runFor(Duration.ofSeconds(1));
        areCopiesIndexed = false;
        lookUpAction(0, 1);
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(results).containsExactly(true, false);
    }

    @Test
    void largeCheckOutlastsTheTimeoutOnAnIdleVerifier() {
        BooleanSupplier isExpired = startCheck(0, 20_000);
        scheduler.runFor(Duration.ofSeconds(9));
        assertThat(isExpired.getAsBoolean()).isFalse();

        scheduler.runFor(Duration.ofSeconds(2));
        assertThat(results).containsExactly(true);
    }

    @Test
    void severalLargeChecksAllHit() {
        IntStream.range(0, 4).forEach(actionIndex -> startCheck(actionIndex, 10_000));

        scheduler.runFor(Duration.ofSeconds(21));

        assertThat(results).containsExactly(true, true, true, true);
    }

    @Test
    void extendedChecksYieldToASurge() {
        startCheck(0, 20_000);
        startCheck(1, 20_000);
        scheduler.runFor(Duration.ofSeconds(5));
        assertThat(results).isEmpty();

        IntStream.range(2, 9).forEach(actionIndex -> lookUpAction(actionIndex, 1000));
        scheduler.runFor(Duration.ofSeconds(4));

        assertThat(results).hasSize(9).startsWith(false, false).contains(true);
    }

    @Test
    void extensionIsBounded() {
        startCheck(0, 200_000);

        scheduler.runFor(Duration.ofSeconds(51));
        assertThat(results).containsExactly(false);
    }

    @Test
    void extensionFollowsTheTimeoutOfTheCaller() {
        remainingNanos = TimeUnit.SECONDS.toNanos(150);
        startCheck(0, 200_000);

        scheduler.runFor(Duration.ofSeconds(101));
        assertThat(results).containsExactly(true);
    }

    @Test
    void extensionEndsWhenTheCallerDisconnects() {
        startCheck(0, 20_000);
        scheduler.runFor(Duration.ofSeconds(4));
        remainingNanos = 0;

        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(results).containsExactly(false);
    }

    @Test
    void largeOutputsAreVerifiedInParallel() {
        long size = 64 << 20;
        var scope = new OutputVerifier.Scope(
                namespaceId,
                (digests, callback) -> loop.schedule(
                        TimeUnit.SECONDS.toNanos(1),
                        () -> callback.accept(digests.stream().collect(Collectors.toMap(digest -> digest, _ -> size)))),
                (_, callback) -> callback.accept(true));
        List<Blob> outputs = createOutputs(0, 64).stream()
                .map(output -> new Blob(output.digest(), size))
                .toList();
        verifier.verifyOutputs(
                scope, outputs, loop.readNanos() + ActionCache.CHECK_TIMEOUT_NANOS, () -> remainingNanos, results::add);

        scheduler.runFor(Duration.ofSeconds(5));
        assertThat(results).containsExactly(true);
    }

    private OutputVerifier.Scope createScope() {
        return new OutputVerifier.Scope(
                namespaceId,
                this::findSavedSizes,
                (_, callback) -> loop.execute(() -> callback.accept(areCopiesIndexed)));
    }

    private BooleanSupplier startCheck(int actionIndex, int outputCount) {
        return verifier.verifyOutputs(
                createScope(),
                createOutputs(actionIndex, outputCount),
                loop.readNanos() + ActionCache.CHECK_TIMEOUT_NANOS,
                () -> remainingNanos,
                results::add);
    }

    /** Records a result after the unextended deadline as a miss. */
    private void lookUpAction(int actionIndex, int outputCount) {
        long deadlineNanos = loop.readNanos() + ActionCache.CHECK_TIMEOUT_NANOS;
        verifier.verifyOutputs(
                createScope(),
                createOutputs(actionIndex, outputCount),
                deadlineNanos,
                () -> remainingNanos,
                isSaved -> results.add(isSaved && loop.readNanos() - deadlineNanos < 0));
    }

    private static List<Blob> createOutputs(int actionIndex, int outputCount) {
        return IntStream.range(0, outputCount)
                .mapToObj(index -> new Blob(new Digest(actionIndex, index, index, index), OUTPUT_BYTES))
                .toList();
    }

    private void findSavedSizes(List<Digest> digests, Consumer<Map<Digest, Long>> callback) {
        long delayNanos = Math.max(0, queueEndNanos - loop.readNanos()) + digests.size() * NANOS_PER_OUTPUT;
        queueEndNanos = loop.readNanos() + delayNanos;
        loop.schedule(
                delayNanos,
                () -> callback.accept(digests.stream()
                        .filter(_ -> areCopiesIntact)
                        .collect(Collectors.toMap(digest -> digest, _ -> OUTPUT_BYTES))));
    }
}
