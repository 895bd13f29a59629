import io.epochstore.client.BlobNotFoundException;
import io.epochstore.client.EpochstoreClient;
import java.util.UUID;

/** Arguments: THREAD_COUNT SEED SEED. Reads each of 200 blobs right after the same client has saved it. */
public final class TwoClusters {
    public static void main(String[] arguments) {
        int notFoundCount = 0;
        try (EpochstoreClient client = EpochstoreClient.builder()
                .threadCount(Integer.parseInt(arguments[0]))
                .seeds(arguments[1], arguments[2])
                .build()) {
            for (int index = 0; index < 200; index++) {
                try {
                    client.get(
                            client.put(UUID.randomUUID().toString().getBytes()).digest());
                } catch (BlobNotFoundException error) {
                    notFoundCount++;
                }
            }
        }
        System.out.println("RESULT not_found_count=" + notFoundCount);
    }
}
