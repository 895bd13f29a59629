package io.epochstore.client;

import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.core.runtime.ChunkHasher;
import io.epochstore.core.runtime.EventLoop;

/** Decides whether one attempt to download a whole blob has received the right bytes. Confined to the client's loop. */
public interface DownloadVerifier {
    /** Returns a verifier that computes the SHA-256 off the loop. */
    static DownloadVerifier createHashing(EventLoop loop, Digest digest) {
        var hasher = new ChunkHasher(loop);
        return new DownloadVerifier() {
            @Override
            public void addChunk(Payload content, Runnable callback) {
                hasher.addChunk(content, callback);
            }

            @Override
            public boolean verifyBlob() {
                return hasher.computeDigest().equals(digest);
            }
        };
    }

    /** Borrows the next bytes, and runs {@code callback} on the loop once it has consumed them, possibly at once. */
    void addChunk(Payload content, Runnable callback);

    /** Returns whether the blob is intact. Called once, after the last chunk's callback. */
    boolean verifyBlob();
}
