package io.epochstore.store;

import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.process.AlignedBuffers;
import io.epochstore.core.runtime.BatchPacer;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.index.CopyState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Group commit. Writes queue up while one batch is on its way to the disk, and form the next. A record is indexed only once
 * it is durable, and in the order of the sequences, so a cursor never skips one.
 */
final class CommitQueue {
    private static final int MAX_CALLBACKS_PER_WRITE = 4096;
    private static final int BYTES_PER_PACED_ITEM = 8 << 10;

    private record Completion(Write write, WriteResult result) {}

    private final StoreContext context;
    private final BackgroundSaver checkpointSaver;

    private final Deque<Write> queue = new ArrayDeque<>();
    private final WriteFences fences = new WriteFences();
    private final PendingWrites pendingWrites;

    private final BatchPacer pacer;
    private final CommitRangeWriter rangeWriter;
    private @Nullable ActiveSegment activeSegment;
    private @Nullable Batch runningBatch;
    private @Nullable Runnable pacedTask;
    private Runnable batchEndListener = () -> {};
    private long queuedBytes;
    private long nextSequence;
    private boolean isSealRequested;

    CommitQueue(StoreContext context, BackgroundSaver checkpointSaver) {
        this.context = context;
        this.checkpointSaver = checkpointSaver;
        pendingWrites = new PendingWrites(context.index(), fences);
        pacer = new BatchPacer(context.loop(), () -> {
            runPacedTask();
            flushQueue();
        });
        rangeWriter = new CommitRangeWriter(context);
        nextSequence = context.index().findUnusedSequence();
    }

    long getNextSequence() {
        return nextSequence;
    }

    boolean isBatchRunning() {
        return runningBatch != null;
    }

    /** Sets what runs after each batch, before the next one starts. */
    void setBatchEndListener(Runnable listener) {
        batchEndListener = listener;
    }

    boolean isPending(Digest digest) {
        return pendingWrites.findFirst(digest) != null;
    }

    /** Returns whether a pending write of {@code digest} has a live claim that satisfies {@code filter}. */
    boolean hasPendingClaim(Digest digest, Predicate<Claim> filter) {
        Write first = pendingWrites.findFirst(digest);
        return first != null
                && PendingWrites.findWrite(first, write -> filter.test(write.claim) && !hasEnded(write)) != null;
    }

    /** Stores a new copy, which replaces any indexed one. If another copy is pending, stores only the claim, after that one. */
    void submitCopy(Write write, Consumer<WriteResult> callback) {
        Write pendingCopy = PendingWrites.findWrite(pendingWrites.findFirst(write.digest), next -> !next.isClaimOnly());
        submitWrite(
                pendingCopy == null ? write : Write.createClaimOnly(write.digest, write.claim, write.size),
                pendingCopy,
                callback);
    }

    /** As {@link BlobStore#appendClaim}. */
    void submitClaim(Digest digest, Claim claim, Consumer<WriteResult> callback) {
        Write first = pendingWrites.findFirst(digest);
        Copy copy = context.index().findCopy(digest);
        if (context.index().getCutoffs().hasEnded(digest, claim)) {
            callback.accept(WriteResult.ENDED);
        } else if (context.index().getClaimLookup().getClaimState(digest, claim) != CopyState.ABSENT) {
            callback.accept(WriteResult.OK);
        } else if (first != null) {
            submitWrite(Write.createClaimOnly(digest, claim, first.size), first, callback);
        } else if (copy != null) {
            submitWrite(Write.createClaimOnly(digest, claim, copy.size()), null, callback);
        } else {
            callback.accept(WriteResult.NO_COPY);
        }
    }

    /** Moves a record to the active segment. May use the reserve; the caller bounds how many are outstanding. */
    void submitRelocation(Copy original, RecordFormat.Content content, Consumer<WriteResult> callback) {
        Write write = new Write(
                original.digest(), content.header().claim(), original.size(), new Write.Relocation(content, original));
        acceptWrite(write, callback);
        write.cutoffVersion = context.index().getCutoffVersion();
        queue.add(write);
        requestBatch();
    }

    /**
     * Runs {@code task} when the next batch is due, so that its device requests and wake-ups coincide with the batch's. It
     * replaces a task that has not run. A slow batch does not delay it.
     */
    void runWithNextBatch(Runnable task) {
        pacedTask = task;
        pacer.requestBatch(getQueuedItemCount());
    }

