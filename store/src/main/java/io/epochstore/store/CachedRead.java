package io.epochstore.store;

import io.epochstore.core.disk.DiskFile;
import io.epochstore.core.disk.PositionalReader;
import io.netty.buffer.ByteBuf;
import io.netty.util.ReferenceCounted;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A read from the page cache that any thread can complete, so that one thread takes a chunk from the file to a socket. It uses none
 * of the loop's state. It neither keeps the copy from being moved or deleted, nor reports damage.
 */
public final class CachedRead {
    /** Reads and verifies the bytes. Returns null if they are corrupt. */
    interface Task {
        ReadResult.@Nullable Found readContent(PositionalReader file) throws IOException;
    }

    /** Fails a read that would wait for the device. */
    private record NonBlockingReader(DiskFile file) implements PositionalReader {
        @Override
        public void read(long position, byte[]... parts) throws IOException {
            if (!file.tryReadCached(position, parts)) {
                throw createMissException(position);
            }
        }

        @Override
        public ByteBuf readToBuffer(long position, byte[] header, int length) throws IOException {
            ByteBuf content = file.tryReadCachedToBuffer(position, header, length);
            if (content == null) {
                throw createMissException(position);
            }
            return content;
        }

        private static IOException createMissException(long position) {
            return new IOException("the page cache lacks bytes from position=" + position);
        }
    }

    private final RangeRead range;
    private final FileHandles.Handle handle;
    private final Task task;

    CachedRead(RangeRead range, FileHandles.Handle handle, Task task) {
        this.range = range;
        this.handle = handle;
        this.task = task;
    }

    public long getBlobSize() {
        return range.copy().size();
    }

    public int getLength() {
        return range.length();
    }

    /** Returns the references that keep the file open. A user that outlasts the loop's present task retains them. */
    public ReferenceCounted getReferences() {
        return handle;
    }

    /**
     * Returns the bytes, which the caller releases, or null if they are no longer cached or fail their check. {@link
     * BlobStore#readRange} then finds out whether the copy is moved, absent or damaged. Never waits for the device.
     */
    public ReadResult.@Nullable Found tryRead() {
        try {
            return task.readContent(new NonBlockingReader(handle.file));
        } catch (IOException e) {
            return null;
        }
    }
}
