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
 * members have, so a handoff must not create the second copy of one that a lookup would not return. That includes a value which no other node has:
 * the two that took a later write may have been stopped, retired or forgotten, with their eviction bounds.
 */
final class ReplacementCheck {
    /**
     * The outcome for one batch.
     *
     * @param unconfirmedIds the entries that fewer than two members have, while a node has a newer write or may have evicted one
     * @param singleCopyIds the other values that no second node has, although none has failed
     * @param isComplete whether every member has answered
     */
    record Result(Set<EntryId> unconfirmedIds, Set<EntryId> singleCopyIds, boolean isComplete) {}

    private final EntryClient client;
    private final int selfId;
    private final List<Offer> batch;
    private final Consumer<@Nullable Result> callback;
    private final Digest firstKey;
    private final List<Integer> memberIds;
    private final Set<EntryId> supersededIds = new HashSet<>();
    private final Map<EntryId, Integer> holderCounts = new HashMap<>();
    private final Set<EntryId> singleCopyIds = new HashSet<>();
    private boolean isExtended;

    /** Such a node may be only slow, so the check is repeated until it answers or gossip suspects it. */
    private boolean hasFailedNode;

    private int pendingCount;
    private int memberAnswerCount;
    private boolean wasRefused;

    /** Creates a check whose {@code callback} gets null if a node was too busy to answer, or its answer is needed. */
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
                .filter(node -> node.id() != selfId)
                .toList();
        if (peers.stream().filter(EntryPlacement::isInService).allMatch(client.placement()::isResponsive)) {
            batch.stream()
                    .filter(offer -> !offer.header().isTombstone())
                    .forEach(offer -> singleCopyIds.add(offer.header().id()));
        }
        if (memberIds.contains(selfId)) {
            recordMemberAnswer(batch.stream().map(offer -> offer.header().id()).toList());
        }
        askNodes(peers.stream().filter(client.placement()::isResponsive).toList());
    }

    private void askNodes(List<NodeInfo> nodes) {
        pendingCount = nodes.size() + 1;
        for (NodeInfo node : nodes) {
            client.transport()
                    .sendRequest(
                            node.endpoint(),
                            Lane.BULK,
                            new OfferEntries(batch),
                            EntryWriter.TIMEOUT_NANOS,
                            response -> handleResponse(node, response));
        }
        finishRequest();
    }

    private void handleResponse(NodeInfo node, Response response) {
        if (response instanceof Response.MissingEntries answer) {
            supersededIds.addAll(answer.supersededIds());
            answer.heldIds().forEach(singleCopyIds::remove);
            if (memberIds.contains(node.id())) {
                recordMemberAnswer(answer.heldIds());
            }
        } else if (response instanceof Response.Failure failure) {
            wasRefused |= EntryLookup.isRefusal(failure);
            hasFailedNode |= !isExtended && EntryPlacement.isInService(node);
        }
        finishRequest();
    }

    private void recordMemberAnswer(List<EntryId> heldIds) {
        memberAnswerCount++;
        heldIds.forEach(id -> holderCounts.merge(id, 1, Integer::sum));
    }

    private void finishRequest() {
        if (--pendingCount > 0) {
            return;
        }
        supersededIds.removeIf(id -> holderCounts.getOrDefault(id, 0) >= ReplicaSet.WRITE_QUORUM);
        singleCopyIds.removeAll(supersededIds);
        if (wasRefused || (hasFailedNode && !singleCopyIds.isEmpty())) {
            callback.accept(null);
        } else if (!isExtended && !singleCopyIds.isEmpty()) {
            isExtended = true;
            askNodes(client.placement().listPossibleFormerMembers(firstKey).stream()
                    .filter(node -> node.id() != selfId)
                    .toList());
        } else {
            callback.accept(new Result(supersededIds, singleCopyIds, memberAnswerCount == memberIds.size()));
        }
    }
}
