package io.epochstore.node.service;

import io.epochstore.client.DownloadVerifier;
import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.core.runtime.EventLoop;
import java.util.OptionalLong;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/**
 * The checksums of the large blobs whose SHA-256 this node has verified lately. A further download compares only those, at a
 * tenth of the cost. Thread-safe. See {@code journal/http-large-reads.md}.
 */
public final class FingerprintTable {
    private static final int SLOT_COUNT = 1 << 16;

    /** A slot is the four words of a digest, and its fingerprint. */
    private static final int DIGEST_WORD_COUNT = 4;

    private static final int SLOT_WORD_COUNT = DIGEST_WORD_COUNT + 1;

    private final long[] words = new long[SLOT_COUNT * SLOT_WORD_COUNT];

    DownloadVerifier createVerifier(EventLoop loop, Digest digest) {
        OptionalLong expected = findFingerprint(digest);
        DownloadVerifier hasher = expected.isEmpty() ? DownloadVerifier.createHashing(loop, digest) : null;
        // Two polynomials give 64 bits, so that damage which the store's CRC32C misses is still found.
        Checksum high = new CRC32C();
        Checksum low = new CRC32();
        return new DownloadVerifier() {
            @Override
            public void addChunk(Payload content, Runnable callback) {
                content.forEachPart(high::update);
                content.forEachPart(low::update);
                if (hasher == null) {
                    callback.run();
                } else {
                    hasher.addChunk(content, callback);
                }
            }

            @Override
            public boolean verifyBlob() {
                long fingerprint = (high.getValue() << Integer.SIZE) | low.getValue();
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
