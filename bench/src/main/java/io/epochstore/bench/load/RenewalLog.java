package io.epochstore.bench.load;

import io.epochstore.bench.BenchException;
import io.epochstore.bench.RunClock;
import io.epochstore.bench.blob.KnownBlob;
import io.epochstore.bench.check.Verdict;
import io.epochstore.core.Digest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** When each batch of the preload was last renewed. It tells a lost blob from one that the benchmark has let expire. Thread-safe. */
public final class RenewalLog {
    private final LongSupplier clock;
    private final int retentionSeconds;
    private final long preloadStartNanos;

    /** By the first digest of a batch, the start of its last successful renewal. */
    private final Map<Digest, Long> renewalNanos = new ConcurrentHashMap<>();

    /** The longest time without a renewal after which blobs had expired, or 0. */
    private final AtomicLong maxExpiredAgeNanos = new AtomicLong();

    /** Creates the log of a preload that is about to be written. */
    public RenewalLog(LongSupplier clock, int retentionSeconds) {
        this.clock = clock;
        this.retentionSeconds = retentionSeconds;
        preloadStartNanos = clock.getAsLong();
    }

    /** Throws a {@link BenchException} if a late renewal has found blobs missing, since the run's verdict would blame the store. */
    public void checkNoneExpired() {
        if (maxExpiredAgeNanos.get() > 0) {
            throw new BenchException(
                    "the run is invalid: preloaded blobs have expired after %.0f s without a renewal, with retention_s=%d; lower preload_blobs or the load",
                    RunClock.toSeconds(maxExpiredAgeNanos.get()), retentionSeconds);
        }
    }

    /** Whether a batch that has been checked has had no renewal for a retention. */
    public boolean hasOverdueBatch() {
        return renewalNanos.values().stream().anyMatch(nanos -> isOverdue(clock.getAsLong() - nanos));
    }

    /** Returns the recorder of the verdict, which returns false for a wrong answer of the store. */
    Predicate<Verdict> startRenewal(List<KnownBlob> batch) {
        Digest key = batch.getFirst().digest();
        long startNanos = clock.getAsLong();
        long previousNanos = renewalNanos.computeIfAbsent(key, _ -> preloadStartNanos);
        return verdict -> {
            long ageNanos = clock.getAsLong() - previousNanos;
            if (verdict.status() == Verdict.Status.FAILED) {
                return true;
            }
            renewalNanos.merge(key, startNanos, Math::max);
            if (!verdict.isOk() && isOverdue(ageNanos)) {
                maxExpiredAgeNanos.accumulateAndGet(ageNanos, Math::max);
                return true;
            }
            return verdict.isOk();
        };
    }

    private boolean isOverdue(long ageNanos) {
        return ageNanos >= RunClock.toNanos(retentionSeconds);
    }
}
