package io.epochstore.ledger.raft.storage;

import io.epochstore.core.RefusedDirectoryException;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A member's data directory, locked against other processes while it is open. */
public final class MemberDirectory implements Closeable {
    private record RecoveryRecord(int markedNodeCount) {}

    /** Its version covers the layout of the whole directory. */
    private static final RecordFile<MemberIdentity> IDENTITY_FORMAT =
            new RecordFile<>("ledger identity file", 0x45534c49, MemberIdentity.class);

    private static final RecordFile<RecoveryRecord> RECOVERY_FORMAT =
            new RecordFile<>("ledger recovery file", 0x45534c52, RecoveryRecord.class);

    private static final String LOCK_FILE = "lock";
    private static final Set<String> IGNORED_FILES = Set.of(LOCK_FILE, RecordFile.TEMPORARY_FILE, "lost+found");

    private final Path path;
    private final FileChannel lockChannel;

    private MemberDirectory(Path path, FileChannel lockChannel) {
        this.path = path;
        this.lockChannel = lockChannel;
    }

    /** Creates {@code path} if necessary, and locks it. */
    public static MemberDirectory open(Path path) throws IOException {
        Files.createDirectories(path);
        FileChannel channel =
                FileChannel.open(path.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (!tryLock(channel)) {
            channel.close();
            throw new IOException("data directory %s is in use by another process".formatted(path));
        }
        return new MemberDirectory(path, channel);
    }

    /** Returns null if the directory has no identity yet. */
    public @Nullable MemberIdentity findIdentity() throws IOException {
        return Files.exists(getIdentityFile()) ? IDENTITY_FORMAT.readRecord(getIdentityFile()) : null;
    }

    public void requireEmpty() throws IOException {
        if (Files.exists(getIdentityFile())) {
            throw new RefusedDirectoryException("data directory %s already belongs to a ledger member".formatted(path));
        }
        try (Stream<Path> files = Files.list(path)) {
            Optional<Path> file = files.map(Path::getFileName)
                    .filter(name -> !IGNORED_FILES.contains(name.toString()))
                    .findFirst();
            if (file.isPresent()) {
                throw new RefusedDirectoryException(
                        "data directory %s has no ledger identity file, but is not empty: it contains %s"
                                .formatted(path, file.get()));
            }
        }
    }

    public void writeIdentity(MemberIdentity identity) throws IOException {
        // A new member does not know the committed version yet.
        IDENTITY_FORMAT.writeRecord(getIdentityFile(), identity, 0);
    }

    /** Returns the stored identity if it matches. An empty directory gets that of a joining member. */
    public MemberIdentity loadIdentity(UUID clusterId, MemberAddress address) throws IOException {
        MemberIdentity identity = findIdentity();
        if (identity == null) {
            requireEmpty();
            identity = MemberIdentity.createJoining(clusterId, address);
            writeIdentity(identity);
        }
        if (!identity.clusterId().equals(clusterId)) {
            throw new RefusedDirectoryException("data directory %s belongs to clusterId=%s, not to clusterId=%s"
                    .formatted(path, identity.clusterId(), clusterId));
        }
        if (!identity.voter().address().equals(address)) {
            throw new RefusedDirectoryException(
                    "data directory %s belongs to the member %s, not to %s; to move a member, replace it by one with an empty directory"
                            .formatted(path, identity.voter().address(), address));
        }
        return identity;
    }

    /** Returns how many storage nodes stored the mark of the recovery that created this directory, or 0 if none did. */
    public int readMarkedNodeCount() throws IOException {
        return Files.exists(getRecoveryFile())
                ? RECOVERY_FORMAT.readRecord(getRecoveryFile()).markedNodeCount()
                : 0;
    }

    public void writeMarkedNodeCount(int nodeCount) throws IOException {
        RECOVERY_FORMAT.writeRecord(getRecoveryFile(), new RecoveryRecord(nodeCount), 0);
    }

    public Path getRaftDirectory() {
        return path.resolve("raft");
    }

    public Path getHistoryDirectory() {
        return path.resolve("history");
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }

    private Path getRecoveryFile() {
        return path.resolve("recovery");
    }

    private Path getIdentityFile() {
        return path.resolve("identity");
    }

    private static boolean tryLock(FileChannel channel) throws IOException {
        try {
            return channel.tryLock() != null;
        } catch (OverlappingFileLockException e) {
            return false;
        }
    }
}
