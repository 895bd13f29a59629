import io.epochstore.client.EpochstoreClient;
import io.epochstore.core.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;

/** Arguments: SEED BLOB_BYTES. Starts 2,000 downloads, and counts those pending 60 s after a line on stdin. */
public final class QueuedDownloads {
    private static final int DOWNLOAD_COUNT = 2000;

    public static void main(String[] arguments) throws Exception {
        EpochstoreClient client = EpochstoreClient.builder().seeds(arguments[0]).build();
        List<Digest> digests = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            byte[] content = new byte[Integer.parseInt(arguments[1])];
            new Random().nextBytes(content);
            digests.add(client.put(content).digest());
        }
        AtomicInteger successCount = new AtomicInteger();
        AtomicInteger failureCount = new AtomicInteger();
        for (int index = 0; index < DOWNLOAD_COUNT; index++) {
            client.getAsync(digests.get(index % digests.size()))
                    .whenComplete((_, error) -> (error == null ? successCount : failureCount).incrementAndGet());
        }
        while (successCount.get() < 100) {
            Thread.sleep(1);
        }
        System.out.println("RUNNING");
        System.in.read();
        int pendingCount = DOWNLOAD_COUNT;
        for (int second = 10; second <= 60 && pendingCount > 0; second += 10) {
            Thread.sleep(10_000);
            pendingCount = DOWNLOAD_COUNT - successCount.get() - failureCount.get();
            System.out.printf(
                    "%d s: success_count=%s failure_count=%s pending_count=%d%n",
                    second, successCount, failureCount, pendingCount);
        }
        System.out.printf("RESULT pending_count=%d failure_count=%s%n", pendingCount, failureCount);
        Runtime.getRuntime().halt(0);
    }
}
