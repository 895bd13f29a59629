package io.epochstore.store;

import io.epochstore.store.format.Checkpoint.VerificationProgress;
import io.epochstore.store.format.Copy;
import io.epochstore.store.index.BlobIndex;
import io.epochstore.store.index.Partition;
import java.util.BitSet;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * When the copies were last verified or written. Each partition's times are in the checkpoint, together with the damage that its
 * passes have found. A copy without a known time counts as never verified. See {@code journal/verification-age.md}.
 */
final class VerificationHistory {
    private static final long UNKNOWN = 0;
    private static final VerificationProgress NO_PROGRESS = new VerificationProgress(UNKNOWN, UNKNOWN, 0);
    private static final int MAX_SAMPLE_COUNT = 4096;
    private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** While no setting depends on the times, they should not keep an idle disk writing. */
    private static final long UNUSED_SAVE_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final StoreContext context;
    private final BlobIndex index;
    private final VerificationClock clock;

    /** For times of this process, the sequence from which all copies were written later. */
    private final NavigableMap<Long, Long> sequenceLimitsByMillis = new TreeMap<>();

    /** The partitions that had a copy at {@link #lastSampleMillis}. */
    private BitSet occupiedPartitions = new BitSet();

    /** The sum of the clock's backward jumps. Adding it to a time gives one that later jumps leave valid. */
    private long jumpedMillis;

    private long lastSampleMillis;
    private long lastSaveNanos;
    private boolean hasUnsavedProgress;

    VerificationHistory(StoreContext context) {
        this.context = context;
        index = context.index();
        clock = new VerificationClock(context.loop(), jumpMillis -> {
            jumpedMillis += jumpMillis;
            replaceStoredTimes(millis -> millis - jumpMillis);
        });
        lastSaveNanos = context.loop().readNanos();
    }

    /** As {@link BlobStore#setReferenceTime}. */
    void setReferenceTime(long referenceMillis) {
        boolean isFirst = !clock.hasReference();
        clock.setReference(referenceMillis);
        long nowMillis = clock.readLatestMillis();
        // The clock has gone back while the process was stopped, by an unknown amount.
        if (isFirst && hasStoredTimeAfter(nowMillis)) {
            replaceStoredTimes(_ -> UNKNOWN);
        }
    }

    /** Counts the writes from now on as verified. Called at each activation, which may have split the partitions. */
    void restartSampling() {
        occupiedPartitions = listOccupiedPartitions();
        addSample();
    }

    /** Called each second while the store is active. {@code isInUse} tells whether a setting depends on the times. */
    void poll(boolean isInUse) {
        BitSet previous = occupiedPartitions;
        occupiedPartitions = listOccupiedPartitions();
        // All copies of a partition that was empty are newer than the last sample.
        occupiedPartitions.stream()
                .filter(partition -> !previous.get(partition))
                .forEach(partition -> new Pass(partition, lastSampleMillis, 0, 0).recordCompletion());
        addSample();
        if (context.loop().readNanos() - lastSaveNanos
                >= (isInUse ? SAVE_INTERVAL_NANOS : UNUSED_SAVE_INTERVAL_NANOS)) {
            saveProgress();
        }
    }

    /** Has the next checkpoint saved if any progress is new. */
    void saveProgress() {
        lastSaveNanos = context.loop().readNanos();
        if (hasUnsavedProgress) {
            hasUnsavedProgress = false;
            index.raiseVersion();
        }
    }

    /** Whether all copies of {@code partition} were verified or written within {@code maxAgeNanos}. */
    boolean isVerifiedWithin(int partition, long maxAgeNanos) {
        long minMillis = computeMinMillis(maxAgeNanos);
        return getProgress(partition).completedStartMillis() >= minMillis;
    }

    boolean isVerifiedWithin(Copy copy, long maxAgeNanos) {
        Map.Entry<Long, Long> sample = findOldestSample(maxAgeNanos);
        return (sample != null && copy.sequence() >= sample.getValue())
                || isVerifiedWithin(index.getPartitionId(copy.digest()), maxAgeNanos);
    }

    /** Begins a pass that omits the copies which are known to be verified or written within {@code maxAgeNanos}. */
    Pass beginPass(int partition, long maxAgeNanos) {
        long startMillis = readSampleMillis();
        long sequenceLimit = index.getSequenceLimit();
        Map.Entry<Long, Long> sample = findOldestSample(maxAgeNanos);
        if (sample != null) {
            startMillis = Math.min(startMillis, sample.getKey());
            sequenceLimit = sample.getValue();
        }
        long minMillis = computeMinMillis(maxAgeNanos);
        VerificationProgress progress = getProgress(partition);
        if (progress.runningStartMillis() < minMillis) {
            return new Pass(partition, startMillis, 0, sequenceLimit);
        }
        startMillis = Math.min(startMillis, progress.runningStartMillis() + jumpedMillis);
        return new Pass(partition, startMillis, progress.runningPosition(), sequenceLimit);
    }

