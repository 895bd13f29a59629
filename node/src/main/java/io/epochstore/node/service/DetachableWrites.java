package io.epochstore.node.service;

import io.epochstore.core.Digest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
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
        return digests.stream()
                .map(startNanosByDigest::get)
                .filter(Objects::nonNull)
                .map(startNanos -> Math.min(nowNanos - startNanos, MAX_RETRY_DELAY_NANOS))
                .filter(ageNanos -> ageNanos >= MIN_AGE_NANOS)
                .max(Long::compare)
                .map(Duration::ofNanos)
                .orElse(null);
    }
}
