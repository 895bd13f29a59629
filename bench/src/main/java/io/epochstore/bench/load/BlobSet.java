package io.epochstore.bench.load;

import io.epochstore.bench.BenchException;
import io.epochstore.bench.RunClock;
import io.epochstore.bench.blob.BlobCatalog;
import io.epochstore.bench.blob.BlobLog;
import io.epochstore.bench.blob.KnownBlob;
import io.epochstore.bench.blob.Preload;
import io.epochstore.bench.check.CheckedClient;
import io.epochstore.bench.check.CopyCounter;
import io.epochstore.bench.check.ProblemLog;
import io.epochstore.bench.check.Verdict;
import io.epochstore.bench.driver.HttpDriver;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.Namespace;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The blobs for which one generator is responsible: its share of the preload, and what its instances wrote. */
public final class BlobSet {
    private static final int MAX_ATTEMPTS = 3;
    private static final int MAX_CONCURRENCY = 2048;

    /** Of all generators together. */
    private static final int MAX_CLUSTER_CONCURRENCY = 8192;

    private static final long TARGET_IN_FLIGHT_BYTES = 64 << 20;
    private static final int CHECK_BATCH_SIZE = 256;

    /** A renewal waits for an fsync and for the ledger's majority. */
    private static final int CHECK_CONCURRENCY = 16;

    private static final int MAX_RETRIED_FAILURES = 5000;

    private final List<ClientInstance> instances;
    private final BlobCatalog catalog;
    private final Preload preload;
    private final Share share;
    private final int concurrency;
    private final AtomicLong badCheckCount = new AtomicLong();

    /** The blobs of the load that were acknowledged earlier may have expired, and are no part of the set. */
    private long firstAckNanos = Long.MIN_VALUE;

    private long namespaceId = Namespace.DEFAULT_ID;

    public BlobSet(LoadContext context) {
        this.instances = context.instances();
        this.catalog = context.catalog();
        this.preload = context.preload();
        this.share = context.share();
        int maxConcurrency = Math.min(MAX_CONCURRENCY, MAX_CLUSTER_CONCURRENCY / share.count());
        double totalConcurrency = Math.min(maxConcurrency, TARGET_IN_FLIGHT_BYTES / catalog.estimateMeanSize());
        this.concurrency = Math.max(1, (int) totalConcurrency / instances.size());
    }

    /** Writes this generator's share of the preload, or throws a {@link BenchException}. */
    public void writePreload() {
        AtomicReference<@Nullable Verdict> failure = new AtomicReference<>();
        ClosedLoop.runInParallel(instances.size(), index -> {
            CheckedClient client = instances.get(index).createCheckedClient(catalog);
            Iterator<KnownBlob> blobs =
                    streamPreload(index).takeWhile(_ -> failure.get() == null).iterator();
            return ClosedLoop.startTasks(
                    instances.get(index).loop(),
                    blobs,
                    concurrency,
                    instances.get(index).driver() instanceof HttpDriver,
                    (blob, onDone) -> runWithRetries(
                            MAX_ATTEMPTS,
                            handler -> client.putBlob(blob, client.getContent(blob), handler),
                            verdict -> {
                                if (!verdict.isOk()) {
                                    failure.set(verdict);
                                }
                                onDone.run();
                            }));
        });
        Verdict verdict = failure.get();
        if (verdict != null) {
            throw new BenchException("a preload write failed %d times: %s", MAX_ATTEMPTS, verdict.describeProblem());
        }
    }

    /** Limits the set to the preload and the blobs acknowledged since {@code newFirstAckNanos}, all in that namespace. */
    public void selectRetainedBlobs(long newNamespaceId, long newFirstAckNanos) {
        namespaceId = newNamespaceId;
        firstAckNanos = newFirstAckNanos;
    }

    /** Renews this generator's share of the preload. A check that fails is left to the next call. */
    public void renewPreload(RenewalLog renewals, ProblemLog problems) {
        checkExistence(this::streamPreload, "renewal", renewals::startRenewal, problems);
    }

