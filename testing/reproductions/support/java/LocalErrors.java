import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.OperationFailedException;
import io.epochstore.core.Digest;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** Arguments: SEED DIRECTORY OUTPUT_FILE HAS_TRIGGER. Downloads 4 MiB, and uploads a file that it truncates if HAS_TRIGGER. */
public final class LocalErrors {
    public static void main(String[] arguments) throws Exception {
        try (EpochstoreClient client =
                EpochstoreClient.builder().seeds(arguments[0]).build()) {
            Digest digest = client.put(new byte[4 << 20]).digest();
            String download = describeOutcome(client.getAsync(digest, Path.of(arguments[2])));
            byte[] content = new byte[128 << 20];
            new Random().nextBytes(content);
            Path file = Files.write(Path.of(arguments[1], "frame"), content);
            var future = client.putAsync(file);
            Thread.sleep(100);
            if (Boolean.parseBoolean(arguments[3])) {
                try (var writer = new RandomAccessFile(file.toFile(), "rw")) {
                    writer.setLength(1 << 20);
                }
            }
            System.out.printf("RESULT download=%s upload=%s%n", download, describeOutcome(future));
        }
    }

    private static String describeOutcome(CompletableFuture<?> future) {
        Throwable error = future.handle((_, failure) -> failure == null ? null : failure.getCause())
                .join();
        System.out.println(error);
        return switch (error) {
            case null -> "ok";
            case OperationFailedException failure -> failure.getCode().name();
            default -> error.getClass().getSimpleName();
        };
    }
}
