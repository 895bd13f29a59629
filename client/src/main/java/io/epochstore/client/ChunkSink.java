package io.epochstore.client;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.runtime.EventLoop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Receives the content of a download in order and without a copy, on the client's loop. */
public interface ChunkSink {
    long UNKNOWN_SIZE = -1;
    /** Called once, before any chunk, with the size of the whole blob. */
    default void beginBlob(long size) {}

    /** Returns the size that an earlier read has found, which saves a request, or else {@link #UNKNOWN_SIZE}. */
    default long findBlobSize() {
        return UNKNOWN_SIZE;
    }

    /** Whether the first request for a whole blob should ask for a chunk, although the client has lately read small blobs. */
    default boolean expectsLargeBlob() {
        return false;
    }

    /**
     * Whether a whole large blob needs no hash if its replicas verify every chunk by a tag or a SHA-256. That is only for a node's
     * gateway whose connections have TLS.
     */
    default boolean trustsNodes() {
        return false;
    }

    /** Whether the reader keeps the chunks of a download that fails. The replicas then verify each, also of a whole blob. */
    default boolean needsVerifiedChunks() {
        return false;
    }

    /**
     * Called after {@link #beginBlob} if the blob exceeds {@link Limits#MAX_INLINE_BYTES}. The download holds no content until
     * the sink calls {@code callback}, on the terms of {@link #writeChunk}.
     */
    default void awaitCapacity(Consumer<@Nullable Failed> callback) {
        callback.accept(null);
    }

    /** Returns the budget that the download's chunks are charged to, or null for the client's own. Called once. */
    default @Nullable ChunkBudget findBudget() {
        return null;
    }

    /** Returns the cache that the download reads first, or null. Called once. */
    default @Nullable LocalCache findCache() {
        return null;
    }

    /** Returns the verifier of one attempt to download a whole large blob. */
    default DownloadVerifier createVerifier(EventLoop loop, Digest digest) {
        return DownloadVerifier.createHashing(loop, digest);
    }

    /**
     * Borrows the next bytes. The download reads only a few chunks ahead, and delivers none, until the sink calls {@code
     * callback}: once, on the loop, now or later, with null to continue or with an error to end the download.
     */
    void writeChunk(Payload content, Consumer<@Nullable Failed> callback);

    /** Whether the sink supports {@link #restart}, so that a download which fails its digest can try other replicas. */
    default boolean canRestart() {
        return false;
    }

    /** Discards the chunks so far, of which some were wrong. The next chunk is the first one again. */
    default void restart() {
        throw new UnsupportedOperationException("the sink cannot restart");
    }
}
