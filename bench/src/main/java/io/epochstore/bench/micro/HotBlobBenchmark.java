package io.epochstore.bench.micro;

import io.epochstore.bench.BenchException;
import io.epochstore.bench.blob.BlobContent;
import io.epochstore.bench.driver.BlobDriver;
import io.epochstore.bench.driver.ContentVerifier;
import io.epochstore.bench.driver.HttpDriver;
import io.epochstore.bench.driver.NativeDriver;
import io.epochstore.bench.driver.Reply;
import io.epochstore.client.ClientConfig;
import io.epochstore.core.Digest;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.net.NettyTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Many separate clients read one large blob at once, while another reads small blobs. {@code bin/bench-hot-blob} runs it
 * against nodes with capped links.
 */
@Command(name = "bench-hot-blob", showDefaultValues = true, mixinStandardHelpOptions = true)
public final class HotBlobBenchmark implements Callable<Integer> {
    private static final int THREAD_COUNT = 4;
    private static final int SMALL_BLOB_COUNT = 2000;
    private static final int SMALL_BLOB_BYTES = 4096;
    private static final long SMALL_READ_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final Duration BASELINE_DURATION = Duration.ofSeconds(8);

    /** An HTTP client waits for a slow download, as curl does. Java clients keep their defaults. */
    private static final Duration EXTRA_HTTP_TIMEOUT = Duration.ofMinutes(20);

    private record Blob(BlobContent content, Digest digest) {
        Blob(BlobContent content) {
            this(content, content.computeDigest());
        }
    }

    private record Client(NettyEventLoop loop, BlobDriver driver) {}

    @Option(
            names = "--hosts",
            required = true,
            split = ",",
            description = "The addresses of the nodes n1, n2 and so on.")
    private List<String> hosts = new ArrayList<>();

    @Option(names = "--link-mbit", required = true, description = "The rate at which each node can send.")
    private double linkMegabits;

    @Option(names = "--http", description = "Read over HTTP, at the nodes in turn, instead of with the Java client.")
    private boolean isHttp;

    @Option(names = "--clients", description = "The readers of the large blob.")
    private int clientCount = 1000;

    @Option(names = "--bytes", description = "The size of the large blob.")
    private long blobBytes = 100_000_000;

    private final Queue<String> problems = new ConcurrentLinkedQueue<>();
    private final Recorder smallLatencies = new Recorder(2);

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new HotBlobBenchmark()).execute(arguments));
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Each read records its own failure.
    public Integer call() throws InterruptedException {
        long key = ThreadLocalRandom.current().nextLong();
        Client smallClient = createClient(createLoop(), hosts);
        List<Blob> smallBlobs = IntStream.range(0, SMALL_BLOB_COUNT)
                .mapToObj(index -> new Blob(new BlobContent(BlobContent.computeHash(key, index), SMALL_BLOB_BYTES)))
                .toList();
        smallBlobs.parallelStream().forEach(blob -> writeBlob(smallClient, blob));
        Blob hotBlob = new Blob(new BlobContent(key, blobBytes));
        writeBlob(smallClient, hotBlob);

        NettyEventLoop smallLoop = smallClient.loop();
        smallLoop.scheduleRepeating(SMALL_READ_INTERVAL_NANOS, () -> {
            long startNanos = System.nanoTime();
            readBlob(smallClient, smallBlobs.get(smallLoop.getRandom().nextInt(SMALL_BLOB_COUNT)))
                    .thenRun(() -> smallLatencies.recordValue(System.nanoTime() - startNanos));
        });
        Thread.sleep(BASELINE_DURATION);
        smallLatencies.reset();
        Thread.sleep(BASELINE_DURATION);

        Map<String, Double> figures = new LinkedHashMap<>();
        addSmallLatencies(figures, "baseline");
        double seconds = measureDownloads(hotBlob);
        addSmallLatencies(figures, "small");
        double megabytesPerSecond = Math.max(0, clientCount - problems.size()) * (blobBytes / 1e6) / seconds;
        figures.put("seconds", seconds);
        figures.put("mb_per_s", megabytesPerSecond);
        figures.put("percent_of_links", 100 * megabytesPerSecond * Byte.SIZE / linkMegabits / hosts.size());
        System.out.println(new Measurement(
                        "hot_blob",
                        problems.size(),
                        figures,
                        problems.stream().limit(20).toList())
                .formatText());
        return problems.isEmpty() ? 0 : 1;
    }

    private void addSmallLatencies(Map<String, Double> figures, String prefix) {
        Histogram latencies = smallLatencies.getIntervalHistogram();
        figures.put(prefix + "_p50_ms", latencies.getValueAtPercentile(50) / 1e6);
        figures.put(prefix + "_p99_ms", latencies.getValueAtPercentile(99) / 1e6);
    }

    /** Returns the seconds until the last client has the whole blob. */
    private double measureDownloads(Blob blob) {
        List<NettyEventLoop> loops =
                Stream.generate(this::createLoop).limit(THREAD_COUNT).toList();
        long startNanos = System.nanoTime();
        IntStream.range(0, clientCount)
                .mapToObj(index -> createClient(
                        loops.get(index % THREAD_COUNT), isHttp ? List.of(hosts.get(index % hosts.size())) : hosts))
                .map(client -> readBlob(client, blob))
                .toList()
                .forEach(CompletableFuture::join);
        return (System.nanoTime() - startNanos) / 1e9;
    }

    private NettyEventLoop createLoop() {
        return new NettyEventLoop("bench-client", error -> problems.add(error.toString()));
    }

    private Client createClient(NettyEventLoop loop, List<String> clientHosts) {
        if (isHttp) {
            List<String> urls =
                    clientHosts.stream().map("http://%s:7410"::formatted).toList();
            return new Client(loop, new HttpDriver(loop, () -> urls, null, null, EXTRA_HTTP_TIMEOUT));
        }
        List<Endpoint> seeds = clientHosts.stream()
                .map(host -> new Endpoint("n" + (hosts.indexOf(host) + 1), host, 7411))
                .toList();
        return new Client(loop, new NativeDriver(loop, new NettyTransport(loop, null, null), new ClientConfig(seeds)));
    }

    private static void writeBlob(Client client, Blob blob) {
        var reply = new CompletableFuture<Reply>();
        client.loop().execute(() -> client.driver().putStream(blob.digest(), blob.content(), reply::complete));
        if (!reply.join().equals(Reply.DONE)) {
            throw new BenchException(
                    "cannot save a blob of size=%d: %s", blob.content().size(), reply.join());
        }
    }

    private CompletableFuture<Void> readBlob(Client client, Blob blob) {
        long startNanos = System.nanoTime();
        var verifier = new ContentVerifier(blob.content());
        var reply = new CompletableFuture<Reply>();
        client.loop().execute(() -> client.driver().getBlob(blob.digest(), verifier, reply::complete));
        return reply.thenAccept(result -> {
            if (!result.equals(Reply.DONE) || !verifier.isIntact()) {
                problems.add("size=%d receivedBytes=%d seconds=%.1f: %s"
                        .formatted(
                                blob.content().size(),
                                verifier.getReceivedBytes(),
                                (System.nanoTime() - startNanos) / 1e9,
                                result));
            }
        });
    }
}
