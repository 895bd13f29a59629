import io.epochstore.client.BlobNotFoundException;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.core.Digest;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;

/** Executes lines of "ID COMMAND ARGUMENT" from stdin with the Java client, and prints "ID OUTCOME VALUE". */
public final class ClientWorker {
    public static void main(String[] seedAddresses) throws Exception {
        try (var directClient = EpochstoreClient.builder().seeds(seedAddresses).build();
                var forwardingClient = EpochstoreClient.builder()
                        .seeds(seedAddresses)
                        .forwardWrites(true)
                        .build();
                var executor = Executors.newCachedThreadPool()) {
            new BufferedReader(new InputStreamReader(System.in))
                    .lines()
                    .forEach(line -> executor.execute(() -> {
                        String[] fields = line.split(" ");
                        var client = Long.parseLong(fields[0]) % 3 == 2 ? forwardingClient : directClient;
                        System.out.println(fields[0] + " " + executeCommand(client, fields[1], fields[2]));
                    }));
        }
    }

    private static String executeCommand(EpochstoreClient client, String command, String argument) {
        try {
            return "ok "
                    + switch (command) {
                        case "put" ->
                            client.put(Base64.getDecoder().decode(argument)).digest();
                        case "get" ->
                            HexFormat.of()
                                    .formatHex(MessageDigest.getInstance("SHA-256")
                                            .digest(client.get(Digest.parse(argument))));
                        case "head" -> client.getSize(Digest.parse(argument));
                        default ->
                            findMissing(
                                    client,
                                    Arrays.stream(argument.split(","))
                                            .map(Digest::parse)
                                            .toList());
                    };
        } catch (BlobNotFoundException error) {
            return "not_found -";
        } catch (Exception error) {
            return "error " + error.toString().replaceAll("\\s", "_");
        }
    }

    private static String findMissing(EpochstoreClient client, List<Digest> digests) {
        var result = client.findMissing(digests);
        return digests.stream()
                .map(digest -> result.undecided().contains(digest)
                        ? "error"
                        : result.missing().contains(digest) ? "not_found" : "ok")
                .collect(Collectors.joining(","));
    }
}
