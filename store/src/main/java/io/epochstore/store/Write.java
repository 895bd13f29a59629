package io.epochstore.store;

import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.RecordFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A request to the {@link CommitQueue}. */
final class Write {
    /** Where the bytes come from. */
    sealed interface Source {}

    /** A new blob for the active segment. */
    record Append(Payload content, long writeTimeMillis) implements Source {}

    /** An indexed blob that compaction moves to the active segment. */
    record Relocation(RecordFormat.Content content, Copy original) implements Source {}

    /** A large blob whose file is durable, and is committed by a rename. */
    record StagedFile(String name) implements Source {}

    final Digest digest;
    final long size;
    final Source source;
    final List<Consumer<WriteResult>> callbacks = new ArrayList<>(1);

    /** Whether this write, and not an earlier one of the same blob, made the indexed copy. */
    boolean isIndexed;

    Write(Digest digest, long size, Source source) {
        this.digest = digest;
        this.size = size;
        this.source = source;
    }

    /** Returns the bytes that it adds to a segment. */
    long getRecordBytes() {
        return source instanceof StagedFile ? 0 : RecordFormat.countDiskBytes(size);
    }

    /** Returns its charge against the limits of the queue and of a batch. */
    long getQueuedBytes() {
        return getRecordBytes() + 256;
    }
}
