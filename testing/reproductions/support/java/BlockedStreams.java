import io.epochstore.client.EpochstoreClient;
import io.epochstore.core.Digest;
import java.io.FileOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** Arguments: SEED DIRECTORY FIFO... Streams a blob to each FIFO, and then starts unrelated transfers of 1,000 bytes. */
public final class BlockedStreams {
    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[1]);
        EpochstoreClient client = EpochstoreClient.builder().seeds(arguments[0]).build();
        byte[] content = new byte[4 << 20];
        new Random().nextBytes(content);
        Digest largeDigest = client.put(content).digest();
        Path smallFile = Files.write(directory.resolve("small"), new byte[1000]);
        Digest smallDigest = client.put(smallFile).digest();
        for (int index = 2; index < arguments.length; index++) {
            client.getAsync(largeDigest, new FileOutputStream(arguments[index]));
        }
        Thread.sleep(2000);
        List<CompletableFuture<?>> futures = List.of(
                client.getAsync(smallDigest, new java.io.ByteArrayOutputStream()),
                client.getAsync(smallDigest, directory.resolve("copy")),
                client.putAsync(smallFile));
        waitUntilDone(futures, 30);
        long pendingCount = countPending(futures);
        client.close();
        waitUntilDone(futures, 15);
        System.out.printf(
                "RESULT pending_count=%d pending_after_close_count=%d%n", pendingCount, countPending(futures));
        Runtime.getRuntime().halt(0);
    }

    private static void waitUntilDone(List<CompletableFuture<?>> futures, int timeoutSeconds)
            throws InterruptedException {
        for (int index = 0; index < 10 * timeoutSeconds && countPending(futures) > 0; index++) {
            Thread.sleep(100);
        }
    }

    private static long countPending(List<CompletableFuture<?>> futures) {
        return futures.stream().filter(future -> !future.isDone()).count();
    }
}
