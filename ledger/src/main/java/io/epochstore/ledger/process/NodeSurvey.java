package io.epochstore.ledger.process;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.HighWaterMark;
import io.epochstore.core.message.MapHistory;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.ledger.raft.rpc.MemberClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the storage nodes tell a recovery: their newest map and mark, and the partitions of which they hold blobs. */
final class NodeSurvey {
    /** Shared by the nodes of one round, each of which may answer with a whole map. */
    static final Duration NODE_TIMEOUT = Duration.ofSeconds(10);

    /** Bounds the memory of the maps in one round of answers. */
    private static final int NODES_PER_ROUND = 16;

    private record Responder(Endpoint endpoint, Response.Inventory inventory) {}

    private final MemberClient client;
    private final Set<Endpoint> askedNodes = new HashSet<>();
    private final Map<UUID, Responder> respondersByStoreId = new LinkedHashMap<>();
    private final MapHistory maps = new MapHistory();
    private HighWaterMark highestMark = HighWaterMark.NONE;
    private long highestEpoch;

    private NodeSurvey(MemberClient client) {
        this.client = client;
    }

    /** Asks {@code extraNodes}, the nodes of {@code sourceMap}, and then those that the nodes' maps name. */
    static NodeSurvey askAllNodes(MemberClient client, ClusterMap sourceMap, List<Endpoint> extraNodes) {
        NodeSurvey survey = new NodeSurvey(client);
        survey.askNodes(extraNodes);
        survey.askNodes(sourceMap.listEndpoints());
        for (long askedEpoch = 0; askedEpoch < survey.maps.getEpoch(); ) {
            askedEpoch = survey.maps.getEpoch();
            survey.askNodes(Objects.requireNonNull(survey.maps.findMap()).listEndpoints());
        }
        return survey;
    }

    @Nullable
    ClusterMap findNewestMap() {
        return maps.findMap();
    }

    /** Returns the highest epoch that a node knows of, with or without its map. */
    long getHighestEpoch() {
        return highestEpoch;
    }

    /** Returns the highest cutoff of any store for each namespace ID. */
    Map<Long, Long> getHighestCutoffs() {
        Map<Long, Long> cutoffs = new HashMap<>();
        for (Response.Inventory inventory : listInventories()) {
            inventory.cutoffsByNamespaceId().forEach((id, cutoff) -> cutoffs.merge(id, cutoff, Math::max));
        }
        return cutoffs;
    }

    HighWaterMark getHighestMark() {
        return highestMark;
    }

    /** Returns one address of each node that has answered. */
    List<Endpoint> listResponders() {
        return respondersByStoreId.values().stream().map(Responder::endpoint).toList();
    }

    List<Response.Inventory> listInventories() {
        return respondersByStoreId.values().stream().map(Responder::inventory).toList();
    }

    /** Returns the answer from the data directory of {@code node}, or else from another one under its name. */
    Response.@Nullable Inventory findInventory(NodeInfo node) {
        return Stream.concat(
                        Stream.ofNullable(respondersByStoreId.get(node.storeId())),
                        respondersByStoreId.values().stream()
                                .filter(responder -> responder.endpoint.name().equals(node.name())))
                .map(Responder::inventory)
                .findFirst()
                .orElse(null);
    }

    /** Returns the nodes that hold blobs in a data directory other than {@code knownStoreIds}. */
    List<Endpoint> listHoldersExcept(Set<UUID> knownStoreIds) {
        return respondersByStoreId.values().stream()
                .filter(responder -> !responder.inventory.partitions().isEmpty()
                        && !knownStoreIds.contains(responder.inventory.storeId()))
                .map(Responder::endpoint)
                .toList();
    }

    private void askNodes(List<Endpoint> nodes) {
        List<Endpoint> unasked = nodes.stream().filter(askedNodes::add).toList();
        for (List<Endpoint> round :
                unasked.stream().gather(Gatherers.windowFixed(NODES_PER_ROUND)).toList()) {
            // In this order, a node that is registered at the second answer has not restarted since the first.
            List<Response> updates = client.askNodes(round, new Request.GetMap(maps.getEpoch(), 0), NODE_TIMEOUT);
            List<Response> inventories = client.askNodes(round, new Request.GetInventory(), NODE_TIMEOUT);
            List<Response> marks = client.askNodes(round, new Request.RaiseMark(HighWaterMark.NONE), NODE_TIMEOUT);
            for (int index = 0; index < round.size(); index++) {
                if (updates.get(index) instanceof Response.MapUpdate update
                        && inventories.get(index) instanceof Response.Inventory inventory
                        && marks.get(index) instanceof Response.Mark answer) {
                    respondersByStoreId.put(inventory.storeId(), new Responder(round.get(index), inventory));
                    highestMark = highestMark.merge(answer.mark());
                    highestEpoch = Math.max(highestEpoch, answer.epoch());
                    maps.applyUpdate(update);
                }
            }
        }
    }
}
