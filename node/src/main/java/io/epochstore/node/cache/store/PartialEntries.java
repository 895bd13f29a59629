package io.epochstore.node.cache.store;

import io.epochstore.core.message.EntryHeader;
import io.epochstore.core.message.EntryId;
import io.epochstore.core.message.EntryRequest.WriteEntryChunk;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The values that are being received, and their space in the index. Thread-safe; every method blocks. */
final class PartialEntries {
    /** An HTTP client may take 4 minutes for a chunk. */
    static final long IDLE_TIMEOUT_MILLIS = TimeUnit.MINUTES.toMillis(6);

    /** Guarded by its own monitor. */
    private static final class PartialEntry {
        final long namespaceId;
        long length;
        long reservedBytes;
        long lastWriteMillis;
        boolean isClosed;

        PartialEntry(long namespaceId, long nowMillis) {
            this.namespaceId = namespaceId;
            lastWriteMillis = nowMillis;
        }
    }

    /** Runs once all chunks of a value are in its partial file. */
    interface Committer {
        void commitEntry() throws IOException;
    }

    private final EntryFiles files;
    private final EntryIndex index;
    private final Map<EntryId, PartialEntry> partialEntries = new ConcurrentHashMap<>();

    PartialEntries(EntryFiles files, EntryIndex index) {
        this.files = files;
        this.index = index;
    }

    /**
     * Appends a chunk, or ignores a repeated one. Several nodes may send the same write at once, since its ID determines its
     * bytes.
     *
     * @return false if earlier chunks are missing, or the write has ended meanwhile
     */
    boolean appendChunk(WriteEntryChunk chunk, long nowMillis, Committer committer) throws IOException {
        EntryId id = chunk.header().id();
        PartialEntry partial = chunk.offset() == 0
                ? partialEntries.computeIfAbsent(
                        id, _ -> new PartialEntry(chunk.header().namespaceId(), nowMillis))
                : partialEntries.get(id);
        if (partial == null) {
            return false;
        }
        synchronized (partial) {
            if (partial.isClosed || chunk.offset() != partial.length) {
                return !partial.isClosed && chunk.offset() < partial.length;
            }
            try {
                writeChunk(partial, chunk);
                partial.lastWriteMillis = nowMillis;
                if (chunk.isLast()) {
                    // Counted twice, the value would evict more than it needs.
                    index.addReservedBytes(partial.namespaceId, -partial.reservedBytes);
                    partial.reservedBytes = 0;
                    committer.commitEntry();
                    closeEntry(id, partial);
                }
                return true;
            } catch (IOException e) {
                discardEntry(id, partial);
                throw e;
            }
        }
    }

    /** Discards the values that have received no chunk after {@code cutoffMillis}. */
    void discardIdleEntries(long cutoffMillis) throws IOException {
        for (Map.Entry<EntryId, PartialEntry> entry : partialEntries.entrySet()) {
            PartialEntry partial = entry.getValue();
            synchronized (partial) {
                if (!partial.isClosed && partial.lastWriteMillis <= cutoffMillis) {
                    discardEntry(entry.getKey(), partial);
                }
            }
        }
    }

    private void writeChunk(PartialEntry partial, WriteEntryChunk chunk) throws IOException {
        EntryHeader header = chunk.header();
        partial.length += chunk.payload().getLength();
        long diskBytes = EntryFiles.countDiskBytes(partial.length);
        index.addReservedBytes(partial.namespaceId, diskBytes - partial.reservedBytes);
        partial.reservedBytes = diskBytes;
        files.writeChunk(header.id(), chunk.offset(), chunk.payload().toArray());
    }

    private void discardEntry(EntryId id, PartialEntry partial) throws IOException {
        try {
            files.deletePartialFile(id);
        } finally {
            closeEntry(id, partial);
        }
    }

    private void closeEntry(EntryId id, PartialEntry partial) {
        partial.isClosed = true;
        index.addReservedBytes(partial.namespaceId, -partial.reservedBytes);
        partialEntries.remove(id);
    }
}
