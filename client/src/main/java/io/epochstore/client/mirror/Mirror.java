package io.epochstore.client.mirror;

import io.epochstore.client.BlobNotFoundException;
import io.epochstore.client.OperationFailedException;
import io.epochstore.client.tree.GenerationTracker;
import io.epochstore.client.tree.InvalidTreeException;
import io.epochstore.client.tree.RetryPolicy;
import io.epochstore.client.tree.TaskGroup;
import io.epochstore.client.tree.TreeClient;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.ListedBlob;
import io.epochstore.core.message.ErrorCode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * One run that copies the blobs that a target lacks, in bounded memory. The target shows what is done, so a repeat resumes.
 * It deletes nothing, and goes on after a blob that it cannot copy or a range that it cannot list. {@link RetryPolicy} paces it.
 */
public final class Mirror {
    private static final int MAX_CONCURRENT_COPIES = 128;
    private static final int BATCH_BLOB_COUNT = 2048;
    private static final int MAX_CONCURRENT_PURGE_CHECKS = 32;
    private static final int SLOT_COUNT = TreeClient.DEFAULT_LARGE_UPLOAD_COUNT;

    /** The slots bound the spool to 4 GiB, or one blob. */
    private static final long SPOOL_BYTES_PER_SLOT = 256 << 20;

    /** Receives the events of a run, on any thread but one at a time. */
    public interface Listener {
        void reportProgress(MirrorProgress progress);

        /** The target lacks {@code blob} for {@code cause}. It is no failure if the blob has ended or is purged. */
        default void reportOmission(ListedBlob blob, boolean isFailure, String cause) {}

        /** Something other than a listed blob has failed, or needs the operator's attention. */
        default void reportMessage(String message, boolean isFailure) {}
    }

    private record Batch(List<ListedBlob> blobs, List<ListedBlob> missingBlobs) {}

    private final BlobCollection source;
    private final BlobCollection target;
    private final boolean shouldVerify;
    private final boolean isRateLimited;
    private final RateLimiter downloadLimiter;
    private final RateLimiter uploadLimiter;
    private final MirrorTracker tracker;
    private final Semaphore largeBlobSlots = new Semaphore(SLOT_COUNT);
    private final AtomicBoolean hasFirstPage = new AtomicBoolean();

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

    /**
     * Returns once the copies are durable. Throws as the client does in an outage of a whole cluster, or if one refuses the client.
     *
     * @throws IncompleteMirrorException at the end of a run that has had failures other than those of {@link MirrorProgress#failedBlobCount}
     */
    public MirrorProgress copyBlobs() throws IOException {
        listNamespaces().forEach(BlobNamespace::startRun);
        switch (target) {
            // An empty source must not hide a wrong namespace or token.
            case BlobNamespace namespace -> namespace.checkAccess();
            case BlobDirectory directory -> directory.startBackup(tracker);
        }
        try (TaskGroup copies = new TaskGroup(MAX_CONCURRENT_COPIES);
                TaskGroup pages = new TaskGroup(1)) {
            try {
                // The next page is listed while this one is copied.
                source.listBlobs(blobs -> pages.submitTask(() -> submitPage(blobs, copies)), tracker);
                pages.awaitTasks();
                copies.awaitTasks();
            } catch (IOException | RuntimeException e) {
                listNamespaces().forEach(namespace -> namespace.getRetries().stopRetries());
                throw e;
            }
        }
        TaskGroup.sleepNanos(uploadLimiter.getDebtNanos());
        switch (target) {
            case BlobNamespace namespace -> {
                reportPurges(namespace);
                if (namespace.haveFirstClaimsEnded()) {
                    tracker.addFailure("in the target, " + GenerationTracker.ENDED_MESSAGE);
                }
            }
            case BlobDirectory directory -> {
                directory.savePurgedDigests(source.getPurgedDigests());
                directory.finishBackup(shouldVerify, tracker);
            }
        }
        return tracker.finishRun();
    }

    private List<BlobNamespace> listNamespaces() {
        return Stream.of(source, target)
                .filter(BlobNamespace.class::isInstance)
                .map(BlobNamespace.class::cast)
                .toList();
    }

    /** Runs once the source has answered. */
    private void handleFirstPage() throws IOException {
        // It would report a complete backup.
        if (source instanceof BlobNamespace first && target instanceof BlobNamespace second && first.isSameAs(second)) {
            throw new IllegalArgumentException(
                    "the source and the target are the same namespace of one cluster; check the target's address");
        }
        // The site may be lost before the run ends.
        if (target instanceof BlobDirectory directory
                && !source.getPurgedDigests().isEmpty()) {
            directory.savePurgedDigests(source.getPurgedDigests());
        }
    }

    /** A purge needs the admin role, so the operator has to repeat it in the target's cluster. */
    private void reportPurges(BlobNamespace namespace) throws IOException {
        Set<Digest> digests = new TreeSet<>(source.getPurgedDigests());
        digests.removeIf(namespace.getPurgedDigests()::contains);
        try (TaskGroup checks = new TaskGroup(MAX_CONCURRENT_PURGE_CHECKS)) {
            for (Digest digest : digests) {
                String remedy = "run `epochstore purge %s` in the target's cluster".formatted(digest);
                checks.submitTask(() -> {
                    try {
                        if (namespace.isReadable(digest)) {
                            tracker.addFailure("the target serves a blob that the source has purged; " + remedy);
                        } else {
                            tracker.addNotice("the source has purged a blob that the target would accept; " + remedy);
                        }
                    } catch (OperationFailedException e) {
                        tracker.addFailure("the target may serve a blob that the source has purged (%s); %s"
                                .formatted(e.getMessage(), remedy));
                    }
                });
            }
            checks.awaitTasks();
        }
    }

