package io.epochstore.node.service;

import io.epochstore.client.DownloadVerifier;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.SealedRange;
import io.epochstore.core.runtime.ChunkHasher;
import io.epochstore.core.runtime.EventLoop;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Computes the fingerprint of one download for the {@link FingerprintTable}. Confined to {@code loop}. */
final class FingerprintHasher {
    private final EventLoop loop;
    private final long blobSize;
    private final MessageDigest fingerprint = Digest.createHasher();

    /** The first one is being hashed. A chunk's hash must be complete before the next chunk begins. */
    private final Deque<Part> parts = new ArrayDeque<>();

    private ChunkHasher chunkHasher;
    private long hashedBytes;

    private record Part(Payload content, Runnable callback) {}

    FingerprintHasher(EventLoop loop, long blobSize) {
        this.loop = loop;
        this.blobSize = blobSize;
        chunkHasher = new ChunkHasher(loop);
    }

    /** Returns the hash of the next {@code content} if that is a whole chunk from the {@link ChunkCache}, or null. */
    @Nullable
    Digest findCachedHash(Payload content) {
        SealedRange sealed = content.findSealedRange();
        return sealed != null && isChunkBoundary(hashedBytes) && isChunkBoundary(hashedBytes + content.getLength())
                ? sealed.chunkHash()
                : null;
    }

    /** As {@link DownloadVerifier#addChunk}. No {@code content} spans two chunks. */
    void addContent(Payload content, Runnable callback) {
        parts.addLast(new Part(content.retain(), callback));
        if (parts.size() == 1) {
            hashFirstPart();
        }
    }

    /** Called once, in or after the last content's callback. */
    Digest computeFingerprint() {
        return Digest.fromBytes(fingerprint.digest());
    }

    private void hashFirstPart() {
        Payload content = parts.getFirst().content;
        Digest cachedHash = findCachedHash(content);
        hashedBytes += content.getLength();
        if (cachedHash != null) {
            fingerprint.update(cachedHash.toBytes());
            completeFirstPart();
            return;
        }
        chunkHasher.addChunk(content, () -> {
            if (isChunkBoundary(hashedBytes)) {
                fingerprint.update(chunkHasher.computeDigest().toBytes());
                chunkHasher = new ChunkHasher(loop);
            }
            completeFirstPart();
        });
    }

    /** The part stays queued during its callback, so that content which the callback adds only queues. */
    private void completeFirstPart() {
        Part part = parts.getFirst();
        part.content.release();
        part.callback.run();
        parts.removeFirst();
        if (!parts.isEmpty()) {
            hashFirstPart();
        }
    }

    private boolean isChunkBoundary(long offset) {
        return offset % Limits.CHUNK_BYTES == 0 || offset == blobSize;
    }
}
