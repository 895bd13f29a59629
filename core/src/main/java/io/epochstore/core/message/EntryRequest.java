package io.epochstore.core.message;

import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.core.codec.Since;
import io.epochstore.core.codec.Tag;
import io.epochstore.core.runtime.Lane;
import java.util.List;
import java.util.function.Consumer;

/** A request between storage nodes about keyed cache entries. They are outside the safety protocol, so it has no epoch. */
public sealed interface EntryRequest extends Request {
    /** The first cluster version in which nodes send these requests. */
    int FIRST_VERSION = 2;

    /**
     * Asks for the newest write of {@code key}, and marks it as used. Answered by {@link Response.Entry}, with the value if
     * it is {@linkplain EntryHeader#isInline inline}, or by {@link Response.EntryMiss} or an {@linkplain EntryHeader#createEvictionBound
     * eviction bound}.
     */
    @Tag(60)
    @Since(FIRST_VERSION)
    record LookUpEntry(Digest key) implements EntryRequest {}

    /** Reads the chunk at {@code offset} of exactly this write. Answered by {@link Response.Entry} or {@link Response.EntryMiss}. */
    @Tag(61)
    @Since(FIRST_VERSION)
    record ReadEntryChunk(EntryId id, long offset) implements EntryRequest {}

    /**
     * Writes the next chunk of a value, which becomes visible with the last one. Answered by {@link Response.Done}, or by
     * {@link Response.Entry} without bytes if the node has a newer write of the key.
     *
     * @param header has the size that the value is known to reach, which is exact in the last chunk
     * @param idleMillis the time since the entry was last used; 0 for a new write
     */
    @Tag(62)
    @Since(FIRST_VERSION)
    record WriteEntryChunk(EntryHeader header, long idleMillis, long offset, boolean isLast, Payload payload)
            implements EntryRequest, PayloadCarrier {
        /** Returns the deletion of the writes that precede the ID of {@code header} once {@code nonceOffset} is added to its nonce. */
        public static WriteEntryChunk createTombstone(EntryHeader header, int nonceOffset) {
            EntryId id = header.id();
            var tombstoneId = new EntryId(id.key(), id.timestampMillis(), id.nonce() + nonceOffset);
            return new WriteEntryChunk(
                    new EntryHeader(tombstoneId, 0, true, header.namespaceId()), 0, 0, true, Payload.EMPTY);
        }

        public Lane getLane() {
            return header.isInline() ? Lane.INTERACTIVE : Lane.BULK;
        }

        @Override
        public void forEachPayload(Consumer<Payload> action) {
            action.accept(payload);
        }
    }

    /** Asks which of the sender's entries the node lacks and would keep. Answered by {@link Response.MissingEntries}. */
    @Tag(63)
    @Since(FIRST_VERSION)
    record OfferEntries(List<Offer> offers) implements EntryRequest {}

    /** A stored entry, and the time since it was last used. */
    record Offer(EntryHeader header, long idleMillis) {}
}
