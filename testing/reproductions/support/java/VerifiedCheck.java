import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.Evidence;
import io.epochstore.core.Digest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Arguments: SEED CA_FILE WRITE_TOKEN_FILE CHECK_TOKEN_FILE. Saves blobs, and checks them with Evidence.CONTENT. */
public final class VerifiedCheck {
    public static void main(String[] arguments) throws Exception {
        try (var writer = createClient(arguments, arguments[2]);
                var checker = createClient(arguments, arguments[3])) {
            int missingCount = 0;
            for (int size : new int[] {1000, 100_000, 3_000_000}) {
                Digest digest = writer.put(new byte[size]).digest();
                Thread.sleep(1000);
                long startMillis = System.currentTimeMillis();
                var result = checker.findMissing(List.of(digest), Evidence.CONTENT);
                System.out.printf(
                        "size=%d missing_count=%d undecided_count=%d elapsed_ms=%d%n",
                        size,
                        result.missing().size(),
                        result.undecided().size(),
                        System.currentTimeMillis() - startMillis);
                missingCount += result.missing().size();
            }
            System.out.println("RESULT missing_count=" + missingCount);
        }
    }

    private static EpochstoreClient createClient(String[] arguments, String tokenFile) throws Exception {
        return EpochstoreClient.builder()
                .seeds(arguments[0])
                .credentials(
                        Path.of(arguments[1]),
                        Files.readString(Path.of(tokenFile)).strip())
                .build();
    }
}
