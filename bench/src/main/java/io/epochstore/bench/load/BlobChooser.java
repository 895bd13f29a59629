package io.epochstore.bench.load;

import io.epochstore.bench.RunClock;
import io.epochstore.bench.blob.BlobLog;
import io.epochstore.bench.blob.KnownBlob;
import io.epochstore.bench.blob.Preload;
import io.epochstore.bench.workload.Phase;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/**
 * Chooses the blobs that one client instance reads or writes again in one phase. A category that has no blob yet falls
 * back to the preload, then to any acknowledged blob, and last to an absent one. Confined to the instance's loop.
 */
public final class BlobChooser {
    private static final long RECENT_NANOS = 10 * RunClock.NANOS_PER_SECOND;
    private static final long REFRESH_NANOS = RunClock.NANOS_PER_SECOND / 20;

    private final Phase.ReadChoice choice;
    private final Preload preload;
    private final List<BlobLog> logs;
    private final int ownLogIndex;
    private final RandomGenerator random;
    private final DiscreteSampler zipfRanks;
    private final int[] firstRecentIndexes;
    private long nextRefreshNanos = Long.MIN_VALUE;

    /** Takes the logs of all instances in this process, of which the one at {@code ownLogIndex} is the chooser's. */
    public BlobChooser(
            Phase.ReadChoice choice, Preload preload, List<BlobLog> logs, int ownLogIndex, RandomGenerator random) {
        this.choice = choice;
        this.preload = preload;
        this.logs = logs;
        this.ownLogIndex = ownLogIndex;
        this.random = random;
        this.zipfRanks = RejectionInversionZipfSampler.of(
                random::nextLong, Math.max(1, preload.getZipfBlobCount()), choice.zipfExponent());
        this.firstRecentIndexes = new int[logs.size()];
    }

    public KnownBlob chooseReadBlob(long nowNanos) {
        double value = random.nextDouble();
        double threshold = choice.absentFraction();
        if (value < threshold) {
            return KnownBlob.createAbsent(random);
        }
        threshold += choice.hotFraction();
        if (value < threshold) {
            return preload.getHotBlob(random.nextInt(choice.hotBlobCount()));
        }
        threshold += choice.readAfterWriteFraction();
        if (value < threshold) {
            return chooseLatestOfOtherInstance();
        }
        return value < threshold + choice.recentFraction() ? chooseRecentBlob(nowNanos) : chooseByZipf();
    }

    /** Returns a uniformly chosen acknowledged blob, or an absent one if there is none. */
    public KnownBlob chooseAcknowledgedBlob() {
        BlobLog log = logs.get(random.nextInt(logs.size()));
        int logSize = log.getSize();
        long totalCount = preload.getZipfBlobCount() + (long) logSize * logs.size();
        if (totalCount == 0) {
            return KnownBlob.createAbsent(random);
        }
        long index = random.nextLong(totalCount);
        return index < preload.getZipfBlobCount()
                ? preload.getBlobByRank((int) index)
                : log.getBlob(random.nextInt(logSize));
    }

    private KnownBlob chooseLatestOfOtherInstance() {
        int distance = logs.size() == 1 ? 0 : random.nextInt(1, logs.size());
        BlobLog log = logs.get((ownLogIndex + distance) % logs.size());
        int size = log.getSize();
        return size > 0 ? log.getBlob(size - 1) : chooseByZipf();
    }

    private KnownBlob chooseRecentBlob(long nowNanos) {
        if (nowNanos >= nextRefreshNanos) {
            nextRefreshNanos = nowNanos + REFRESH_NANOS;
            Arrays.setAll(firstRecentIndexes, index -> logs.get(index).findFirstSince(nextRefreshNanos - RECENT_NANOS));
        }
        int logIndex = random.nextInt(logs.size());
        int size = logs.get(logIndex).getSize();
        int first = firstRecentIndexes[logIndex];
        return first < size ? logs.get(logIndex).getBlob(random.nextInt(first, size)) : chooseByZipf();
    }

    private KnownBlob chooseByZipf() {
        return preload.getZipfBlobCount() > 0
                ? preload.getBlobByRank(zipfRanks.sample() - 1)
                : chooseAcknowledgedBlob();
    }
}
