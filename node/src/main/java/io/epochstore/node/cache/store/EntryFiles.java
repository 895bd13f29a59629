package io.epochstore.node.cache.store;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.message.EntryHeader;
import io.epochstore.core.message.EntryId;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.HexFormat;
import java.util.function.ObjLongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The disk format of cache entries. Thread-safe; every method blocks.
 *
 * <p>An entry is the file {@code v1/SHARD/KEY-TIMESTAMP-NONCE-SIZE}, where the shard is the key's first byte and the size of a
 * tombstone is {@code deleted}. The name ends with {@code -NAMESPACE_ID}, except in {@code default}. Its modification time is its last use. Each chunk is followed by a CRC32C of the ID, the
 * offset and the bytes. Nothing is synced: what a power loss tears fails the check of the length or of a checksum.
 */
final class EntryFiles {
    static final int SHARD_BITS = 8;

    private static final String FORMAT_DIRECTORY = "v1";
    private static final String TOMBSTONE_SIZE = "deleted";
    private static final String PARTIAL_SUFFIX = "partial";
    private static final int BLOCK_BYTES = 4096;
    private static final HexFormat HEX = HexFormat.of();
    private static final Pattern FILE_NAME =
            Pattern.compile("([0-9a-f]{64})-([0-9a-f]{16})-([0-9a-f]{16})-(0|[1-9]\\d{0,9}|" + TOMBSTONE_SIZE
                    + ")(?:-([0-9a-f]{16}))?");

    private final Path root;

    /** Beside the directory, since it still holds if that is deleted. Damage costs hits, or is a failure like any other. */
    private final Path evictionFile;

    EntryFiles(Path directory) {
        root = directory.resolve(FORMAT_DIRECTORY);
        evictionFile = directory.resolveSibling(directory.getFileName() + "-evictions");
    }

    /** Returns the disk space that a value of {@code size} bytes takes. */
    static long countDiskBytes(long size) {
        return Math.ceilDiv(countFileBytes(size), BLOCK_BYTES) * BLOCK_BYTES;
    }

    /** Passes each entry of {@code shard} and the time of its last use to {@code consumer}, and deletes all other files. */
    void scanShard(int shard, ObjLongConsumer<EntryHeader> consumer) throws IOException {
        if (!Files.isDirectory(getShardPath(shard))) {
            return;
        }
        try (DirectoryStream<Path> files = Files.newDirectoryStream(getShardPath(shard))) {
            for (Path file : files) {
                EntryHeader header = parseName(file.getFileName().toString());
                BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
                if (header != null
                        && getPath(header).equals(file)
                        && attributes.size() == countFileBytes(header.size())) {
                    consumer.accept(header, attributes.lastModifiedTime().toMillis());
                } else if (!attributes.isDirectory()) {
                    Files.delete(file);
                }
            }
        }
    }

    /** Returns the verified chunk at {@code offset}. */
    byte[] readChunk(EntryHeader header, long offset) throws IOException {
        var content = ByteBuffer.allocate(header.getChunkLength(offset));
        var checksum = ByteBuffer.allocate(Integer.BYTES);
        try (FileChannel channel = FileChannel.open(getPath(header))) {
            channel.position(getPosition(offset));
            while (checksum.hasRemaining()) {
                if (channel.read(new ByteBuffer[] {content, checksum}) < 0) {
                    throw new EOFException("the file ends inside the chunk at offset=" + offset);
                }
            }
        }
        if (checksum.getInt(0) != computeChecksum(header.id(), offset, content.array())) {
            throw new IOException("checksum mismatch in the chunk at offset=" + offset);
        }
        return content.array();
    }

    /** Writes a chunk to the partial file of {@code id}. */
    void writeChunk(EntryId id, long offset, byte[] content) throws IOException {
        var checksum = ByteBuffer.allocate(Integer.BYTES).putInt(0, computeChecksum(id, offset, content));
        ByteBuffer[] buffers = {ByteBuffer.wrap(content), checksum};
        try (FileChannel channel = openForWriting(getPath(id, PARTIAL_SUFFIX))) {
            channel.position(getPosition(offset));
            while (checksum.hasRemaining()) {
                channel.write(buffers);
            }
        }
    }

