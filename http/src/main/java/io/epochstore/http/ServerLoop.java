package io.epochstore.http;

import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.net.IncompleteInput;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.DateFormatter;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** What the connections on one event loop share. Confined to that loop, unless a method states otherwise. */
final class ServerLoop {
    private static final long MAX_SWEEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final HttpServer.Worker worker;
    private final RequestQueue queue;
    private final long sweepIntervalNanos;

    /** Concurrent, since other loops read its size. */
    private final Set<HttpConnection> connections = ConcurrentHashMap.newKeySet();

    private final IncompleteInput<HttpConnection> incompleteHeads =
            new IncompleteInput<>(HttpLimits.MAX_INCOMPLETE_BYTES, HttpConnection::abort);

    private boolean isSweepScheduled;
    private boolean isClosing;
    private long dateSeconds;
    private String dateText = "";

    ServerLoop(HttpServer.Worker worker, RequestQueue.Policy policy, Duration timeout) {
        this.worker = worker;
        queue = new RequestQueue(worker.loop(), policy);
        sweepIntervalNanos = Math.min(MAX_SWEEP_INTERVAL_NANOS, timeout.toNanos() / 8);
    }

    EventLoop getEventLoop() {
        return worker.loop();
    }

    Router getRouter() {
        return worker.router();
    }

    RequestQueue getQueue() {
        return queue;
    }

    IncompleteInput<HttpConnection> getIncompleteHeads() {
        return incompleteHeads;
    }

    MemoryBudget getBudget() {
        return worker.budget();
    }

    /** May be called from any thread. */
    int getConnectionCount() {
        return connections.size();
    }

    /** See {@link RequestQueue#isCongested}. May be called from any thread. */
    boolean isCongested() {
        return queue.isCongested();
    }

    /** Returns the value of the {@code Date} header. */
    String formatDate() {
        long nowSeconds = TimeUnit.MILLISECONDS.toSeconds(System.currentTimeMillis());
        if (nowSeconds != dateSeconds) {
            dateSeconds = nowSeconds;
            dateText = DateFormatter.format(Date.from(Instant.ofEpochSecond(nowSeconds)));
        }
        return dateText;
    }

    void addConnection(HttpConnection connection) {
        connections.add(connection);
        scheduleSweep();
        if (isClosing) {
            connection.closeGracefully();
        }
    }

    void removeConnection(HttpConnection connection) {
        connections.remove(connection);
    }

    /** Closes each connection, also one that moves here later, after its exchange. May be called from any thread. */
    void closeGracefully() {
        if (!worker.loop().isShuttingDown()) {
            worker.loop().execute(() -> {
                isClosing = true;
                connections.forEach(HttpConnection::closeGracefully);
            });
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The sweeps end with the last connection.
    private void scheduleSweep() {
        if (!isSweepScheduled && !connections.isEmpty()) {
            isSweepScheduled = true;
            worker.loop().schedule(this::sweepConnections, sweepIntervalNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void sweepConnections() {
        isSweepScheduled = false;
        scheduleSweep();
        long nowNanos = System.nanoTime();
        // Read once, or the sweep would leave just enough stalled bodies to keep the pool nearly full.
        boolean isBodyMemoryScarce = worker.budget().isBulkMemoryScarce();
        for (HttpConnection connection : connections) {
            connection.checkTimeout(nowNanos, worker.budget().isOvercommitted(), isBodyMemoryScarce);
        }
    }
}
