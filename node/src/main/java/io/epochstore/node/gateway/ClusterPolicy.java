package io.epochstore.node.gateway;

import io.epochstore.http.AccessPolicy;
import io.epochstore.http.HttpException;
import io.epochstore.http.HttpExchange;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.UUID;

/**
 * Refuses a request whose {@code Epochstore-Cluster} header names another cluster, whose node has had this address. The response
 * to a request with that header names this cluster, so a client learns it by sending {@code *}.
 */
final class ClusterPolicy implements AccessPolicy {
    private static final AsciiString CLUSTER_HEADER = AsciiString.cached("Epochstore-Cluster");

    private final String clusterId;
    private final AccessPolicy tokenPolicy;

    ClusterPolicy(UUID clusterId, AccessPolicy tokenPolicy) {
        this.clusterId = clusterId.toString();
        this.tokenPolicy = tokenPolicy;
    }

    /** The token comes second, since a client does not fail over after 401. */
    @Override
    public void authorizeRequest(HttpExchange exchange) {
        String expectedId = exchange.findHeader(CLUSTER_HEADER);
        if (expectedId != null && !expectedId.equals("*") && !expectedId.equalsIgnoreCase(clusterId)) {
            throw new HttpException(
                    HttpResponseStatus.SERVICE_UNAVAILABLE,
                    "WRONG_CLUSTER",
                    "the node does not belong to cluster_id=%.40s".formatted(expectedId));
        }
        tokenPolicy.authorizeRequest(exchange);
        if (expectedId != null) {
            exchange.setHeader(CLUSTER_HEADER, clusterId);
        }
    }
}
