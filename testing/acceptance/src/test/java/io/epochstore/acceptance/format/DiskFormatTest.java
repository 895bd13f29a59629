package io.epochstore.acceptance.format;

import static io.epochstore.acceptance.format.DiskFormatArchive.MEMBER_NAME;
import static io.epochstore.acceptance.format.DiskFormatArchive.NODE_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.LogPosition;
import io.epochstore.core.Payload;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.EntryHeader;
import io.epochstore.core.message.EntryRequest;
import io.epochstore.core.message.Response;
import io.epochstore.core.probe.ProbeSocket;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.DatagramTransport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.ledger.raft.ratis.OfflineLog;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.storage.HistoryArchive;
import io.epochstore.ledger.raft.storage.MemberDirectory;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.node.StorageNode;
import io.epochstore.node.cache.store.EntryStore;
import io.epochstore.node.membership.NodeConfig;
import io.epochstore.node.membership.Suspicion;
import io.epochstore.store.BlobStore;
import io.epochstore.store.LocalStore;
import io.epochstore.store.ReadResult;
import io.epochstore.store.StoreOptions;
import io.epochstore.store.index.CopyState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens data directories that an earlier commit wrote. A failure means that a format has changed: give it a new version
 * and a migration, and keep this archive.
 */
@ParameterizedClass(name = "version={0}")
@ValueSource(ints = {1, 2, 3, 4})
class DiskFormatTest {
    /** Drops every request, since the addresses in the archive belong to no process. */
    private static final Transport NO_NETWORK = (_, _, _, _, _) -> {};

    private static final DatagramTransport NO_DATAGRAMS = new DatagramTransport() {
        @Override
        public void sendDatagram(Endpoint target, byte[] payload) {}

        @Override
        public void setReceiver(Consumer<byte[]> receiver) {}
    };

    private final CompletableFuture<Object> uncaughtException = new CompletableFuture<>();
    private final NettyEventLoop loop = new NettyEventLoop("format-test", uncaughtException::completeExceptionally);

    @Parameter
    int version;

    @TempDir
    Path directory;

    private long snapshotEpoch;
    private LedgerState state;

    @BeforeEach
    void loadLedger() throws IOException {
        DiskFormatArchive.extractArchive(version, directory);
        try (var member = MemberDirectory.open(directory.resolve(MEMBER_NAME));
                var log = new OfflineLog(member, member.findIdentity(), new MemberClient(loop, NO_NETWORK))) {
            snapshotEpoch = log.getTail().replayLog(0).getEpoch();
            state = log.getTail().replayLog(Long.MAX_VALUE);
        }
    }

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    @Test
    void readsEveryHistoryEntryFromTheHistoryFilesSnapshotAndLogTail() throws IOException {
        assertThat(state.recentHistory().getFirst().epoch()).isGreaterThan(1);
        assertThat(snapshotEpoch).isPositive().isLessThan(state.getEpoch());

        var archive = new HistoryArchive(directory.resolve(MEMBER_NAME).resolve("history"));
        assertThat(archive.listEntries(state.recentHistory(), 0, Integer.MAX_VALUE))
                .map(entry -> DiskFormatArchive.formatHistoryLine(
                        entry.epoch(),
                        Instant.ofEpochMilli(entry.timeMillis()),
                        entry.type(),
                        entry.nodes(),
                        entry.operator(),
                        entry.reason()))
                .isEqualTo(Files.readAllLines(directory.resolve(DiskFormatArchive.HISTORY_FILE)));
    }

    @Test
    void readsEveryBlobAndCacheEntryTheCursorsAndTheStoredMap() throws IOException {
        ClusterMap map = state.map();
        NodeInfo self = map.findNode(NODE_NAME);
        Path storeDirectory = directory.resolve(NODE_NAME).resolve("store");
        assertThat(countFiles(storeDirectory, ".summary"))
                .isPositive()
                .isLessThan(countFiles(storeDirectory, ".segment"));
        assertThat(countFiles(storeDirectory, ".blob")).isPositive();
        List<Digest> digests = readDigests(DiskFormatArchive.DIGESTS_FILE);
        List<Digest> releasedDigests = version < 3 ? List.of() : readDigests(DiskFormatArchive.RELEASED_FILE);

        try (var local =
                LocalStore.open(storeDirectory, loop, StoreOptions.createDefault(map.clusterId(), NODE_NAME))) {
            BlobStore store = local.getStore();
            assertThat(store.getStoreId()).isEqualTo(self.storeId());
            assertThat(digests).isNotEmpty().allMatch(digest -> digest.equals(hashCopy(store, digest)));
            assertThat(this.<List<LogPosition>>awaitResult(callback -> callback.accept(listCursors(store, map, self))))
                    .hasSize(2 * (map.getPartitionCount() - (releasedDigests.isEmpty() ? 0 : 1)))
                    .doesNotContain(LogPosition.START);
            assertThat(this.<List<CopyState>>awaitResult(callback -> callback.accept(
                            releasedDigests.stream().map(store::getCopyState).toList())))
                    .allMatch(CopyState.ABSENT::equals);
            if (version >= 4) {
                checkClaims(store, map);
            }

            ClusterMap storedMap = awaitResult(callback -> {
                var config =
                        new NodeConfig(map.clusterId(), self.profile(), List.of(new Endpoint("ledger", "none", 1)));
                var node =
                        new StorageNode(config, loop, NO_NETWORK, new ProbeSocket(NO_DATAGRAMS), store, Suspicion.NONE);
                node.start();
                callback.accept(node.findMap());
            });
            assertThat(storedMap).isEqualTo(map);
        }
        if (version >= 3) {
            checkCacheEntries();
        }
    }

