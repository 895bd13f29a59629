package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Claim;
import io.epochstore.core.Cutoffs;
import io.epochstore.core.Digest;
import io.epochstore.core.LogPosition;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.core.message.LogPage;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.index.CopyState;
import io.epochstore.testkit.Scheduler;
import io.epochstore.testkit.SimulatedLoop;
import io.epochstore.testkit.disk.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A store on a simulated disk and loop, with blocking calls. */
final class StoreFixture {
    static final int PARTITION_BITS = 2;
    static final int PARTITION_COUNT = 1 << PARTITION_BITS;
    static final StoreOptions TINY = createStoreOptions(new UUID(1, 2), "node-1");

    final Scheduler scheduler;
    final RandomGenerator random;
    final SimulatedDisk disk;
    StoreOptions options;
    SimulatedLoop loop;
    SegmentStore store;
    long incarnation;
    Function<Executor, StoreExecutors> executorFactory = StoreExecutors::of;

    StoreFixture(long seed, StoreOptions options) {
        this.options = options;
        scheduler = new Scheduler(seed);
        random = scheduler.splitRandom();
        disk = new SimulatedDisk(scheduler.splitRandom());
        loop = scheduler.createLoop();
        restart();
    }

    /** Kills the process, and opens the store without activating it. Tasks take up to 2 ms, in any order. */
    void reopen() throws IOException {
        loop.kill();
        disk.killProcess();
        SimulatedLoop newLoop = scheduler.createLoop();
        loop = newLoop;
        Executor executor = task -> newLoop.schedule(random.nextLong(2_000_000), task);
        store = SegmentStore.open(disk, loop, executorFactory.apply(executor), options);
    }

    void restart() {
        try {
            reopen();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        activateStore();
    }

    void activateStore() {
        store.activate(++incarnation, PARTITION_BITS);
    }

    void restartAfterPowerLoss() {
        disk.losePower();
        restart();
    }

    void runForSeconds(int seconds) {
        scheduler.runFor(Duration.ofSeconds(seconds));
    }

    <T> T awaitResult(Consumer<Consumer<T>> call) {
        List<T> results = new ArrayList<>();
        call.accept(results::add);
        scheduler.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(10));
        assertThat(results).hasSize(1);
        return results.getFirst();
    }

    WriteResult writeBlob(TestBlob blob) {
        return awaitResult(callback -> blob.submitTo(store, callback));
    }

    WriteResult writeBlob(TestBlob blob, Claim claim) {
        return awaitResult(callback -> blob.submitTo(store, claim, callback));
    }

    WriteResult appendClaim(TestBlob blob, Claim claim) {
        return awaitResult(callback -> store.appendClaim(blob.digest(), claim, callback));
    }

    static Cutoffs createCutoff(long namespaceId, long cutoff) {
        return new Cutoffs(new TreeMap<>(Map.of(namespaceId, cutoff)), new TreeMap<>());
    }

    static Cutoffs createPurge(Digest digest, long cutoff) {
        return new Cutoffs(new TreeMap<>(), new TreeMap<>(Map.of(digest, cutoff)));
    }

    List<LogPage.Entry> listLogEntries(int partition, LogPosition cursor) {
        return store.readLog(partition, cursor, Integer.MAX_VALUE).entries();
    }

    TestBlob storeBlob(int size) {
        TestBlob blob = TestBlob.createRandom(random, size);
        assertThat(writeBlob(blob)).isEqualTo(WriteResult.OK);
        return blob;
    }

    List<TestBlob> storeBlobs(int count, int size) {
        return IntStream.range(0, count).mapToObj(_ -> storeBlob(size)).toList();
    }

    ReadResult readBlob(TestBlob blob) {
        return readRange(blob, 0, Integer.MAX_VALUE);
    }

    ReadResult readRange(TestBlob blob, long offset, int maxLength) {
        return awaitResult(callback -> store.readBlob(blob.digest(), offset, maxLength, retainResult(callback)));
    }