    /** Checks each batch while the previous one is copied. */
    private void submitPage(List<ListedBlob> listedBlobs, TaskGroup copies) throws IOException {
        if (!hasFirstPage.getAndSet(true)) {
            handleFirstPage();
        }
        List<ListedBlob> blobs = source instanceof BlobDirectory ? skipPurgedBlobs(listedBlobs) : listedBlobs;
        AtomicReference<Batch> checkedBatch = new AtomicReference<>();
        try (TaskGroup checks = new TaskGroup(1)) {
            for (int index = 0; index < blobs.size(); index += BATCH_BLOB_COUNT) {
                List<ListedBlob> nextBlobs = blobs.subList(index, Math.min(index + BATCH_BLOB_COUNT, blobs.size()));
                Batch batch = checkedBatch.get();
                checks.submitTask(() ->
                        checkedBatch.set(new Batch(nextBlobs, target.findMissing(nextBlobs, shouldVerify, tracker))));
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

    private List<ListedBlob> skipPurgedBlobs(List<ListedBlob> blobs) {
        Set<Digest> purgedDigests = source.getPurgedDigests();
        List<ListedBlob> remainingBlobs = new ArrayList<>();
        for (ListedBlob blob : blobs) {
            if (purgedDigests.contains(blob.digest())) {
                tracker.addBatch(List.of(blob), 1);
                tracker.addOmission(blob, 0, false, "the cluster that was backed up has purged it");
            } else {
                remainingBlobs.add(blob);
            }
        }
        return remainingBlobs;
    }

    private void submitBatch(Batch batch, TaskGroup copies) throws IOException {
        tracker.addBatch(batch.blobs(), batch.missingBlobs().size());
        // In the order of their digests, concurrent copies would share one partition's nodes and one directory's lock.
        List<ListedBlob> shuffledBlobs = new ArrayList<>(batch.missingBlobs());
        Collections.shuffle(shuffledBlobs);
        for (int index = 0; index < shuffledBlobs.size(); index++) {
            ListedBlob blob = shuffledBlobs.get(index);
            if (omitIfTargetIsFull()) {
                continue;
            }
            // A small blob waits here, where no timeout runs, and a large one before each chunk.
            if (!isLarge(blob)) {
                TaskGroup.sleepNanos(
                        Math.max(downloadLimiter.reserveBytes(blob.size()), uploadLimiter.reserveBytes(blob.size())));
            }
            int slotCount = countSlots(blob);
            largeBlobSlots.acquireUninterruptibly(slotCount);
            if (isLarge(blob)) {
                // Below a chunk in three seconds, the earlier uploads have moved faster than the rate.
                TaskGroup.sleepNanos(uploadLimiter.getDebtNanos());
            }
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

    /** The run goes on without copies then, since its checks renew the blobs that the target has. */
    private boolean omitIfTargetIsFull() {
        OperationFailedException refusal = target instanceof BlobNamespace namespace
                ? namespace.getRetries().findSpaceRefusal()
                : null;
        if (refusal != null) {
            tracker.addRefusedBlob("the target is full, so no further blob is copied: " + refusal.getMessage());
        }
        return refusal != null;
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
            transferContent(blob, countedBytes);
            tracker.addCopy(blob.size() - countedBytes.get());
        } catch (BlobNotFoundException e) {
            tracker.addOmission(blob, countedBytes.get(), false, "the source no longer has it");
        } catch (InterruptedIOException e) {
            throw e;
        } catch (IOException | InvalidTreeException e) {
            source.checkAvailable();
            target.checkAvailable();
            tracker.addOmission(
                    blob,
                    countedBytes.get(),
                    true,
                    (source instanceof BlobDirectory ? "cannot read it: " : "cannot write it: ") + e);
        } catch (OperationFailedException e) {
            source.checkAvailable();
            if (listNamespaces().stream()
                    .anyMatch(namespace -> namespace.getRetries().isFatal(e))) {
                throw e;
            }
            String cause = switch (e.getCode()) {
                case PURGED -> "the target has purged it";
                case DIGEST_MISMATCH, DAMAGED_COPY, TOO_LARGE -> "the source's copy is damaged: " + e.getMessage();
                default -> String.valueOf(e.getMessage());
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
                RetryPolicy.Operation<FileChannel> opener = () -> {
                    tracker.addBytes(-countedBytes.getAndSet(0));
                    return source.openFile(blob, this::paceDownload);
                };
                namespace.uploadFile(blob, opener, byteCount -> {
                    countBytes(byteCount, countedBytes);
                    return uploadLimiter.reserveBytes(byteCount);
                });
            }
            case BlobNamespace namespace -> namespace.uploadBytes(blob.digest(), source.readBytes(blob));
        }
    }

    private void countBytes(long byteCount, AtomicLong countedBytes) {
        countedBytes.addAndGet(byteCount);
        tracker.addBytes(byteCount);
    }

    private void paceDownload(long byteCount) {
        LockSupport.parkNanos(downloadLimiter.reserveBytes(byteCount));
    }

    private static boolean isLarge(ListedBlob blob) {
        return blob.size() > Limits.CHUNK_BYTES;
    }
}
