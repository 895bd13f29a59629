import io.epochstore.client.EpochstoreClient;
import io.epochstore.core.Digest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** Arguments: SEED DIRECTORY file|array. Starts one small asynchronous transfer, and closes the client; 20 times. */
public final class CloseAfterAsync {
    public static void main(String[] arguments) throws Exception {
        Path file = Path.of(arguments[1], "file");
        int earlyFailureCount = 0;
        for (int index = 0; index < 20; index++) {
            byte[] content = new byte[100 + index];
            Files.write(file, content);
            CompletableFuture<?> future;
            long startMillis;
            try (var client = EpochstoreClient.builder().seeds(arguments[0]).build()) {
                Digest digest = client.put(new byte[1]).digest();
                startMillis = System.currentTimeMillis();
                if (arguments[2].equals("file")) {
                    future = index % 2 == 0 ? client.putAsync(file) : client.getAsync(digest, file);
                } else {
                    future = index % 2 == 0 ? client.putAsync(content) : client.getAsync(digest);
                }
            }
            if (future.handle((_, error) -> error != null).join() && System.currentTimeMillis() - startMillis < 1000) {
                earlyFailureCount++;
            }
        }
        System.out.println("RESULT early_failure_count=" + earlyFailureCount);
    }
}
