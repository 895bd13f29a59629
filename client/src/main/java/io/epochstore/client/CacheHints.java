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

    private record Hint(int cacheCount, long expiryNanos, CacheRing ring) {}

    private final EventLoop loop;
    private final Router router;
    private final boolean isEnabled;
    private final SequencedMap<Digest, Hint> hints = new LinkedHashMap<>();

    CacheHints(EventLoop loop, Router router, boolean isEnabled) {
        this.loop = loop;
        this.router = router;
        this.isEnabled = isEnabled;
    }

    void recordHint(Digest digest, int cacheCount) {
        if (cacheCount <= 0 || !isEnabled || hasHint(digest)) {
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
}
