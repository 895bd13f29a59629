import io.epochstore.client.EpochstoreClient;
import java.nio.file.Path;

/** Arguments: SEED FILE. Saves FILE, and prints the result. */
public final class ZeroSizeFile {
    public static void main(String[] arguments) {
        try (EpochstoreClient client =
                EpochstoreClient.builder().seeds(arguments[0]).build()) {
            System.out.println(
                    "RESULT size=" + client.put(Path.of(arguments[1])).size());
        } catch (RuntimeException error) {
            System.out.println("RESULT error=" + error.getClass().getSimpleName());
        }
    }
}
