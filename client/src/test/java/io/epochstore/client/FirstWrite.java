package io.epochstore.client;

import java.time.Duration;

/** Builds a client for the seed in its argument, prints {@link #MARKER}, and writes one blob. */
final class FirstWrite {
    static final String MARKER = "the client is built";

    private FirstWrite() {}

    public static void main(String[] arguments) {
        try (EpochstoreClient client = EpochstoreClient.builder()
                .seeds(arguments[0])
                .timeout(Duration.ofMinutes(1))
                .build()) {
            System.out.println(MARKER);
            client.put(new byte[1]);
        }
    }
}
