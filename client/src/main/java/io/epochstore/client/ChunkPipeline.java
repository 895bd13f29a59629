package io.epochstore.client;

import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.runtime.ChunkHasher;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves a range of a source to a sink in bounded memory. Reading, hashing (off the loop) and writing overlap, and chunks
 * are hashed and written in order. Uploads, downloads and the hashing of a source are all this pipeline.
 */
final class ChunkPipeline {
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
    private final @Nullable ChunkHasher hasher;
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
            @Nullable ChunkHasher hasher,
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
            if (slot.stage == Stage.READ && previousStage.compareTo(Stage.HASHING) >= 0) {
                slot.stage = Stage.HASHING;
                Objects.requireNonNull(hasher).addChunk(new Payload(slot.bytes), () -> setStage(slot, Stage.HASHED));
            } else if (slot.stage == Stage.HASHED
                    && previousStage.compareTo(Stage.WRITING) >= 0
                    && pendingWriteCount < maxPendingWrites) {
                writeChunk(slot);
            }
            previousStage = slot.stage;
        }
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