    void awaitWrites(Runnable callback) {
        if (queue.isEmpty() && runningBatch == null) {
            callback.run();
        } else {
            fences.addFence(callback);
        }
    }

    /** Continues with the writes that waited for the checkpoint, or fails them if it cannot be saved. */
    void handleCheckpointResult(WriteResult result) {
        if (result != WriteResult.OK && runningBatch == null) {
            failQueuedWrites(result);
        }
        flushQueue();
    }

    /** Starts a new segment with the next batch, or after the running one. */
    void sealActiveSegment() {
        isSealRequested = runningBatch != null;
        if (activeSegment != null && runningBatch == null) {
            activeSegment.seal();
            activeSegment = null;
        }
    }

    /** Closes the files. No write may be pending. */
    void close() {
        sealActiveSegment();
        rangeWriter.close();
    }

    @Nullable
    Segment findActiveSegment() {
        return activeSegment == null ? null : activeSegment.segment;
    }

    /** Shares the result of a pending write from {@code firstJoinable} on that covers the claim of {@code write}, if there is one. */
    private void submitWrite(Write write, @Nullable Write firstJoinable, Consumer<WriteResult> callback) {
        WriteResult refusal = findRefusal(write);
        if (refusal != WriteResult.OK) {
            callback.accept(refusal);
            return;
        }
        Write covering = firstJoinable == null
                ? null
                : PendingWrites.findWrite(firstJoinable, next -> next.claim.covers(write.claim));
        if (covering != null && covering.callbacks.size() < MAX_CALLBACKS_PER_WRITE) {
            covering.callbacks.add(callback);
        } else if (covering != null || queuedBytes >= context.options().maxQueuedBytes()) {
            callback.accept(WriteResult.OVERLOADED);
        } else if (context.index().isPartitionFull(write.digest) || !tryReserve(write)) {
            callback.accept(WriteResult.NO_SPACE);
        } else {
            acceptWrite(write, callback);
            if (pendingWrites.addWrite(write)) {
                enqueueWrite(write);
                requestBatch();
            }
        }
    }

    private WriteResult findRefusal(Write write) {
        if (hasEnded(write)) {
            return WriteResult.ENDED;
        }
        boolean hasFormat = write.claim.isDefault() || context.version().hasClaims();
        return hasFormat ? context.tasks().checkWritable() : WriteResult.UNAVAILABLE;
    }

    private boolean hasEnded(Write write) {
        return context.index().getCutoffs().hasEnded(write.digest, write.claim);
    }

    private boolean tryReserve(Write write) {
        if (write.source instanceof Write.StagedFile) {
            return true;
        }
        write.reservedBytes = write.getRecordBytes() + (write.isAligned() ? AlignedBuffers.BLOCK_BYTES : 0);
        boolean isRenewal = write.isClaimOnly()
                && context.index().getClaimLookup().findClaim(write.digest, write.claim.namespaceId()) != null;
        return isRenewal
                ? context.space().tryReserveRenewal(write.reservedBytes)
                : context.tryReserve(write.digest, write.reservedBytes);
    }

    private void acceptWrite(Write write, Consumer<WriteResult> callback) {
        write.callbacks.add(callback);
        fences.addWrite(write);
        queuedBytes += write.getQueuedBytes();
    }

    /** Queues the first write of its digest. */
    private void enqueueWrite(Write write) {
        Write derived = pendingWrites.chooseClaim(write);
        queuedBytes += derived == null ? 0 : derived.getQueuedBytes();
        write.cutoffVersion = context.index().getCutoffVersion();
        queue.add(write);
    }

    private void requestBatch() {
        if (runningBatch == null) {
            // The other requests of this loop iteration join the batch.
            pacer.requestBatch(getQueuedItemCount());
        }
    }

    /** A large write counts as several items, since it fills a batch sooner. */
    private int getQueuedItemCount() {
        return Math.max(queue.size(), (int) (queuedBytes / BYTES_PER_PACED_ITEM));
    }

    private void runPacedTask() {
        Runnable task = pacedTask;
        pacedTask = null;
        if (task != null) {
            task.run();
        }
    }

