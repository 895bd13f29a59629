package io.epochstore.client;

import io.epochstore.client.routing.TransferQueue;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.runtime.ChunkHasher;
import java.util.function.Consumer;

/** Composes reads and {@link ChunkPipeline}s into operations on whole blobs. */
final class Transfers {
    private final OperationContext context;

    Transfers(OperationContext context) {
        this.context = context;
    }

    void readSize(Digest digest, Consumer<GetResult> callback) {
        ReadOperation.startRead(context, new ReadQuery.Size(digest), null, (result, _) -> callback.accept(result));
    }

    void readInline(Digest digest, Consumer<GetResult> callback) {
        ReadOperation.startRead(context, new ReadQuery.Inline(digest), null, (result, _) -> callback.accept(result));
    }

    /** Reads a range into one array. A whole small blob needs neither a sink nor a {@link Download}. */
    void readBytes(Digest digest, long offset, long maxLength, Consumer<GetResult> callback) {
        if (context.sizePredictor.expectsLargeBlob()) {
            createArrayDownload(new BlobRange(digest, offset, maxLength), callback)
                    .start();
            return;
        }
        ReadOperation.startRead(context, new ReadQuery.Inline(digest), null, (result, holder) -> {
            if (!(result instanceof GetResult.Found found)) {
                callback.accept(result);
            } else if (offset == 0 && found.size() <= Math.min(maxLength, Limits.MAX_INLINE_BYTES)) {
                context.sizePredictor.recordSize(found.size());
                callback.accept(found);
            } else {
                createArrayDownload(new BlobRange(digest, offset, maxLength), callback)
                        .handleFirstResult(found, holder);
            }
        });
    }

    /** Hashes {@code source} off the loop. Returns an action that stops this without a callback. */
    Runnable computeDigest(BlobSource source, Consumer<Digest> onDigest, Consumer<Failed> onError) {
        TransferQueue.Permit permit = context.hashPasses.createPermit(source.getSize(), 1);
        var hasher = new ChunkHasher(context.loop);
        var pipeline = new ChunkPipeline(
                context,
                source,
                hasher::addChunk,
                (_, written) -> written.accept(null),
                context.readAhead.createBudget(),
                1);
        permit.acquire(() -> pipeline.start(0, source.getSize(), error -> {
            permit.release();
            if (error == null) {
                onDigest.accept(hasher.computeDigest());
            } else {
                onError.accept(error);
            }
        }));
        return () -> {
            pipeline.cancel();
            permit.release();
        };
    }

    private Download createArrayDownload(BlobRange range, Consumer<GetResult> callback) {
        ArraySink sink = new ArraySink(context, range);
        return new Download(context, range, sink, result -> callback.accept(sink.completeResult(result)));
    }
}
