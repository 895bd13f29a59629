package io.epochstore.core;

import org.jspecify.annotations.Nullable;

/**
 * The position of a {@link Payload}'s bytes in a file that never changes. Unlike a range of the store's files, it can be sent
 * without a copy to a receiver that verifies nothing.
 *
 * @param chunkHash the SHA-256 of the chunk which the bytes are in, computed when the file was written
 */
public record SealedRange(FileRange range, @Nullable Digest chunkHash) {}
