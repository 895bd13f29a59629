import io.epochstore.client.BlobNotFoundException;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.OperationFailedException;
import io.epochstore.core.Digest;
import java.util.Base64;

/**
 * One long-lived Java client, with the seeds as arguments. It answers each input line, "put BASE64" or "get DIGEST",
 * with "OK DIGEST", "OK BASE64" or an error code and its message.
 */
final class ClientDriver {
    static void main(String[] seeds) {
        try (EpochstoreClient client = EpochstoreClient.builder().seeds(seeds).build()) {
            IO.println("READY");
            for (String line = IO.readln(); line != null; line = IO.readln()) {
                String[] words = line.split(" ", 2);
                IO.println(executeCommand(client, words[0], words[1]));
            }
        }
    }

    private static String executeCommand(EpochstoreClient client, String command, String argument) {
        try {
            if (command.equals("put")) {
                return "OK " + client.put(Base64.getDecoder().decode(argument)).digest();
            }
            return "OK " + Base64.getEncoder().encodeToString(client.get(Digest.parse(argument)));
        } catch (BlobNotFoundException exception) {
            return "NOT_FOUND";
        } catch (OperationFailedException exception) {
            return exception.getCode() + " " + exception.getMessage().replace('\n', ' ');
        }
    }
}
