package io.epochstore.node.cache;

import io.epochstore.core.Digest;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.EntryId;
import io.epochstore.core.message.EntryRequest.Offer;
import io.epochstore.core.message.EntryRequest.OfferEntries;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Lane;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks the other possible holders which local entries of one partition may have been replaced. {@link EntryLookup} trusts a value that two
 * members have, so a handoff must not create the second copy of one that a lookup would not return.
 */
final class ReplacementCheck {
    /**
     * The outcome for one batch.
     *
     * @param unconfirmedIds the entries that fewer than two members have, while a node has a newer write or may have evicted one
     * @param isComplete whether every member has answered
     */
    record Result(Set<EntryId> unconfirmedIds, boolean isComplete) {}

    private final EntryClient client;
    private final int selfId;
    private final List<Offer> batch;
    private final Consumer<@Nullable Result> callback;
    private final Digest firstKey;
    private final List<Integer> memberIds;
    private final Set<EntryId> supersededIds = new HashSet<>();
    private final Map<EntryId, Integer> holderCounts = new HashMap<>();
    private int pendingCount;
    private int memberAnswerCount;
    private boolean wasRefused;

    /** Creates a check whose {@code callback} gets null if a node was too busy to answer. */
    ReplacementCheck(EntryClient client, int selfId, List<Offer> batch, Consumer<@Nullable Result> callback) {
        this.client = client;
        this.selfId = selfId;
        this.batch = batch;
        this.callback = callback;
        firstKey = batch.getFirst().header().id().key();
        memberIds = client.placement().listMembers(firstKey).stream()
                .map(NodeInfo::id)
                .toList();
    }

    void start() {
        List<NodeInfo> peers = client.placement().listPossibleHolders(firstKey).stream()
                .filter(node -> node.id() != selfId && client.placement().isResponsive(node))
                .toList();
        pendingCount = peers.size() + 1;
        for (NodeInfo peer : peers) {
            client.transport()
                    .sendRequest(
                            peer.endpoint(),
                            Lane.BULK,
                            new OfferEntries(batch),
                            EntryWriter.TIMEOUT_NANOS,
                            response -> handleResponse(peer.id(), response));
        }
        List<EntryId> ownIds = batch.stream().map(offer -> offer.header().id()).toList();
        handleResponse(selfId, new Response.MissingEntries(List.of(), ownIds, List.of()));
    }

    private void handleResponse(int nodeId, Response response) {
        if (response instanceof Response.MissingEntries answer) {
            supersededIds.addAll(answer.supersededIds());
            if (memberIds.contains(nodeId)) {
                memberAnswerCount++;
                answer.heldIds().forEach(id -> holderCounts.merge(id, 1, Integer::sum));
            }
        } else if (response instanceof Response.Failure failure) {
            wasRefused |= EntryLookup.isRefusal(failure);
        }
        if (--pendingCount == 0) {
            supersededIds.removeIf(id -> holderCounts.getOrDefault(id, 0) >= ReplicaSet.WRITE_QUORUM);
            callback.accept(wasRefused ? null : new Result(supersededIds, memberAnswerCount == memberIds.size()));
        }
    }
}
