package io.epochstore.node.membership;

import io.epochstore.core.Digest;
import io.epochstore.core.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/** A set whose digests expire after 2 s, the timeout of a write's request. It keeps the newest 4,096. */
public final class RecentDigests {
    private static final int MAX_COUNT = 4096;
    private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final EventLoop loop;
    private final SequencedMap<Digest, Long> addedNanos = new LinkedHashMap<>();

    public RecentDigests(EventLoop loop) {
        this.loop = loop;
    }

    /** Has no effect on a digest that was added before, even if it has expired. */
    public void addDigest(Digest digest) {
        if (!addedNanos.containsKey(digest)) {
            renewDigest(digest);
        }
    }

    /** Adds the digest, or restarts its expiry. */
    public void renewDigest(Digest digest) {
        addedNanos.putLast(digest, loop.readNanos());
        if (addedNanos.size() > MAX_COUNT) {
            addedNanos.pollFirstEntry();
        }
    }

    public boolean containsDigest(Digest digest) {
        Long startNanos = addedNanos.get(digest);
        return startNanos != null && loop.readNanos() - startNanos < EXPIRY_NANOS;
    }
}
