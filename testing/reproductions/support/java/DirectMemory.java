import io.epochstore.client.EpochstoreClient;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Arguments: SEED DIRECTORY. Uploads all files of DIRECTORY at once with one client thread, and samples the direct memory. */
public final class DirectMemory {
    public static void main(String[] arguments) throws Exception {
        EpochstoreClient client = EpochstoreClient.builder()
                .seeds(arguments[0])
                .timeout(java.time.Duration.ofSeconds(60)) // Rules out timeouts on a busy machine.
                .build();
        client.put(new byte[1]);
        List<? extends CompletableFuture<?>> futures;
        try (var files = Files.list(Path.of(arguments[1]))) {
            futures = files.map(client::putAsync).toList();
        }
        long peakBytes = 0;
        while (!futures.stream().allMatch(CompletableFuture::isDone)) {
            peakBytes = Math.max(
                    peakBytes,
                    ((ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT)
                            .metric()
                            .usedDirectMemory());
            Thread.sleep(2);
        }
        var failures = futures.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .toList();
        failures.stream().limit(1).forEach(future -> System.out.println(future.exceptionNow()));
        System.out.printf("RESULT peak_mib=%d failure_count=%d%n", peakBytes >> 20, failures.size());
        Runtime.getRuntime().halt(0);
    }
}
