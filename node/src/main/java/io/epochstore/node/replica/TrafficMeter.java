package io.epochstore.node.replica;

import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** Counts one kind of client request, and keeps the 99th percentile of its recent service time. */
public final class TrafficMeter {
    private static final long MAX_MICROS = TimeUnit.SECONDS.toMicros(60);

    private final Histogram latencyMicros = new Histogram(MAX_MICROS, 1);
    private long requestCount;
    private long byteCount;
    private long p99Micros;

    void recordRequest(long contentBytes, long latencyNanos) {
        requestCount++;
        byteCount += contentBytes;
        latencyMicros.recordValue(Math.clamp(latencyNanos / 1000, 0, MAX_MICROS));
    }

    /** Ends the window from which the percentile comes. */
    public void closeWindow() {
        p99Micros = latencyMicros.getTotalCount() == 0 ? 0 : latencyMicros.getValueAtPercentile(99);
        latencyMicros.reset();
    }

    public long getRequestCount() {
        return requestCount;
    }

    public long getByteCount() {
        return byteCount;
    }

    public long getP99Micros() {
        return p99Micros;
    }
}
