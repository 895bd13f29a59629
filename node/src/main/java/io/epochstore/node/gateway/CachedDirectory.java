package io.epochstore.node.gateway;

import io.epochstore.client.tree.TreeEntry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** A decoded directory, and what its listings share. Thread-safe. */
final class CachedDirectory {
    /** An entry's record, digest, strings and reference, without the strings' characters. */
    private static final int BYTES_PER_ENTRY = 112;

    private final List<TreeEntry> entries;
    private final Map<Boolean, Long> rowBytesByIsJson = new ConcurrentHashMap<>();

    CachedDirectory(List<TreeEntry> entries) {
        this.entries = entries;
    }

    /** Returns all entries, sorted by name. */
    List<TreeEntry> getEntries() {
        return entries;
    }

    /** Returns the length of a listing's rows. Only the first caller for a format runs {@code computation}, and the others wait for it. */
    long computeRowBytes(boolean isJson, LongSupplier computation) {
        return rowBytesByIsJson.computeIfAbsent(isJson, _ -> computation.getAsLong());
    }

    long estimateMemoryBytes() {
        long byteCount = 0;
        for (TreeEntry entry : entries) {
            int targetLength =
                    entry instanceof TreeEntry.Link link ? link.target().length() : 0;
            byteCount += BYTES_PER_ENTRY + 2L * (entry.name().length() + targetLength);
        }
        return byteCount;
    }
}
