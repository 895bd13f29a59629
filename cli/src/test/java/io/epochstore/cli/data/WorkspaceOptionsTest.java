package io.epochstore.cli.data;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkspaceOptionsTest {
    /** Only the check runs, which changes no file. */
    @ParameterizedTest
    @ValueSource(strings = {"/", "//", "/.", "/scratch/.."})
    void refusesDeletionInTheRootDirectory(String outputArgument) {
        var options = new WorkspaceOptions();
        options.shouldDelete = true;

        assertThatThrownBy(() -> options.checkUsage(true, Path.of(outputArgument)))
                .hasMessageContaining("the root directory");
    }

    @ParameterizedTest
    @ValueSource(strings = {"link", "link/.", "link/tmp/..", "absent/../link"})
    void refusesDeletionInALinkToTheRootDirectory(String name, @TempDir Path directory) throws IOException {
        var options = new WorkspaceOptions();
        options.shouldDelete = true;
        Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("/"));
        try {
            assertThatThrownBy(() -> options.checkUsage(true, directory.resolve(name)))
                    .hasMessageContaining("the root directory");
        } finally {
            Files.delete(link);
        }
    }
}
