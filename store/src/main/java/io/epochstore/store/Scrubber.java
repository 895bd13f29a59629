package io.epochstore.store;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.index.Partition;
import io.epochstore.store.index.PartitionLog;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies every copy against its SHA-256 digest, in the order of the digest logs, at a set rate. */
final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

    /** A small blob costs a seek, so it is charged as this many bytes. */
    private static final int MIN_CHARGE_BYTES = 16 << 10;

    private static final long PASS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** The progress through one copy. Used by one task at a time. */
    private static final class Check {
        final Copy copy;
        final MessageDigest hasher = Digest.createHasher();
        int chunkIndex;
        boolean isDone;
        boolean isDamaged;

        Check(Copy copy) {
            this.copy = copy;
        }
    }

    private final StoreContext context;
    private long bytesPerSecond;
    private boolean isRunning;
    private int partition;
    private long lastSequence;

    Scrubber(StoreContext context, int partition) {
        this.context = context;
        this.partition = partition;
    }

    int getPartition() {
        return partition;
    }

    void setRate(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
        if (!isRunning) {
            isRunning = true;
            runStep(List.of());
        }
    }

    /** Verifies about one chunk's worth: the next chunk of an unfinished large blob, or the next few copies. */
    private void runStep(List<Check> unfinishedChecks) {
        if (bytesPerSecond <= 0 || context.tasks().isClosing()) {
            isRunning = false;
            return;
        }
        List<Check> checks = unfinishedChecks.isEmpty() ? takeNextChecks() : unfinishedChecks;
        if (checks.isEmpty()) {
            context.loop().schedule(PASS_INTERVAL_NANOS, () -> runStep(List.of()));
            return;
        }
        long startNanos = context.loop().readNanos();
        context.tasks()
                .submit(
                        context.executors().background(),
                        () -> verifyChunks(checks),
                        verified -> completeStep(verified, startNanos),
                        failure -> {
                            LOG.warn("the scrub skips copies whose file it cannot open: {}", failure.toString());
                            context.loop().schedule(MAX_DELAY_NANOS, () -> runStep(List.of()));
                        });
    }

    private void completeStep(List<Check> checks, long startNanos) {
        checks.stream().filter(check -> check.isDamaged).forEach(check -> context.reportDamage(check.copy));
        long chargedBytes =
                checks.stream().mapToLong(check -> getCharge(check.copy)).sum();
        long durationNanos = TimeUnit.SECONDS.toNanos(chargedBytes) / Math.max(1, bytesPerSecond);
        long delayNanos = Math.clamp(startNanos + durationNanos - context.loop().readNanos(), 0, MAX_DELAY_NANOS);
        List<Check> unfinishedChecks =
                checks.stream().filter(check -> !check.isDone).toList();
        context.loop().schedule(delayNanos, () -> runStep(unfinishedChecks));
    }

    /** Returns nothing at the end of a pass, and then starts the next. */
    private List<Check> takeNextChecks() {
        List<Check> checks = new ArrayList<>();
        long remainingBytes = Math.min(bytesPerSecond, Limits.CHUNK_BYTES);
        for (Partition next = context.index().findPartitionFrom(partition); next != null; ) {
            lastSequence = next.getId() == partition ? lastSequence : 0;
            partition = next.getId();
            PartitionLog log = next.getLog();
            for (int index = log.findIndexAfter(lastSequence); index < log.getLength(); index++) {
                Copy copy = log.findCopyAt(index);
                if (remainingBytes <= 0) {
                    return checks;
                } else if (copy != null) {
                    checks.add(new Check(copy));
                    lastSequence = copy.sequence();
                    remainingBytes -= getCharge(copy);
                }
            }
            next = context.index().findPartitionFrom(partition + 1);
        }
        if (checks.isEmpty()) {
            partition = 0;
            lastSequence = 0;
        }
        return checks;
    }

    private List<Check> verifyChunks(List<Check> checks) throws IOException {
        for (Check check : checks) {
            RecordFormat.Content chunk;
            try (DiskFile file = context.disk().openFile(check.copy.getFileName())) {
                chunk = context.format().readChunk(file, check.copy, check.chunkIndex++);
            } catch (NoSuchFileException e) {
                chunk = null;
            }
            if (chunk == null) {
                check.isDone = true;
                check.isDamaged = true;
                continue;
            }
            check.hasher.update(chunk.bytes());
            check.isDone = check.chunkIndex == RecordFormat.countChunks(check.copy.size());
            check.isDamaged =
                    check.isDone && !Digest.fromBytes(check.hasher.digest()).equals(check.copy.digest());
        }
        return checks;
    }

    private static long getCharge(Copy copy) {
        return Math.clamp(copy.size(), MIN_CHARGE_BYTES, Limits.CHUNK_BYTES);
    }
}
