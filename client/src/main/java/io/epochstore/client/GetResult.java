package io.epochstore.client;

import io.epochstore.core.Payload;

/** The outcome of a read. */
public sealed interface GetResult permits GetResult.Found, GetResult.NotFound, Failed {
    /**
     * The blob exists.
     *
     * @param size the size of the whole blob
     * @param payload empty for a size query and for a download to a sink. A caller of {@link ProtocolClient} gets it in an
     *     array of its own
     */
    record Found(long size, Payload payload) implements GetResult {
        public byte[] content() {
            return payload.toArray();
        }
    }

    /** The blob was not saved when the read began (P6). */
    record NotFound() implements GetResult {}
}
