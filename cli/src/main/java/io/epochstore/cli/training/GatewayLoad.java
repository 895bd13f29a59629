package io.epochstore.cli.training;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** Writes and reads blobs through one node's gateway in the background, and regularly a large one. */
final class GatewayLoad implements AutoCloseable {
    private static final int ROUNDS_PER_LARGE_BLOB = 64;
    private static final long PAUSE_MILLIS = 15;

    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final SplittableRandom random = new SplittableRandom(1);
    private final String httpUrl;
    private final ScheduledFuture<?> rounds;
    private int roundCount;

    GatewayLoad(String httpUrl) {
        this.httpUrl = httpUrl;
        rounds = executor.scheduleWithFixedDelay(this::runRound, 0, PAUSE_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        boolean hasFailed = rounds.isDone();
        executor.close();
        httpClient.close();
        if (hasFailed) {
            throw new IllegalStateException("the gateway's training load has failed", rounds.exceptionNow());
        }
    }

    /** Ignores the status codes, since the failures are part of the training. */
    private void runRound() {
        int size = roundCount++ % ROUNDS_PER_LARGE_BLOB == 0
                ? random.nextInt(Limits.MAX_INLINE_BYTES, 3 * Limits.CHUNK_BYTES)
                : random.nextInt(128, 256 << random.nextInt(7));
        byte[] blob = new byte[size];
        random.nextBytes(blob);
        URI url = URI.create(httpUrl + "/cas/" + Digest.compute(blob));
        HttpRequest get = HttpRequest.newBuilder(url).build();
        HttpRequest put = HttpRequest.newBuilder(url)
                .PUT(HttpRequest.BodyPublishers.ofByteArray(blob))
                .build();
        try {
            // A miss, a new blob, a hit and a duplicate.
            for (HttpRequest request : List.of(get, put, get, put)) {
                httpClient.send(request, HttpResponse.BodyHandlers.discarding());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