    /** Requires the blobs that were acknowledged before {@code endNanos} to be missing, and returns their number. */
    public long checkExpiry(long endNanos, ProblemLog problems) {
        IntFunction<Stream<KnownBlob>> expired =
                index -> streamLog(instances.get(index).acknowledgedBlobs())
                        .takeWhile(blob -> blob.ackNanos() < endNanos)
                        .map(blob -> new KnownBlob(blob.digest(), -1, blob.ackNanos()));
        checkExistence(expired, "expiry", _ -> Verdict::isOk, problems);
        return IntStream.range(0, instances.size())
                .mapToLong(index -> expired.apply(index).count())
                .sum();
    }

    /** Returns the number of checks in which {@link #renewPreload} or {@link #checkExpiry} has found a problem. */
    public long getBadCheckCount() {
        return badCheckCount.get();
    }

    public long countBlobs() {
        return IntStream.range(0, instances.size())
                .mapToLong(index -> streamBlobs(index).count())
                .sum();
    }

    /** Sums the sizes of the blobs whose digests match {@code filter}. */
    public long sumBytes(Predicate<Digest> filter) {
        return IntStream.range(0, instances.size())
                .boxed()
                .flatMap(this::streamBlobs)
                .filter(blob -> filter.test(blob.digest()))
                .mapToLong(blob -> catalog.getContent(blob.blobId()).size())
                .sum();
    }

    /** Reads every blob, and returns the number that did not come back intact. */
    public long countLostBlobs(ProblemLog problems) {
        return countLostBlobs(problems, Long.MAX_VALUE);
    }

    /** As the other method, for the first {@code maxCountPerInstance} blobs of each instance. */
    public long countLostBlobs(ProblemLog problems, long maxCountPerInstance) {
        AtomicLong lostCount = new AtomicLong();
        ClosedLoop.runInParallel(instances.size(), index -> {
            CheckedClient client = instances.get(index).createCheckedClient(catalog);
            return ClosedLoop.startTasks(
                    instances.get(index).loop(),
                    streamBlobs(index).limit(maxCountPerInstance).iterator(),
                    concurrency,
                    instances.get(index).driver() instanceof HttpDriver,
                    (blob, onDone) -> {
                        // On a dead cluster each read would take its whole timeout, and the result is already decided.
                        if (lostCount.get() > MAX_RETRIED_FAILURES) {
                            problems.addProblems(
                                    "read_back skipped", 1, () -> "read_back skipped after too many lost blobs");
                            onDone.run();
                            return;
                        }
                        runWithRetries(
                                MAX_ATTEMPTS,
                                handler -> client.getBlob(blob, client.getContent(blob), handler),
                                verdict -> {
                                    if (!verdict.isOk()) {
                                        lostCount.incrementAndGet();
                                        problems.addProblems(
                                                "read_back " + verdict.reason(),
                                                1,
                                                () -> "read_back " + verdict.describeProblem());
                                    }
                                    onDone.run();
                                });
                    });
        });
        return lostCount.get();
    }

    /**
     * The outcome of {@link #waitForCopies}.
     *
     * @param underReplicatedCount the blobs that were not seen with 3 copies in time
     * @param reachedNanos when the last blob was seen with 3 copies, or when the wait ended
     */
    public record CopyAudit(long underReplicatedCount, long reachedNanos) {}

