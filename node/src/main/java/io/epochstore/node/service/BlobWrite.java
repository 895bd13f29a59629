package io.epochstore.node.service;

import io.epochstore.client.BlobSource;
import io.epochstore.client.ChunkResult;
import io.epochstore.client.PutResult;
import io.epochstore.core.Digest;
import io.epochstore.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One write to the cluster. It watches its source, to report "already saved" only where that is not in doubt. */
final class BlobWrite implements BlobSource {
    /** If a request is delayed for longer, sync may bring the replica a copy that this same write has stored on another. */
    private static final long MAX_DUPLICATE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final EventLoop loop;
    private final BlobSource source;
    private boolean hasSentContent;
    private long firstSendNanos;

    private BlobWrite(EventLoop loop, BlobSource source) {
        this.loop = loop;
        this.source = source;
    }

    static void startWrite(
            BlobService service,
            UploadRequest request,
            Digest digest,
            BlobSource source,
            Consumer<PutResult> callback) {
        var write = new BlobWrite(service.loop, source);
        Consumer<PutResult> handler = result -> callback.accept(write.correctResult(result));
        if (request.epoch() == null) {
            service.client.put(digest, write, handler);
        } else {
            service.client.putAtEpoch(request.epoch(), digest, write, handler);
        }
    }

    @Override
    public long getSize() {
        return source.getSize();
    }

    @Override
    public void readChunk(long offset, int length, Consumer<ChunkResult> callback) {
        if (!hasSentContent) {
            hasSentContent = true;
            firstSendNanos = loop.readNanos();
        }
        source.readChunk(offset, length, callback);
    }

    @Override
    public void close() {
        source.close();
    }

    private PutResult correctResult(PutResult result) {
        if (result instanceof PutResult.Saved saved
                && saved.wasAlreadySaved()
                && hasSentContent
                && loop.readNanos() - firstSendNanos > MAX_DUPLICATE_NANOS) {
            return new PutResult.Saved(saved.digest(), saved.size(), saved.epoch(), false);
        }
        return result;
    }
}
