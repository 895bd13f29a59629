package io.epochstore.client.operation;

import io.epochstore.client.BlobSink;
import io.epochstore.client.BlobSource;
import io.epochstore.client.ChunkResult;
import io.epochstore.client.Failed;
import io.epochstore.core.Limits;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves a range of a source to a sink in bounded memory. Reading, hashing (off the loop) and writing overlap, and chunks
 * are hashed and written in order. Uploads, downloads and the hashing of a source are all this pipeline.
 */
final class ChunkPipeline {
    private static final int MAX_CHUNKS_PER_HASH_TASK = 3;

    /** In the order in which a chunk passes through them. */
    private enum Stage {
        READING,
        READ,
        HASHING,
        HASHED,
        WRITING,
        WRITTEN
    }

    private static final class Slot {
        final int length;
        Stage stage = Stage.READING;
        byte[] bytes = new byte[0];

        Slot(int length) {
            this.length = length;
        }
    }

    private final OperationContext context;
    private final BlobSource source;
    private final @Nullable MessageDigest hasher;
    private final BlobSink sink;
    private final int maxPendingWrites;

    /** The chunks from the first one that is not written. All but the first count toward the read-ahead budget. */
    private final Deque<Slot> window = new ArrayDeque<>();

    private Consumer<@Nullable Failed> callback = _ -> {};
    private long nextOffset;
    private long completedOffset;
    private long endOffset;
    private int pendingWriteCount;
    private boolean isAdvancing;
    private boolean hasChanged;
    private boolean isEnded;

    /** Creates a pipeline. A chunk reaches {@code sink} only after {@code hasher}, if there is one, has consumed it. */
    ChunkPipeline(
            OperationContext context,
            BlobSource source,
            @Nullable MessageDigest hasher,
            BlobSink sink,
            int maxPendingWrites) {
        this.context = context;
        this.source = source;
        this.hasher = hasher;
        this.sink = sink;
        this.maxPendingWrites = maxPendingWrites;
    }

    /** Moves {@code [startOffset, endOffset)}, and then passes null or the first error to {@code callback}. */
    void start(long startOffset, long endOffset, Consumer<@Nullable Failed> callback) {
        this.endOffset = endOffset;
        this.callback = callback;
        nextOffset = startOffset;
        completedOffset = startOffset;
        context.addOperationCount(1);
        advance();
    }

    /** Returns the offset below which the sink has confirmed every byte. */
    long getCompletedOffset() {
        return completedOffset;
    }

    /** Stops without calling the callback. */
    void cancel() {
        if (!isEnded) {
            isEnded = true;
            context.addOperationCount(-1);
            context.releaseReadAheadChunks(Math.max(0, window.size() - 1));
        }
    }

    private void end(@Nullable Failed error) {
        if (!isEnded) {
            cancel();
            callback.accept(error);
        }
    }

    /** Iterates instead of recursing, since sources and sinks may call back before they return. */
    private void advance() {
        hasChanged = true;
        if (isAdvancing) {
            return;
        }
        isAdvancing = true;
        while (hasChanged && !isEnded) {
            hasChanged = false;
            removeWrittenChunks();
            startReads();
            startHashesAndWrites();
            if (completedOffset == endOffset) {
                end(null);
            }
        }
        isAdvancing = false;
    }

    private void removeWrittenChunks() {
        while (!window.isEmpty() && window.getFirst().stage == Stage.WRITTEN) {
            completedOffset += window.removeFirst().length;
            context.releaseReadAheadChunks(window.isEmpty() ? 0 : 1);
        }
    }

    private void startReads() {
        while (!isEnded
                && nextOffset < endOffset
                && window.size() < Limits.UPLOAD_WINDOW_CHUNKS
                && (window.isEmpty() || context.tryAcquireReadAheadChunk())) {
            Slot slot = new Slot((int) Math.min(Limits.CHUNK_BYTES, endOffset - nextOffset));
            window.addLast(slot);
            nextOffset += slot.length;
            source.readChunk(nextOffset - slot.length, slot.length, result -> {
                switch (result) {
                    case ChunkResult.Chunk(byte[] bytes) -> {
                        slot.bytes = bytes;
                        setStage(slot, hasher == null ? Stage.HASHED : Stage.READ);
                    }
                    case Failed error -> end(error);
                }
            });
        }
    }

    private void startHashesAndWrites() {
        Stage previousStage = Stage.WRITTEN;
        for (Slot slot : window) {
            if (isEnded) {
                return;
            }
            if (slot.stage == Stage.READ && previousStage.compareTo(Stage.HASHED) >= 0) {
                hashChunks(Objects.requireNonNull(hasher));
            } else if (slot.stage == Stage.HASHED
                    && previousStage.compareTo(Stage.WRITING) >= 0
                    && pendingWriteCount < maxPendingWrites) {
                writeChunk(slot);
            }
            previousStage = slot.stage;
        }
    }

    /** Hashes the next chunks that have arrived. The hasher idles between two tasks, so a task takes several. */
    private void hashChunks(MessageDigest chunkHasher) {
        List<Slot> slots = window.stream()
                .dropWhile(slot -> slot.stage != Stage.READ)
                .takeWhile(slot -> slot.stage == Stage.READ)
                .limit(MAX_CHUNKS_PER_HASH_TASK)
                .toList();
        slots.forEach(slot -> slot.stage = Stage.HASHING);
        context.loop.offload(
                () -> {
                    slots.forEach(slot -> chunkHasher.update(slot.bytes));
                    return Stage.HASHED;
                },
                stage -> {
                    slots.forEach(slot -> slot.stage = stage);
                    advance();
                });
    }

    private void writeChunk(Slot slot) {
        byte[] bytes = slot.bytes;
        slot.bytes = new byte[0];
        slot.stage = Stage.WRITING;
        pendingWriteCount++;
        sink.writeChunk(bytes, error -> {
            pendingWriteCount--;
            if (error == null) {
                setStage(slot, Stage.WRITTEN);
            } else {
                end(error);
            }
        });
    }

    private void setStage(Slot slot, Stage stage) {
        slot.stage = stage;
        advance();
    }
}
