package io.epochstore.store;

import io.epochstore.core.Limits;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.index.BlobIndex;
import io.epochstore.store.index.CopyState;
import io.epochstore.store.index.Partition;
import io.epochstore.store.index.PartitionLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Verifies every copy, in the order of the digest logs, at a set rate. It sets and clears damage, and records its passes. */
final class Scrubber {
    private static final long PASS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A pass takes this part of the maximum age, which leaves the rest for downtime and growth. */
    private static final double PASS_SHARE_OF_MAX_AGE = 0.5;

    /** The copies of {@code partition} up to {@code sequence} are verified in this pass, as are the partitions before it. */
    record Position(int partition, long sequence) {
        static final Position START = new Position(0, 0);
    }

    private final StoreContext context;
    private final BlobVerifier verifier;
    private final ReadWatchdog watchdog;
    private final VerificationHistory history;

    /** What the present step has read in part, or must read again. */
    private List<Verification> unfinished = List.of();

    /** The passes that end with the present step. */
    private final List<VerificationHistory.Pass> endingPasses = new ArrayList<>();

    /** The pass through {@link #partition}, once it has begun. */
    private VerificationHistory.@Nullable Pass pass;

    private long minBytesPerSecond;
    private long maxBytesPerSecond;
    private long maxAgeNanos;
    private long bytesPerSecond;
    private boolean isRunning;
    private int partition;
    private long lastSequence;
    private boolean isBetweenPasses;
    private long verifiedBytes;
    private Position position;
    private Position savedPosition;
    private long lastSaveNanos;

    /** The index's sequence limit when this pass began, or 0 if an earlier process began it. */
    private long passSequenceLimit;

    /** An earlier pass has hashed the copies below this sequence. Until then, a tag may be that of content that was wrong in memory. */
    private long hashedSequenceLimit;

    Scrubber(
            StoreContext context,
            BlobVerifier verifier,
            VerificationHistory history,
            ReadWatchdog watchdog,
            Position position) {
        this.watchdog = watchdog;
        this.history = history;
        this.context = context;
        this.verifier = verifier;
        this.position = position;
        savedPosition = position;
        partition = position.partition();
        lastSequence = position.sequence();
    }

    Position getPosition() {
        return position;
    }

    /** Has the next checkpoint saved if the position has changed. A store without writes would save none. */
    void savePosition() {
        lastSaveNanos = context.loop().readNanos();
        if (!position.equals(savedPosition)) {
            savedPosition = position;
            context.index().raiseVersion();
        }
    }

    StoreActivity.Scrub computeProgress() {
        long passBytes = 0;
        long totalBytes = 0;
        for (Partition next = context.index().findPartitionFrom(0);
                next != null;
                next = context.index().findPartitionFrom(next.getId() + 1)) {
            PartitionLog log = next.getLog();
            totalBytes += log.getByteCount();
            if (isBetweenPasses || next.getId() < partition) {
                passBytes += log.getByteCount();
            } else if (next.getId() == partition && log.getLength() > 0) {
                passBytes += (long) ((double) log.getByteCount() * log.findIndexAfter(lastSequence) / log.getLength());
            }
        }
        return new StoreActivity.Scrub(verifiedBytes, passBytes, totalBytes);
    }

    /** As {@link BlobStore#setScrubMaxAge}. */
    void setMaxAge(long newMaxAgeNanos, long newMaxBytesPerSecond) {
        maxAgeNanos = newMaxAgeNanos;
        maxBytesPerSecond = newMaxBytesPerSecond;
    }

    boolean hasMaxAge() {
        return maxAgeNanos > 0;
    }

    /** Adapts the rate to the stored data and the maximum age. */
    void updateRate() {
        bytesPerSecond = minBytesPerSecond;
        if (hasMaxAge() && minBytesPerSecond > 0) {
            BlobIndex.Totals totals = context.index().computeTotals();
            long chargedBytes = totals.byteCount() + totals.blobCount() * Verification.MIN_CHARGE_BYTES;
            long neededRate = (long) ((double) chargedBytes / (PASS_SHARE_OF_MAX_AGE * (double) maxAgeNanos / 1e9));
            bytesPerSecond = Math.max(minBytesPerSecond, Math.min(neededRate, maxBytesPerSecond));
        }
    }

    void setRate(long newBytesPerSecond) {
        minBytesPerSecond = newBytesPerSecond;
        updateRate();
        if (!isRunning) {
            isRunning = true;
            lastSaveNanos = context.loop().readNanos();
            if (partition == 0 && lastSequence == 0) {
                passSequenceLimit = context.index().getSequenceLimit();
            }
            runStep();
        }
    }

