package io.epochstore.client.mirror;

import io.epochstore.client.BlobNotFoundException;
import io.epochstore.client.ListResult;
import io.epochstore.client.OperationFailedException;
import io.epochstore.client.tree.TaskGroup;
import io.epochstore.client.tree.TreeClient;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.ListedBlob;
import io.epochstore.core.message.ErrorCode;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One run that copies the blobs that a target lacks, in bounded memory. It keeps no state of its own: the target shows what is done, so
 * a repeat resumes. It deletes nothing, and goes on after a blob that it cannot copy.
 */
public final class Mirror {
    private static final int MAX_CONCURRENT_COPIES = 128;
    private static final int BATCH_BLOB_COUNT = 2048;
    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** This many unavailable blobs in a row mean an outage, which ends the run. */
    private static final int MAX_CONSECUTIVE_FAILURES = 64;

    private static final int SLOT_COUNT = TreeClient.DEFAULT_LARGE_UPLOAD_COUNT;

    /** The slots bound the spool to 4 GiB, or one blob. */
    private static final long SPOOL_BYTES_PER_SLOT = 256 << 20;

    private static final Set<ErrorCode> TRANSIENT_CODES = Set.of(
            ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED, ErrorCode.NO_QUORUM, ErrorCode.TIMEOUT, ErrorCode.EXPIRED);

    /** Receives the events of a run, on any thread but one at a time. */
    public interface Listener {
        void reportProgress(MirrorProgress progress);

        /** The target lacks {@code blob} for {@code cause}. It is no failure if the blob has ended or is purged. */
        default void reportOmission(ListedBlob blob, boolean isFailure, String cause) {}
    }

    private interface Request<T> {
        T send() throws IOException;
    }

    private record Batch(List<ListedBlob> blobs, List<ListedBlob> missingBlobs) {}

    /** The source's copy of one blob cannot be read. */
    private static final class UnreadableBlobException extends IOException {
        private static final long serialVersionUID = 1;

        UnreadableBlobException(IOException cause) {
            super(cause);
        }
    }

    private final BlobCollection source;
    private final BlobCollection target;
    private final boolean shouldVerify;
    private final boolean isRateLimited;
    private final RateLimiter downloadLimiter;
    private final RateLimiter uploadLimiter;
    private final MirrorTracker tracker;
    private final Semaphore largeBlobSlots = new Semaphore(SLOT_COUNT);
    private final AtomicInteger consecutiveFailureCount = new AtomicInteger();

    /**
     * Creates a run. At least one of {@code source} and {@code target} is a namespace.
     *
     * @param shouldVerify whether to read the blobs that the target has, and to copy the damaged ones again
     * @param bytesPerSecond limits the content that is downloaded, and that which is uploaded; 0 for no limit
     */
    public Mirror(
            BlobCollection source,
            BlobCollection target,
            boolean shouldVerify,
            long bytesPerSecond,
            Listener listener) {
        if (source instanceof BlobDirectory && target instanceof BlobDirectory) {
            throw new IllegalArgumentException("the source or the target must be a namespace");
        }
        this.source = source;
        this.target = target;
        this.shouldVerify = shouldVerify;
        isRateLimited = bytesPerSecond > 0;
        downloadLimiter = new RateLimiter(bytesPerSecond);
        uploadLimiter = new RateLimiter(bytesPerSecond);
        tracker = new MirrorTracker(listener);
    }

    /** Returns once the copies are durable. Throws as the client does if a listing fails, or the target refuses all writes. */
    public MirrorProgress copyBlobs() throws IOException {
        try (TaskGroup copies = new TaskGroup(MAX_CONCURRENT_COPIES);
                TaskGroup listing = new TaskGroup(1)) {
            if (target instanceof BlobNamespace) {
                // An empty source must not hide a wrong namespace or token.
                retryRequest(() -> target.findMissing(List.of(new ListedBlob(Digest.EMPTY_BLOB, 0)), false));
            }
            AtomicReference<ListResult.Page> nextPage = new AtomicReference<>(listPage(null));
            // It would report a complete backup.
            if (source instanceof BlobNamespace first
                    && target instanceof BlobNamespace second
                    && first.isSameAs(second)) {
                throw new IllegalArgumentException(
                        "the source and the target are the same namespace of one cluster; check the target's address");
            }
            Digest afterDigest;
            do {
                ListResult.Page page = Objects.requireNonNull(nextPage.get());
                afterDigest = page.nextAfterDigest();
                if (afterDigest != null) {
                    listing.submitTask(() -> nextPage.set(listPage(page.nextAfterDigest())));
                }
                submitPage(page.blobs(), copies);
                listing.awaitTasks();
            } while (afterDigest != null);
            copies.awaitTasks();
        }
        if (target instanceof BlobDirectory directory) {
            directory.syncNames();
        }
        return tracker.finishRun();
    }

    private ListResult.Page listPage(@Nullable Digest afterDigest) throws IOException {
        return retryRequest(() -> source.listBlobs(afterDigest));
    }

    /** Checks each batch while the previous one is copied. */
    private void submitPage(List<ListedBlob> blobs, TaskGroup copies) throws IOException {
        AtomicReference<Batch> checkedBatch = new AtomicReference<>();
        try (TaskGroup checks = new TaskGroup(1)) {
            for (int index = 0; index < blobs.size(); index += BATCH_BLOB_COUNT) {
                List<ListedBlob> nextBlobs = blobs.subList(index, Math.min(index + BATCH_BLOB_COUNT, blobs.size()));
                Batch batch = checkedBatch.get();
                checks.submitTask(() -> checkedBatch.set(
                        new Batch(nextBlobs, retryRequest(() -> target.findMissing(nextBlobs, shouldVerify)))));
                if (batch != null) {
                    submitBatch(batch, copies);
                }
                checks.awaitTasks();
            }
        }
        Batch lastBatch = checkedBatch.get();
        if (lastBatch != null) {
            submitBatch(lastBatch, copies);
        }
    }

