package io.epochstore.store.disk;

import io.epochstore.core.FileRange;
import io.epochstore.core.Payload;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.core.process.AlignedBuffers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A file that uses the system calls which Java lacks: non-blocking reads, direct writes, hole punching and cache advice. */
final class LinuxFile implements DiskFile {
    static final int O_RDONLY_CLOEXEC = 0x80000;
    private static final int O_RDWR_CLOEXEC = 0x2 | O_RDONLY_CLOEXEC;
    static final int O_DIRECT = System.getProperty("os.arch").equals("aarch64") ? 0x10000 : 0x4000;
    private static final int O_NOATIME = 0x40000;
    private static final int RWF_NOWAIT = 0x8;
    private static final int FADV_RANDOM = 1;
    private static final int FADV_DONTNEED = 4;
    private static final int FALLOC_PUNCH_HOLE_KEEP_SIZE = 0x2 | 0x1;
    private static final int AT_EMPTY_PATH = 0x1000;
    private static final int STATX_NLINK = 0x4;
    private static final int STATX_NLINK_OFFSET = 16;
    private static final int STATX_SIZE = 0x200;
    private static final int STATX_SIZE_OFFSET = 40;
    private static final int SYS_CACHESTAT = 451;
    private static final int CACHED_PAGE_COUNT_OFFSET = 2 * Long.BYTES;
    private static final int PAGE_BYTES = LibC.GETPAGESIZE.call(0, 0, 0, 0, 0);

    /** Holds the largest record, so that a read which misses the cache is one request to the device. */
    private static final int MAX_BUFFER_BYTES = (1 << 20) + 4096;

    /** Cached content is read in pieces of this size, so that the buffer stays in the CPU's cache between its two copies. */
    private static final int READ_PIECE_BYTES = 132 << 10;

