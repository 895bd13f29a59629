package io.epochstore.client;

import io.epochstore.client.routing.TransferQueue;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.runtime.EventLoop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A download's wait for a permit. It lasts for as long as the downloads that hold permits make progress. */
final class DownloadWaiter {
    private static final Failed STALLED = new Failed(
            ErrorCode.UNAVAILABLE, "this client's earlier downloads have made no progress within the timeout");

    private final OperationContext context;
    private final TransferQueue.Permit permit;
    private final Consumer<@Nullable Failed> callback;
    private final long startNanos;
    private EventLoop.Timer timer = () -> {};

    private DownloadWaiter(OperationContext context, TransferQueue.Permit permit, Consumer<@Nullable Failed> callback) {
        this.context = context;
        this.permit = permit;
        this.callback = callback;
        startNanos = context.loop.readNanos();
    }

    /** Passes null to {@code callback} once {@code permit} is held, possibly at once, or else the failure. */
    static void acquirePermit(
            OperationContext context, TransferQueue.Permit permit, Consumer<@Nullable Failed> callback) {
        if (permit.tryAcquire()) {
            callback.accept(null);
            return;
        }
        var waiter = new DownloadWaiter(context, permit, callback);
        waiter.checkDeadline();
        permit.acquire(() -> {
            waiter.timer.cancel();
            callback.accept(null);
        });
    }

    /** A download that gets its permit during a stall keeps the deadline of its wait, until some download makes progress. */
    static void keepDeadline(OperationContext context, long waitStartNanos, ChunkPipeline pipeline) {
        long stallNanos = getStallNanos(context, waitStartNanos);
        if (stallNanos < ClientOperation.WAIT_CHECK_INTERVAL_NANOS) {
            return;
        }
        long lastProgressNanos = context.downloads.getLastProgressNanos();
        context.loop.schedule(Math.max(0, getMaxStallNanos(context) - stallNanos), () -> {
            if (context.downloads.getLastProgressNanos() == lastProgressNanos) {
                pipeline.end(STALLED);
            }
        });
    }

    private static long getStallNanos(OperationContext context, long waitStartNanos) {
        long nowNanos = context.loop.readNanos();
        return Math.min(nowNanos - waitStartNanos, nowNanos - context.downloads.getLastProgressNanos());
    }

    /** One interval longer than the timeout of the holders, whose failure may concern only their own blobs. */
    private static long getMaxStallNanos(OperationContext context) {
        return context.timeoutNanos + ClientOperation.WAIT_CHECK_INTERVAL_NANOS;
    }

    private void checkDeadline() {
        if (getStallNanos(context, startNanos) < getMaxStallNanos(context)) {
            timer = context.waitTimers.scheduleTask(this::checkDeadline);
        } else {
            permit.release();
            callback.accept(STALLED);
        }
    }
}
