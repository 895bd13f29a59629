package io.epochstore.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The file by which a node's last run says that its data directory is retired and holds no blob, so that tools skip it. */
public final class RetirementMarker {
    private final Path file;

    public RetirementMarker(Path dataDirectory) {
        file = dataDirectory.resolve("retired");
    }

    public boolean exists() {
        return Files.exists(file);
    }

    public void createFile(String message) throws IOException {
        Files.writeString(file, message + "\n");
    }

    public void deleteFile() throws IOException {
        if (exists()) {
            Files.delete(file);
        }
    }
}
