import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.OperationFailedException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * Arguments: CA_FILE TOKEN_FILE SEED WARM_UP_COUNT. Saves WARM_UP_COUNT blobs through another client, creates a client, and
 * waits for a line of input. Then saves three blobs, and prints the outcome and duration of each.
 */
public final class FirstOperation {
    public static void main(String[] arguments) throws Exception {
        var builder = EpochstoreClient.builder()
                .seeds(arguments[2])
                .credentials(Path.of(arguments[0]), Files.readString(Path.of(arguments[1])));
        for (int index = 0; index < Integer.parseInt(arguments[3]); index++) {
            try (var client = builder.build()) {
                putBlob(client);
            }
        }
        try (var client = builder.build()) {
            System.out.println("READY");
            System.in.read();
            System.out.println(
                    "RESULT first=" + putBlob(client) + " second=" + putBlob(client) + " third=" + putBlob(client));
        }
    }

    private static String putBlob(EpochstoreClient client) {
        byte[] content = UUID.randomUUID().toString().getBytes(StandardCharsets.UTF_8);
        long startNanos = System.nanoTime();
        String outcome = "ok";
        try {
            client.put(content);
        } catch (OperationFailedException error) {
            System.err.println(error);
            outcome = error.getCode().name();
        }
        return outcome + "," + (System.nanoTime() - startNanos) / 1_000_000 + "ms";
    }
}
