package io.epochstore.store;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.store.format.ChunkTag;
import io.epochstore.store.format.TagKey;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The tags of the 64 KiB blocks of the chunks that were lately read in parts. Without them, a slow client that takes a chunk in 16
 * parts would have it read and verified 16 times. They are only in memory, and depend on no copy. Thread-safe.
 */
final class BlockTags {
    static final int BLOCK_BYTES = 64 << 10;

    private static final int SLOT_COUNT = 8192;

    /** {@code tags} is empty after the first read of a part, so that a single range does not pay for them. */
    private record Slot(Digest digest, int chunkIndex, List<ChunkTag> tags) {}

    private final AtomicReferenceArray<@Nullable Slot> slots = new AtomicReferenceArray<>(SLOT_COUNT);

    /** Records that a part was read of {@code chunk}, which has matched its tag or a SHA-256. */
    void recordPartialRead(TagKey key, Digest digest, int chunkIndex, Payload chunk) {
        List<ChunkTag> tags =
                findSlot(digest, chunkIndex) == null ? List.of() : computeTags(key, digest, chunkIndex, 0, chunk);
        slots.set(getSlotIndex(digest, chunkIndex), new Slot(digest, chunkIndex, tags));
    }

    /** Returns the tags of a chunk's blocks, or an empty list. */
    List<ChunkTag> findTags(Digest digest, int chunkIndex) {
        Slot slot = findSlot(digest, chunkIndex);
        return slot == null ? List.of() : slot.tags;
    }

    /** A block's index in its nonce is negative, and so differs from that of every chunk. */
    static List<ChunkTag> computeTags(TagKey key, Digest digest, int chunkIndex, int firstBlockIndex, Payload blocks) {
        int firstIndex = chunkIndex * (Limits.CHUNK_BYTES / BLOCK_BYTES) + firstBlockIndex;
        return IntStream.range(0, Math.ceilDiv(blocks.getLength(), BLOCK_BYTES))
                .mapToObj(index -> key.computeTag(
                        digest,
                        ~(firstIndex + index),
                        blocks.slice(
                                index * BLOCK_BYTES, Math.min(BLOCK_BYTES, blocks.getLength() - index * BLOCK_BYTES))))
                .toList();
    }

    private @Nullable Slot findSlot(Digest digest, int chunkIndex) {
        Slot slot = slots.get(getSlotIndex(digest, chunkIndex));
        return slot != null && slot.chunkIndex == chunkIndex && slot.digest.equals(digest) ? slot : null;
    }

    private static int getSlotIndex(Digest digest, int chunkIndex) {
        return Math.floorMod(digest.word3() + chunkIndex, SLOT_COUNT);
    }
}
