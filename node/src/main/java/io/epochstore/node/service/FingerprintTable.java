package io.epochstore.node.service;

import io.epochstore.client.DownloadVerifier;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.SealedRange;
import io.epochstore.core.runtime.EventLoop;
import java.util.OptionalLong;

/**
 * The checksums of the large blobs whose SHA-256 this node has verified lately. A further download compares only those, at a
 * tenth of the cost. Thread-safe. See {@code journal/http-large-reads.md}.
 */
public final class FingerprintTable {
    private static final int SLOT_COUNT = 1 << 16;

    /** A slot is the four words of a digest, and its fingerprint. */
    private static final int DIGEST_WORD_COUNT = 4;

    private static final int SLOT_WORD_COUNT = DIGEST_WORD_COUNT + 1;

    /** Odd, so that a change of any one chunk's fingerprint changes the blob's. */
    private static final long CHUNK_MULTIPLIER = 0x9e3779b97f4a7c15L;

    private final long[] words = new long[SLOT_COUNT * SLOT_WORD_COUNT];

    DownloadVerifier createVerifier(EventLoop loop, Digest digest, long blobSize) {
        OptionalLong expected = findFingerprint(digest);
        DownloadVerifier hasher = expected.isEmpty() ? DownloadVerifier.createHashing(loop, digest) : null;
        var chunk = new ChunkFingerprint();
        return new DownloadVerifier() {
            private long byteCount;
            private long fingerprint;

            // No content spans two chunks.
            @Override
            public void addChunk(Payload content, Runnable callback) {
                boolean beginsChunk = byteCount % Limits.CHUNK_BYTES == 0;
                byteCount += content.getLength();
                boolean endsChunk = byteCount % Limits.CHUNK_BYTES == 0 || byteCount == blobSize;
                SealedRange sealed = content.findSealedRange();
                if (!endsChunk) {
                    chunk.addBytes(content);
                } else {
                    fingerprint = fingerprint * CHUNK_MULTIPLIER
                            + (beginsChunk && sealed != null
                                    ? sealed.fingerprint()
                                    : chunk.addBytes(content).finishChunk());
                }
                if (hasher == null) {
                    callback.run();
                } else {
                    hasher.addChunk(content, callback);
                }
            }

            @Override
            public boolean verifyBlob() {

                if (hasher == null) {
                    return fingerprint == expected.orElseThrow();
                }
                boolean isIntact = hasher.verifyBlob();
                if (isIntact) {
                    recordFingerprint(digest, fingerprint);
                }
                return isIntact;
            }
        };
    }

    private synchronized OptionalLong findFingerprint(Digest digest) {
        int index = getSlotIndex(digest);
        return digest.equals(new Digest(words[index], words[index + 1], words[index + 2], words[index + 3]))
                ? OptionalLong.of(words[index + DIGEST_WORD_COUNT])
                : OptionalLong.empty();
    }

    private synchronized void recordFingerprint(Digest digest, long fingerprint) {
        long[] slot = {digest.word0(), digest.word1(), digest.word2(), digest.word3(), fingerprint};
        System.arraycopy(slot, 0, words, getSlotIndex(digest), SLOT_WORD_COUNT);
    }

    private static int getSlotIndex(Digest digest) {
        return Math.floorMod(digest.word3(), SLOT_COUNT) * SLOT_WORD_COUNT;
    }
}
