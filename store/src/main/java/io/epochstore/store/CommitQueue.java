package io.epochstore.store;

import io.epochstore.core.Digest;
import io.epochstore.core.runtime.BatchPacer;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.RecordFormat;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Group commit. Writes queue up while one batch is on its way to the disk, and form the next. A copy is indexed only once
 * it is durable, and in the order of the sequences, so a cursor never skips one.
 */
final class CommitQueue {
    private static final int MAX_CALLBACKS_PER_WRITE = 4096;
    private static final int BYTES_PER_PACED_ITEM = 8 << 10;

    private final StoreContext context;
    private final BackgroundSaver checkpointSaver;
    private final Consumer<Copy> replacedCopyConsumer;
    private final Deque<Write> queue = new ArrayDeque<>();
    /** The queued and running writes of new copies. */
    private final Map<Digest, Write> pendingWrites = new HashMap<>();

    private final BatchPacer pacer;
    private final CommitRangeWriter rangeWriter;
    private @Nullable ActiveSegment activeSegment;
    private @Nullable Batch runningBatch;
    private long queuedBytes;
    private long nextSequence;

    CommitQueue(StoreContext context, BackgroundSaver checkpointSaver, Consumer<Copy> replacedCopyConsumer) {
        this.context = context;
        this.checkpointSaver = checkpointSaver;
        this.replacedCopyConsumer = replacedCopyConsumer;
        pacer = new BatchPacer(context.loop(), this::flushQueue);
        rangeWriter = new CommitRangeWriter(context);
        nextSequence = context.index().findUnusedSequence();
    }

    long getNextSequence() {
        return nextSequence;
    }

    boolean isPending(Digest digest) {
        return !pendingWrites.isEmpty() && pendingWrites.containsKey(digest);
    }

    /** Stores a new copy, which replaces any indexed one, unless another is pending. */
    void submitWrite(Write write, Consumer<WriteResult> callback) {
        WriteResult refusal = context.tasks().checkWritable();
        if (refusal != WriteResult.OK) {
            callback.accept(refusal);
            return;
        }
        Write pending = pendingWrites.get(write.digest);
        if (pending != null && pending.callbacks.size() < MAX_CALLBACKS_PER_WRITE) {
            pending.callbacks.add(callback);
        } else if (pending != null || queuedBytes >= context.options().maxQueuedBytes()) {
            callback.accept(WriteResult.OVERLOADED);
        } else if (context.index().isPartitionFull(write.digest)
                || (write.source instanceof Write.Append
                        && !context.tryReserve(write.digest, write.getRecordBytes()))) {
            callback.accept(WriteResult.NO_SPACE);
        } else {
            pendingWrites.put(write.digest, write);
            enqueueWrite(write, callback);
        }
    }

    /** Moves a copy to the active segment. May use the reserve; the caller bounds how many are outstanding. */
    void submitRelocation(Copy original, RecordFormat.Content content, Consumer<WriteResult> callback) {
        enqueueWrite(new Write(original.digest(), original.size(), new Write.Relocation(content, original)), callback);
    }

    void awaitWrites(Runnable callback) {
        Write last = queue.isEmpty() && runningBatch != null ? runningBatch.items.getLast().write : queue.peekLast();
        if (last == null) {
            callback.run();
        } else {
            last.callbacks.add(_ -> callback.run());
        }
    }

    /** Continues with the writes that waited for the checkpoint, or fails them if it cannot be saved. */
    void handleCheckpointResult(WriteResult result) {
        if (result != WriteResult.OK && runningBatch == null) {
            failQueuedWrites(result);
        }
        flushQueue();
    }

    /** Starts a new segment with the next batch, unless one is running. */
    void sealActiveSegment() {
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

    private void enqueueWrite(Write write, Consumer<WriteResult> callback) {
        write.callbacks.add(callback);
        queue.add(write);
        queuedBytes += write.getQueuedBytes();
        if (runningBatch == null) {
            // The other requests of this loop iteration join the batch.
            pacer.requestBatch(getQueuedItemCount());
        }
    }

    /** A large write counts as several items, since it fills a batch sooner. */
    private int getQueuedItemCount() {
        return Math.max(queue.size(), (int) (queuedBytes / BYTES_PER_PACED_ITEM));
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

    /** Recovery must not see a blob without the activation and the release that preceded it. */
    private boolean mustWaitForCheckpoint(Write write) {
        return !checkpointSaver.isSaved(context.index().getWriteBarrierVersion(write.digest));
    }

    private void completeBatch(Batch batch, ActiveSegment target, WriteResult batchResult) {
        WriteResult[] results = new WriteResult[batch.items.size()];
        for (int index = 0; index < results.length; index++) {
            Batch.Item item = batch.items.get(index);
            results[index] =
                    item.failure == null ? batchResult : context.tasks().recordWriteFailure(item.failure);
            retireWrite(item.write);
            if (results[index] == WriteResult.OK) {
                listCopy(item.write, item.copy, target);
            } else {
                // The unused sequence ends the commit range, so a checkpoint must record the copies before it.
                context.index().raiseWriteBarrier();
            }
        }
        runningBatch = null;
        if (batchResult != WriteResult.OK || target.isFull()) {
            sealActiveSegment();
        }
        // The disk works on the next batch while the callbacks send their responses.
        flushQueue();
        for (int index = 0; index < results.length; index++) {
            runCallbacks(batch.items.get(index).write, results[index]);
        }
    }

    private void listCopy(Write write, Copy copy, ActiveSegment target) {
        if (!copy.hasOwnFile()) {
            target.recordDurableCopy(copy);
        }
        if (write.source instanceof Write.Relocation(var _, Copy original)) {
            if (!context.index().isIndexed(original)) {
                return;
            }
            context.index().relocateCopy(copy);
            context.segments().recordGarbage(original);
        } else {
            Copy replaced = context.index().addCopy(copy);
            if (replaced != null) {
                replacedCopyConsumer.accept(replaced);
            }
        }
        write.isIndexed = true;
        target.segment.addLiveRecord(write.getRecordBytes());
    }

    private void failQueuedWrites(WriteResult result) {
        List<Write> writes = List.copyOf(queue);
        queue.clear();
        writes.forEach(this::retireWrite);
        writes.forEach(write -> runCallbacks(write, result));
    }

    private void retireWrite(Write write) {
        queuedBytes -= write.getQueuedBytes();
        pendingWrites.remove(write.digest, write);
        if (write.source instanceof Write.Append) {
            context.space().cancelReservation(write.getRecordBytes());
        }
    }

    private static void runCallbacks(Write write, WriteResult result) {
        for (Consumer<WriteResult> callback : write.callbacks) {
            callback.accept(result);
        }
    }
}
