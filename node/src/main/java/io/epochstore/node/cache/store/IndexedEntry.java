package io.epochstore.node.cache.store;

import io.epochstore.core.message.EntryHeader;
import java.util.Comparator;

/** A stored entry and its last use. Guarded by its {@link EntryIndex}. */
final class IndexedEntry {
    static final Comparator<IndexedEntry> USE_ORDER = Comparator.<IndexedEntry>comparingLong(entry -> entry.useMillis)
            .thenComparingLong(entry -> entry.useSequence);

    final EntryHeader header;
    long useMillis;
    long savedUseMillis;

    /** Orders the uses of one millisecond. */
    long useSequence;

    boolean hasBeenRead;

    IndexedEntry(EntryHeader header) {
        this.header = header;
    }
}
