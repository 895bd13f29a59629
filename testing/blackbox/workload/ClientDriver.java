import io.epochstore.client.BlobNotFoundException;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.OperationFailedException;
import io.epochstore.core.Digest;
import java.io.ByteArrayOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/**
 * One long-lived Java client, with the seeds as arguments. It answers each input line, a command and its arguments,
 * with "OK" and the SHA-256 of the content that it wrote or read, or with an error code and its message.
 */
final class ClientDriver {
    private static final int CONCURRENT_READ_COUNT = 4;

    private final EpochstoreClient client;
    /** The blob that background reads ask for, or null. */
    private volatile Digest polledDigest;

    private ClientDriver(EpochstoreClient client) {
        this.client = client;
    }

    static void main(String[] seeds) throws NoSuchAlgorithmException {
        try (EpochstoreClient client = EpochstoreClient.builder().seeds(seeds).build()) {
            ClientDriver driver = new ClientDriver(client);
            IO.println("READY");
            for (String line = IO.readln(); line != null; line = IO.readln()) {
                IO.println(driver.answerCommand(line.split(" ")));
            }
        }
    }

    private String answerCommand(String[] words) throws NoSuchAlgorithmException {
        try {
            return "OK " + executeCommand(words);
        } catch (BlobNotFoundException exception) {
            return "NOT_FOUND";
        } catch (OperationFailedException exception) {
            return exception.getCode() + " " + exception.getMessage().replace('\n', ' ');
        }
    }

    private String executeCommand(String[] words) throws NoSuchAlgorithmException {
        return switch (words[0]) {
            case "put" -> client.put(Base64.getDecoder().decode(words[1])).digest().toString();
            case "put-while-reading" -> putWhileReading(Base64.getDecoder().decode(words[1]));
            case "get" -> computeDigest(client.get(Digest.parse(words[1])));
            case "get-concurrently" -> getConcurrently(Digest.parse(words[1]));
            case "get-stream" -> {
                var output = new ByteArrayOutputStream();
                client.get(Digest.parse(words[1]), output);
                yield computeDigest(output.toByteArray());
            }
            case "get-range" ->
                computeDigest(
                        client.getRange(Digest.parse(words[1]), Long.parseLong(words[2]), Long.parseLong(words[3])));
            default -> throw new IllegalArgumentException("unknown command " + words[0]);
        };
    }

    /** Reads that began before the acknowledgment are in flight when the next read starts, which must not share them. */
    private String putWhileReading(byte[] content) throws NoSuchAlgorithmException {
        Digest digest = Digest.parse(computeDigest(content));
        polledDigest = digest;
        try {
            for (int index = 0; index < CONCURRENT_READ_COUNT; index++) {
                pollBlob(digest);
            }
            Digest savedDigest = client.put(content).digest();
            try {
                return savedDigest.equals(digest) ? getConcurrently(digest) : savedDigest.toString();
            } catch (BlobNotFoundException exception) {
                return "not-found after the acknowledgment";
            } catch (OperationFailedException exception) {
                // The write is acknowledged whatever happens to this read, which the caller repeats.
                return savedDigest.toString();
            }
        } finally {
            polledDigest = null;
        }
    }

    private void pollBlob(Digest digest) {
        if (digest.equals(polledDigest)) {
            client.getAsync(digest).whenCompleteAsync((content, failure) -> pollBlob(digest));
        }
    }

    /** Returns the distinct digests of the results. Each caller owns its array, and overwrites it after use. */
    private String getConcurrently(Digest digest) throws NoSuchAlgorithmException {
        var reads = Stream.generate(() -> client.getAsync(digest)).limit(CONCURRENT_READ_COUNT).toList();
        var digests = new LinkedHashSet<String>();
        for (CompletableFuture<byte[]> read : reads) {
            try {
                byte[] content = read.join();
                digests.add(computeDigest(content));
                Arrays.fill(content, (byte) 0);
            } catch (CompletionException exception) {
                throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
            }
        }
        return String.join(",", digests);
    }

    private static String computeDigest(byte[] content) throws NoSuchAlgorithmException {
        return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
    }
}
