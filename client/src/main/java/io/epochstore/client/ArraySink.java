package io.epochstore.client;

import io.epochstore.client.routing.TransferQueue;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.message.ErrorCode;
import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects a range in one array. Such reads wait while those in progress fill their share of the heap. */
final class ArraySink implements ChunkSink {
    private static final long MAX_ARRAY_BYTES =
            Math.min(Integer.MAX_VALUE - 8, Runtime.getRuntime().maxMemory() / 2);

    private final OperationContext context;
    private final BlobRange range;
    private TransferQueue.@Nullable Permit permit;
    private byte[] array = {};
    private int filledBytes;
    private long length;

    ArraySink(OperationContext context, BlobRange range) {
        this.context = context;
        this.range = range;
    }

    @Override
    public void beginBlob(long size) {
        length = range.getLength(size);
    }

    @Override
    public void awaitCapacity(Consumer<@Nullable Failed> callback) {
        if (length > MAX_ARRAY_BYTES) {
            callback.accept(
                    createError("exceeds the %d bytes that can be read into memory".formatted(MAX_ARRAY_BYTES)));
        } else if (length <= Limits.CHUNK_BYTES) {
            // Its array is filled and handed over in one step.
            callback.accept(null);
        } else {
            permit = context.arrayReads.createPermit(length);
            DownloadWaiter.acquirePermit(context, permit, callback);
        }
    }

    @Override
    public void writeChunk(Payload chunk, Consumer<@Nullable Failed> callback) {
        if (array.length < length) {
            try {
                array = new byte[(int) length];
            } catch (OutOfMemoryError e) {
                callback.accept(createError("does not fit into the free heap"));
                return;
            }
        }
        chunk.copyTo(0, MemorySegment.ofArray(array), filledBytes, chunk.getLength());
        filledBytes += chunk.getLength();
        callback.accept(null);
    }

    @Override
    public boolean canRestart() {
        return true;
    }

    @Override
    public void restart() {
        filledBytes = 0;
    }

    /** Returns the download's {@code result}, with the content if it has succeeded. */
    GetResult completeResult(GetResult result) {
        if (permit != null) {
            permit.release();
        }
        return result instanceof GetResult.Found found ? new GetResult.Found(found.size(), new Payload(array)) : result;
    }

    private Failed createError(String problem) {
        return new Failed(ErrorCode.TOO_LARGE, "length=%d %s; read to a file or stream".formatted(length, problem));
    }
}
