import io.epochstore.client.BlobNotFoundException;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.core.Digest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;

/**
 * Arguments: CA_FILE TOKEN_FILE SEED. Writes, reads and checks new, earlier and absent blobs until stdin is closed, and then
 * reads every saved blob. Prints "saved DIGEST" for each blob, and one line for each error. It uses the API of release 0.3.0.
 */
public final class UpgradeTraffic {
    private static final int THREAD_COUNT = 8;
    private static final long ITERATION_INTERVAL_MILLIS = 200;

    private record Blob(Digest digest, long seed) {}

    private interface Step {
        void run() throws Exception;
    }

    private static final List<Blob> savedBlobs = Collections.synchronizedList(new ArrayList<>());
    private static volatile boolean isRunning = true;

    public static void main(String[] arguments) throws Exception {
        try (var client = EpochstoreClient.builder()
                .seeds(arguments[2])
                .credentials(Path.of(arguments[0]), Files.readString(Path.of(arguments[1])))
                .build()) {
            try (var executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
                for (int index = 0; index < THREAD_COUNT; index++) {
                    executor.execute(() -> {
                        while (isRunning) {
                            runStep(() -> Thread.sleep(ITERATION_INTERVAL_MILLIS));
                            runStep(() -> writeAndCheckBlob(client, new Random()));
                        }
                    });
                }
                System.in.readAllBytes();
                isRunning = false;
            }
            savedBlobs.parallelStream().forEach(blob -> runStep(() -> checkRead(client, blob)));
        }
    }

    private static void writeAndCheckBlob(EpochstoreClient client, Random random) {
        long seed = random.nextLong();
        Blob blob = new Blob(client.put(generateContent(seed)).digest(), seed);
        savedBlobs.add(blob);
        System.out.println("saved " + blob.digest());
        checkRead(client, blob);
        Blob earlierBlob = savedBlobs.get(random.nextInt(savedBlobs.size()));
        checkRead(client, earlierBlob);

        Digest absentDigest = Digest.parse("%064x".formatted(random.nextLong()));
        var result = client.findMissing(List.of(blob.digest(), earlierBlob.digest(), absentDigest));
        if (!result.missing().equals(List.of(absentDigest))) {
            System.out.println("%s, expected only digest=%s to be missing".formatted(result, absentDigest));
        }
        try {
            client.get(absentDigest);
            System.out.println("content for absent digest=" + absentDigest);
        } catch (BlobNotFoundException _) {
            // The expected result.
        }
    }

    private static void checkRead(EpochstoreClient client, Blob blob) {
        if (!Arrays.equals(client.get(blob.digest()), generateContent(blob.seed()))) {
            System.out.println("wrong content for digest=" + blob.digest());
        }
    }

    /** Most blobs are sent inline, some after their digest, and a few in chunks. */
    private static byte[] generateContent(long seed) {
        Random random = new Random(seed);
        int percentile = random.nextInt(100);
        byte[] content =
                new byte[percentile < 90 ? random.nextInt(100, 20_000) : percentile < 98 ? 200_000 : 1_200_000];
        random.nextBytes(content);
        return content;
    }

    private static void runStep(Step step) {
        try {
            step.run();
        } catch (Exception error) {
            System.out.println(error);
        }
    }
}