    /** Continues a pass of an earlier process after {@code position}. If its start is not stored, it records nothing. */
    Pass resumePass(int partition, long position) {
        VerificationProgress progress = getProgress(partition);
        long startMillis = progress.runningPosition() >= position ? progress.runningStartMillis() : UNKNOWN;
        return new Pass(partition, startMillis + jumpedMillis, position, index.getSequenceLimit());
    }

    /** Returns the earliest stored time that is within {@code maxAgeNanos}. It is never {@link #UNKNOWN}. */
    private long computeMinMillis(long maxAgeNanos) {
        return maxAgeNanos <= 0 || !clock.hasReference()
                ? Long.MAX_VALUE
                : Math.max(UNKNOWN + 1, clock.readLatestMillis() - TimeUnit.NANOSECONDS.toMillis(maxAgeNanos));
    }

    private Map.@Nullable Entry<Long, Long> findOldestSample(long maxAgeNanos) {
        long minMillis = computeMinMillis(maxAgeNanos);
        return minMillis == Long.MAX_VALUE ? null : sequenceLimitsByMillis.ceilingEntry(minMillis + jumpedMillis);
    }

    private long readSampleMillis() {
        long nowMillis = clock.readEarliestMillis();
        return nowMillis + jumpedMillis;
    }

    private void addSample() {
        lastSampleMillis = readSampleMillis();
        Map.Entry<Long, Long> last = sequenceLimitsByMillis.lastEntry();
        if (last != null && last.getValue() == index.getSequenceLimit()) {
            sequenceLimitsByMillis.pollLastEntry();
        }
        sequenceLimitsByMillis.put(lastSampleMillis, index.getSequenceLimit());
        if (sequenceLimitsByMillis.size() > MAX_SAMPLE_COUNT) {
            Iterator<Long> samples = sequenceLimitsByMillis.keySet().iterator();
            for (boolean isKept = true; samples.hasNext(); isKept = !isKept) {
                samples.next();
                if (!isKept) {
                    samples.remove();
                }
            }
        }
    }

    private BitSet listOccupiedPartitions() {
        BitSet partitions = new BitSet();
        index.listPartitions()
                .forEach(partition ->
                        partitions.set(partition.getId(), partition.getLog().getBlobCount() > 0));
        return partitions;
    }

    private boolean hasStoredTimeAfter(long millis) {
        return index.listPartitions().stream()
                .map(partition -> getProgress(partition.getId()))
                .anyMatch(
                        progress -> Math.max(progress.completedStartMillis(), progress.runningStartMillis()) > millis);
    }

    private void replaceStoredTimes(LongUnaryOperator replacement) {
        for (Partition partition : index.listPartitions()) {
            VerificationProgress progress = getProgress(partition.getId());
            partition.setVerification(new VerificationProgress(
                    Math.max(UNKNOWN, replacement.applyAsLong(progress.completedStartMillis())),
                    Math.max(UNKNOWN, replacement.applyAsLong(progress.runningStartMillis())),
                    progress.runningPosition()));
        }
        index.raiseVersion();
    }

    private VerificationProgress getProgress(int partitionId) {
        Partition partition = index.findPartition(partitionId);
        return partition == null ? NO_PROGRESS : Objects.requireNonNullElse(partition.findVerification(), NO_PROGRESS);
    }

    /** A verification of one partition's copies, in the order of its log. Each copy belongs to its oldest entry. */
    final class Pass {
        final int partition;

        /** The entries up to this sequence need no verification. */
        final long startPosition;

        /** Nor do the copies from this sequence on, which were written after the pass's time. */
        final long sequenceLimit;

        /** Includes {@link #jumpedMillis}. */
        private final long startMillis;

        private Pass(int partition, long startMillis, long startPosition, long sequenceLimit) {
            this.partition = partition;
            this.startMillis = startMillis;
            this.startPosition = startPosition;
            this.sequenceLimit = sequenceLimit;
        }

        /** Records that the copies of the entries up to {@code position} are intact, or marked as damaged. */
        void recordPosition(long position) {
            VerificationProgress progress = getProgress(partition);
            long millis = startMillis - jumpedMillis;
            if (position >= progress.runningPosition() && millis > progress.completedStartMillis()) {
                setProgress(new VerificationProgress(progress.completedStartMillis(), millis, position));
            }
        }

        void recordCompletion() {
            VerificationProgress progress = getProgress(partition);
            long millis = Math.max(startMillis - jumpedMillis, progress.completedStartMillis());
            setProgress(
                    progress.runningStartMillis() > millis
                            ? new VerificationProgress(
                                    millis, progress.runningStartMillis(), progress.runningPosition())
                            : new VerificationProgress(millis, UNKNOWN, 0));
            if (progress.completedStartMillis() == UNKNOWN) {
                saveProgress();
            }
        }

        private void setProgress(VerificationProgress progress) {
            Partition stored = index.findPartition(partition);
            if (stored != null) {
                stored.setVerification(progress);
                hasUnsavedProgress = true;
            }
        }
    }
}
