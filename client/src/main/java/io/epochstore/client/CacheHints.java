package io.epochstore.client;

import io.epochstore.client.routing.Peer;
import io.epochstore.client.routing.Router;
import io.epochstore.core.Digest;
import io.epochstore.core.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The small blobs that a replica has told this client to read from other nodes' caches. See {@code journal/hot-small-blobs.md}. */
final class CacheHints {
    /** A hint lasts for a random time between half and all of this. Then the client asks a replica again. */
    static final long MAX_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(40);

    private static final int MAX_HINT_COUNT = 256;

    /** A client that completes {@link #RATE_SAMPLE_READ_COUNT} reads in less time shares and batches them, and takes no hint. */
    private static final long BUSY_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int RATE_SAMPLE_READ_COUNT = 1000;

    private record Hint(int cacheCount, long expiryNanos, CacheRing ring) {}

    private final EventLoop loop;
    private final Router router;
    private final boolean isEnabled;
    private final SequencedMap<Digest, Hint> hints = new LinkedHashMap<>();
    private int sampleReadCount;
    private long sampleStartNanos;
    private boolean isClientBusy;

    CacheHints(EventLoop loop, Router router, boolean isEnabled) {
        this.loop = loop;
        this.router = router;
        this.isEnabled = isEnabled;
        sampleStartNanos = loop.readNanos();
    }

    /** Records a read that a replica has answered. A {@code cacheCount} above 0 is a hint. */
    void recordRead(Digest digest, int cacheCount) {
        sampleReadRate();
        if (cacheCount <= 0 || !isEnabled || isClientBusy || hasHint(digest)) {
            return;
        }
        long expiryNanos = loop.readNanos() + loop.getRandom().nextLong(MAX_LIFETIME_NANOS / 2, MAX_LIFETIME_NANOS);
        hints.put(digest, new Hint(cacheCount, expiryNanos, CacheRing.computeRing(router, digest)));
        if (hints.size() > MAX_HINT_COUNT) {
            hints.pollFirstEntry();
        }
    }

    boolean hasHint(Digest digest) {
        return !hints.isEmpty() && hints.containsKey(digest);
    }

    /** Returns a random responsive cache of {@code digest}, or null if the replicas are to be asked. */
    @Nullable
    Peer chooseCache(Digest digest) {
        Hint hint = hints.get(digest);
        if (hint == null) {
            return null;
        }
        if (loop.readNanos() - hint.expiryNanos >= 0) {
            hints.remove(digest);
            return null;
        }
        if (hint.ring.epoch() != router.getEpoch()) {
            hint = new Hint(hint.cacheCount, hint.expiryNanos, CacheRing.computeRing(router, digest));
            hints.put(digest, hint);
        }
        return hint.ring.chooseCache(hint.cacheCount, 0, loop.getRandom().nextInt(Integer.MAX_VALUE));
    }

    private void sampleReadRate() {
        if (++sampleReadCount == RATE_SAMPLE_READ_COUNT) {
            isClientBusy = loop.readNanos() - sampleStartNanos < BUSY_SAMPLE_NANOS;
            sampleStartNanos = loop.readNanos();
            sampleReadCount = 0;
            if (isClientBusy) {
                hints.clear();
            }
        }
    }
}
