package io.epochstore.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
    @TempDir
    Path directory;

    /** Without that sync, a power loss can undo the rename. The flight recorder reports each {@code fsync} with its path. */
    @Test
    void syncsTheDirectoryOfALinksTarget() throws IOException {
        Path targetDirectory =
                Files.createDirectory(directory.resolve("backups")).toRealPath();
        Path target = Files.writeString(targetDirectory.resolve("backup"), "old");
        Path link = Files.createSymbolicLink(directory.resolve("latest"), target);
        Path recordingFile = directory.resolve("events.jfr");

        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
            recording.start();
            PrivateFiles.replaceFile(link, "new");
            recording.stop();
            recording.dump(recordingFile);
        }

        assertThat(target).hasContent("new");
        assertThat(RecordingFile.readAllEvents(recordingFile))
                .extracting(event -> event.getString("path"))
                .contains(targetDirectory.toString());
    }
}
