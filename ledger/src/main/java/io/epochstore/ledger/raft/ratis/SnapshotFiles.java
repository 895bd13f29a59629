package io.epochstore.ledger.raft.ratis;

import io.epochstore.ledger.raft.storage.RecordFile;
import io.epochstore.ledger.raft.storage.StateFile;
import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Removes what an interrupted installation of a snapshot has left in the Raft storage. */
final class SnapshotFiles {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotFiles.class);

    private SnapshotFiles() {}

    static void deleteDownloads(RaftStorage storage) throws IOException {
        FileUtils.deleteFully(storage.getStorageDir().getTmpDir());
    }

    /** Throws {@link IOException} if the download in {@code directory} is damaged. */
    static void verifyDownload(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.toList()) {
                if (SimpleStateMachineStorage.SNAPSHOT_REGEX
                        .matcher(file.getFileName().toString())
                        .matches()) {
                    StateFile.verifyChecksum(file);
                }
            }
        }
    }

    /** Ratis renames the snapshot directory away before it renames a download to that name. Called before it is read. */
    static void restoreDirectory(RaftStorage storage) throws IOException {
        Path directory = Files.createDirectories(
                storage.getStorageDir().getStateMachineDir().toPath());
        try (DirectoryStream<Path> formerDirectories = Files.newDirectoryStream(
                storage.getStorageDir().getRoot().toPath(), directory.getFileName() + ".tmp*")) {
            for (Path formerDirectory : formerDirectories) {
                try {
                    Files.move(formerDirectory, directory, StandardCopyOption.REPLACE_EXISTING);
                } catch (DirectoryNotEmptyException _) {
                    FileUtils.deleteFully(formerDirectory);
                }
            }
        }
    }

    /** Deletes a log that ends before {@code snapshotIndex}. Ratis would keep its open segment, and fail every append. */
    static void deleteSupersededLog(RaftStorage storage, long snapshotIndex) throws IOException {
        List<LogSegmentPath> segments = LogSegmentPath.getLogSegmentPaths(storage);
        if (segments.isEmpty()) {
            return;
        }
        LogSegmentPath lastSegment = segments.getLast();
        long nextIndex = (Long) RatisTypes.readField(lastSegment.getStartEnd(), "startIndex")
                + TornLogTail.readSegment(lastSegment, _ -> {});
        if (nextIndex <= snapshotIndex) {
            LOG.warn(
                    "deleting the log before index={}, which the snapshot of index={} replaces",
                    nextIndex,
                    snapshotIndex);
            for (LogSegmentPath segment : segments.reversed()) {
                Files.delete(segment.getPath());
            }
            RecordFile.syncPath(storage.getStorageDir().getCurrentDir().toPath());
        }
    }
}
