package io.epochstore.ledger.raft.storage;

import io.epochstore.core.codec.Codec;
import io.epochstore.core.codec.DecodeException;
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
public record RecordFile<T>(String description, int magicNumber, int formatVersion, Codec<T> codec) {
    static final String TEMPORARY_FILE = "incomplete.tmp";

    private static final int HEADER_BYTES = 2 * Integer.BYTES;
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

    public byte[] encodeRecord(T value) {
        byte[] payload = codec.encode(value);
        ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + payload.length + CHECKSUM_BYTES);
        buffer.putInt(magicNumber).putInt(formatVersion).put(payload);
        return buffer.putInt(computeChecksum(buffer.array())).array();
    }

    /** Replaces {@code file} atomically and durably. */
    public void writeRecord(Path file, T value) throws IOException {
        Path temporaryFile = file.resolveSibling(TEMPORARY_FILE);
        Files.write(temporaryFile, encodeRecord(value));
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
        int actualVersion = buffer.getInt();
        if (actualVersion != formatVersion) {
            throw new IOException("%s %s has formatVersion=%d, and this program reads formatVersion=%d"
                    .formatted(description, file, actualVersion, formatVersion));
        }
        int payloadEnd = bytes.length - CHECKSUM_BYTES;
        if (buffer.getInt(payloadEnd) != computeChecksum(bytes)) {
            throw new IOException("%s %s is damaged: checksum mismatch".formatted(description, file));
        }
        try {
            return codec.decode(Arrays.copyOfRange(bytes, HEADER_BYTES, payloadEnd));
        } catch (DecodeException e) {
            throw new IOException("%s %s is damaged: %s".formatted(description, file, e.getMessage()), e);
        }
    }

    private static int computeChecksum(byte[] fileBytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(fileBytes, 0, fileBytes.length - CHECKSUM_BYTES);
        return (int) checksum.getValue();
    }
}
