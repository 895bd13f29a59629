package io.epochstore.store;

import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.format.RecordType;
import io.epochstore.store.format.TagKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request to the {@link CommitQueue}. */
final class Write {
    /** Where the bytes come from. */
    sealed interface Source {}

    /** A new blob for the active segment, which gets a tag unless {@code tagKey} is null. */
    record Append(
            Payload content, long writeTimeMillis, @Nullable TagKey tagKey) implements Source {}

    /** A claim on a copy that is indexed, or that an earlier write makes. */
    record ClaimOnly() implements Source {}

    /** An indexed record that compaction moves to the active segment. */
    record Relocation(RecordFormat.Content content, Copy original) implements Source {}

    /** A large blob whose file is durable, and is committed by a rename. */
    record StagedFile(String name) implements Source {}

    final Digest digest;
    final long size;
    final Source source;
    final List<Consumer<WriteResult>> callbacks = new ArrayList<>(1);

    /** The claim in its record. {@link PendingWrites} may change it before the write is queued. */
    Claim claim;

    /** The next write of the same digest, which is queued once this one has completed. */
    @Nullable
    Write successor;

    WriteFences.@Nullable Group fenceGroup;

    /** The cutoffs when it was queued. Later ones are concurrent with it, as with a running batch. */
    long cutoffVersion;

    /** The space that was reserved for it. */
    long reservedBytes;

    /** Whether this write, and not an earlier one of the same blob, made the indexed copy. */
    boolean isIndexed;

    Write(Digest digest, Claim claim, long size, Source source) {
        this.digest = digest;
        this.claim = claim;
        this.size = size;
        this.source = source;
    }

    static Write createClaimOnly(Digest digest, Claim claim, long size) {
        return new Write(digest, claim, size, new ClaimOnly());
    }

    boolean isClaimOnly() {
        return source instanceof ClaimOnly;
    }

    /** Whether padding precedes its record, so that the content begins at a block's boundary. */
    boolean isAligned() {
        return source instanceof Append && Segment.isAlignable(getRecordType(), size);
    }

    RecordType getRecordType() {
        return switch (source) {
            case Append append -> RecordType.selectBlobType(claim, append.tagKey() != null);
            case ClaimOnly _ -> RecordType.CLAIM;
            case Relocation relocation -> relocation.original().type();
            case StagedFile _ -> RecordType.CHUNK;
        };
    }

    /** Returns the bytes that it adds to a segment. */
    long getRecordBytes() {
        return source instanceof StagedFile ? 0 : RecordFormat.countDiskBytes(size, getRecordType());
    }

    /** Returns its charge against the limits of the queue and of a batch, which does not depend on {@link #claim}. */
    long getQueuedBytes() {
        return (source instanceof Append ? RecordFormat.countDiskBytes(size) : getRecordBytes()) + 256;
    }
}
