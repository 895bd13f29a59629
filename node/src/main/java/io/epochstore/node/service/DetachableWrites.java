package io.epochstore.node.service;

import io.epochstore.client.ProtocolClient;
import io.epochstore.core.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The writes in progress that continue if their clients disconnect, at most one for each digest. Thread-safe. */
public final class DetachableWrites {
    /** A younger write will probably end before its client times out, and so would another of the same blob. */
    private static final long MIN_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final Map<Digest, Long> startNanosByDigest = new ConcurrentHashMap<>();

    boolean tryAddWrite(Digest digest, long startNanos) {
        return startNanosByDigest.putIfAbsent(digest, startNanos) == null;
    }

    void removeWrite(Digest digest) {
        startNanosByDigest.remove(digest);
    }

    /** Returns null if none of {@code digests} has a long write. The delay is the age of the oldest write, so that few retries cover a long one. */
    @Nullable
    Duration findRetryDelay(List<Digest> digests, long nowNanos) {
        return computeRetryDelay(digests.stream()
                .map(startNanosByDigest::get)
                .filter(Objects::nonNull)
                .map(startNanos -> Duration.ofNanos(nowNanos - startNanos)));
    }

    /** As {@link #findRetryDelay}, for the writes of all nodes. It asks the replicas of {@code digests}. */
    static void queryRetryDelay(ProtocolClient client, List<Digest> digests, Consumer<@Nullable Duration> callback) {
        List<Duration> ages = new ArrayList<>();
        if (digests.isEmpty()) {
            callback.accept(null);
        }
        for (Digest digest : digests) {
            client.exchangeWriteAge(digest, Duration.ZERO, age -> {
                ages.add(age);
                if (ages.size() == digests.size()) {
                    callback.accept(computeRetryDelay(ages.stream()));
                }
            });
        }
    }

    private static @Nullable Duration computeRetryDelay(Stream<Duration> ages) {
        return ages.map(age -> Math.min(age.toNanos(), MAX_RETRY_DELAY_NANOS))
                .filter(ageNanos -> ageNanos >= MIN_AGE_NANOS)
                .max(Long::compare)
                .map(Duration::ofNanos)
                .orElse(null);
    }
}