    private void flushQueue() {
        if (runningBatch != null || queue.isEmpty()) {
            return;
        }
        if (context.tasks().hasFailed()) {
            failQueuedWrites(WriteResult.DISK_ERROR);
            return;
        }
        if (mustWaitForCheckpoint(queue.getFirst())) {
            checkpointSaver.requestSave();
            return;
        }
        if (!pacer.isDue(getQueuedItemCount())) {
            pacer.requestBatch(getQueuedItemCount());
            return;
        }
        if (activeSegment == null) {
            activeSegment = new ActiveSegment(context);
        }
        ActiveSegment target = activeSegment;
        Batch batch = new Batch(target, context.options().segmentBytes());
        while (!queue.isEmpty() && !batch.isFull() && !mustWaitForCheckpoint(queue.getFirst())) {
            Write write = queue.removeFirst();
            batch.addWrite(
                    write,
                    write.source instanceof Write.Relocation relocation
                            ? relocation.original().sequence()
                            : nextSequence++);
        }
        runningBatch = batch;
        pacer.recordBatch(batch.items.size());
        DiskTasks.Action commit = () -> {
            batch.commit(context.disk(), context.format());
            rangeWriter.recordBatch(batch);
        };
        context.tasks()
                .submitTimedWrite(context.executors().commit(), commit, result -> completeBatch(batch, target, result));
    }

    /** Recovery must not see a record without the activation, the cutoffs and the release that preceded it. */
    private boolean mustWaitForCheckpoint(Write write) {
        return !checkpointSaver.isSaved(
                Math.max(write.cutoffVersion, context.index().getWriteBarrierVersion(write.digest)));
    }

    private void completeBatch(Batch batch, ActiveSegment target, WriteResult batchResult) {
        List<Completion> completions = new ArrayList<>(batch.items.size());
        for (Batch.Item item : batch.items) {
            WriteResult result =
                    item.failure == null ? batchResult : context.tasks().recordWriteFailure(item.failure);
            if (result == WriteResult.OK) {
                listRecord(item.write, item.copy, target);
            } else {
                // The unused sequence ends the commit range, so a checkpoint must record the copies before it.
                context.index().raiseWriteBarrier();
            }
            retireWrites(item.write, result, completions);
        }
        runningBatch = null;
        if (batchResult != WriteResult.OK || target.isFull() || isSealRequested) {
            sealActiveSegment();
        }
        batchEndListener.run();
        // The disk works on the next batch while the callbacks send their responses.
        flushQueue();
        completions.forEach(this::runCallbacks);
    }

    private void listRecord(Write write, Copy record, ActiveSegment target) {
        if (!record.hasOwnFile()) {
            target.addDurableRecord(record, write.claim);
        }
        if (write.source instanceof Write.Relocation(var _, Copy original)) {
            if (!context.index().isIndexed(original)) {
                // The purge has searched only the segments that had the blob then.
                target.segment.hasPurgedRecord |= context.isPurged(record.digest());
                return;
            }
            context.index().relocateRecord(record);
            context.segments().recordGarbage(original);
        } else {
            context.index().addRecord(record, write.claim);
        }
        write.isIndexed = true;
        if (!record.hasOwnFile()) {
            target.segment.addLiveRecord(record);
        }
    }

    private void failQueuedWrites(WriteResult result) {
        List<Completion> completions = new ArrayList<>();
        while (!queue.isEmpty()) {
            retireWrites(queue.removeFirst(), result, completions);
        }
        completions.forEach(this::runCallbacks);
    }

    /** Retires {@code first}, and queues its first successor that needs a record. After a failure, all successors fail. */
    private void retireWrites(Write first, WriteResult firstResult, List<Completion> completions) {
        retireWrite(first, firstResult, completions);
        for (Write write = first.successor; write != null; write = write.successor) {
            WriteResult result =
                    firstResult == WriteResult.OK ? pendingWrites.findResultWithoutRecord(write) : firstResult;
            if (result == null) {
                enqueueWrite(write);
                return;
            }
            retireWrite(write, result, completions);
        }
    }

    private void retireWrite(Write write, WriteResult result, List<Completion> completions) {
        queuedBytes -= write.getQueuedBytes();
        context.space().cancelReservation(write.reservedBytes);
        if (!(write.source instanceof Write.Relocation)) {
            pendingWrites.removeWrite(write);
        }
        completions.add(new Completion(write, result));
    }

    private void runCallbacks(Completion completion) {
        Write write = completion.write();
        boolean isVoid =
                completion.result() == WriteResult.OK && !(write.source instanceof Write.Relocation) && hasEnded(write);
        for (Consumer<WriteResult> callback : write.callbacks) {
            callback.accept(isVoid ? WriteResult.ENDED : completion.result());
        }
        fences.completeWrite(write);
    }
}
