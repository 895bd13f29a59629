package io.epochstore.ledger.raft.storage;

import io.epochstore.core.RefusedDirectoryException;
import io.epochstore.core.codec.DecodeException;
import io.epochstore.core.codec.VersionedCodec;
import io.epochstore.core.version.ProcessVersion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The format of a file that holds one record: a magic number, the format version, the record and a CRC32C of all that.
 *
 * @param description names the kind of file in error messages
 */
public record RecordFile<T>(String description, int magicNumber, Class<T> type) {
    static final String TEMPORARY_FILE = "incomplete.tmp";

    /** The magic number, and three zeros before the version byte. */
    private static final int HEADER_BYTES = Integer.BYTES + 3;

    private static final int CHECKSUM_BYTES = Integer.BYTES;

    /** Makes a file, or the entries of a directory, durable. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    public static void syncTree(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.toList()) {
                syncPath(path);
            }
        }
    }

    public byte[] encodeRecord(T value, int clusterVersion) {
        byte[] payload = createCodec().encode(value, clusterVersion);
        ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + payload.length + CHECKSUM_BYTES);
        buffer.putInt(magicNumber).position(HEADER_BYTES).put(payload);
        return buffer.putInt(computeChecksum(buffer.array())).array();
    }

    /** Replaces {@code file} atomically and durably. */
    public void writeRecord(Path file, T value, int clusterVersion) throws IOException {
        replaceFile(file, encodeRecord(value, clusterVersion));
    }

    /** Replaces {@code file} atomically and durably. A failure leaves it unchanged. */
    public static void replaceFile(Path file, byte[] content) throws IOException {
        Path temporaryFile = file.resolveSibling(TEMPORARY_FILE);
        Files.write(temporaryFile, content);
        syncPath(temporaryFile);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        syncPath(Objects.requireNonNull(file.toAbsolutePath().getParent()));
    }

    public T readRecord(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        if (bytes.length < HEADER_BYTES + CHECKSUM_BYTES || buffer.getInt() != magicNumber) {
            throw new IOException("%s is not a %s".formatted(file, description));
        }
        int version = buffer.getInt();
        if (version > ProcessVersion.CURRENT.maxVersion()) {
            throw new RefusedDirectoryException("%s %s has formatVersion=%d, but this process runs %s"
                    .formatted(description, file, version, ProcessVersion.CURRENT));
        }
        int payloadEnd = bytes.length - CHECKSUM_BYTES;
        if (buffer.getInt(payloadEnd) != computeChecksum(bytes)) {
            throw new IOException("%s %s is damaged: checksum mismatch".formatted(description, file));
        }
        try {
            return createCodec().decode(Arrays.copyOfRange(bytes, HEADER_BYTES, payloadEnd));
        } catch (DecodeException e) {
            throw new IOException("%s %s is damaged: %s".formatted(description, file, e.getMessage()), e);
        }
    }

    private VersionedCodec<T> createCodec() {
        return new VersionedCodec<>(description, type);
    }

    private static int computeChecksum(byte[] fileBytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(fileBytes, 0, fileBytes.length - CHECKSUM_BYTES);
        return (int) checksum.getValue();
    }
}
