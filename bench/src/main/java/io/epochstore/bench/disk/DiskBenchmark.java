package io.epochstore.bench.disk;

import io.epochstore.bench.RunClock;
import io.epochstore.bench.blob.BlobCatalog;
import io.epochstore.bench.blob.BlobContent;
import io.epochstore.bench.check.OperationKind;
import io.epochstore.bench.load.SecondStatistics;
import io.epochstore.bench.workload.Phase;
import io.epochstore.bench.workload.Workload;
import io.epochstore.core.map.ReplicaSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Appends the three copies of a workload's new blobs to one file for each node, in an open loop. A PUT ends when two of its
 * copies are durable. Whatever is simplified favors the disk: a duplicate PUT takes no time, and there are no reads, metadata
 * files or deletions.
 */
public final class DiskBenchmark {
    private static final int RECORD_HEADER_BYTES = 64;
    private static final int MOVED_BATCH_BYTES = 64 << 10;
    private static final int RANDOM_BYTES = 64 << 20;
    private static final double TICK_SECONDS = 0.001;

    private final Workload workload;
    private final BlobCatalog catalog;
    private final SplittableRandom random;
    private final List<FileAppender> appenders = new ArrayList<>();
    private final List<Future<FileAppender.Totals>> results = new ArrayList<>();
    private final List<Histogram> seconds;
    private final double preloadSeconds;
    private final RunClock clock;
    private long tickNanos;
    private long nextBlobId;

    /** Prepares a run in the empty {@code directory}. Its schedule starts now. */
    public DiskBenchmark(Workload workload, Path directory, long commitIntervalNanos) {
        this.workload = workload;
        catalog = new BlobCatalog(workload.seed(), 0, workload.sizes());
        random = new SplittableRandom(workload.seed());
        ByteBuffer randomBytes = ByteBuffer.allocateDirect(RANDOM_BYTES)
                .put(new BlobContent(System.nanoTime(), RANDOM_BYTES).generateBytes(0, RANDOM_BYTES));
        for (int index = 0; index < workload.cluster().nodeCount(); index++) {
            appenders.add(new FileAppender(directory.resolve(index + ".data"), randomBytes, commitIntervalNanos));
        }
        seconds = Stream.generate(SecondStatistics::createHistogram)
                .limit((long) Math.ceil(workload.getDurationSeconds()))
                .toList();
        preloadSeconds = workload.preloadBlobCount() == 0 ? 0 : Math.max(1, workload.warmupSeconds());
        clock = RunClock.createStartingIn(preloadSeconds + workload.warmupSeconds());
        tickNanos = -RunClock.toNanos(preloadSeconds + workload.warmupSeconds());
    }

    /**
     * Runs the workload, once. {@code movedBytes} are written at the lowest constant rate that would end within the settle
     * timeout, but only until the last phase ends.
     */
    public DiskReport runWorkload(double rateScale, long movedBytes) throws IOException, InterruptedException {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            try {
                appenders.forEach(appender -> results.add(threads.submit(appender)));
                offerPhases(rateScale, movedBytes / (workload.getDurationSeconds() + workload.settleTimeoutSeconds()));
                appenders.forEach(FileAppender::endInput);
                List<FileAppender.Totals> totals = new ArrayList<>();
                for (Future<FileAppender.Totals> result : results) {
                    totals.add(result.get());
                }
                return DiskReport.summarize(seconds, totals);
            } catch (ExecutionException e) {
                throw new IOException("an append failed: " + e.getCause(), e);
            } finally {
                threads.shutdownNow();
            }
        }
    }

    private void offerPhases(double rateScale, double movedBytesPerSecond) throws InterruptedException {
        offerLoad(preloadSeconds, workload.preloadBlobCount(), 0, 0);
        offerPhase(workload.phases().getFirst(), workload.warmupSeconds(), rateScale, 0);
        for (Phase phase : workload.phases()) {
            offerPhase(phase, phase.durationSeconds(), rateScale, movedBytesPerSecond);
        }
    }

    private void offerPhase(Phase phase, double durationSeconds, double rateScale, double movedBytesPerSecond)
            throws InterruptedException {
        offerLoad(
                durationSeconds,
                Math.round(durationSeconds * rateScale * phase.opsPerSecond() * phase.putFraction()),
                phase.duplicatePutFraction(),
                Math.round(durationSeconds * movedBytesPerSecond / MOVED_BATCH_BYTES));
    }

    /** Spreads the PUTs and the moved batches evenly over the duration. Returns early if an appender has failed. */
    private void offerLoad(double durationSeconds, long putCount, double duplicateFraction, long movedBatchCount)
            throws InterruptedException {
        long tickCount = RunClock.toNanos(durationSeconds) / RunClock.toNanos(TICK_SECONDS);
        long putIndex = 0;
        long movedBatchIndex = 0;
        for (long tick = 1; tick <= tickCount && results.stream().noneMatch(Future::isDone); tick++) {
            clock.sleepUntil(tickNanos);
            for (; putIndex < putCount * tick / tickCount; putIndex++) {
                if (random.nextDouble() < duplicateFraction) {
                    recordLatency(tickNanos, 0);
                } else {
                    submitPut(tickNanos);
                }
            }
            for (; movedBatchIndex < movedBatchCount * tick / tickCount; movedBatchIndex++) {
                submitCopies(1, new FileAppender.Append(MOVED_BATCH_BYTES, () -> {}));
            }
            tickNanos += RunClock.toNanos(TICK_SECONDS);
        }
    }

    private void submitPut(long startNanos) {
        long size = catalog.getContent(nextBlobId++).size();
        boolean isTimed = OperationKind.classifyPut(size) == OperationKind.PUT;
        AtomicInteger durableCount = new AtomicInteger();
        submitCopies(ReplicaSet.SIZE, new FileAppender.Append(RECORD_HEADER_BYTES + size, () -> {
            if (durableCount.incrementAndGet() == ReplicaSet.WRITE_QUORUM && isTimed) {
                recordLatency(startNanos, clock.readNanos() - startNanos);
            }
        }));
    }

    /** Submits {@code append} to {@code copyCount} distinct appenders, which a partial shuffle chooses. */
    private void submitCopies(int copyCount, FileAppender.Append append) {
        for (int index = 0; index < copyCount; index++) {
            Collections.swap(appenders, index, random.nextInt(index, appenders.size()));
            appenders.get(index).submitAppend(append);
        }
    }

    private synchronized void recordLatency(long startNanos, long latencyNanos) {
        if (startNanos >= 0) {
            seconds.get((int) (startNanos / RunClock.NANOS_PER_SECOND)).recordValue(latencyNanos / 1000);
        }
    }
}
