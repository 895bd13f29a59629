import io.epochstore.client.EpochstoreClient;
import io.epochstore.core.Digest;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;

/** Downloads one blob to each path, and prints the results. Arguments: a seed, the digest and the paths. */
final class DownloadToPaths {
    static void main(String[] arguments) {
        try (EpochstoreClient client =
                EpochstoreClient.builder().seeds(arguments[0]).build()) {
            for (String path : List.of(arguments).subList(2, arguments.length)) {
                try {
                    IO.println(path + " size=" + client.get(Digest.parse(arguments[1]), Path.of(path)));
                } catch (UncheckedIOException e) {
                    IO.println(path + " refused: " + e.getMessage());
                }
            }
        }
    }
}
