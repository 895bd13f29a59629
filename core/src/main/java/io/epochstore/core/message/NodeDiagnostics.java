package io.epochstore.core.message;

import io.epochstore.core.Digest;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * What a storage node has measured since its previous report. It informs operators, and decides nothing.
 *
 * @param durationMillis the time that {@code probes}, {@code latency} and {@code load} cover
 * @param growthBytesPerSecond the disk space that new blobs have taken over the last minutes, without backfill and repair
 */
public record NodeDiagnostics(
        long durationMillis,
        List<GossipProbe> probes,
        Latency latency,
        Load load,
        Scrub scrub,
        long growthBytesPerSecond) {
    public static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A gossip probe of a random peer. {@code elapsedMicros} is its round trip, or the wait so far if it is unanswered. */
    public record GossipProbe(int targetId, long elapsedMicros, boolean isAnswered) {}

    /**
     * The latency of small requests. A value is 0 if there were too few samples.
     *
     * @param clientP99Micros from the moment at which the client sent a read, write or ping, to the response
     * @param readMedianMicros the time within the node, as is {@code writeMedianMicros}
     */
    public record Latency(long clientP99Micros, long readMedianMicros, long writeMedianMicros) {}

    /** The requests of all clients, and samples of the blobs and clients, in which the heavy ones are certain to be. */
    public record Load(LoadEstimate total, List<BlobLoad> blobs, List<ClientLoad> clients) {}

    /** The requests that name {@code digest}. */
    public record BlobLoad(Digest digest, LoadEstimate load) {}

    /** The requests of {@code client}. */
    public record ClientLoad(ClientIdentity client, LoadEstimate load) {}

    /**
     * The scrub's present pass over {@code totalBytes} of content.
     *
     * @param bytesPerSecond over the last minute
     * @param isStalled whether the node has had content for a minute, and has verified none of it in that time
     */
    public record Scrub(long scrubbedBytes, long totalBytes, double bytesPerSecond, boolean isStalled) {}
}
