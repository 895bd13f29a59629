import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.Evidence;
import io.epochstore.client.ListResult;
import io.epochstore.core.Digest;
import io.epochstore.core.ListedBlob;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * Arguments: CA_FILE TOKEN_FILE SEED put|get|renew|list NAMESPACE FIRST_NUMBER COUNT SIZE_BYTES. A blob's number and size determine its
 * content. Prints the seconds that the command took, or fails. A listing must have exactly these blobs.
 */
public final class NumberedBlobs {
    private static final int RENEWAL_BATCH_SIZE = 1000;

    private final EpochstoreClient client;
    private final long firstNumber;
    private final long endNumber;
    private final int sizeBytes;

    private NumberedBlobs(EpochstoreClient client, long firstNumber, long count, int sizeBytes) {
        this.client = client;
        this.firstNumber = firstNumber;
        this.endNumber = firstNumber + count;
        this.sizeBytes = sizeBytes;
    }

    public static void main(String[] arguments) throws Exception {
        try (var client = EpochstoreClient.builder()
                .seeds(arguments[2])
                .credentials(Path.of(arguments[0]), Files.readString(Path.of(arguments[1])))
                .timeout(Duration.ofSeconds(60))
                .build()) {
            new NumberedBlobs(
                            client.withNamespace(arguments[4]),
                            Long.parseLong(arguments[5]),
                            Long.parseLong(arguments[6]),
                            Integer.parseInt(arguments[7]))
                    .runCommand(arguments[3]);
        }
    }

    private void runCommand(String command) throws InterruptedException {
        int concurrency = Math.clamp((16 << 20) / sizeBytes, 1, 4096);
        long startNanos = System.nanoTime();
        long listedChecksum = 0;
        switch (command) {
            case "put" -> runRequests(1, concurrency, number -> client.putAsync(createContent(number)));
            case "get" -> runRequests(1, concurrency, this::readBlob);
            case "renew" -> runRequests(RENEWAL_BATCH_SIZE, 8, this::renewBatch);
            case "list" -> listedChecksum = listBlobs();
            default -> throw new IllegalArgumentException("unknown command=" + command);
        }
        double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
        if (command.equals("list")) {
            long expectedChecksum = LongStream.range(firstNumber, endNumber)
                    .parallel()
                    .map(number -> computeDigest(number).word1() + sizeBytes)
                    .sum();
            require(listedChecksum == expectedChecksum, "the listing has other digests or sizes than the written ones");
        }
        System.out.println(elapsedSeconds);
    }

    private void runRequests(int stride, int concurrency, LongFunction<CompletableFuture<?>> sendRequest)
            throws InterruptedException {
        Semaphore permits = new Semaphore(concurrency);
        AtomicReference<Throwable> firstError = new AtomicReference<>();
        for (long number = firstNumber; number < endNumber && firstError.get() == null; number += stride) {
            permits.acquire();
            sendRequest.apply(number).whenComplete((_, error) -> {
                if (error != null) {
                    firstError.compareAndSet(null, error);
                }
                permits.release();
            });
        }
        permits.acquire(concurrency);
        require(firstError.get() == null, String.valueOf(firstError.get()));
    }

    private CompletableFuture<?> readBlob(long number) {
        byte[] expected = createContent(number);
        return client.getAsync(Digest.compute(expected))
                .thenAccept(content -> require(Arrays.equals(content, expected), "wrong content of number=" + number));
    }

    private CompletableFuture<?> renewBatch(long number) {
        List<Digest> digests = LongStream.range(number, Math.min(endNumber, number + RENEWAL_BATCH_SIZE))
                .mapToObj(this::computeDigest)
                .toList();
        return client.findMissingAsync(digests, Evidence.INDEX)
                .thenAccept(result -> require(
                        result.missing().isEmpty() && result.undecided().isEmpty(),
                        "missing=%d undecided=%d"
                                .formatted(
                                        result.missing().size(),
                                        result.undecided().size())));
    }

    /** Returns a checksum of the digests and sizes. */
    private long listBlobs() {
        long count = 0;
        long checksum = 0;
        Digest previousDigest = null;
        Digest afterDigest = null;
        do {
            ListResult.Page page = client.listBlobs(afterDigest);
            for (ListedBlob blob : page.blobs()) {
                require(previousDigest == null || previousDigest.compareTo(blob.digest()) < 0, "the listing descends");
                previousDigest = blob.digest();
                checksum += blob.digest().word1() + blob.size();
                count++;
            }
            afterDigest = page.nextAfterDigest();
        } while (afterDigest != null);
        require(count == endNumber - firstNumber, "the listing has count=" + count);
        return checksum;
    }

    private Digest computeDigest(long number) {
        return Digest.compute(createContent(number));
    }

    private byte[] createContent(long number) {
        byte[] content = new byte[sizeBytes];
        new SplittableRandom(number).nextBytes(content);
        ByteBuffer.wrap(content).putLong(number);
        return content;
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalStateException(message);
        }
    }
}
