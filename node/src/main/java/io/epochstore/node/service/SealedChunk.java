package io.epochstore.node.service;

import io.epochstore.core.Digest;
import io.epochstore.core.FileRange;
import io.epochstore.core.Payload;
import io.epochstore.core.SealedRange;
import io.epochstore.core.process.CFunction;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A copy of one chunk in an anonymous file in memory, which is written once. A socket keeps the pages that it is sending even
 * after the file is closed, so {@code sendfile} can never send other bytes.
 */
final class SealedChunk extends UnpooledDirectByteBuf {
    private static final CFunction MEMFD_CREATE = new CFunction("memfd_create");
    private static final CFunction CLOSE = new CFunction("close");
    private static final int MFD_CLOEXEC = 1;

    private final FileChannel file;
    private final Arena arena;
    private final @Nullable Digest chunkHash;

    private SealedChunk(FileChannel file, Arena arena, ByteBuffer mapping, boolean isHashed) {
        super(UnpooledByteBufAllocator.DEFAULT, mapping, mapping.capacity());
        this.file = file;
        this.arena = arena;
        chunkHash = isHashed ? Digest.compute(new Payload(List.of(this))) : null;
    }

    static boolean isSupported() {
        return MEMFD_CREATE.isSupported();
    }

    /** Returns a chunk that the caller releases. With {@code isHashed} it has its SHA-256, for the {@link FingerprintTable}. */
    @SuppressWarnings("MustBeClosedChecker") // The chunk closes its arena with its last reference.
    static SealedChunk copyContent(Payload content, boolean isHashed) throws IOException {
        FileChannel file = createFile();
        try {
            ByteBuffer[] parts = content.toByteBuffers();
            while (file.position() < content.getLength()) {
                file.write(parts);
            }
            // Netty refuses to wrap a read-only mapping.
            Arena arena = Arena.ofShared();
            return new SealedChunk(
                    file,
                    arena,
                    file.map(FileChannel.MapMode.PRIVATE, 0, content.getLength(), arena)
                            .asByteBuffer(),
                    isHashed);
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    /** Returns a view that is borrowed from this chunk. */
    Payload getRange(int offset, int length) {
        return new Payload(
                slice(offset, length), new SealedRange(new FileRange(file, this, offset, length, null), chunkHash));
    }

    @Override
    protected void deallocate() {
        super.deallocate();
        arena.close();
        try {
            file.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static FileChannel createFile() throws IOException {
        int descriptor;
        try (Arena nameArena = Arena.ofConfined()) {
            descriptor =
                    MEMFD_CREATE.call(nameArena.allocateFrom("epochstore-cache").address(), MFD_CLOEXEC, 0, 0, 0);
        }
        if (descriptor < 0) {
            throw new IOException("memfd_create failed: errno=" + -descriptor);
        }
        try {
            return FileChannel.open(
                    Path.of("/proc/self/fd/" + descriptor), StandardOpenOption.READ, StandardOpenOption.WRITE);
        } finally {
            CLOSE.call(descriptor, 0, 0, 0, 0);
        }
    }
}