    private void submitBatch(Batch batch, TaskGroup copies) throws IOException {
        tracker.addBatch(batch.blobs(), batch.missingBlobs().size());
        // In the order of their digests, concurrent copies would share one partition's nodes and one directory's lock.
        List<ListedBlob> shuffledBlobs = new ArrayList<>(batch.missingBlobs());
        Collections.shuffle(shuffledBlobs);
        for (int index = 0; index < shuffledBlobs.size(); index++) {
            ListedBlob blob = shuffledBlobs.get(index);
            // A small blob waits here, where no timeout runs, and a large one before each chunk.
            if (!isLarge(blob)) {
                TaskGroup.sleepNanos(
                        Math.max(downloadLimiter.reserveBytes(blob.size()), uploadLimiter.reserveBytes(blob.size())));
            }
            int slotCount = countSlots(blob);
            largeBlobSlots.acquireUninterruptibly(slotCount);
            tracker.advanceTo(batch.missingBlobs().get(index).digest());
            copies.submitTask(() -> {
                try {
                    copyBlob(blob);
                } finally {
                    largeBlobSlots.release(slotCount);
                }
            });
        }
        tracker.advanceTo(batch.blobs().getLast().digest());
    }

    /** Under a rate limit only two large blobs move at once, so that no chunk waits long for its turn. */
    private int countSlots(ListedBlob blob) {
        if (!isLarge(blob)) {
            return 0;
        }
        int minCount = isRateLimited ? SLOT_COUNT / 2 : target instanceof BlobNamespace ? 1 : 0;
        boolean isSpooled = source instanceof BlobNamespace && target instanceof BlobNamespace;
        return Math.clamp(isSpooled ? Math.ceilDiv(blob.size(), SPOOL_BYTES_PER_SLOT) : 0, minCount, SLOT_COUNT);
    }

    private void copyBlob(ListedBlob blob) throws IOException {
        AtomicLong countedBytes = new AtomicLong();
        try {
            retryRequest(() -> {
                tracker.addBytes(-countedBytes.getAndSet(0));
                transferContent(blob, countedBytes);
                return blob;
            });
            consecutiveFailureCount.set(0);
            tracker.addCopy(blob.size() - countedBytes.get());
        } catch (BlobNotFoundException e) {
            tracker.addOmission(blob, countedBytes.get(), false, "the source no longer has it");
        } catch (UnreadableBlobException e) {
            tracker.addOmission(blob, countedBytes.get(), true, "cannot read it: " + e.getCause());
        } catch (OperationFailedException e) {
            String cause = switch (e.getCode()) {
                case PURGED -> "the target has purged it";
                case DIGEST_MISMATCH, DAMAGED_COPY, TOO_LARGE -> "the source's copy is damaged: " + e.getMessage();
                default -> {
                    if (!TRANSIENT_CODES.contains(e.getCode())
                            || consecutiveFailureCount.incrementAndGet() >= MAX_CONSECUTIVE_FAILURES) {
                        throw e;
                    }
                    yield String.valueOf(e.getMessage());
                }
            };
            tracker.addOmission(blob, countedBytes.get(), e.getCode() != ErrorCode.PURGED, cause);
        }
    }

    private void transferContent(ListedBlob blob, AtomicLong countedBytes) throws IOException {
        switch (target) {
            case BlobDirectory directory -> {
                Path path = directory.getBlobPath(blob.digest());
                directory.writeBlob(
                        blob.digest(),
                        channel -> ((BlobNamespace) source).downloadBlob(blob, channel, path, byteCount -> {
                            if (isLarge(blob)) {
                                countBytes(byteCount, countedBytes);
                                paceDownload(byteCount);
                            }
                        }));
            }
            case BlobNamespace namespace
            when isLarge(blob) -> {
                FileChannel channel = readSource(() -> source.openFile(blob, this::paceDownload));
                namespace.uploadFile(blob, channel, byteCount -> {
                    countBytes(byteCount, countedBytes);
                    return uploadLimiter.reserveBytes(byteCount);
                });
            }
            case BlobNamespace namespace ->
                namespace.uploadBytes(blob.digest(), readSource(() -> source.readBytes(blob)));
        }
    }

    /** An error of a directory's file concerns one blob, and an error of the spool all. */
    private <T> T readSource(Request<T> read) throws IOException {
        try {
            return read.send();
        } catch (IOException e) {
            throw source instanceof BlobDirectory ? new UnreadableBlobException(e) : e;
        }
    }

    private void countBytes(long byteCount, AtomicLong countedBytes) {
        countedBytes.addAndGet(byteCount);
        tracker.addBytes(byteCount);
    }

    private void paceDownload(long byteCount) {
        LockSupport.parkNanos(downloadLimiter.reserveBytes(byteCount));
    }

    private <T> T retryRequest(Request<T> request) throws IOException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return request.send();
            } catch (OperationFailedException e) {
                if (attemptCount == MAX_ATTEMPT_COUNT
                        || consecutiveFailureCount.get() >= MAX_CONSECUTIVE_FAILURES
                        || !TRANSIENT_CODES.contains(e.getCode())) {
                    throw e;
                }
                TaskGroup.sleepNanos(RETRY_DELAY_NANOS);
            }
        }
    }

    private static boolean isLarge(ListedBlob blob) {
        return blob.size() > Limits.CHUNK_BYTES;
    }
}
