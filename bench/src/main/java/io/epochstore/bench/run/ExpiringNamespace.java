package io.epochstore.bench.run;

import io.epochstore.admin.api.OperationRequest;
import io.epochstore.bench.BenchException;
import io.epochstore.bench.RunClock;
import io.epochstore.bench.check.ProblemLog;
import io.epochstore.bench.driver.BlobDriver;
import io.epochstore.bench.load.BlobSet;
import io.epochstore.bench.load.RenewalLog;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.OperationType;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The namespace of a workload with {@code retention_s}. The preload is renewed, like a build's outputs in use, and the rest expires. */
final class ExpiringNamespace implements AutoCloseable {
    private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(60);
    private static final int RENEWALS_PER_RETENTION = 3;

    /** A blob normally ends within 9/8 of the retention and 4 ticks, and a tick is at most an eighth of it. */
    private static final int RETENTIONS_UNTIL_EXPIRY = 2;

    private final Generator generator;
    private final BlobSet blobs;
    private final ProblemLog problems;
    private final String name;
    private final int retentionSeconds;
    private final RenewalLog renewals;
    private final ScheduledExecutorService renewer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("bench-renewer").daemon().factory());

    ExpiringNamespace(Generator generator, BlobSet blobs, ProblemLog problems, String name, int retentionSeconds) {
        this.generator = generator;
        this.blobs = blobs;
        this.problems = problems;
        this.name = name;
        this.retentionSeconds = retentionSeconds;
        renewals = new RenewalLog(System::nanoTime, retentionSeconds);
    }

    /** Creates the namespace, has all clients use it, writes the preload and starts its renewals. */
    void writePreload() {
        runOperation(OperationType.CREATE_NAMESPACE, retentionSeconds + "s");
        generator
                .getInstances()
                .forEach(instance -> CompletableFuture.runAsync(
                                () -> instance.driver().selectNamespace(name), instance.loop())
                        .join());
        RunClock clock = RunClock.createStartingIn(0);
        blobs.writePreload();
        double preloadSeconds = RunClock.toSeconds(clock.readNanos());
        if (preloadSeconds > retentionSeconds / 2.0) {
            throw new BenchException(
                    "the preload took %.0f s, over half of retention_s=%d", preloadSeconds, retentionSeconds);
        }
        var _ = renewer.scheduleAtFixedRate(
                () -> blobs.renewPreload(renewals, problems),
                0,
                RunClock.toNanos(retentionSeconds) / RENEWALS_PER_RETENTION,
                TimeUnit.NANOSECONDS);
    }

    /**
     * Makes the namespace permanent, so that the audit may take any time, and limits that to the blobs that are still retained.
     * Returns the number of blobs that must have expired, and checks that they have.
     */
    long stopExpiry(RunClock clock, long maxBlobBytes) {
        long retentionNanos = RunClock.toNanos(retentionSeconds);
        long expiredEndNanos = clock.readNanos() - RETENTIONS_UNTIL_EXPIRY * retentionNanos;
        runOperation(OperationType.UPDATE_NAMESPACE, "none");
        renewer.shutdown();
        // The retention counts from a write's start.
        long firstAckNanos = clock.readNanos() - retentionNanos + BlobDriver.computeTimeoutNanos(maxBlobBytes);
        Namespace namespace = generator.getObserver().getMap().namespaces().findByName(name);
        blobs.selectRetainedBlobs(Objects.requireNonNull(namespace).id(), firstAckNanos);
        if (renewals.hasOverdueBatch()) {
            blobs.renewPreload(renewals, problems);
        }
        renewals.checkNoneExpired();
        return blobs.checkExpiry(expiredEndNanos, problems);
    }

    @Override
    public void close() {
        renewer.shutdownNow();
    }

    private void runOperation(OperationType type, String retention) {
        generator
                .getAdmin()
                .runOperation(OperationRequest.ofNamespace(type, name, null, retention, null), OPERATION_TIMEOUT);
    }
}
