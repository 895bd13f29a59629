package io.epochstore.store;

import com.sun.management.OperatingSystemMXBean;
import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.message.LogPage;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.store.index.CopyState;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Measures the store on a real disk under Linux. {@code journal/storage-layout.md} has the command and past results. */
final class StoreBenchmark {
    private static final StoreOptions OPTIONS = StoreOptions.createDefault(new UUID(1, 2), "benchmark");
    private static final int PARTITION_BITS = 8;
    private static final int VERSION = Integer.getInteger("store.version", ProcessVersion.CURRENT.maxVersion());
    private static final int SMALL_BYTES = 3000;
    private static final int CHUNK = Limits.CHUNK_BYTES;

    private final Path directory;

    private StoreBenchmark(Path directory) {
        this.directory = directory;
    }

    /** Takes a directory in which to create temporary files, and the names of the benchmarks. */
    static void main(String[] arguments) throws Exception {
        for (String name : Arrays.asList(arguments).subList(1, arguments.length)) {
            Path directory = Files.createTempDirectory(Path.of(arguments[0]), "store-benchmark");
            try {
                new StoreBenchmark(directory).run(name.split(":", -1));
            } finally {
                try (Stream<Path> paths = Files.walk(directory)) {
                    for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                        Files.delete(path);
                    }
                }
            }
        }
    }

    private void run(String[] fields) throws Exception {
        System.out.print(String.join(":", fields) + " ");
        switch (fields[0]) {
            case "append" ->
                measureAppends(
                        Integer.parseInt(fields[1]),
                        Integer.parseInt(fields[2]),
                        fields.length > 3 ? Integer.parseInt(fields[3]) : 0);
            case "bulk" -> measureBulkAppends();
            case "stream" -> measureStream();
            case "read" -> measureReads();
            case "duplicate" -> measureDuplicates(Integer.parseInt(fields[1]));
            case "claims" -> measureClaims(Integer.parseInt(fields[1]));
            case "verify" -> measureVerifiedReads(Integer.parseInt(fields[1]));
            case "scale" -> measureScale(Integer.parseInt(fields[1]));
            case "reclaim" ->
                measureReclamation(
                        Integer.parseInt(fields[1]),
                        Integer.parseInt(fields[2]),
                        new ReclaimPolicy(
                                Integer.parseInt(fields[3]),
                                Double.parseDouble(fields[4]),
                                ReclaimPolicy.DEFAULT.bytesPerSecond()));
            default -> throw new IllegalArgumentException("unknown benchmark " + fields[0]);
        }
    }

    /** Each store meanwhile reclaims {@code releasedPercent} of its partitions. */
    private void measureAppends(int storeCount, int blobsPerSecond, int releasedPercent) throws Exception {
        List<RealStoreFixture> fixtures = new ArrayList<>();
        for (int index = 0; index < storeCount; index++) {
            fixtures.add(new RealStoreFixture(directory.resolve("store" + index), OPTIONS, PARTITION_BITS));
        }
        List<AppendLoad> loads = fixtures.stream()
                .map(fixture -> new AppendLoad(fixture, SMALL_BYTES, 1))
                .toList();
        loads.forEach(load -> load.appendAll(20_000, 64));
        if (releasedPercent > 0) {
            loads.forEach(load -> load.appendAll(100_000, 2048));
            fixtures.forEach(fixture -> releasePartitions(fixture, releasedPercent));
            Thread.sleep(1500);
        }
        loads.forEach(load -> load.startOpenLoop(blobsPerSecond));
        Thread.sleep(5000);
        System.out.println(AppendLoad.formatLatencies(
                loads.stream().flatMap(load -> load.stopOpenLoop().stream()).toList()));
        for (RealStoreFixture fixture : fixtures) {
            fixture.close();
        }
    }

    private void measureBulkAppends() throws IOException {
        try (RealStoreFixture fixture = openStore(OPTIONS)) {
            AppendLoad load = new AppendLoad(fixture, CHUNK, 0);
            long startNanos = System.nanoTime();
            load.appendAll(2048, 32);
            System.out.printf("%.0f MiB/s%n", 2048 / getSecondsSince(startNanos));
        }
    }

    private void measureStream() throws IOException {
        int chunkCount = 4096;
        byte[] chunk = TestBlob.createRandom(new SplittableRandom(), CHUNK).content();
        MessageDigest hasher = Digest.createHasher();
        long hashStartNanos = System.nanoTime();
        IntStream.range(0, chunkCount).forEach(_ -> hasher.update(chunk));
        double hashRate = chunkCount / getSecondsSince(hashStartNanos);
        try (RealStoreFixture fixture = openStore(OPTIONS)) {
            long startNanos = System.nanoTime();
            WriteResult result = fixture.awaitResult(callback -> {
                BlobStore.Upload upload =
                        fixture.store.beginUpload(Digest.fromBytes(hasher.digest()), (long) chunkCount * CHUNK);
                for (int index = 0; index < Limits.UPLOAD_WINDOW_CHUNKS; index++) {
                    writeChunks(upload, chunk, index, chunkCount, callback);
                }
            });
            System.out.printf(
                    "%s %.0f MiB/s, SHA-256 %.0f MiB/s%n", result, chunkCount / getSecondsSince(startNanos), hashRate);
        }
    }

    private static void writeChunks(
            BlobStore.Upload upload, byte[] chunk, int index, int chunkCount, Consumer<WriteResult> callback) {
        upload.writeChunk(new Payload(chunk), _ -> {
            if (index == chunkCount - 1) {
                upload.commit(callback);
            } else if (index + Limits.UPLOAD_WINDOW_CHUNKS < chunkCount) {
                writeChunks(upload, chunk, index + Limits.UPLOAD_WINDOW_CHUNKS, chunkCount, callback);
            }
        });
    }

    private void measureReads() throws IOException {
        int blobCount = 600_000;
        int coldReadCount = 20_000;
        try (RealStoreFixture fixture = openStore(OPTIONS)) {
            AppendLoad load = new AppendLoad(fixture, SMALL_BYTES, 1);
            load.appendAll(blobCount, 2048);
            ReadLoad reads = new ReadLoad(fixture, load, blobCount);
            reads.timeReads(1_000_000, 1);
            System.out.printf("cached %.2f us", reads.timeReads(1_000_000, 1));
            System.out.printf(
                    " (%.2f us of 1000 hot blobs); ", new ReadLoad(fixture, load, 1000).timeReads(1_000_000, 1));
            evictCache(directory);
            long startBytes = readIoCounter("read_bytes");
            double seconds = reads.timeReads(coldReadCount, 64);
            System.out.printf(
                    "uncached %.0f reads/s, %d device bytes per read%n",
                    coldReadCount / seconds, (readIoCounter("read_bytes") - startBytes) / coldReadCount);
        }
    }

    private void measureDuplicates(int size) throws IOException {
        SplittableRandom random = new SplittableRandom();
        List<TestBlob> blobs = Stream.generate(() -> TestBlob.createRandom(random, size))
                .limit(32 * CHUNK / Math.max(size, 16 << 10))
                .toList();
        try (RealStoreFixture fixture = openStore(OPTIONS)) {
            double writesPerSecond = 0;
            // The first round stores the blobs and warms up the code.
            for (int round = 0; round < 2; round++) {
                long startNanos = System.nanoTime();
                long writeCount = 0;
                for (; getSecondsSince(startNanos) < 2; writeCount += blobs.size()) {
                    if (!fixture.writeBlobs(blobs).stream().allMatch(WriteResult.OK::equals)) {
                        throw new IllegalStateException("a write of size=%d failed".formatted(size));
                    }
                }
                writesPerSecond = writeCount / getSecondsSince(startNanos);
            }
            System.out.printf("%.2f us%n", 1e6 / writesPerSecond);
        }
    }

    private void measureScale(int blobCount) throws IOException {
        AppendLoad load;
        try (RealStoreFixture fixture = openStore(OPTIONS)) {
            load = new AppendLoad(fixture, 16, 0);
            long startNanos = System.nanoTime();
            load.appendAll(blobCount, 16_384);
            System.out.printf(
                    "%.0f appends/s, %.1f bytes per blob; ",
                    blobCount / getSecondsSince(startNanos), (double) readIndexBytes(fixture) / blobCount);
        }
        // A crash leaves the last segment without its summary.
        try (Stream<Path> paths = Files.list(directory)) {
            Files.delete(paths.filter(path -> path.toString().endsWith(".summary"))
                    .max(Comparator.naturalOrder())
                    .orElseThrow());
        }
        evictCache(directory);
        long startNanos = System.nanoTime();
        try (RealStoreFixture fixture = openStore(OPTIONS)) {
            System.out.printf(
                    "recovered %d blobs in %.1f s, %.1f bytes per blob%n",
                    fixture.getStatus().blobCount(),
                    getSecondsSince(startNanos),
                    (double) readIndexBytes(fixture) / blobCount);
            new ReadLoad(fixture, load, blobCount).timeReads(10_000, 64);
        }
    }

    /** Writes, renews and lists blobs in one namespace, restarts, and ends them. */
    private void measureClaims(int blobCount) throws Exception {
        try (RealStoreFixture fixture = openStore(OPTIONS)) {
            for (long generation = 1; generation <= 2; generation++) {
                AppendLoad load = new AppendLoad(fixture, 16, 0);
                load.claim = new Claim(1, generation);
                load.isClaimOnly = generation > 1;
                long startNanos = System.nanoTime();
                load.appendAll(blobCount, 16_384);
                double rate = blobCount / getSecondsSince(startNanos);
                Thread.sleep(blobCount / 500);
                System.out.printf(
                        "%s %.0f/s, %.1f bytes per claim; ",
                        load.isClaimOnly ? "renewals" : "appends", rate, (double) readIndexBytes(fixture) / blobCount);
            }
            long startNanos = System.nanoTime();
            long listedCount = IntStream.range(0, 1 << PARTITION_BITS)
                    .mapToLong(partition -> listPartition(fixture, partition))
                    .sum();
            System.out.printf("listed %d at %.0f/s; ", listedCount, listedCount / getSecondsSince(startNanos));
        }
        long startNanos = System.nanoTime();
        try (RealStoreFixture fixture = openStore(OPTIONS)) {
            System.out.printf(
                    "recovered in %.1f s, %.1f bytes per claim; ",
                    getSecondsSince(startNanos), (double) readIndexBytes(fixture) / blobCount);
            startNanos = System.nanoTime();
            fixture.<WriteResult>awaitResult(
                    callback -> fixture.store.raiseCutoffs(StoreFixture.createCutoff(1, 3), callback));
            while (fixture.getStatus().allocatedBytes() > 0) {
                Thread.sleep(100);
            }
            System.out.printf(
                    "freed in %.1f s, leaving an index of %d bytes%n",
                    getSecondsSince(startNanos), readIndexBytes(fixture));
        }
    }

    private static long listPartition(RealStoreFixture fixture, int partition) {
        int pageSize = Limits.MAX_MESSAGE_DIGESTS;
        long listedCount = 0;
        List<LogPage.Entry> page = List.of();
        do {
            Digest afterDigest = page.isEmpty() ? null : page.getLast().digest();
            page = fixture.awaitResult(
                    callback -> fixture.store.listBlobs(partition, 1, afterDigest, pageSize, callback));
            listedCount += page.size();
        } while (page.size() == pageSize);
        return listedCount;
    }

    /** Prints the process's CPU time for each MiB that is written, read with {@link BlobStore#readRange}, and verified. */
    private void measureVerifiedReads(int size) throws IOException {
        SplittableRandom random = new SplittableRandom();
        int mebibyteCount = 512;
        try (RealStoreFixture fixture = openStore(OPTIONS)) {
            // The first rounds warm up the code.
            for (int round = 0; round < 4; round++) {
                List<TestBlob> blobs = Stream.generate(() -> TestBlob.createRandom(random, size))
                        .limit((long) mebibyteCount * CHUNK / size)
                        .toList();
                long writeMicros = measureCpuMicros(() -> blobs.forEach(blob -> fixture.writeBlobs(List.of(blob))));
                Runnable reads = () -> blobs.forEach(blob -> IntStream.range(0, Math.ceilDiv(size, CHUNK))
                        .forEach(index -> fixture.<ReadResult>awaitResult(callback -> fixture.store.readRange(
                                blob.digest(), (long) index * CHUNK, CHUNK, ReadCheck.HASH, callback))));
                long firstReadMicros = measureCpuMicros(reads);
                long readMicros = measureCpuMicros(reads);
                long verifyMicros = measureCpuMicros(() -> blobs.forEach(blob ->
                        fixture.<CopyState>awaitResult(callback -> fixture.store.verifyBlob(blob.digest(), callback))));
                if (round == 3) {
                    System.out.printf(
                            "write %d, first read %d, read %d, verification %d us/MiB%n",
                            writeMicros / mebibyteCount,
                            firstReadMicros / mebibyteCount,
                            readMicros / mebibyteCount,
                            verifyMicros / mebibyteCount);
                }
            }
        }
    }

    private static long measureCpuMicros(Runnable task) {
        var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long startNanos = system.getProcessCpuTime();
        task.run();
        return (system.getProcessCpuTime() - startNanos) / 1000;
    }

    /** Most of the index is off-heap, where the JVM's memory statistics do not count it. */
    private static long readIndexBytes(RealStoreFixture fixture) {
        return fixture.getStatus().indexBytes();
    }

    private void measureReclamation(int meanBytes, int releasedPercent, ReclaimPolicy policy) throws Exception {
        try (RealStoreFixture fixture = openStore(StoreFixture.deriveOptions(OPTIONS, 32 << 20, policy))) {
            new AppendLoad(fixture, meanBytes, 1).appendAll((512L << 20) / meanBytes, 32);
            Thread.sleep(1000);
            AppendLoad load = new AppendLoad(fixture, SMALL_BYTES, 1);
            long usedBytes = fixture.getStatus().usedBytes();
            long allocatedBytes = measureAllocatedBytes();
            long startWrittenBytes = readIoCounter("wchar");
            releasePartitions(fixture, releasedPercent);
            long releasedBytes = usedBytes - fixture.getStatus().usedBytes();
            Thread.sleep(3000);

            load.startOpenLoop(500);
            long startNanos = System.nanoTime();
            double seconds = 0;
            for (long lastBytes = -1; getSecondsSince(startNanos) < seconds + 5; Thread.sleep(100)) {
                long reclaimableBytes = fixture.getStatus().reclaimableBytes();
                seconds = reclaimableBytes == lastBytes ? seconds : getSecondsSince(startNanos);
                lastBytes = reclaimableBytes;
            }
            String latencies = AppendLoad.formatLatencies(load.stopOpenLoop());
            System.out.printf(
                    "freed %.0f%% of the released bytes, wrote %.1f%% of the stored bytes, in %.1f s; appends %s%n",
                    100.0 * (allocatedBytes + load.appendedBytes - measureAllocatedBytes()) / releasedBytes,
                    100.0 * (readIoCounter("wchar") - startWrittenBytes - load.appendedBytes) / usedBytes,
                    seconds,
                    latencies);
        }
    }

    private static void releasePartitions(RealStoreFixture fixture, int percent) {
        fixture.loop.execute(
                () -> IntStream.range(0, (percent << PARTITION_BITS) / 100).forEach(fixture.store::releasePartition));
    }

    private RealStoreFixture openStore(StoreOptions options) throws IOException {
        var fixture = new RealStoreFixture(directory, options, PARTITION_BITS);
        fixture.loop.execute(() -> fixture.store.setClusterVersion(VERSION));
        return fixture;
    }

    private long measureAllocatedBytes() throws IOException {
        Process process = new ProcessBuilder("du", "-s", "-B1", directory.toString()).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return Long.parseLong(output.substring(0, output.indexOf('\t')));
    }

    private static void evictCache(Path directory) throws IOException {
        new ProcessBuilder(
                        "find",
                        directory.toString(),
                        "-type",
                        "f",
                        "-exec",
                        "dd",
                        "if={}",
                        "iflag=nocache",
                        "count=0",
                        "status=none",
                        ";")
                .inheritIO()
                .start()
                .onExit()
                .join();
    }

    private static long readIoCounter(String name) throws IOException {
        return Files.readAllLines(Path.of("/proc/self/io")).stream()
                .filter(line -> line.startsWith(name + ": "))
                .mapToLong(line -> Long.parseLong(line.substring(name.length() + 2)))
                .sum();
    }

    private static double getSecondsSince(long startNanos) {
        return (System.nanoTime() - startNanos) / 1e9;
    }
}
