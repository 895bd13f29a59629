package io.epochstore.client.routing;

import io.epochstore.core.Digest;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Gives a restarted node its share of the reads back gradually, since a read costs it several times as much until its code is
 * compiled. All clients return the same digests first, so each blob is still cached by one node. See {@code journal/warm-up.md}.
 */
final class ReadRamp {
    private static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final EventLoop loop;
    private long incarnation = -1;
    private boolean isActive;
    private long startNanos;

    ReadRamp(EventLoop loop) {
        this.loop = loop;
    }

    /** Starts the ramp if {@code node} is live in a later incarnation than the one that was observed before. */
    void observeNode(NodeInfo node) {
        if (incarnation < 0) {
            incarnation = node.incarnation();
        } else if (node.incarnation() > incarnation && node.isLive()) {
            incarnation = node.incarnation();
            isActive = true;
            startNanos = loop.readNanos();
        }
    }

    /** Whether the node has yet to get the reads of {@code digest} back. */
    boolean isDeferred(Digest digest) {
        if (!isActive) {
            return false;
        }
        long elapsedNanos = loop.readNanos() - startNanos;
        isActive = elapsedNanos < DURATION_NANOS;
        return Math.floorMod(digest.word2(), DURATION_NANOS) >= elapsedNanos;
    }
}
