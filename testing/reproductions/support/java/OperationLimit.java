import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.OperationFailedException;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;

/** Arguments: SEED MAX_OPERATION_COUNT. 8 threads each put and get blobs of 8 MiB with blocking calls. */
public final class OperationLimit {
    public static void main(String[] arguments) {
        Map<String, Integer> counts = new ConcurrentHashMap<>();
        try (var client = EpochstoreClient.builder()
                        .seeds(arguments[0])
                        .maxOperationCount(Integer.parseInt(arguments[1]))
                        .build();
                var threads = Executors.newFixedThreadPool(8)) {
            for (int index = 0; index < 48; index++) {
                threads.execute(() -> {
                    byte[] content = new byte[8 << 20];
                    new Random().nextBytes(content);
                    try {
                        client.get(client.put(content).digest());
                        counts.merge("OK", 1, Integer::sum);
                    } catch (OperationFailedException e) {
                        counts.merge(e.getCode().name(), 1, Integer::sum);
                    }
                });
            }
        }
        System.out.println(counts);
        System.out.println("RESULT overloaded_count=" + counts.getOrDefault("OVERLOADED", 0));
    }
}
