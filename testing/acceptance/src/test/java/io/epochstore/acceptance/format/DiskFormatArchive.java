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

/** The archive of data directories that pins version 1 of the disk formats. */
final class DiskFormatArchive {
    static final Path FILE = Commands.CHECKOUT.resolve("testing/acceptance/src/test/resources/disk-format-1.zip");
    static final String NODE_NAME = "node-1";
    static final String MEMBER_NAME = "ledger-1";

    /** The digest of each saved blob, one per line. */
    static final String DIGESTS_FILE = "digests.txt";

    /** The history as the admin API gave it, one epoch per line. */
    static final String HISTORY_FILE = "history.txt";

    private DiskFormatArchive() {}

    static String formatHistoryLine(Object... fields) {
        return String.join(" | ", Stream.of(fields).map(String::valueOf).toList());
    }

    static FileSystem createArchive() throws IOException {
        Path file = Path.of("target", "disk-format-%d.zip".formatted(ProcessVersion.CURRENT.maxVersion()));
        Files.deleteIfExists(file);
        return FileSystems.newFileSystem(file, Map.of("create", true));
    }

    static void extractArchive(Path outputDirectory) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(FILE)) {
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
