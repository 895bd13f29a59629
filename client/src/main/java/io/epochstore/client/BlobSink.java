package io.epochstore.client;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Receives the bytes of a download in order, on the client's loop. */
public interface BlobSink {
    /** Called once, before any chunk, with the size of the whole blob. */
    default void beginBlob(long size) {}

    /**
     * Called after {@link #beginBlob}. No chunk is fetched until the sink calls {@code callback}, on the terms of {@link
     * #writeChunk}, so a server can bound the memory of many concurrent downloads.
     */
    default void awaitCapacity(Consumer<@Nullable Failed> callback) {
        callback.accept(null);
    }

    /**
     * Takes the next bytes. The download reads only a few chunks ahead, and delivers none, until the sink calls {@code
     * callback}: once, on the loop, now or later, with null to continue or with an error to end the download.
     */
    void writeChunk(byte[] bytes, Consumer<@Nullable Failed> callback);
}
