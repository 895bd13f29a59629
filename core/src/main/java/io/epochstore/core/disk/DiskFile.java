package io.epochstore.core.disk;

import io.epochstore.core.FileRange;
import io.epochstore.core.Payload;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An open file of a {@link Disk}. Only {@link #tryReadCached} and {@link #isDeleted} are safe on an event loop. */
public interface DiskFile extends PositionalReader, Closeable {
    /** The limit of {@link #lendBytes}. */
    int MAX_LENT_BYTES = 3 << 19;

    /** The unit of the page cache. Writing a part of a page first reads it, and so fails on a bad sector. */
    int PAGE_BYTES = 4096;

    long getSize() throws IOException;

    /** Returns whether the file is known to have no name anymore. It then stays usable, but only until it is closed. */
    boolean isDeleted();

    /** Whether the bytes are probably in the page cache. Safe on an event loop. */
    default boolean isCached(long position, int length) {
        // A direct write leaves only its two ends in the cache.
        return tryReadCached(position + length / 2, new byte[1]);
    }

    /**
     * As {@link #read}, for up to {@link #MAX_LENT_BYTES}, but lends them to {@code reader} in a buffer that is reused afterwards. It
     * must not retain the payload.
     */
    default void lendBytes(long position, int length, Consumer<Payload> reader) throws IOException {
        byte[] bytes = new byte[length];
        read(position, bytes);
        reader.accept(new Payload(bytes));
    }

    /** As {@link #readToBuffer}, but returns null if that would wait for the device or fail. */
    default @Nullable ByteBuf tryReadCachedToBuffer(long position, byte[] header, int length) {
        byte[] content = new byte[length];
        return tryReadCached(position, header, content) ? Unpooled.wrappedBuffer(content) : null;
    }

    /**
     * As {@link #readToBuffer}, but leaves the bytes in the page cache and only computes their checksum. Returns null if they
     * are not cached, or the file offers no ranges.
     */
    default @Nullable FileRange findCachedRange(long position, byte[] header, int length) {
        return null;
    }

    /**
     * As {@link #findCachedRange}, but does not touch the bytes after {@code header}, so the range has no checksum. Safe on an
     * event loop.
     */
    default @Nullable FileRange findUnverifiedRange(long position, byte[] header, int length) {
        return null;
    }

    /** Closes the descriptor that ranges use, if none was found since the previous call. Safe on an event loop. */
    default void closeIdleRangeDescriptor() {}

    /** As {@link #read}, but returns false if that would wait for the device or fail. */
    boolean tryReadCached(long position, byte[]... parts);

    /** Writes {@code parts} consecutively from {@code position}. After an exception, any of the bytes may be written. */
    void write(long position, byte[]... parts) throws IOException;

    /** As {@link #write(long, byte[]...)}. */
    default void write(long position, List<Payload> parts) throws IOException {
        write(position, parts.stream().map(Payload::toArray).toArray(byte[][]::new));
    }

    /** Makes the content and size durable. After an exception, unsynced bytes may be readable and yet never durable. */
    void sync() throws IOException;

    void truncate(long size) throws IOException;

    /** Deallocates a range, which then reads as zeros. Returns false if the file system cannot. */
    boolean punchHole(long position, long length) throws IOException;

    /** Makes {@link #read} of this handle go to the device instead of the page cache, where the file system permits that. */
    default void bypassCache() throws IOException {}

    /** Drops the clean cached pages, so that later reads show what the device holds. */
    void evictCache() throws IOException;
}
