package io.epochstore.node.replica;

import io.epochstore.core.Digest;
import io.epochstore.core.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * The blobs whose content this node has just asked a client for. The other replicas may list such a blob before it arrives
 * here, and a fetch would then move it twice.
 */
final class ExpectedBlobs {
    private static final int MAX_COUNT = 4096;
    private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final EventLoop loop;
    private final SequencedMap<Digest, Long> requestNanos = new LinkedHashMap<>();

    ExpectedBlobs(EventLoop loop) {
        this.loop = loop;
    }

    /** A repeated request does not extend the time, so a client that never sends the content delays sync only once. */
    void addDigest(Digest digest) {
        if (!requestNanos.containsKey(digest)) {
            renewDigest(digest);
        }
    }

    /** Records a request of an upload that is in progress. */
    void renewDigest(Digest digest) {
        requestNanos.putLast(digest, loop.readNanos());
        if (requestNanos.size() > MAX_COUNT) {
            requestNanos.pollFirstEntry();
        }
    }

    boolean containsDigest(Digest digest) {
        Long startNanos = requestNanos.get(digest);
        return startNanos != null && loop.readNanos() - startNanos < EXPIRY_NANOS;
    }
}
