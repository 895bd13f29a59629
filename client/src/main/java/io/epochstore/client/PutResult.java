package io.epochstore.client;

import io.epochstore.core.Digest;

/** The outcome of a write. */
public sealed interface PutResult permits PutResult.Saved, Failed {
    /**
     * Two current members acknowledged the blob in {@code epoch} (P3).
     *
     * @param wasAlreadySaved whether both held it when this write first reached them. False if an earlier attempt of
     *     this write may have stored it. For statistics only: sync can overtake a delayed request
     */
    record Saved(Digest digest, long size, long epoch, boolean wasAlreadySaved) implements PutResult {}
}
