package io.epochstore.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TemporaryClusterTest {
    /** A successful run deletes the cluster's directory, so that must not be the one that can receive the report. */
    @Test
    void usesASubdirectoryOfAnAbsentDirectory(@TempDir Path parentDirectory) throws IOException {
        Path requestedDirectory = parentDirectory.resolve("absent");

        try (TemporaryCluster _ = new TemporaryCluster(requestedDirectory, _ -> {})) {
            assertThat(requestedDirectory).isDirectoryContaining(Files::isDirectory);
        }
    }
}
