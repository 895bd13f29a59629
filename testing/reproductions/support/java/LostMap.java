import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.OperationFailedException;
import io.epochstore.core.Digest;

/** Arguments: SEED HAS_TRIGGER. After a line on stdin, passes one null digest if HAS_TRIGGER, and then reads for 30 s. */
public final class LostMap {
    public static void main(String[] arguments) throws Exception {
        try (EpochstoreClient client =
                EpochstoreClient.builder().seeds(arguments[0]).build()) {
            Digest digest = client.put(new byte[1000]).digest();
            System.out.println("RUNNING");
            System.in.read();
            client.get(client.put(new byte[2000]).digest());
            System.out.println("the client works without its seed");
            if (Boolean.parseBoolean(arguments[1])) {
                System.out.println("getSizeAsync(null): "
                        + client.getSizeAsync(null).handle((_, error) -> error).join());
            }
            int successCount = 0;
            int failureCount = 0;
            for (long startMillis = System.currentTimeMillis(); System.currentTimeMillis() - startMillis < 30_000; ) {
                Thread.sleep(1000);
                try {
                    client.get(digest);
                    successCount++;
                } catch (OperationFailedException error) {
                    failureCount++;
                    System.out.println(error.getMessage());
                }
            }
            System.out.printf("RESULT success_count=%d failure_count=%d%n", successCount, failureCount);
        }
    }
}
