package io.epochstore.cli.training;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.runtime.Endpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** Sends every kind of client request in the background, mostly small reads. */
final class TrainingLoad implements AutoCloseable {
    private static final int PUTS_PER_ROUND = 32;
    private static final int GETS_PER_PUT = 8;
    private static final int ROUNDS_PER_LARGE_BLOB = 64;
    private static final long PAUSE_MILLIS = 15;

    private final EpochstoreClient client;
    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final SplittableRandom random = new SplittableRandom(1);
    private final String httpUrl;
    private final ScheduledFuture<?> rounds;
    private int roundCount;

    TrainingLoad(List<Endpoint> seeds, String httpUrl) {
        this.httpUrl = httpUrl;
        client = EpochstoreClient.builder().seeds(seeds).threadCount(2).build();
        rounds = executor.scheduleWithFixedDelay(this::runRound, 0, PAUSE_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        boolean hasFailed = rounds.isDone();
        executor.close();
        httpClient.close();
        client.close();
        if (hasFailed) {
            throw new IllegalStateException("the training load has failed", rounds.exceptionNow());
        }
    }

    private void runRound() {
        List<byte[]> blobs = new ArrayList<>();
        for (int index = 0; index < PUTS_PER_ROUND; index++) {
            blobs.add(createBlob(random.nextInt(128, 256 << random.nextInt(7))));
        }
        if (roundCount++ % ROUNDS_PER_LARGE_BLOB == 0) {
            blobs.add(createBlob(random.nextInt(Limits.MAX_INLINE_BYTES, 3 * Limits.CHUNK_BYTES)));
        }
        waitForAll(blobs.stream().map(client::putAsync).toList());

        List<Digest> digests =
                new ArrayList<>(blobs.stream().map(Digest::compute).toList());
        digests.add(Digest.compute(createBlob(Long.BYTES)));
        List<CompletableFuture<?>> requests = new ArrayList<>();
        for (int count = 0; count < GETS_PER_PUT; count++) {
            digests.forEach(digest -> requests.add(client.getAsync(digest)));
        }
        requests.add(client.putAsync(blobs.getFirst()));
        requests.add(client.findMissingAsync(digests));
        waitForAll(requests);
        sendHttpRequests(blobs.getLast(), digests.get(blobs.size() - 1));
    }

    private void sendHttpRequests(byte[] blob, Digest digest) {
        var request = HttpRequest.newBuilder(URI.create(httpUrl + "/cas/" + digest));
        try {
            httpClient.send(request.GET().build(), HttpResponse.BodyHandlers.discarding());
            httpClient.send(
                    request.PUT(HttpRequest.BodyPublishers.ofByteArray(blob)).build(),
                    HttpResponse.BodyHandlers.discarding());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private byte[] createBlob(int size) {
        byte[] blob = new byte[size];
        random.nextBytes(blob);
        return blob;
    }

    /** Ignores errors, since the reads of absent blobs and the failures are part of the training. */
    private static void waitForAll(List<? extends CompletableFuture<?>> futures) {
        CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .exceptionally(_ -> null)
                .join();
    }
}