    private static final int WRITE_UNIT_BYTES = 512 << 10;
    private static final int BLOCK_BYTES = 4096;
    private static final int MIN_DIRECT_PART_BYTES = 256 << 10;
    private static final int DIRECT_UNIT_BYTES = (2 << 20) + BLOCK_BYTES;
    private static final int UNKNOWN_PAGE_COUNT = -1;
    private static final int MAX_VECTOR_COUNT = 64;
    private static final int UNUSABLE = -1;
    private static final int NOT_OPENED = -2;
    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::acquire);

    private static final RecentMisses RECENT_MISSES = new RecentMisses();

    /** Aligned buffers for direct writes. Few threads write at once, so these are fewer than one for each thread. */
    static final BufferPool DIRECT_BUFFERS =
            new BufferPool(DIRECT_UNIT_BYTES, BLOCK_BYTES, TimeUnit.SECONDS.toNanos(3));

    /** One thread's native memory. */
    private static final class Scratch {
        /** Idle pool threads end, and only a collection would free their memory. So their successors take it over. */
        private static final List<Scratch> ALL = new ArrayList<>();

        /** Holds an array of {@code struct iovec}, a {@code struct statx}, or the arguments of {@code cachestat}. */
        final MemorySegment structure = Arena.ofAuto().allocate(2L * MAX_VECTOR_COUNT * Long.BYTES, Long.BYTES);

        private MemorySegment buffer = Arena.ofAuto().allocate(4096);

        /** Null once the thread has ended and the buffer's pages have been discarded. */
        private @Nullable Thread owner;

        static synchronized Scratch acquire() {
            Scratch acquired = null;
            for (Scratch scratch : ALL) {
                if (scratch.owner != null && !scratch.owner.isAlive()) {
                    scratch.owner = null;
                    BufferPool.discardPages(scratch.buffer);
                }
                if (acquired == null && scratch.owner == null) {
                    acquired = scratch;
                }
            }
            if (acquired == null) {
                acquired = new Scratch();
                ALL.add(acquired);
            }
            acquired.owner = Thread.currentThread();
            return acquired;
        }

        void setVector(int index, long address, int length) {
            structure.setAtIndex(ValueLayout.JAVA_LONG, 2L * index, address);
            structure.setAtIndex(ValueLayout.JAVA_LONG, 2L * index + 1, length);
        }

        MemorySegment getBuffer(int length) {
            if (buffer.byteSize() < length) {
                buffer = Arena.ofAuto().allocate(Math.min(MAX_BUFFER_BYTES, 4L * length));
            }
            return buffer;
        }
    }

    private final Path path;
    private final Set<LinuxFile> openFiles;

    /** tmpfs refuses {@code RWF_NOWAIT}, and has no device to wait for. */
    private final int nonBlockingReadFlags;

    private volatile int descriptor;

    /** The same file with {@code O_DIRECT}, opened by {@link #bypassCache} or the first write that needs it. One thread writes at a time. */
    private volatile int directDescriptor = NOT_OPENED;

    private boolean bypassesCache;

    /** The same file for {@code sendfile}, open while ranges are read. */
    private volatile @Nullable SharedChannel sharedChannel;

    private boolean hasRecentRange;

    /** The file is in {@code openFiles} until it is closed. */
    LinuxFile(Path path, boolean isWritable, boolean isInMemory, Set<LinuxFile> openFiles) throws IOException {
        nonBlockingReadFlags = isInMemory ? 0 : RWF_NOWAIT;
        this.path = path;
        this.openFiles = openFiles;
        int flags = isWritable ? O_RDWR_CLOEXEC : O_RDONLY_CLOEXEC;
        try (Arena arena = Arena.ofConfined()) {
            descriptor = LibC.OPEN.checkResult(openPath(arena.allocateFrom(path.toString()), flags), path);
        }
        // Every read asks for exactly what it needs, so readahead would only load other blobs.
        LibC.POSIX_FADVISE.call(descriptor, 0, 0, FADV_RANDOM, 0);
        openFiles.add(this);
    }

    /**
     * Returns the result of {@code open}. Without {@code O_NOATIME}, the first read after each commit would update the inode, for which
     * an event loop may wait for the file system's journal. Only a file's owner may use that flag.
     */
    static int openPath(MemorySegment path, int flags) {
        int result = LibC.OPEN.call(path.address(), flags | O_NOATIME, 0, 0, 0);
        return result == -LibC.EPERM ? LibC.OPEN.call(path.address(), flags, 0, 0, 0) : result;
    }

    @Override
    public long getSize() throws IOException {
        Scratch scratch = SCRATCH.get();
        LibC.STATX.checkResult(loadStatus(scratch, STATX_SIZE), path);
        return scratch.structure.get(ValueLayout.JAVA_LONG, STATX_SIZE_OFFSET);
    }

    @Override
    public boolean isDeleted() {
        Scratch scratch = SCRATCH.get();
        return loadStatus(scratch, STATX_NLINK) == 0
                && scratch.structure.get(ValueLayout.JAVA_INT, STATX_NLINK_OFFSET) == 0;
    }

    /** Puts the fields in {@code mask} into the scratch structure, and returns the result of {@code statx}. */
    private int loadStatus(Scratch scratch, int mask) {
        MemorySegment emptyPath = scratch.getBuffer(1);
        emptyPath.set(ValueLayout.JAVA_BYTE, 0, (byte) 0);
        return LibC.STATX.call(descriptor, emptyPath.address(), AT_EMPTY_PATH, mask, scratch.structure.address());
    }

    @Override
    public void read(long position, byte[]... parts) throws IOException {
        var cursor = new PartCursor.Scatter(parts);
        long next = position;
        if (bypassesCache) {
            next = readDirect(cursor, next);
        }
        while (cursor.getRemainingBytes() > READ_PIECE_BYTES && tryCopyCached(cursor, next, READ_PIECE_BYTES)) {
            next += READ_PIECE_BYTES;
        }
        while (cursor.getRemainingBytes() > 0) {
            int length = (int) Math.min(MAX_BUFFER_BYTES, cursor.getRemainingBytes());
            MemorySegment buffer = SCRATCH.get().getBuffer(length);
            int readCount = callChecked(LibC.PREAD, descriptor, buffer.address(), length, next);
            if (readCount == 0) {
                throw new EOFException("%s ends before position=%d".formatted(path, next));
            }
            cursor.copyNext(buffer, readCount);
            next += readCount;
        }
    }

    @Override
    public void lendBytes(long position, int length, Consumer<Payload> reader) throws IOException {
        Objects.checkIndex(length, MAX_LENT_BYTES + 1);
        int skippedBytes = bypassesCache ? (int) (position % BLOCK_BYTES) : 0;
        int requestBytes = bypassesCache ? (skippedBytes + length + BLOCK_BYTES - 1) & -BLOCK_BYTES : length;
        MemorySegment buffer = DIRECT_BUFFERS.acquireBuffer();
        try {
            int result = LibC.PREAD.call(
                    bypassesCache ? directDescriptor : descriptor,
                    buffer.address(),
                    requestBytes,
                    position - skippedBytes,
                    0);
            if (result == -LibC.EINVAL || LibC.PREAD.checkResult(result, path) < skippedBytes + length) {
                // The general method handles another alignment, and completes a short read or throws the error.
                DiskFile.super.lendBytes(position, length, reader);
            } else {
                ByteBuffer bytes = buffer.asSlice(skippedBytes, length).asByteBuffer();
                reader.accept(new Payload(List.of(Unpooled.wrappedBuffer(bytes))));
            }
        } finally {
            DIRECT_BUFFERS.releaseBuffer(buffer, System.nanoTime());
        }
    }

    @Override
    public void bypassCache() throws IOException {
        if (directDescriptor == NOT_OPENED) {
            int result = reopenDirect(O_RDONLY_CLOEXEC);
            directDescriptor =
                    result == -LibC.EINVAL || result == -LibC.ENOENT ? UNUSABLE : LibC.OPEN.checkResult(result, path);
        }
        bypassesCache = directDescriptor >= 0;
    }

    /** Reads whole blocks, and returns the position reached. It stops at the file's end, or if the device needs another alignment. */
    private long readDirect(PartCursor.Scatter cursor, long position) throws IOException {
        MemorySegment buffer = DIRECT_BUFFERS.acquireBuffer();
        try {
            long next = position;
            while (cursor.getRemainingBytes() > 0) {
                int skippedBytes = (int) (next % BLOCK_BYTES);
                long length = Math.min(
                        DIRECT_UNIT_BYTES,
                        (skippedBytes + cursor.getRemainingBytes() + BLOCK_BYTES - 1) & -BLOCK_BYTES);
                int result = LibC.PREAD.call(directDescriptor, buffer.address(), length, next - skippedBytes, 0);
                if (result == -LibC.EINVAL || LibC.PREAD.checkResult(result, path) <= skippedBytes) {
                    break;
                }
                int byteCount = (int) Math.min(result - skippedBytes, cursor.getRemainingBytes());
                cursor.copyNext(buffer.asSlice(skippedBytes), byteCount);
                next += byteCount;
            }
            return next;
        } finally {
            DIRECT_BUFFERS.releaseBuffer(buffer, System.nanoTime());
        }
    }

    /**
     * Reads into pooled native memory, from which a socket sends without another copy. A large read that misses the page cache fills it only
     * the second time, since that costs several times the CPU time of a direct read.
     */
    @Override
    public ByteBuf readToBuffer(long position, byte[] header, int length) throws IOException {
        boolean isFirstMiss = length >= MIN_DIRECT_PART_BYTES
                && !isCached(position, header.length + length)
                && !RECENT_MISSES.recordMiss(path, position);
        ByteBuf content = isFirstMiss ? tryReadDirectToBuffer(position, header, length) : null;
        if (content == null) {
            content = tryReadToBuffer(position, header, length, 0);
        }
        // The general method completes a short read, or throws the error.
        return content != null ? content : DiskFile.super.readToBuffer(position, header, length);
    }

    @Override
    public @Nullable ByteBuf tryReadCachedToBuffer(long position, byte[] header, int length) {
        return tryReadToBuffer(position, header, length, nonBlockingReadFlags);
    }

    /** Each read opens its own descriptor, since a second one for every open segment would count toward the process's limit. */
    private @Nullable ByteBuf tryReadDirectToBuffer(long position, byte[] header, int length) {
        int skippedBytes = (int) (position % BLOCK_BYTES);
        int contentIndex = skippedBytes + header.length;
        int requestBytes = (contentIndex + length + BLOCK_BYTES - 1) & -BLOCK_BYTES;
        int readDescriptor =
                requestBytes <= AlignedBuffers.MAX_BUFFER_BYTES ? reopenDirect(O_RDONLY_CLOEXEC) : UNUSABLE;
        if (readDescriptor < 0) {
            return null;
        }
        try {
            ByteBuf blocks = AlignedBuffers.SHARED.allocateBuffer(requestBytes);
            if (LibC.PREAD.call(readDescriptor, getAddress(blocks), requestBytes, position - skippedBytes, 0)
                    < contentIndex + length) {
                blocks.release();
                return null;
            }
            return blocks.getBytes(skippedBytes, header).slice(contentIndex, length);
        } finally {
            LibC.CLOSE.call(readDescriptor, 0, 0, 0, 0);
        }
    }

    private static long getAddress(ByteBuf buffer) {
        return MemorySegment.ofBuffer(buffer.internalNioBuffer(0, buffer.capacity()))
                .address();
    }

    private @Nullable ByteBuf tryReadToBuffer(long position, byte[] header, int length, int flags) {
        ByteBuf content = AlignedBuffers.BULK_ALLOCATOR.directBuffer(length, length);
        Scratch scratch = SCRATCH.get();
        MemorySegment headerBuffer = scratch.getBuffer(header.length);

        scratch.setVector(0, headerBuffer.address(), header.length);
        scratch.setVector(1, getAddress(content), length);
        if (LibC.PREADV2.call(descriptor, scratch.structure.address(), 2, position, flags) != header.length + length) {
            content.release();
            return null;
        }
        MemorySegment.copy(headerBuffer, ValueLayout.JAVA_BYTE, 0, header, 0, header.length);
        return content.writerIndex(length);
    }

    /** Unlike a probing read, {@code cachestat} starts no request to the device. */
    @Override
    public boolean isCached(long position, int length) {
        long missingPageCount = countMissingPages(position, length);
        return missingPageCount == UNKNOWN_PAGE_COUNT
                ? DiskFile.super.isCached(position, length)
                : missingPageCount == 0;
    }

    @Override
    public @Nullable FileRange findCachedRange(long position, byte[] header, int length) {
        Scratch scratch = SCRATCH.get();
        MemorySegment buffer = scratch.getBuffer(READ_PIECE_BYTES);
        CRC32C checksum = new CRC32C();
        int totalBytes = header.length + length;
        for (int offset = 0; offset < totalBytes; offset += READ_PIECE_BYTES) {
            int pieceBytes = Math.min(READ_PIECE_BYTES, totalBytes - offset);
            if (!tryReadCachedPiece(scratch, buffer, position + offset, pieceBytes)) {
                return null;
            }
            ByteBuffer piece = buffer.asByteBuffer().limit(pieceBytes);
            checksum.update(offset == 0 ? piece.get(header) : piece);
        }
        return createRange(position + header.length, length, (int) checksum.getValue());
    }

    /**
     * {@code cachestat} also counts the pages that are still being read, for which {@code sendfile} would block. Non-blocking
     * reads of both ends exclude those. A kernel before Linux 6.5 lacks the call, and so offers no such ranges.
     */
    @Override
    public @Nullable FileRange findUnverifiedRange(long position, byte[] header, int length) {
        Scratch scratch = SCRATCH.get();
        int totalBytes = header.length + length;
        MemorySegment buffer = scratch.getBuffer(header.length + 1);
        if (countMissingPages(position, totalBytes) != 0
                || !tryReadCachedPiece(scratch, buffer, position + totalBytes - 1, 1)
                || !tryReadCachedPiece(scratch, buffer, position, header.length + 1)) {
            return null;
        }
        MemorySegment.copy(buffer, ValueLayout.JAVA_BYTE, 0, header, 0, header.length);
        return createRange(position + header.length, length, null);
    }

    private long countMissingPages(long position, int length) {
        Scratch scratch = SCRATCH.get();
        // A struct cachestat_range has the layout of a struct iovec.
        scratch.setVector(0, position, length);
        long address = scratch.structure.address();
        long pageCount = (position + length - 1) / PAGE_BYTES - position / PAGE_BYTES + 1;
        return LibC.SYSCALL.call(SYS_CACHESTAT, descriptor, address, address + CACHED_PAGE_COUNT_OFFSET, 0) == 0
                ? Math.max(0, pageCount - scratch.structure.get(ValueLayout.JAVA_LONG, CACHED_PAGE_COUNT_OFFSET))
                : UNKNOWN_PAGE_COUNT;
    }

    private synchronized @Nullable FileRange createRange(long position, int length, @Nullable Integer checksum) {
        try {
            return openSharedChannel().createRange(position, length, checksum);
        } catch (IOException e) {
            return null;
        }
    }

    @Override
    public synchronized void closeIdleRangeDescriptor() {
        if (!hasRecentRange) {
            releaseSharedChannel();
        }
        hasRecentRange = false;
    }

    private synchronized void releaseSharedChannel() {
        ReferenceCountUtil.release(sharedChannel);
        sharedChannel = null;
    }

    private SharedChannel openSharedChannel() throws IOException {
        hasRecentRange = true;
        if (sharedChannel == null) {
            sharedChannel = new SharedChannel(Path.of("/proc/self/fd/" + descriptor));
        }
        return sharedChannel;
    }

    @Override
    public boolean tryReadCached(long position, byte[]... parts) {
        var cursor = new PartCursor.Scatter(parts);
        return cursor.getRemainingBytes() <= MAX_BUFFER_BYTES
                && tryCopyCached(cursor, position, (int) cursor.getRemainingBytes());
    }

    private boolean tryCopyCached(PartCursor.Scatter cursor, long position, int length) {
        Scratch scratch = SCRATCH.get();
        MemorySegment buffer = scratch.getBuffer(length);
        if (!tryReadCachedPiece(scratch, buffer, position, length)) {
            return false;
        }
        cursor.copyNext(buffer, length);
        return true;
    }

    private boolean tryReadCachedPiece(Scratch scratch, MemorySegment buffer, long position, int length) {
        scratch.setVector(0, buffer.address(), length);
        return LibC.PREADV2.call(descriptor, scratch.structure.address(), 1, position, nonBlockingReadFlags) == length;
    }

    @Override
    public void write(long position, byte[]... parts) throws IOException {
        write(position, Arrays.stream(parts).map(Payload::new).toList());
    }

    @Override
    public void write(long position, List<Payload> parts) throws IOException {
        var cursor = new PartCursor.Gather(parts);
        long next = position;
        if (isMostlyLargeParts(parts, cursor.getRemainingBytes()) && openDirectDescriptor()) {
            // A partial block at either end goes through the page cache, which merges it with the adjacent record.
            next = writeBuffered(cursor, next, -next & (BLOCK_BYTES - 1));
            next = writeDirect(cursor, next, cursor.getRemainingBytes() & -BLOCK_BYTES);
        }
        writeBuffered(cursor, next, cursor.getRemainingBytes());
    }

    /** Whether a write should bypass the page cache, where it would cost CPU time and displace many small blobs. */
    private static boolean isMostlyLargeParts(List<Payload> parts, long totalBytes) {
        long largeBytes = 0;
        for (Payload part : parts) {
            largeBytes += part.getLength() >= MIN_DIRECT_PART_BYTES ? part.getLength() : 0;
        }
        return largeBytes > totalBytes / 8 * 7 && largeBytes > 0;
    }

    /** Returns false if the file system has no direct I/O. */
    private boolean openDirectDescriptor() {
        if (directDescriptor == NOT_OPENED) {
            directDescriptor = Math.max(UNUSABLE, reopenDirect(O_RDWR_CLOEXEC));
        }
        return directDescriptor >= 0;
    }

    /** Returns the result of {@code open}. It does not use the path, which may have been renamed. */
    private int reopenDirect(int flags) {
        try (Arena arena = Arena.ofConfined()) {
            return openPath(arena.allocateFrom("/proc/self/fd/" + descriptor), flags | O_DIRECT);
        }
    }

    /** Writes whole blocks, and returns the position after them. Only the blocks that are not aligned in memory are copied. */
    private long writeDirect(PartCursor.Gather cursor, long position, long byteCount) throws IOException {
        MemorySegment buffer = DIRECT_BUFFERS.acquireBuffer();
        Scratch scratch = SCRATCH.get();
        long endPosition = position + byteCount;
        for (long next = position; next < endPosition; ) {
            long startPosition = next;
            int vectorCount = 0;
            int copiedBytes = 0;
            while (next < endPosition && vectorCount < MAX_VECTOR_COUNT && copiedBytes < DIRECT_UNIT_BYTES) {
                long address = cursor.findAddress();
                int partBytes = (int) Math.min(cursor.getRemainingPartBytes(), endPosition - next);
                int length;
                if (address != 0 && address % BLOCK_BYTES == 0 && partBytes >= BLOCK_BYTES) {
                    length = partBytes & -BLOCK_BYTES;
                    cursor.skipInPart(length);
                } else {
                    length = Math.clamp(
                            (partBytes + BLOCK_BYTES - 1) & -BLOCK_BYTES, BLOCK_BYTES, DIRECT_UNIT_BYTES - copiedBytes);
                    address = buffer.address() + copiedBytes;
                    cursor.copyNext(buffer.asSlice(copiedBytes), length);
                    copiedBytes += length;
                }
                scratch.setVector(vectorCount++, address, length);
                next += length;
            }
            writeVectors(scratch, vectorCount, startPosition);
        }
        DIRECT_BUFFERS.releaseBuffer(buffer, System.nanoTime());
        return endPosition;
    }

    private void writeVectors(Scratch scratch, int vectorCount, long position) throws IOException {
        int result = LibC.PWRITEV.call(directDescriptor, scratch.structure.address(), vectorCount, position, 0);
        // EINVAL means that the device needs another alignment. The page cache takes that, and a short write's rest.
        int writtenBytes = result == -LibC.EINVAL ? 0 : LibC.PWRITEV.checkResult(result, path);
        for (int index = 0, offset = 0; index < vectorCount; index++) {
            long address = scratch.structure.getAtIndex(ValueLayout.JAVA_LONG, 2L * index);
            int length = (int) scratch.structure.getAtIndex(ValueLayout.JAVA_LONG, 2L * index + 1);
            int skippedBytes = Math.clamp(writtenBytes - offset, 0, length);
            writeFully(address + skippedBytes, length - skippedBytes, position + offset + skippedBytes);
            offset += length;
        }
    }

    private void writeFully(long address, int length, long position) throws IOException {
        for (int offset = 0; offset < length; ) {
            offset += callChecked(LibC.PWRITE, descriptor, address + offset, length - offset, position + offset);
        }
    }

    /** Writes through the page cache, and returns the position after the bytes. */
    private long writeBuffered(PartCursor.Gather cursor, long position, long byteCount) throws IOException {
        for (long next = position; next < position + byteCount; ) {
            int length = (int) Math.min(WRITE_UNIT_BYTES, position + byteCount - next);
            MemorySegment buffer = SCRATCH.get().getBuffer(length);
            cursor.copyNext(buffer, length);
            writeFully(buffer.address(), length, next);
            next += length;
        }
        return position + byteCount;
    }

    @Override
    public void sync() throws IOException {
        callChecked(LibC.FDATASYNC, descriptor, 0, 0, 0);
    }

    @Override
    public void truncate(long size) throws IOException {
        callChecked(LibC.FTRUNCATE, descriptor, size, 0, 0);
    }

    @Override
    public boolean punchHole(long position, long length) throws IOException {
        int result = LibC.FALLOCATE.call(descriptor, FALLOC_PUNCH_HOLE_KEEP_SIZE, position, length, 0);
        return result != -LibC.EOPNOTSUPP && LibC.FALLOCATE.checkResult(result, path) == 0;
    }

    @Override
    public void evictCache() {
        LibC.POSIX_FADVISE.call(descriptor, 0, 0, FADV_DONTNEED, 0);
    }

    @Override
    public void close() throws IOException {
        int closing = descriptor;
        if (closing >= 0) {
            descriptor = -1;
            openFiles.remove(this);
            releaseSharedChannel();
            if (directDescriptor >= 0) {
                LibC.CLOSE.call(directDescriptor, 0, 0, 0, 0);
            }
            directDescriptor = UNUSABLE;
            callChecked(LibC.CLOSE, closing, 0, 0, 0);
        }
    }

    private int callChecked(LibC function, long first, long second, long third, long fourth) throws IOException {
        return function.checkResult(function.call(first, second, third, fourth, 0), path);
    }
}
