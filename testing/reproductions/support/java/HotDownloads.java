import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.OperationFailedException;
import io.epochstore.core.Digest;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Arguments: SEED READER_COUNT. Downloads one blob until 3 s after a line on stdin, and reports the longest time without progress. */
public final class HotDownloads {
    private static volatile boolean isStopped;

    public static void main(String[] arguments) throws Exception {
        var client = EpochstoreClient.builder().seeds(arguments[0]).build();
        byte[] content = new byte[32 << 20];
        new Random().nextBytes(content);
        Digest digest = client.put(content).digest();
        AtomicLong maxStallNanos = new AtomicLong();
        AtomicInteger failureCount = new AtomicInteger();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
                threads.execute(() -> {
                    while (!isStopped) {
                        AtomicLong progressNanos = new AtomicLong(System.nanoTime());
                        Runnable recordProgress = () -> {
                            long nowNanos = System.nanoTime();
                            maxStallNanos.accumulateAndGet(nowNanos - progressNanos.getAndSet(nowNanos), Math::max);
                        };
                        try {
                            client.get(digest, (_, _) -> recordProgress.run());
                        } catch (OperationFailedException e) {
                            failureCount.incrementAndGet();
                        }
                        recordProgress.run();
                    }
                });
            }
            Thread.sleep(6000);
            maxStallNanos.set(0);
            System.out.println("RUNNING");
            System.in.read();
            Thread.sleep(3000);
            isStopped = true;
        }
        System.out.printf("RESULT max_stall_ms=%d failure_count=%s%n", maxStallNanos.get() / 1_000_000, failureCount);
        client.close();
    }
}
