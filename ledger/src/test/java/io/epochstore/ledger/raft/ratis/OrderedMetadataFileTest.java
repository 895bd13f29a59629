package io.epochstore.ledger.raft.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.apache.ratis.util.SizeInBytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OrderedMetadataFileTest {
    @TempDir
    Path directory;

    @Test
    void keepsAVoteAgainstTheLateWriteOfACandidate() throws IOException {
        RaftStorageMetadata vote = createMetadata(6, "other");
        try (RaftStorage storage = openStorage()) {
            var file = new OrderedMetadataFile(storage.getMetadataFile());
            file.persist(createMetadata(6, ""));
            file.persist(vote);
            file.persist(createMetadata(5, "self"));
            file.persist(createMetadata(6, ""));
        }
        assertThat(readMetadata()).isEqualTo(vote);
    }

    /** Without the wrapper, one thread renames the temporary file that the other is writing. */
    @Test
    void storesTheHigherTermOfTwoConcurrentWrites() throws Exception {
        try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
            for (long term = 2; term <= 40; term += 2) {
                RaftStorageMetadata vote = createMetadata(term, "other");
                try (RaftStorage storage = openStorage()) {
                    RaftStorageMetadataFile file = new OrderedMetadataFile(storage.getMetadataFile());
                    List<Callable<Void>> writes =
                            List.of(createWrite(file, vote), createWrite(file, createMetadata(term - 1, "self")));
                    for (Future<Void> write : executor.invokeAll(writes)) {
                        write.get();
                    }
                }
                assertThat(readMetadata()).isEqualTo(vote);
            }
        }
    }

    private static Callable<Void> createWrite(RaftStorageMetadataFile file, RaftStorageMetadata metadata) {
        return () -> {
            file.persist(metadata);
            return null;
        };
    }

    private static RaftStorageMetadata createMetadata(long term, String votedFor) {
        return RaftStorageMetadata.valueOf(term, RaftPeerId.getRaftPeerId(votedFor));
    }

    private RaftStorageMetadata readMetadata() throws IOException {
        try (RaftStorage storage = openStorage()) {
            return storage.getMetadataFile().getMetadata();
        }
    }

    private RaftStorage openStorage() throws IOException {
        RaftStorage storage = RaftStorage.newBuilder()
                .setDirectory(directory.toFile())
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setStorageFreeSpaceMin(SizeInBytes.ZERO)
                .build();
        storage.initialize();
        return storage;
    }
}
