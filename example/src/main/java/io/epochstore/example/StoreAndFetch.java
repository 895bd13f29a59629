package io.epochstore.example;

import io.epochstore.client.BlobNotFoundException;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.core.Digest;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Stores a blob, checks for it and reads it back. The arguments are the RPC addresses of some storage nodes. */
public final class StoreAndFetch {
    private StoreAndFetch() {}

    public static void main(String[] seedAddresses) {
        // With TLS, add: .credentials(Path.of("ca.pem"), token)
        try (EpochstoreClient client =
                EpochstoreClient.builder().seeds(seedAddresses).build()) {
            Digest digest =
                    client.put("frame 0001".getBytes(StandardCharsets.UTF_8)).digest();
            System.out.println("saved: " + digest);
            System.out.println("content: " + new String(client.get(digest), StandardCharsets.UTF_8));

            Digest absentDigest = Digest.compute("frame 0002".getBytes(StandardCharsets.UTF_8));
            System.out.println("to upload: "
                    + client.findMissing(List.of(digest, absentDigest)).missing());
            try {
                client.get(absentDigest);
            } catch (BlobNotFoundException e) {
                // This answer is proven. An outage throws OperationFailedException instead.
                System.out.println("not found: " + absentDigest);
            }
        }
    }
}
