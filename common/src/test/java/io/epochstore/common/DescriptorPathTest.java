package io.epochstore.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DescriptorPathTest {
    @Test
    void doesNotReplaceTheFileBehindADescriptor(@TempDir Path directory) throws IOException {
        Path log = Files.writeString(directory.resolve("log"), "old").toRealPath();
        try (OutputStream _ = Files.newOutputStream(log, StandardOpenOption.APPEND)) {
            Path link = Files.createSymbolicLink(directory.resolve("stdout"), findDescriptorPath(log));

            assertThatThrownBy(() -> PrivateFiles.replaceFile(link, "new"))
                    .isInstanceOf(ToolException.class)
                    .hasMessageContaining("open descriptor");
        }
        assertThat(log).hasContent("old");
    }

    private static Path findDescriptorPath(Path file) throws IOException {
        try (Stream<Path> paths = Files.list(Path.of("/proc/self/fd"))) {
            return paths.filter(path -> isLinkTo(path, file)).findFirst().orElseThrow();
        }
    }

    private static boolean isLinkTo(Path link, Path file) {
        try {
            return Files.readSymbolicLink(link).equals(file);
        } catch (IOException e) {
            return false; // Another thread has closed the descriptor.
        }
    }
}
