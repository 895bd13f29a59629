package io.epochstore.store.disk;

import io.epochstore.core.disk.DescriptorLimitException;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.core.disk.DiskFullException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/** A file for systems other than Linux. Every read goes to the read pool, and only compaction reclaims space. */
final class PortableFile implements DiskFile {
    private final Path path;
    private final FileChannel channel;

    PortableFile(Path path, boolean isWritable) throws IOException {
        this.path = path;
        channel = isWritable ? openChannel(path, StandardOpenOption.READ, StandardOpenOption.WRITE) : openChannel(path);
    }

    static FileChannel openChannel(Path path, StandardOpenOption... options) throws IOException {
        try {
            return FileChannel.open(path, options);
        } catch (IOException e) {
            throw classifyFailure(e);
        }
    }

    /** The JDK reports a full disk, and the limit of file descriptors, only in the message. */
    static IOException classifyFailure(IOException failure) {
        String message = String.valueOf(failure.getMessage());
        if (ErrnoMessages.isDiskFull(message)) {
            return new DiskFullException(message);
        }
        return ErrnoMessages.isDescriptorLimit(message) ? new DescriptorLimitException(message) : failure;
    }

    @Override
    public long getSize() throws IOException {
        return channel.size();
    }

    @Override
    public boolean isDeleted() {
        return Files.notExists(path);
    }

    @Override
    public void read(long position, byte[]... parts) throws IOException {
        long next = position;
        for (byte[] part : parts) {
            for (ByteBuffer buffer = ByteBuffer.wrap(part); buffer.hasRemaining(); ) {
                if (channel.read(buffer, next + buffer.position()) < 0) {
                    throw new EOFException("%s ends before position=%d".formatted(path, next + buffer.position()));
                }
            }
            next += part.length;
        }
    }

    @Override
    public boolean tryReadCached(long position, byte[]... parts) {
        return false;
    }

    @Override
    public void write(long position, byte[]... parts) throws IOException {
        ByteBuffer joined = ByteBuffer.allocate(
                Arrays.stream(parts).mapToInt(part -> part.length).sum());
        Arrays.stream(parts).forEach(joined::put);
        try {
            for (joined.flip(); joined.hasRemaining(); ) {
                channel.write(joined, position + joined.position());
            }
        } catch (IOException e) {
            throw classifyFailure(e);
        }
    }

    @Override
    public void sync() throws IOException {
        channel.force(false);
    }

    @Override
    public void truncate(long size) throws IOException {
        channel.truncate(size);
    }

    @Override
    public boolean punchHole(long position, long length) {
        return false;
    }

    @Override
    public void evictCache() {
        // Java has no such call.
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
