import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.EpochstoreException;
import io.epochstore.core.Digest;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** Downloads a blob to a rate-limited stream. After a failure it empties the stream and downloads again. */
public class LateWrite {
    private static final int BLOB_BYTES = 24 << 20;
    private static final long BYTES_PER_SECOND = 1_000_000;

    private static final class RateLimitedStream extends OutputStream {
        final ByteArrayOutputStream target = new ByteArrayOutputStream();
        final AtomicInteger activeWriteCount = new AtomicInteger();
        private volatile boolean isStartReported;

        @Override
        public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            activeWriteCount.incrementAndGet();
            if (target.size() > BLOB_BYTES / 4 && !isStartReported) {
                isStartReported = true;
                System.out.println("STARTED");
            }
            long endNanos = System.nanoTime() + length * 1_000_000_000L / BYTES_PER_SECOND;
            while (System.nanoTime() < endNanos) {
                LockSupport.parkNanos(endNanos - System.nanoTime());
            }
            target.write(bytes, offset, length);
            activeWriteCount.decrementAndGet();
        }
    }

    public static void main(String[] arguments) throws Exception {
        byte[] content = new byte[BLOB_BYTES];
        new Random(1).nextBytes(content);
        Digest digest;
        try (EpochstoreClient client = EpochstoreClient.builder()
                .seeds(arguments[0])
                .timeout(Duration.ofSeconds(30))
                .build()) {
            digest = client.put(content).digest();
        }
        try (EpochstoreClient client =
                EpochstoreClient.builder().seeds(arguments[0]).build()) {
            var output = new RateLimitedStream();
            int lateWriteCount = 0;
            try {
                client.get(digest, output);
            } catch (EpochstoreException e) {
                lateWriteCount = output.activeWriteCount.get();
                if (arguments[1].equals("wait")) {
                    Thread.sleep(2000);
                }
                output.target.reset();
                System.out.println("FAILED " + e.getMessage());
                new BufferedReader(new InputStreamReader(System.in)).readLine();
                client.get(digest, output);
            }
            System.out.printf(
                    "RESULT late_write_count=%d output_bytes=%d blob_bytes=%d is_equal=%b%n",
                    lateWriteCount,
                    output.target.size(),
                    BLOB_BYTES,
                    Arrays.equals(content, output.target.toByteArray()));
        }
    }
}
