package io.epochstore.node.diagnostics;

import io.epochstore.core.message.NodeDiagnostics;
import io.epochstore.store.StoreActivity;
import java.util.concurrent.TimeUnit;

/** Turns the store's counters into the rates of its scrub and of its growth. */
final class StoreMeter {
    private static final long SCRUB_WINDOW_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final long GROWTH_WINDOW_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final CounterWindow verifiedBytes = new CounterWindow(SCRUB_WINDOW_NANOS);
    private final CounterWindow addedBytes = new CounterWindow(GROWTH_WINDOW_NANOS);
    private final CounterWindow addedDiskBytes = new CounterWindow(GROWTH_WINDOW_NANOS);
    private final CounterWindow movedBytes = new CounterWindow(GROWTH_WINDOW_NANOS);
    private long contentSinceNanos;

    StoreMeter(long nowNanos) {
        contentSinceNanos = nowNanos;
    }

    NodeDiagnostics.Scrub measureScrub(StoreActivity.Scrub scrub, long nowNanos) {
        double bytesPerSecond = verifiedBytes.updateRate(scrub.verifiedBytes(), nowNanos);
        if (scrub.totalBytes() == 0) {
            contentSinceNanos = nowNanos;
        }
        boolean isStalled = bytesPerSecond == 0 && nowNanos - contentSinceNanos >= SCRUB_WINDOW_NANOS;
        return new NodeDiagnostics.Scrub(scrub.passBytes(), scrub.totalBytes(), bytesPerSecond, isStalled);
    }

    /** Returns the disk bytes per second that new blobs take. Moved blobs free as much space elsewhere, and do not count. */
    long measureGrowth(StoreActivity activity, long totalMovedBytes, long nowNanos) {
        double contentRate = addedBytes.updateRate(activity.addedBytes(), nowNanos);
        double diskRate = addedDiskBytes.updateRate(activity.addedDiskBytes(), nowNanos);
        double movedRate = movedBytes.updateRate(totalMovedBytes, nowNanos);
        return contentRate == 0 ? 0 : Math.round(diskRate * Math.clamp(1 - movedRate / contentRate, 0, 1));
    }
}
