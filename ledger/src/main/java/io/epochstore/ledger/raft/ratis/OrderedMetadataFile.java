package io.epochstore.ledger.raft.ratis;

import java.io.IOException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;

/**
 * Stores the term and the vote one write at a time, and never an older pair over a newer one.
 *
 * <p>Ratis 3.3.1 starts an election without the server's lock (RATIS-2761). The candidate and a handler of another
 * member's call then write one temporary file together, or finish in the wrong order, which leaves a torn file or a
 * forgotten vote. {@code ElectionAdapter} takes that lock too. Remove this class with the first release that has the fix.
 */
final class OrderedMetadataFile implements RaftStorageMetadataFile {
    private final RaftStorageMetadataFile file;

    OrderedMetadataFile(RaftStorageMetadataFile file) {
        this.file = file;
    }

    /** Routes the writes of a started {@code division} through an instance. Ratis has no extension point for this. */
    static void installInto(RaftServer.Division division) {
        RaftStorage storage = division.getRaftStorage();
        RatisTypes.replaceField(
                division.getRaftLog(),
                "storage",
                new Storage(storage, new OrderedMetadataFile(storage.getMetadataFile())));
    }

    @Override
    public synchronized RaftStorageMetadata getMetadata() throws IOException {
        return file.getMetadata();
    }

    @Override
    public synchronized void persist(RaftStorageMetadata metadata) throws IOException {
        RaftStorageMetadata stored = file.getMetadata();
        boolean hasVoted = !stored.getVotedFor().toString().isEmpty();
        if (metadata.getTerm() > stored.getTerm() || (metadata.getTerm() == stored.getTerm() && !hasVoted)) {
            file.persist(metadata);
        }
    }

    private record Storage(RaftStorage storage, RaftStorageMetadataFile metadataFile) implements RaftStorage {
        @Override
        public RaftStorageMetadataFile getMetadataFile() {
            return metadataFile;
        }

        @Override
        public void initialize() throws IOException {
            storage.initialize();
        }

        @Override
        public RaftStorageDirectory getStorageDir() {
            return storage.getStorageDir();
        }

        @Override
        public CorruptionPolicy getLogCorruptionPolicy() {
            return storage.getLogCorruptionPolicy();
        }

        @Override
        public void close() throws IOException {
            storage.close();
        }
    }
}