    /** Verifies about one chunk's worth: the next chunk of an unfinished large blob, or the next few copies. */
    private void runStep() {
        if (bytesPerSecond <= 0 || context.tasks().isClosing()) {
            isRunning = false;
            return;
        }
        List<Verification> verifications = unfinished.isEmpty() ? beginNextVerifications() : unfinished;
        isBetweenPasses = verifications.isEmpty();
        if (isBetweenPasses) {
            position = Position.START;
            recordProgress();
            context.loop().schedule(PASS_INTERVAL_NANOS, this::runStep);
            return;
        }
        long startNanos = context.loop().readNanos();
        Object watchdogKey = watchdog.recordVerification(verifications.getFirst().copy);
        context.tasks()
                .submit(
                        context.executors().background(),
                        () -> Verification.verifyNextChunks(
                                context.disk(), verifications, Verification.BULK_QUEUE_DEPTH),
                        verified -> {
                            watchdog.recordCompletion(watchdogKey);
                            completeStep(verified, startNanos);
                        });
    }

    private void completeStep(List<Verification> verifications, long startNanos) {
        unfinished = verifications.stream()
                .map(this::findContinuation)
                .filter(Objects::nonNull)
                .toList();
        verifiedBytes += verifications.stream()
                .mapToLong(verification ->
                        verification.copy.size() / Math.max(1, RecordFormat.countChunks(verification.copy.size())))
                .sum();
        long chargedBytes = verifications.stream()
                .mapToLong(verification -> Verification.getChargeBytes(verification.copy))
                .sum();
        long durationNanos = TimeUnit.SECONDS.toNanos(chargedBytes) / Math.max(1, bytesPerSecond);
        long delayNanos = Math.clamp(startNanos + durationNanos - context.loop().readNanos(), 0, MAX_DELAY_NANOS);
        if (unfinished.isEmpty()) {
            position = new Position(partition, lastSequence);
            recordProgress();
        }
        if (context.loop().readNanos() - lastSaveNanos >= SAVE_INTERVAL_NANOS) {
            savePosition();
        }
        context.loop().schedule(delayNanos, this::runStep);
    }

    /** Applies the result of {@code verification} if it has one. Returns what remains to be read of its blob, or null. */
    private @Nullable Verification findContinuation(Verification verification) {
        if (!verification.isDone()) {
            return verification;
        }
        CopyState state = verifier.applyResult(verification);
        // The copy has moved, or its file could not be opened.
        Copy copy = state == null || state == CopyState.PENDING
                ? context.index().findCopy(verification.copy.digest())
                : null;
        return copy == null ? null : createVerification(copy);
    }

    private Verification createVerification(Copy copy) {
        return new Verification(context, copy, copy.sequence() < hashedSequenceLimit);
    }

    private void recordProgress() {
        if (pass != null) {
            pass.recordPosition(lastSequence);
        }
        endingPasses.forEach(VerificationHistory.Pass::recordCompletion);
        endingPasses.clear();
    }

    /** Returns nothing at the end of a pass, and then starts the next. */
    private List<Verification> beginNextVerifications() {
        List<Verification> verifications = new ArrayList<>();
        long remainingBytes = Math.min(bytesPerSecond, Limits.CHUNK_BYTES);
        for (Partition next = context.index().findPartitionFrom(partition); next != null; ) {
            lastSequence = next.getId() == partition ? lastSequence : 0;
            partition = next.getId();
            if (pass == null || pass.partition != partition) {
                pass = lastSequence == 0
                        ? history.beginPass(partition, 0)
                        : history.resumePass(partition, lastSequence);
            }
            PartitionLog log = next.getLog();
            for (int index = log.findIndexAfter(lastSequence); index < log.getLength(); index++) {
                Copy copy = log.findCopyAt(index);
                if (remainingBytes <= 0) {
                    return verifications;
                } else if (copy != null) {
                    verifications.add(createVerification(copy));
                    lastSequence = log.getSequence(index);
                    remainingBytes -= Verification.getChargeBytes(copy);
                }
            }
            endingPasses.add(pass);
            next = context.index().findPartitionFrom(partition + 1);
        }
        if (verifications.isEmpty()) {
            pass = null;
            partition = 0;
            lastSequence = 0;
            hashedSequenceLimit = passSequenceLimit;
            passSequenceLimit = context.index().getSequenceLimit();
        }
        return verifications;
    }
}
