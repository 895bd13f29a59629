package io.epochstore.store;

import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.store.format.ChunkTag;
import io.epochstore.store.format.TagKey;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link ContentPreparer} has computed for one chunk of the blob {@code digest}.
 *
 * @param contentDigest the SHA-256 of the content, or null if that is only a part of a blob
 * @param tag null if {@code tagKey} is
 */
record ChunkSummary(
        Digest digest,
        int chunkIndex,
        int checksum,
        @Nullable Digest contentDigest,
        @Nullable TagKey tagKey,
        @Nullable ChunkTag tag)
        implements Payload.Summary {
    /** As {@link TagKey#computeTag}, without reading content whose summary has that tag. */
    static ChunkTag getTag(TagKey key, Digest digest, int chunkIndex, Payload content) {
        return content.findSummary() instanceof ChunkSummary summary
                        && summary.tag != null
                        && key.equals(summary.tagKey)
                        && digest.equals(summary.digest)
                        && chunkIndex == summary.chunkIndex
                ? summary.tag
                : key.computeTag(digest, chunkIndex, content);
    }
}
