package io.epochstore.ledger.process;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.message.HighWaterMark;
import io.epochstore.core.message.MapHistory;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.ledger.raft.rpc.MemberClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** What the storage nodes tell a recovery: their newest map and mark, and the partitions of which they hold blobs. */
final class NodeSurvey {
    /** Shared by the nodes of one round, each of which may answer with a whole map. */
    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(10);

    /** Bounds the memory of the maps in one round of answers. */
    private static final int NODES_PER_ROUND = 16;

    private final MemberClient client;
    private final Set<Endpoint> askedNodes = new HashSet<>();
    private final Map<String, Response.Inventory> inventoriesByName = new HashMap<>();
    private final MapHistory maps = new MapHistory();
    private final List<Endpoint> responders = new ArrayList<>();
    private long markedTerm;

    NodeSurvey(MemberClient client) {
        this.client = client;
    }

    /** Asks {@code extraNodes}, the nodes of {@code sourceMap}, and then those that newer maps name. */
    void askAllNodes(ClusterMap sourceMap, List<Endpoint> extraNodes) {
        askNodes(extraNodes);
        ClusterMap newest = sourceMap;
        for (long askedEpoch = 0; askedEpoch < newest.epoch(); ) {
            askedEpoch = newest.epoch();
            askNodes(newest.listEndpoints());
            ClusterMap nodeMap = maps.findMap();
            newest = nodeMap != null && nodeMap.epoch() > askedEpoch ? nodeMap : newest;
        }
    }

    @Nullable
    ClusterMap findNewestMap() {
        return maps.findMap();
    }

    long getNewestEpoch() {
        return maps.getEpoch();
    }

    long getMarkedTerm() {
        return markedTerm;
    }

    /** Stores {@code mark} on the nodes that have answered. */
    void raiseMarks(HighWaterMark mark) {
        client.askNodes(responders, new Request.RaiseMark(mark), NODE_TIMEOUT);
    }

    Map<String, Response.Inventory> getInventories() {
        return inventoriesByName;
    }

    /** Returns the nodes of {@code map} that are not retired and did not answer. */
    List<String> listSilentNames(ClusterMap map) {
        return map.listEndpoints().stream()
                .map(Endpoint::name)
                .filter(name -> !inventoriesByName.containsKey(name))
                .toList();
    }

    /** Counts the nodes that have restarted without a ledger, and so know only the map that they had stored. */
    long countUnregisteredNodes() {
        return inventoriesByName.values().stream()
                .filter(inventory -> inventory.epoch() == 0)
                .count();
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
                    responders.add(round.get(index));
                    markedTerm = Math.max(markedTerm, answer.mark().term());
                    inventoriesByName.put(round.get(index).name(), inventory);
                    maps.applyUpdate(update);
                }
            }
        }
    }
}
