package io.epochstore.client.tree;

import io.epochstore.client.BlobNotFoundException;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.Evidence;
import io.epochstore.client.ExistenceResult;
import io.epochstore.client.OperationFailedException;
import io.epochstore.client.tree.TreeEntry.DirectoryId;
import io.epochstore.core.Digest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;

/**
 * Renews blobs and whole trees in the client's namespace, by existence checks. It reads each distinct directory once, however many roots
 * share it, and holds only the digests of the directories.
 */
final class Renewal implements AutoCloseable {
    private static final int MAX_CONCURRENT_READS = 64;
    private static final int MAX_CONCURRENT_CHECKS = 4;
    private static final int BATCH_DIGEST_COUNT = 10_000;

    /** The directories that are decoded at once have this many bytes, unless one is larger. */
    private static final int MAX_ROUND_BYTES = 16 << 20;

    /** Not that of the reads, so that no series of unreadable directories keeps the others from being renewed. */
    private final RetryPolicy checkRetries;

    private final BiConsumer<String, Exception> failureListener;
    private final DirectoryReader reader;
    private final TaskGroup checks = new TaskGroup(MAX_CONCURRENT_CHECKS);
    private final Set<Digest> batch = new HashSet<>();
    private final Set<Digest> missingDigests = new ConcurrentSkipListSet<>();
    private final Set<Digest> undecidedDigests = new ConcurrentSkipListSet<>();
    private final LongAdder checkedBlobCount = new LongAdder();

    Renewal(EpochstoreClient client, BiConsumer<String, Exception> failureListener) {
        this.failureListener = failureListener;
        checkRetries = new RetryPolicy(client);
        reader = new DirectoryReader(client);
    }

    /** The empty blob is always present. */
    void addBlob(Digest digest) throws IOException {
        if (!digest.equals(Digest.EMPTY_BLOB) && batch.add(digest) && batch.size() == BATCH_DIGEST_COUNT) {
            submitBatch();
        }
    }

    void addTrees(Collection<Digest> rootDigests) throws IOException {
        Set<DirectoryId> knownIds = ConcurrentHashMap.newKeySet();
        Queue<List<TreeEntry>> listings = new ConcurrentLinkedQueue<>();
        try (TaskGroup reads = new TaskGroup(MAX_CONCURRENT_READS)) {
            for (Digest digest : rootDigests) {
                reads.submitTask(() -> recordIfUnread(digest, () -> knownIds.add(reader.findRoot(digest))));
            }
            reads.awaitTasks();
            List<DirectoryId> pendingIds = new ArrayList<>(knownIds);
            while (!pendingIds.isEmpty()) {
                for (long roundBytes = 0; !pendingIds.isEmpty() && roundBytes < MAX_ROUND_BYTES; ) {
                    DirectoryId id = pendingIds.removeLast();
                    roundBytes += id.size();
                    addBlob(id.digest());
                    reads.submitTask(() -> recordIfUnread(id.digest(), () -> listings.add(reader.readDirectory(id))));
                }
                reads.awaitTasks();
                for (List<TreeEntry> entries; (entries = listings.poll()) != null; ) {
                    for (TreeEntry entry : entries) {
                        if (entry instanceof TreeEntry.File file) {
                            addBlob(file.digest());
                        } else if (entry instanceof TreeEntry.Directory directory && knownIds.add(directory.id())) {
                            pendingIds.add(directory.id());
                        }
                    }
                }
            }
        }
    }

    RenewalResult awaitResult() throws IOException {
        submitBatch();
        checks.awaitTasks();
        if (getGenerations().hasEnded()) {
            throw new IOException(GenerationTracker.ENDED_MESSAGE);
        }
        return new RenewalResult(checkedBlobCount.sum(), List.copyOf(missingDigests), List.copyOf(undecidedDigests));
    }

    GenerationTracker getGenerations() {
        return checkRetries.getGenerations();
    }

    @Override
    public void close() {
        checkRetries.stopRetries();
        checks.close();
    }

    /** A directory that was not read counts as missing even if its check finds it, since its entries were not renewed. */
    private void recordIfUnread(Digest digest, TaskGroup.Task read) throws IOException {
        try {
            read.run();
        } catch (BlobNotFoundException e) {
            missingDigests.add(digest);
        } catch (InvalidTreeException | OperationFailedException e) {
            if (RetryPolicy.isTransient(e)) {
                undecidedDigests.add(digest);
            } else if (reader.retries().isFatal(e)) {
                throw e;
            }
            missingDigests.add(digest);
            synchronized (this) {
                failureListener.accept(digest.toString(), e);
            }
        }
    }

    private void submitBatch() throws IOException {
        List<Digest> digests = List.copyOf(batch);
        batch.clear();
        checks.submitTask(() -> checkBatch(digests));
    }

    private void checkBatch(List<Digest> digests) throws IOException {
        ExistenceResult.Checked result = checkRetries.findMissing(digests, Evidence.INDEX);
        missingDigests.addAll(result.missing());
        undecidedDigests.addAll(result.undecided());
        checkedBlobCount.add(digests.size());
    }
}