    /** Asks the nodes for the copies of all blobs, and again for those with fewer than 3, until {@code deadlineNanos}. */
    public CopyAudit waitForCopies(
            Supplier<ClusterMap> latestMap, RunClock clock, long deadlineNanos, ProblemLog problems)
            throws InterruptedException {
        // The first pass may be long, and is not charged to the store unless it finds a missing copy.
        long reachedNanos = clock.readNanos();
        List<BlobLog> remaining = findUnderReplicated(latestMap.get(), this::streamBlobs);
        while (sumSizes(remaining) > 0 && clock.readNanos() < deadlineNanos) {
            Thread.sleep(100);
            List<BlobLog> previous = remaining;
            remaining = findUnderReplicated(latestMap.get(), index -> streamLog(previous.get(index)));
            reachedNanos = clock.readNanos();
        }
        long count = sumSizes(remaining);
        remaining.stream()
                .flatMap(BlobSet::streamLog)
                .findFirst()
                .ifPresent(blob -> problems.addProblems(
                        "under_replicated", count, () -> "blob %s has fewer than 3 copies".formatted(blob.digest())));
        return new CopyAudit(count, reachedNanos);
    }

    private List<BlobLog> findUnderReplicated(ClusterMap map, IntFunction<Stream<KnownBlob>> blobsOfInstance) {
        List<BlobLog> results = instances.stream().map(_ -> new BlobLog()).toList();
        ClosedLoop.runInParallel(instances.size(), index -> {
            CopyCounter counter = new CopyCounter(instances.get(index).transport(), map, namespaceId);
            Iterator<List<KnownBlob>> batches = blobsOfInstance
                    .apply(index)
                    .gather(Gatherers.windowFixed(Limits.MAX_MESSAGE_DIGESTS))
                    .iterator();
            return ClosedLoop.startTasks(
                    instances.get(index).loop(),
                    batches,
                    2,
                    (batch, onDone) -> counter.findUnderReplicated(batch, blobs -> {
                        blobs.forEach(results.get(index)::appendBlob);
                        onDone.run();
                    }));
        });
        return results;
    }

    /** {@code startCheck} is called before each batch, and returns the test of its verdict. */
    private void checkExistence(
            IntFunction<Stream<KnownBlob>> blobsOfInstance,
            String step,
            Function<List<KnownBlob>, Predicate<Verdict>> startCheck,
            ProblemLog problems) {
        ClosedLoop.runInParallel(instances.size(), index -> {
            CheckedClient client = instances.get(index).createCheckedClient(catalog);
            return ClosedLoop.startTasks(
                    instances.get(index).loop(),
                    blobsOfInstance
                            .apply(index)
                            .gather(Gatherers.windowFixed(CHECK_BATCH_SIZE))
                            .iterator(),
                    CHECK_CONCURRENCY,
                    (batch, onDone) -> {
                        Predicate<Verdict> isAccepted = startCheck.apply(batch);
                        runWithRetries(MAX_ATTEMPTS, handler -> client.findMissing(batch, handler), verdict -> {
                            if (!isAccepted.test(verdict)) {
                                badCheckCount.incrementAndGet();
                                problems.addProblems(
                                        step + " " + verdict.reason(), 1, () -> step + " " + verdict.describeProblem());
                            }
                            onDone.run();
                        });
                    });
        });
    }

    private static void runWithRetries(
            int attemptCount, Consumer<Consumer<Verdict>> operation, Consumer<Verdict> handler) {
        operation.accept(verdict -> {
            if (verdict.status() == Verdict.Status.FAILED && attemptCount > 1) {
                runWithRetries(attemptCount - 1, operation, handler);
            } else {
                handler.accept(verdict);
            }
        });
    }

    private Stream<KnownBlob> streamPreload(int index) {
        return preload.streamShare(share.index() + share.count() * index, share.count() * instances.size());
    }

    private Stream<KnownBlob> streamBlobs(int index) {
        return Stream.concat(
                streamPreload(index),
                streamLog(instances.get(index).acknowledgedBlobs()).dropWhile(blob -> blob.ackNanos() < firstAckNanos));
    }

    private static Stream<KnownBlob> streamLog(BlobLog log) {
        return IntStream.range(0, log.getSize()).mapToObj(log::getBlob);
    }

    private static long sumSizes(List<BlobLog> logs) {
        return logs.stream().mapToLong(BlobLog::getSize).sum();
    }
}
