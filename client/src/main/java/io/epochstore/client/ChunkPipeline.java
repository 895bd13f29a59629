package io.epochstore.client;

import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.function.BiConsumer;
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

        /** Retained from the read until the write. */
        Payload content = Payload.EMPTY;

        Slot(int length) {
            this.length = length;
        }
    }

    private final OperationContext context;
    private final BlobSource source;
    private final @Nullable BiConsumer<Payload, Runnable> hasher;
    private final ChunkSink sink;
    private final ChunkBudget budget;
    private final int maxPendingWrites;

    /** The chunks from the first one that is not written. Each has a reservation in {@link #budget}. */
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
            @Nullable BiConsumer<Payload, Runnable> hasher,
            ChunkSink sink,
            ChunkBudget budget,
            int maxPendingWrites) {
        this.context = context;
        this.source = source;
        this.hasher = hasher;
        this.sink = sink;
        this.budget = budget;
        this.maxPendingWrites = maxPendingWrites;
    }

    /** Moves {@code [startOffset, endOffset)}, and then passes null or the first error to {@code callback}. */
    void start(long startOffset, long endOffset, Consumer<@Nullable Failed> callback) {
        this.endOffset = endOffset;
        this.callback = callback;
        nextOffset = startOffset;
        completedOffset = startOffset;
        context.pipelines.add(this);
        if (context.abortError == null) {
            advance();
        } else {
            end(context.abortError);
        }
    }

    /** Raises the end of the range, unless the pipeline has ended. It takes effect with the next read or write to complete. */
    void extendRange(long newEndOffset) {
        endOffset = Math.max(endOffset, newEndOffset);
    }

    /** Stops without calling the callback. */
    void cancel() {
        if (!isEnded) {
            isEnded = true;
            context.pipelines.remove(this);
            for (Slot slot : window) {
                slot.content.release();
                budget.releaseChunk(slot.length);
            }
        }
    }

    void end(@Nullable Failed error) {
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
        while (!isEnded && !window.isEmpty() && window.getFirst().stage == Stage.WRITTEN) {
            int length = window.removeFirst().length;
            completedOffset += length;
            budget.releaseChunk(length);
        }
    }

    private void startReads() {
        while (!isEnded && nextOffset < endOffset && window.size() < Limits.UPLOAD_WINDOW_CHUNKS) {
            // A chunk that crossed a multiple of CHUNK_BYTES would make a node read two records.
            int maxLength =
                    (int) Math.min(Limits.CHUNK_BYTES - nextOffset % Limits.CHUNK_BYTES, endOffset - nextOffset);
            int length = budget.reserveChunk(maxLength, window.isEmpty());
            if (length == 0) {
                return;
            }
            Slot slot = new Slot(length);
            window.addLast(slot);
            nextOffset += length;
            context.pendingChunkReadCount++;
            source.readChunk(nextOffset - length, length, result -> completeRead(slot, result));
        }
    }

    private void completeRead(Slot slot, ChunkResult result) {
        context.pendingChunkReadCount--;
        if (isEnded) {
            return;
        }
        switch (result) {
            case ChunkResult.Chunk(Payload content) -> {
                slot.content = content.retain();
                setStage(slot, hasher == null ? Stage.HASHED : Stage.READ);
            }
            case Failed error -> end(error);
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
                Objects.requireNonNull(hasher).accept(slot.content, () -> setStage(slot, Stage.HASHED));
            } else if (slot.stage == Stage.HASHED
                    && previousStage.compareTo(Stage.WRITING) >= 0
                    && pendingWriteCount < maxPendingWrites) {
                writeChunk(slot);
            }
            previousStage = slot.stage;
        }
    }

    private void writeChunk(Slot slot) {
        Payload content = slot.content;
        slot.content = Payload.EMPTY;
        slot.stage = Stage.WRITING;
        pendingWriteCount++;
        try {
            sink.writeChunk(content, error -> completeWrite(slot, error));
        } finally {
            content.release();
        }
    }

    private void completeWrite(Slot slot, @Nullable Failed error) {
        pendingWriteCount--;
        if (error == null) {
            setStage(slot, Stage.WRITTEN);
        } else {
            end(error);
        }
    }

    private void setStage(Slot slot, Stage stage) {
        slot.stage = stage;
        advance();
    }
}
