package io.epochstore.client.operation;

import io.epochstore.client.BlobSource;
import io.epochstore.client.ChunkResult;
import io.epochstore.core.Limits;
import io.epochstore.core.map.ReplicaSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads each chunk once for the uploads to all three replicas. It keeps one window of chunks, within the client's read-ahead
 * budget, so an upload that falls further behind reads for itself and delays no other.
 */
final class SharedSource implements BlobSource {
    private static final class Entry {
        final List<Consumer<ChunkResult>> waiters = new ArrayList<>(ReplicaSet.SIZE);

        @Nullable
        ChunkResult result;

        int readerCount;
    }

    private record Range(long offset, int length) {}

    private final OperationContext context;
    private final BlobSource source;
    private final SequencedMap<Range, Entry> entries = new LinkedHashMap<>();

    SharedSource(OperationContext context, BlobSource source) {
        this.context = context;
        this.source = source;
    }

    @Override
    public long getSize() {
        return source.getSize();
    }

    @Override
    public void readChunk(long offset, int length, Consumer<ChunkResult> callback) {
        Range range = new Range(offset, length);
        Entry entry = entries.get(range);
        if (entry == null) {
            startRead(range, callback);
            return;
        }
        if (++entry.readerCount == ReplicaSet.SIZE - 1) {
            entries.remove(range);
            context.releaseReadAheadChunks(1);
        }
        if (entry.result == null) {
            entry.waiters.add(callback);
        } else {
            callback.accept(entry.result);
        }
    }

    @Override
    public void close() {
        context.releaseReadAheadChunks(entries.size());
        entries.clear();
        source.close();
    }

    private void startRead(Range range, Consumer<ChunkResult> callback) {
        if (entries.size() == Limits.UPLOAD_WINDOW_CHUNKS) {
            entries.pollFirstEntry();
            context.releaseReadAheadChunks(1);
        }
        Entry entry = new Entry();
        entry.waiters.add(callback);
        if (context.tryAcquireReadAheadChunk()) {
            entries.put(range, entry);
        }
        source.readChunk(range.offset, range.length, result -> {
            entry.result = result;
            entry.waiters.forEach(waiter -> waiter.accept(result));
            entry.waiters.clear();
        });
    }
}
