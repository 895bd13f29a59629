package io.epochstore.bench.check;

import io.epochstore.bench.RunClock;
import io.epochstore.bench.blob.KnownBlob;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Holding;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Lane;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Counts the copies of blobs by asking the storage nodes, not the ledger. Confined to a loop. */
public final class CopyCounter {
    private static final long TIMEOUT_NANOS = 3 * RunClock.NANOS_PER_SECOND;

    private final Transport transport;
    private final ClusterMap map;
    private final long namespaceId;
    private final Set<Integer> unreachableNodeIds = new HashSet<>();

    public CopyCounter(Transport transport, ClusterMap map, long namespaceId) {
        this.namespaceId = namespaceId;
        this.transport = transport;
        this.map = map;
    }

    /**
     * Passes to {@code handler} those of {@code blobs} that fewer than 3 of the nodes assigned to their partition hold.
     *
     * @param blobs from 1 to {@link Limits#MAX_MESSAGE_DIGESTS} blobs
     */
    public void findUnderReplicated(List<KnownBlob> blobs, Consumer<List<KnownBlob>> handler) {
        Map<Integer, List<Integer>> indexesByNodeId = new HashMap<>();
        for (int index = 0; index < blobs.size(); index++) {
            for (int nodeId : map.getAssignment(
                            map.getPartition(blobs.get(index).digest()))
                    .listAssignedNodeIds()) {
                indexesByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(index);
            }
        }
        indexesByNodeId.keySet().removeAll(unreachableNodeIds);
        if (indexesByNodeId.isEmpty()) {
            handler.accept(blobs);
            return;
        }
        int[] copyCounts = new int[blobs.size()];
        Set<Integer> pendingNodeIds = new HashSet<>(indexesByNodeId.keySet());
        indexesByNodeId.forEach((nodeId, indexes) -> {
            Request request = new BlobRequest.CheckDigests(
                    map.epoch(),
                    namespaceId,
                    indexes.stream().map(index -> blobs.get(index).digest()).toList(),
                    false,
                    false);
            transport.sendRequest(map.getNode(nodeId).endpoint(), Lane.BULK, request, TIMEOUT_NANOS, response -> {
                countCopies(nodeId, response, indexes, copyCounts);
                pendingNodeIds.remove(nodeId);
                if (pendingNodeIds.isEmpty()) {
                    handler.accept(IntStream.range(0, blobs.size())
                            .filter(index -> copyCounts[index] < ReplicaSet.SIZE)
                            .mapToObj(blobs::get)
                            .toList());
                }
            });
        });
    }

    private void countCopies(int nodeId, Response response, List<Integer> indexes, int[] copyCounts) {
        if (response instanceof Response.Holdings(long _, List<Holding> holdings, boolean _)) {
            for (int position = 0; position < holdings.size(); position++) {
                Holding holding = holdings.get(position);
                if (holding == Holding.HELD || holding == Holding.ACKNOWLEDGED) {
                    copyCounts[indexes.get(position)]++;
                }
            }
        } else if (response instanceof Response.Failure failure && failure.code() == ErrorCode.TIMEOUT) {
            unreachableNodeIds.add(nodeId);
        }
    }
}
