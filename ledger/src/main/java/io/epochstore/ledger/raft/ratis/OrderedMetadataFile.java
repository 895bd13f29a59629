package io.epochstore.ledger.raft.ratis;

import java.io.IOException;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;

/**
 * Stores the term and the vote one write at a time, and never an older pair over a newer one.
 *
 * <p>Ratis 3.3.1 starts an election without the server's lock (RATIS-2761). The candidate and a handler of another
 * member's call then write one temporary file together, or finish in the wrong order, which leaves a torn file or a
 * forgotten vote. {@code ElectionAdapter} takes that lock too. Remove this class with the first release that has the fix.
 */
public final class OrderedMetadataFile implements RaftStorageMetadataFile {
    private final RaftStorageMetadataFile file;

    public OrderedMetadataFile(RaftStorageMetadataFile file) {
        this.file = file;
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
}
