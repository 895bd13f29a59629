package io.epochstore.client.mirror;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.epochstore.core.Digest;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the digests that a {@link BlobDirectory} had after its last run, in ascending order. The file has the line {@code reread-from XX},
 * a line for each digest, and the line {@code end}. It only adds evidence, so a damaged one reads as far as it is intact.
 */
final class BackupIndex implements AutoCloseable {
    static final String FILE_NAME = "epochstore-index";

    private static final String HEADER_PREFIX = "reread-from ";
    private static final String TRAILER = "end\n";
    private static final int LINE_BYTES = 2 * Digest.BYTE_COUNT + 1;

    private final Path file;
    private @Nullable InputStream input;
    private @Nullable Digest nextDigest;
    private @Nullable String damage;
    private int rereadPrefix;

    BackupIndex(Path root) {
        file = root.resolve(FILE_NAME);
        try {
            input = new BufferedInputStream(Files.newInputStream(file));
            String header = new String(input.readNBytes(HEADER_PREFIX.length() + 3), US_ASCII);
            if (!header.matches(HEADER_PREFIX + "\\p{XDigit}{2}\n")) {
                throw new IOException("its first line is not valid");
            }
            rereadPrefix =
                    Integer.parseInt(header.substring(HEADER_PREFIX.length()).strip(), 16);
            advance(input);
        } catch (NoSuchFileException _) {
            // Release 0.4.0 wrote no index, nor does a first run that is killed.
        } catch (IOException e) {
            recordDamage(e);
        }
    }

    static void writeHeader(OutputStream output, int rereadPrefix) throws IOException {
        output.write("%s%02x\n".formatted(HEADER_PREFIX, rereadPrefix).getBytes(US_ASCII));
    }

    static void writeDigests(OutputStream output, Collection<Digest> digests) throws IOException {
        for (Digest digest : digests) {
            output.write((digest + "\n").getBytes(US_ASCII));
        }
    }

    static void writeTrailer(OutputStream output) throws IOException {
        output.write(TRAILER.getBytes(US_ASCII));
    }

    boolean exists() {
        return input != null || damage != null;
    }

    /** Returns the first of the prefixes whose files the next backup rereads. */
    int getRereadPrefix() {
        return rereadPrefix;
    }

    /** Returns the digests up to those that start with the byte {@code prefix}, which no earlier call has returned. */
    List<Digest> readDigests(int prefix) {
        List<Digest> digests = new ArrayList<>();
        while (input != null && nextDigest != null && nextDigest.getPartition(Byte.SIZE) <= prefix) {
            digests.add(nextDigest);
            advance(input);
        }
        return digests;
    }

    /** Returns why the reading has ended early, or null. */
    @Nullable
    String findDamage() {
        return damage;
    }

    @Override
    public void close() throws IOException {
        if (input != null) {
            input.close();
        }
    }

    private void advance(InputStream stream) {
        nextDigest = null;
        try {
            String line = new String(stream.readNBytes(LINE_BYTES), US_ASCII);
            nextDigest = line.equals(TRAILER) ? null : Digest.parse(line.strip());
        } catch (IOException | IllegalArgumentException e) {
            recordDamage(e);
        }
    }

    private void recordDamage(Exception cause) {
        damage = "%s is damaged or incomplete (%s)".formatted(file, cause.getMessage());
    }
}
