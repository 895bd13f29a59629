package io.epochstore.testkit;

import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * How a {@link SimulatedNetwork} treats each message. Messages are reordered when their latencies differ.
 *
 * @param delayProbability the probability that a message takes up to {@code maxDelayNanos} longer
 */
public record NetworkConditions(
        long minLatencyNanos,
        long maxLatencyNanos,
        double lossProbability,
        double duplicationProbability,
        double delayProbability,
        long maxDelayNanos) {
    /** A one-way latency of 50 to 500 microseconds, and no faults. */
    public static final NetworkConditions RELIABLE = new NetworkConditions(50_000, 500_000, 0, 0, 0, 0);

    public NetworkConditions withLatency(Duration min, Duration max) {
        return new NetworkConditions(
                min.toNanos(), max.toNanos(), lossProbability, duplicationProbability, delayProbability, maxDelayNanos);
    }

    public NetworkConditions withLoss(double probability) {
        return new NetworkConditions(
                minLatencyNanos, maxLatencyNanos, probability, duplicationProbability, delayProbability, maxDelayNanos);
    }

    public NetworkConditions withDuplication(double probability) {
        return new NetworkConditions(
                minLatencyNanos, maxLatencyNanos, lossProbability, probability, delayProbability, maxDelayNanos);
    }

    public NetworkConditions withDelays(double probability, Duration maxDelay) {
        return new NetworkConditions(
                minLatencyNanos,
                maxLatencyNanos,
                lossProbability,
                duplicationProbability,
                probability,
                maxDelay.toNanos());
    }

    /** Returns how often a message is delivered: 0, 1 or 2 times. */
    int drawCopyCount(RandomGenerator random) {
        if (random.nextDouble() < lossProbability) {
            return 0;
        }
        return random.nextDouble() < duplicationProbability ? 2 : 1;
    }

    long drawLatencyNanos(RandomGenerator random) {
        long delayNanos = random.nextDouble() < delayProbability ? random.nextLong(maxDelayNanos + 1) : 0;
        return random.nextLong(minLatencyNanos, maxLatencyNanos + 1) + delayNanos;
    }
}
