package io.epochstore.client;

/** The outcome of a read. */
public sealed interface GetResult permits GetResult.Found, GetResult.NotFound, Failed {
    /**
     * The blob exists.
     *
     * @param size the size of the whole blob
     * @param content empty for a size query and for a download to a sink
     */
    record Found(long size, byte[] content) implements GetResult {}

    /** The blob was not saved when the read began (P6). */
    record NotFound() implements GetResult {}
}
