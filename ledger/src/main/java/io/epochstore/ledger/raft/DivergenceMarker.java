package io.epochstore.ledger.raft;

import io.epochstore.core.RefusedDirectoryException;
import io.epochstore.ledger.raft.storage.MemberDirectory;
import io.epochstore.ledger.raft.storage.RecordFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file that keeps a member whose state has diverged from starting again, and from then becoming the leader. */
public final class DivergenceMarker {
    private static final Logger LOG = LoggerFactory.getLogger(DivergenceMarker.class);

    private final Path directory;
    private final Path file;

    public DivergenceMarker(MemberDirectory memberDirectory) {
        directory = memberDirectory.getRaftDirectory();
        file = directory.resolve("diverged");
    }

    public void requireAbsent() throws IOException {
        if (Files.exists(file)) {
            throw new RefusedDirectoryException(formatError(Files.readString(file)));
        }
    }

    /** Writes the file, and returns the fatal error. The member must stop even if the write fails. */
    synchronized String recordDivergence(String description) {
        try {
            Files.writeString(file, description);
            RecordFile.syncPath(file);
            RecordFile.syncPath(directory);
        } catch (IOException e) {
            LOG.error("cannot write {}", file, e);
        }
        return formatError(description);
    }

    private String formatError(String description) {
        return "this member has diverged, as recorded in %s: %s; install the release of the other members, empty the data directory and start again"
                .formatted(file, description);
    }
}
