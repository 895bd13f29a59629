package io.epochstore.node.service;

import io.epochstore.client.BlobSource;
import io.epochstore.client.ChunkResult;
import io.epochstore.client.LocalCache;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.runtime.EventLoop;
import java.util.function.Consumer;

/** One download's view of the {@link ChunkCache}. Confined to {@code loop}. */
record CachedBlob(EventLoop loop, ChunkCache cache, Digest digest) implements LocalCache {
    @Override
    public long findBlobSize(long offset, boolean needsChunkHash) {
        return cache.findBlobSize(digest, offset, needsChunkHash);
    }

    @Override
    public BlobSource wrapSource(BlobSource replicas, boolean needsChunkHash) {
        ChunkCache.Loader hashedLoader = needsChunkHash ? createLoader(replicas) : null;
        return new BlobSource() {
            private long nextReportNanos = loop.readNanos();

            @Override
            public long getSize() {
                return replicas.getSize();
            }

            @Override
            public void readChunk(long offset, int length, Consumer<ChunkResult> callback) {
                long nowNanos = loop.readNanos();
                if (nowNanos - nextReportNanos >= 0) {
                    nextReportNanos = nowNanos + BlobRequest.ReportDownload.INTERVAL_NANOS;
                    cache.recordReader(digest, nowNanos);
                }
                cache.readRange(loop, digest, getSize(), offset, length, hashedLoader, content -> {
                    if (content == null) {
                        replicas.readChunk(offset, length, callback);
                    } else {
                        callback.accept(new ChunkResult.Chunk(content));
                    }
                });
            }
        };
    }

    private ChunkCache.Loader createLoader(BlobSource replicas) {
        return (_, size, chunkIndex, callback) -> {
            long offset = (long) chunkIndex * Limits.CHUNK_BYTES;
            loop.execute(() -> replicas.readChunk(offset, (int) Math.min(Limits.CHUNK_BYTES, size - offset), callback));
        };
    }

    @Override
    public void discardChunks() {
        cache.discardBlob(digest);
    }
}
