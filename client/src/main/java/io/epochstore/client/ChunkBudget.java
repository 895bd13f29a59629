package io.epochstore.client;

/** The memory for the chunks that one transfer has requested and not yet written. Used on the client's loop. */
public interface ChunkBudget {
    /**
     * Reserves memory for the next chunk, and returns the length to read, from 1 to {@code maxLength}.
     *
     * @param isRequired whether the transfer has no other chunk. If it has, 0 is a valid result, and it asks again later
     */
    int reserveChunk(int maxLength, boolean isRequired);

    /** Ends one reservation, once its chunk is written or the transfer has ended. */
    void releaseChunk(int length);
}
