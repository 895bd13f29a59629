package io.epochstore.acceptance.format;

import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.core.version.ProcessVersion;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;

/** The archives of data directories that pin each released version of the disk formats. */
final class DiskFormatArchive {
    static final String NODE_NAME = "node-1";
    static final String MEMBER_NAME = "ledger-1";

    /** The digest of each blob that the node holds, one per line. */
    static final String DIGESTS_FILE = "digests.txt";

    /** From version 3: the digest of each blob that the node has released or, from version 4, that has ended. One per line. */
    static final String RELEASED_FILE = "released.txt";

    /** From version 3: the key and the content's digest of each cache entry that the node holds, one per line. */
    static final String ENTRIES_FILE = "entries.txt";

    /** From version 4: a digest that the node holds and the name of a namespace that claims it, one pair per line. */
    static final String CLAIMS_FILE = "claims.txt";

    /** From version 4: a target of {@code epochstore mirror}. */
    static final String MIRROR_DIRECTORY = "mirror";

    /** From version 4: the digest of each blob in {@link #MIRROR_DIRECTORY}, one per line, in ascending order. */
    static final String MIRRORED_FILE = "mirrored.txt";

    /** The history as the admin API gave it, one epoch per line. */
    static final String HISTORY_FILE = "history.txt";

    private DiskFormatArchive() {}

    static String formatHistoryLine(Object... fields) {
        return String.join(" | ", Stream.of(fields).map(String::valueOf).toList());
    }

    static FileSystem createArchive() throws IOException {
        Path file = Path.of("target", getFileName(ProcessVersion.CURRENT.maxVersion()));
        Files.deleteIfExists(file);
        return FileSystems.newFileSystem(file, Map.of("create", true));
    }

    private static String getFileName(int version) {
        return "disk-format-%d.zip".formatted(version);
    }

    static void extractArchive(int version, Path outputDirectory) throws IOException {
        Path file = Commands.CHECKOUT.resolve("testing/acceptance/src/test/resources", getFileName(version));
        try (FileSystem archive = FileSystems.newFileSystem(file)) {
            copyTree(archive.getPath("/"), outputDirectory);
        }
    }

    static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path file : paths.filter(path ->
                            Files.isRegularFile(path) && !path.toString().endsWith("lock"))
                    .toList()) {
                Path copy = target.resolve(source.relativize(file).toString());
                Files.createDirectories(copy.getParent());
                Files.copy(file, copy);
            }
        }
    }
}
