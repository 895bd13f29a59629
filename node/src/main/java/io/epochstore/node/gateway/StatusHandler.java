package io.epochstore.node.gateway;

import io.epochstore.client.Failed;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.http.HttpExchange;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** The endpoints that describe this node. Shared by the gateway's loops. */
final class StatusHandler {
    record NodeResponse(String name, @Nullable Long epoch) {}

    private final String nodeName;
    private final NodeMonitor monitor;
    private final RequestCounters counters;
    private final IntSupplier connectionCount;

    /** Created by the first scrape, so that a node starts without loading the metrics library. */
    private @Nullable NodeMetrics metrics;

    StatusHandler(String nodeName, NodeMonitor monitor, RequestCounters counters, IntSupplier connectionCount) {
        this.nodeName = nodeName;
        this.monitor = monitor;
        this.counters = counters;
        this.connectionCount = connectionCount;
    }

    void handleNode(HttpExchange exchange) {
        long epoch = monitor.getReportedEpoch();
        exchange.sendJson(HttpResponseStatus.OK, new NodeResponse(nodeName, epoch == 0 ? null : epoch));
    }

    void handleHealth(HttpExchange exchange) {
        exchange.sendEmpty(HttpResponseStatus.OK);
    }

    void handleReadiness(HttpExchange exchange) {
        monitor.takeSnapshot(snapshot -> {
            if (snapshot.epoch() != 0 && snapshot.isDiskHealthy()) {
                exchange.sendEmpty(HttpResponseStatus.OK);
            } else {
                String cause = snapshot.epoch() == 0
                        ? "the node has not registered with the ledger"
                        : "the node's disk is stalled or has failed";
                exchange.sendFailure(ApiErrors.convertFailure(new Failed(ErrorCode.UNAVAILABLE, cause)));
            }
        });
    }

    void handleMetrics(HttpExchange exchange, EventLoop loop) {
        var steps = new OffLoopExchange(loop, exchange);
        monitor.takeSnapshot(snapshot -> loop.execute(() -> steps.runLastStep(() -> sendMetrics(exchange, snapshot))));
    }

    private synchronized void sendMetrics(HttpExchange exchange, NodeMonitor.Snapshot snapshot) {
        if (metrics == null) {
            metrics = new NodeMetrics(nodeName, snapshot, counters, connectionCount);
        }
        metrics.sendMetrics(exchange, snapshot);
    }
}