    ReadResult readHashedRange(TestBlob blob, long offset, int maxLength) {
        return awaitResult(
                callback -> store.readRange(blob.digest(), offset, maxLength, ReadCheck.HASH, retainResult(callback)));
    }

    /** Commits version 4, and waits until new blobs get tags. */
    void enableClaims() {
        store.setClusterVersion(RecordFormat.CLAIMS_VERSION);
        runForSeconds(1);
    }

    WriteResult raiseCutoffs(Cutoffs cutoffs) {
        return awaitResult(callback -> store.raiseCutoffs(cutoffs, callback));
    }

    CopyState verifyBlob(TestBlob blob) {
        return awaitResult(callback -> store.verifyBlob(blob.digest(), callback));
    }

    CopyState getCopyState(TestBlob blob) {
        return store.getCopyState(blob.digest());
    }

    void corruptBlob(TestBlob blob, SimulatedDisk.RecordPart part) {
        assertThat(disk.corruptBlob(blob.digest(), blob.content(), part)).isTrue();
    }

    /** Returns the files that have the blob's bytes. The store is not asked. */
    List<String> listFilesWithBlob(TestBlob blob) {
        return disk.listFilesWithBlob(blob.digest(), blob.content());
    }

    static Consumer<ReadResult> retainResult(Consumer<ReadResult> callback) {
        return result -> {
            if (result instanceof ReadResult.Found found) {
                found.payload().retain();
            }
            callback.accept(result);
        };
    }

    /** Returns the content as an array, and releases the payload. */
    static byte[] takeBytes(ReadResult.Found found) {
        byte[] bytes = found.payload().toArray();
        found.payload().release();
        return bytes;
    }

    /** Returns whether the blob can be read, and fails if it has wrong bytes. */
    boolean isReadable(TestBlob blob) {
        return hasContent(readBlob(blob), blob);
    }

    /** As {@link #isReadable}, by a read that must not return wrong bytes even if they match their checksum. */
    boolean isReadableWithHash(TestBlob blob) {
        return hasContent(readHashedRange(blob, 0, Integer.MAX_VALUE), blob);
    }

    private static boolean hasContent(ReadResult result, TestBlob blob) {
        if (!(result instanceof ReadResult.Found found)) {
            return false;
        }
        assertThat(Arrays.mismatch(takeBytes(found), blob.content()))
                .as("first wrong byte")
                .isEqualTo(-1);
        return true;
    }

    List<Digest> listLog(int partition, LogPosition cursor) {
        return listLogEntries(partition, cursor).stream()
                .map(LogPage.Entry::digest)
                .toList();
    }

    /** Sets a cursor in every partition, and waits until it is durable. */
    void saveCursors(LogPosition position) {
        IntStream.range(0, PARTITION_COUNT).forEach(partition -> store.setCursor(partition, 1, position));
        runForSeconds(2);
    }

    List<String> listFiles(String suffix) {
        return disk.listFiles().stream().filter(name -> name.endsWith(suffix)).toList();
    }

    void truncateFile(String name, long size) throws IOException {
        try (DiskFile file = disk.openOrCreateFile(name)) {
            file.truncate(size);
            file.sync();
        }
    }

    static StoreOptions deriveOptions(StoreOptions base, int segmentBytes, ReclaimPolicy policy) {
        return new StoreOptions(
                base.clusterId(),
                base.nodeName(),
                base.capacityBytes(),
                segmentBytes,
                base.maxQueuedBytes(),
                base.maxOpenSegments(),
                policy);
    }

    /** Returns sizes at which a few small blobs exercise sealing, hole punching and compaction. */
    static StoreOptions createStoreOptions(UUID clusterId, String nodeName) {
        return new StoreOptions(
                clusterId, nodeName, Long.MAX_VALUE, 2048, 64 << 20, 4, new ReclaimPolicy(64, 0.3, 64 << 20));
    }
}
