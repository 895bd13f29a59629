package io.epochstore.node.gossip;

import io.epochstore.core.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Follows the median round trip of the regular probes, including answers that arrive after their timeout. When most machines are
 * short of CPU, fixed timeouts cause false suspicions, whose rechecks and rumors take more CPU. See {@code journal/scale.md}.
 */
final class DelayEstimator {
    static final int MAX_MULTIPLIER = 16;

    /** A third of the timeout of a direct ping. */
    private static final long ROUND_TRIP_PER_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final int MAX_PENDING_COUNT = 64;

    private final EventLoop loop;
    private final SequencedMap<Long, Long> sendNanosBySequence = new LinkedHashMap<>();
    private int multiplier = 1;

    DelayEstimator(EventLoop loop) {
        this.loop = loop;
    }

    /** Returns the factor for the protocol's period and timeouts: 1 up to a median round trip of 50 ms. */
    int getMultiplier() {
        return multiplier;
    }

    void recordPing(long sequence) {
        sendNanosBySequence.put(sequence, loop.readNanos());
        if (sendNanosBySequence.size() > MAX_PENDING_COUNT) {
            sendNanosBySequence.pollFirstEntry();
        }
    }

    /** Moves one step toward each sample, so a single slow or paused peer has little effect. */
    void recordAck(long sequence) {
        Long sendNanos = sendNanosBySequence.remove(sequence);
        if (sendNanos != null) {
            long sampleMultiplier = Math.ceilDiv(loop.readNanos() - sendNanos, ROUND_TRIP_PER_STEP_NANOS);
            multiplier += Long.signum(Math.clamp(sampleMultiplier, 1, MAX_MULTIPLIER) - multiplier);
        }
    }
}
