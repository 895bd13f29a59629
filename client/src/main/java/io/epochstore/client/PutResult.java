package io.epochstore.client;

import io.epochstore.core.Digest;

/** The outcome of a write. */
public sealed interface PutResult permits PutResult.Saved, Failed {
    /**
     * Two current members acknowledged the blob in {@code epoch} (P3).
     *
     * @param wasAlreadySaved whether both of them are known to have held it before. False if a failed attempt of this
     *     write may have stored it
     */
    record Saved(Digest digest, long size, long epoch, boolean wasAlreadySaved) implements PutResult {}
}