    /** Turns the partial file into the entry. */
    void commitEntry(EntryHeader header, long useMillis) throws IOException {
        Path partialFile = getPath(header.id(), PARTIAL_SUFFIX);
        Files.setLastModifiedTime(partialFile, FileTime.fromMillis(useMillis));
        Files.move(partialFile, getPath(header), StandardCopyOption.ATOMIC_MOVE);
    }

    void saveUseTime(EntryHeader header, long useMillis) throws IOException {
        Files.setLastModifiedTime(getPath(header), FileTime.fromMillis(useMillis));
    }

    void deleteEntry(EntryHeader header) throws IOException {
        Files.deleteIfExists(getPath(header));
    }

    void deletePartialFile(EntryId id) throws IOException {
        Files.deleteIfExists(getPath(id, PARTIAL_SUFFIX));
    }

    /** Returns the encoded {@link EvictionTable}, or no bytes. */
    byte[] readEvictions() throws IOException {
        return Files.exists(evictionFile) ? Files.readAllBytes(evictionFile) : new byte[0];
    }

    /** Overwrites in place, since any mixture of two versions of the table is valid. */
    void writeEvictions(byte[] encoded) throws IOException {
        Files.write(evictionFile, encoded, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    private static FileChannel openForWriting(Path file) throws IOException {
        try {
            return FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        } catch (NoSuchFileException e) {
            Files.createDirectories(file.getParent());
            return FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        }
    }

    private static long countFileBytes(long size) {
        return size + Integer.BYTES * Math.max(1, Math.ceilDiv(size, EntryHeader.CHUNK_BYTES));
    }

    private static long getPosition(long offset) {
        return offset + Integer.BYTES * (offset / EntryHeader.CHUNK_BYTES);
    }

    private static int computeChecksum(EntryId id, long offset, byte[] content) {
        var checksum = new CRC32C();
        checksum.update(id.key().toBytes());
        checksum.update(ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(id.timestampMillis())
                .putLong(id.nonce())
                .putLong(offset)
                .array());
        checksum.update(content);
        return (int) checksum.getValue();
    }

    private static @Nullable EntryHeader parseName(String name) {
        Matcher matcher = FILE_NAME.matcher(name);
        if (!matcher.matches()) {
            return null;
        }
        var id = new EntryId(
                Digest.parse(matcher.group(1)),
                HexFormat.fromHexDigitsToLong(matcher.group(2)),
                HexFormat.fromHexDigitsToLong(matcher.group(3)));
        boolean isTombstone = matcher.group(4).equals(TOMBSTONE_SIZE);
        long namespaceId =
                matcher.group(5) == null ? Namespace.DEFAULT_ID : HexFormat.fromHexDigitsToLong(matcher.group(5));
        return new EntryHeader(id, isTombstone ? 0 : Long.parseLong(matcher.group(4)), isTombstone, namespaceId);
    }

    private Path getShardPath(int shard) {
        return root.resolve(HEX.toHexDigits((byte) shard));
    }

    private Path getPath(EntryHeader header) {
        String size = header.isTombstone() ? TOMBSTONE_SIZE : Long.toString(header.size());
        long namespaceId = header.namespaceId();
        return getPath(
                header.id(), namespaceId == Namespace.DEFAULT_ID ? size : size + "-" + HEX.toHexDigits(namespaceId));
    }

    private Path getPath(EntryId id, String suffix) {
        return getShardPath(id.key().getPartition(SHARD_BITS))
                .resolve(String.join(
                        "-",
                        id.key().toString(),
                        HEX.toHexDigits(id.timestampMillis()),
                        HEX.toHexDigits(id.nonce()),
                        suffix));
    }
}
