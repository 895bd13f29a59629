package io.epochstore.reapi;

import io.epochstore.core.Digest;
import io.epochstore.reapi.proto.SizedDigest;

/** Converts between {@link Digest} and the API's {@link SizedDigest}. */
public final class SizedDigests {
    /** The empty blob, which the API defines as present even if it was never uploaded. */
    public static final Digest EMPTY_DIGEST = Digest.EMPTY_BLOB;

    private SizedDigests() {}

    public static SizedDigest createMessage(Digest digest, long sizeBytes) {
        return SizedDigest.newBuilder()
                .setHash(digest.toString())
                .setSizeBytes(sizeBytes)
                .build();
    }

    /** Returns the hash, or throws {@link IllegalArgumentException} if it is not a SHA-256 or the size is negative. */
    public static Digest parseDigest(SizedDigest message) {
        if (message.getSizeBytes() < 0) {
            throw new IllegalArgumentException("size_bytes=%d is negative".formatted(message.getSizeBytes()));
        }
        try {
            return Digest.parse(message.getHash());
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "invalid SHA-256 '%.80s': %s".formatted(message.getHash(), e.getMessage()), e);
        }
    }
}
