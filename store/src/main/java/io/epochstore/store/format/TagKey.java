package io.epochstore.store.format;

import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.core.process.Gmac;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * A store's 256-bit key for chunk tags. It never changes, and never leaves the directory.
 *
 * <p>A tag is the GMAC of a chunk. Its key is the first half of the HMAC-SHA-256 of the blob's digest, and its nonce is the chunk's
 * index. A digest and an index determine the content, so no two stored tags share a key and a nonce with different content, as long as
 * only tags of content that has matched its digest are stored. Any other tag must be used for a comparison alone.
 */
public record TagKey(long word0, long word1, long word2, long word3) {
    private static final String DERIVATION_ALGORITHM = "HmacSHA256";

    public static TagKey createRandom(RandomGenerator random) {
        return new TagKey(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
    }

    public ChunkTag computeTag(Digest digest, int chunkIndex, Payload content) {
        byte[] nonce = ByteBuffer.allocate(Gmac.NONCE_BYTES)
                .putInt(Gmac.NONCE_BYTES - Integer.BYTES, chunkIndex)
                .array();
        return ChunkTag.read(ByteBuffer.wrap(Gmac.computeTag(deriveBlobKey(digest), nonce, content.toByteBuffers())));
    }

    @Override
    public String toString() {
        return "TagKey[secret]";
    }

    private byte[] deriveBlobKey(Digest digest) {
        ByteBuffer key = ByteBuffer.allocate(4 * Long.BYTES)
                .putLong(word0)
                .putLong(word1)
                .putLong(word2)
                .putLong(word3);
        try {
            Mac mac = Mac.getInstance(DERIVATION_ALGORITHM);
            mac.init(new SecretKeySpec(key.array(), DERIVATION_ALGORITHM));
            return Arrays.copyOf(mac.doFinal(digest.toBytes()), Gmac.KEY_BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK has no HMAC-SHA-256 provider", e);
        }
    }
}
