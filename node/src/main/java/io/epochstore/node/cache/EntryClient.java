package io.epochstore.node.cache;

import io.epochstore.client.Failed;
import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.message.EntryHeader;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.node.replica.GatewayTraffic;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the cluster's cache entries for the clients that one event loop serves, whatever their protocol. Every
 * method and callback runs on that loop. A callback of a write gets null for success.
 */
public record EntryClient(EventLoop loop, Transport transport, EntryPlacement placement, GatewayTraffic traffic) {
    /** Creates a client whose transfers do not count as traffic. */
    public EntryClient(EventLoop loop, Transport transport, EntryPlacement placement) {
        this(loop, transport, placement, new GatewayTraffic());
    }

    /** Passes a reader of the value of {@code key} to {@code callback}, or null for a miss. */
    public void lookUpEntry(Digest key, Consumer<@Nullable EntryReader> callback) {
        long startNanos = loop.readNanos();
        new EntryLookup(this, key, true, lookup -> {
                    EntryReader reader = lookup.openReader();
                    if (reader != null && reader.getHeader().isInline()) {
                        traffic.reads().recordRequest((int) reader.getHeader().size(), loop.readNanos() - startNanos);
                    }
                    callback.accept(reader);
                })
                .start();
    }

    /**
     * Returns a writer for a value that arrives in pieces.
     *
     * @param minSize the value's size if it is known, so that replicas refuse at once what does not fit; otherwise 0
     */
    public EntryWriter createWriter(Digest key, long minSize) {
        return new EntryWriter(this, Namespace.DEFAULT_ID, key, minSize, false);
    }

    public void writeValue(Digest key, byte[] value, Consumer<@Nullable Failed> callback) {
        writeValue(Namespace.DEFAULT_ID, key, value, callback);
    }

    /** Writes a value that counts against the namespace {@code namespaceId}. */
    public void writeValue(long namespaceId, Digest key, byte[] value, Consumer<@Nullable Failed> callback) {
        writeFromOffset(new EntryWriter(this, namespaceId, key, value.length, false), new Payload(value), 0, callback);
    }

    public void deleteEntry(Digest key, Consumer<@Nullable Failed> callback) {
        new EntryWriter(this, Namespace.DEFAULT_ID, key, 0, true).writeChunk(new byte[0], true, callback);
    }

    private static void writeFromOffset(
            EntryWriter writer, Payload value, int offset, Consumer<@Nullable Failed> callback) {
        int length = Math.min(EntryHeader.CHUNK_BYTES, value.getLength() - offset);
        boolean isLast = offset + length == value.getLength();
        writer.writeChunk(value.slice(offset, length).toArray(), isLast, failure -> {
            if (failure != null || isLast) {
                callback.accept(failure);
            } else {
                writeFromOffset(writer, value, offset + length, callback);
            }
        });
    }
}
