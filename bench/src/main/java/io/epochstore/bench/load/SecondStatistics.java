package io.epochstore.bench.load;

import io.epochstore.bench.BenchException;
import io.epochstore.bench.check.OperationKind;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** The operations whose intended start was in one second. Latencies are those of correct answers, in microseconds. */
public final class SecondStatistics {
    private static final long MAX_LATENCY_MICROS = TimeUnit.HOURS.toMicros(10);

    private final Map<OperationKind, Histogram> latencies = new EnumMap<>(OperationKind.class);
    private long offeredCount;
    private long permittedCount;
    private long maxStartDelayMicros;

    /** The form in a result file, with HdrHistogram's compressed encoding. */
    public record Snapshot(
            long offeredCount, long permittedCount, long maxStartDelayMicros, Map<OperationKind, byte[]> latencies) {}

    /** Returns a histogram that grows with its highest value. A packed one would throw an exception at each growth. */
    public static Histogram createHistogram() {
        return new Histogram(2);
    }

    /** Counts an operation that the generator started {@code startDelayNanos} after its intended start. */
    public void recordOffer(long startDelayNanos) {
        offeredCount++;
        maxStartDelayMicros = Math.max(maxStartDelayMicros, startDelayNanos / 1000);
    }

    public void recordSuccess(OperationKind kind, long latencyNanos) {
        getLatencies(kind).recordValue(Math.clamp(latencyNanos / 1000, 0, MAX_LATENCY_MICROS));
    }

    public void recordPermittedFailure() {
        permittedCount++;
    }

    public Histogram getLatencies(OperationKind kind) {
        return latencies.computeIfAbsent(kind, _ -> createHistogram());
    }

    public long getOfferedCount() {
        return offeredCount;
    }

    public long getSuccessCount() {
        return latencies.values().stream().mapToLong(Histogram::getTotalCount).sum();
    }

    public long getPermittedCount() {
        return permittedCount;
    }

    public long getMaxStartDelayMicros() {
        return maxStartDelayMicros;
    }

    public Snapshot createSnapshot() {
        Map<OperationKind, byte[]> encodedLatencies = new EnumMap<>(OperationKind.class);
        latencies.forEach((kind, histogram) -> {
            ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
            int length = histogram.encodeIntoCompressedByteBuffer(buffer);
            encodedLatencies.put(kind, Arrays.copyOf(buffer.array(), length));
        });
        return new Snapshot(offeredCount, permittedCount, maxStartDelayMicros, encodedLatencies);
    }

    /** Sums series of equal length, second by second. */
    public static List<SecondStatistics> mergeSeries(List<List<Snapshot>> allSeries) {
        List<SecondStatistics> merged = Stream.generate(SecondStatistics::new)
                .limit(allSeries.getFirst().size())
                .toList();
        for (List<Snapshot> series : allSeries) {
            for (int second = 0; second < merged.size(); second++) {
                merged.get(second).addSnapshot(series.get(second));
            }
        }
        return merged;
    }

    private void addSnapshot(Snapshot snapshot) {
        offeredCount += snapshot.offeredCount();
        permittedCount += snapshot.permittedCount();
        maxStartDelayMicros = Math.max(maxStartDelayMicros, snapshot.maxStartDelayMicros());
        snapshot.latencies().forEach((kind, bytes) -> {
            try {
                getLatencies(kind).add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0));
            } catch (java.util.zip.DataFormatException e) {
                throw new BenchException("a latency histogram of %s is damaged: %s", kind.getKey(), e);
            }
        });
    }
}