    private void checkClaims(BlobStore store, ClusterMap map) throws IOException {
        List<String> lines = Files.readAllLines(directory.resolve(DiskFormatArchive.CLAIMS_FILE));

        assertThat(lines).isNotEmpty().allMatch(line -> {
            String[] words = line.split(" ", 2);
            long namespaceId = map.namespaces().findByName(words[1]).id();
            return this.<Boolean>awaitResult(
                    callback -> callback.accept(store.findClaim(Digest.parse(words[0]), namespaceId) != null));
        });
    }

    private void checkCacheEntries() throws IOException {
        var entryStore =
                new EntryStore(directory.resolve(NODE_NAME).resolve("cache"), 1 << 20, System::currentTimeMillis);
        entryStore.setLimit(1L << 30);
        List<String> lines = Files.readAllLines(directory.resolve(DiskFormatArchive.ENTRIES_FILE));

        assertThat(lines).isNotEmpty().allSatisfy(line -> {
            Digest key = Digest.parse(line.substring(0, line.indexOf(' ')));
            assertThat(key + " " + hashEntry(entryStore, key)).isEqualTo(line);
        });
    }

    private List<Digest> readDigests(String fileName) throws IOException {
        return Files.readAllLines(directory.resolve(fileName)).stream()
                .map(Digest::parse)
                .toList();
    }

    private static Digest hashEntry(EntryStore entryStore, Digest key) {
        EntryHeader header = ((Response.Entry) entryStore.handleRequest(new EntryRequest.LookUpEntry(key))).header();
        MessageDigest hasher = Digest.createHasher();
        for (long offset = 0; offset < header.size(); ) {
            Payload chunk = ((Response.Entry) entryStore.readChunk(header.id(), offset)).payload();
            chunk.forEachPart(hasher::update);
            offset += chunk.getLength();
        }
        return Digest.fromBytes(hasher.digest());
    }

    private Digest hashCopy(BlobStore store, Digest digest) {
        MessageDigest hasher = Digest.createHasher();
        for (long offset = 0, size = 1; offset < size; offset += Limits.CHUNK_BYTES) {
            long chunkOffset = offset;
            ReadResult result =
                    awaitResult(callback -> store.readBlob(digest, chunkOffset, Limits.CHUNK_BYTES, chunk -> {
                        if (chunk instanceof ReadResult.Found found) {
                            found.payload().forEachPart(hasher::update);
                        }
                        callback.accept(chunk);
                    }));
            assertThat(result).as("the read of digest=%s", digest).isInstanceOf(ReadResult.Found.class);
            size = ((ReadResult.Found) result).size();
        }
        return Digest.fromBytes(hasher.digest());
    }

    private static List<LogPosition> listCursors(BlobStore store, ClusterMap map, NodeInfo self) {
        return store.listPartitionUsage().stream()
                .flatMap(usage -> map.getAssignment(usage.partition()).current().listNodeIds().stream()
                        .filter(peerId -> peerId != self.id())
                        .map(peerId -> store.getCursor(usage.partition(), peerId)))
                .toList();
    }

    private static long countFiles(Path storeDirectory, String suffix) throws IOException {
        try (Stream<Path> files = Files.walk(storeDirectory)) {
            return files.filter(file -> file.toString().endsWith(suffix)).count();
        }
    }

    /** Runs {@code call} on the loop, and returns what it passes to its callback. */
    private <T> T awaitResult(Consumer<Consumer<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.execute(() -> call.accept(result::complete));
        CompletableFuture.anyOf(result, uncaughtException).join();
        return result.join();
    }
}
