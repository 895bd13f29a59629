package io.epochstore.store;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.BlobRequest.Write;
import io.epochstore.core.process.AlignedBuffers;
import io.epochstore.core.process.ThreadPriority;
import io.epochstore.core.rpc.WritePreparer;
import io.epochstore.store.format.ChunkTag;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.format.TagKey;
import org.jspecify.annotations.Nullable;

/** Computes the hash, checksum and tag of content on any thread, so that the store's own threads need not read it. */
public final class ContentPreparer implements WritePreparer {
    private final FormatVersion version;

    ContentPreparer(FormatVersion version) {
        this.version = version;
    }

    /** Returns the SHA-256 of content that {@link #prepareBlob} has returned, and null for any other. */
    public static @Nullable Digest findContentDigest(Payload content) {
        return content.findSummary() instanceof ChunkSummary summary ? summary.contentDigest() : null;
    }

    @Override
    public int getBlockOffset(long size, long offset) {
        return computeBlockOffset(size, offset);
    }

    /** As {@link #getBlockOffset}, which is the same for every store. */
    public static int computeBlockOffset(long size, long offset) {
        long position = RecordFormat.getChunkPosition(getChunkIndex(offset)) + RecordFormat.HEADER_BYTES;
        return size <= Limits.CHUNK_BYTES ? 0 : Math.floorMod(position, AlignedBuffers.BLOCK_BYTES);
    }

    @Override
    public Write prepareWrite(Write write) {
        return switch (write) {
            case Put put -> put.withPayload(prepareBlob(put.digest(), put.payload()));
            case StageChunk chunk ->
                new StageChunk(
                        chunk.uploadId(),
                        chunk.digest(),
                        chunk.size(),
                        chunk.offset(),
                        addSummary(chunk.digest(), getChunkIndex(chunk.offset()), chunk.payload(), null));
            default -> write;
        };
    }

    /** Returns {@code content} with a summary. The caller compares {@link #findContentDigest} with {@code digest}. */
    public Payload prepareBlob(Digest digest, Payload content) {
        return addSummary(digest, 0, content, Digest.compute(content));
    }

    private Payload addSummary(Digest digest, int chunkIndex, Payload content, @Nullable Digest contentDigest) {
        ThreadPriority.yieldCpu();
        TagKey key = contentDigest == null || contentDigest.equals(digest) ? version.findTagKey() : null;
        ChunkTag tag = key == null ? null : key.computeTag(digest, chunkIndex, content);
        return content.withSummary(
                new ChunkSummary(digest, chunkIndex, content.computeChecksum(), contentDigest, key, tag));
    }

    private static int getChunkIndex(long offset) {
        return (int) (offset / Limits.CHUNK_BYTES);
    }
}
