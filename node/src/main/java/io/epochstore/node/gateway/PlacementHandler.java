package io.epochstore.node.gateway;

import io.epochstore.client.Failed;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.http.HttpExchange;
import io.epochstore.http.Json;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/placement}, with which a client sends each request to a replica. Shared by the gateway's loops. */
final class PlacementHandler {
    record LiveNode(String name, String url) {}

    /**
     * The body of the response.
     *
     * @param epoch the node's reported epoch, or null until it registers. That of the routing map may fall
     * @param partitions for each partition, the indexes in {@code nodes} of its current members
     */
    record PlacementResponse(@Nullable Long epoch, List<LiveNode> nodes, List<List<Integer>> partitions) {}

    private final LongSupplier reportedEpoch;
    private volatile @Nullable ClusterMap map;

    private @Nullable ClusterMap encodedMap;
    private long encodedEpoch;
    private byte[] encodedResponse = {};

    /** {@code reportedEpoch} is 0 until the node registers. */
    PlacementHandler(LongSupplier reportedEpoch) {
        this.reportedEpoch = reportedEpoch;
    }

    void adoptMap(ClusterMap newMap) {
        map = newMap;
    }

    void handlePlacement(HttpExchange exchange, EventLoop loop) {
        ClusterMap currentMap = map;
        if (currentMap == null || !currentMap.hasPlacement()) {
            throw ApiErrors.convertFailure(new Failed(ErrorCode.UNAVAILABLE, "the node has no map with a placement"));
        }
        exchange.setHeader(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
        new OffLoopExchange(loop, exchange)
                .runLastStep(() -> exchange.sendBytes(
                        HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_JSON, encodeResponse(currentMap)));
    }

    /** Encodes each map and epoch once, however many clients ask. */
    @SuppressWarnings("ReferenceEquality")
    private synchronized byte[] encodeResponse(ClusterMap currentMap) {
        long epoch = reportedEpoch.getAsLong();
        if (currentMap != encodedMap || epoch != encodedEpoch) {
            encodedResponse = Json.MAPPER.writeValueAsBytes(createResponse(currentMap, epoch));
            encodedEpoch = epoch;
            encodedMap = currentMap;
        }
        return encodedResponse;
    }

    private static PlacementResponse createResponse(ClusterMap map, long epoch) {
        List<NodeInfo> liveNodes = map.nodes().stream().filter(NodeInfo::isLive).toList();
        Map<Integer, Integer> indexesByNodeId = new HashMap<>();
        liveNodes.forEach(node -> indexesByNodeId.put(node.id(), indexesByNodeId.size()));
        return new PlacementResponse(
                epoch == 0 ? null : epoch,
                liveNodes.stream()
                        .map(node -> new LiveNode(node.name(), node.profile().httpUrl()))
                        .toList(),
                map.assignments().stream()
                        .map(assignment -> assignment.current().listNodeIds().stream()
                                .map(indexesByNodeId::get)
                                .filter(Objects::nonNull)
                                .toList())
                        .toList());
    }
}
