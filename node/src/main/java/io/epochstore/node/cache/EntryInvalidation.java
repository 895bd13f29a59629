package io.epochstore.node.cache;

import io.epochstore.client.Failed;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.EntryHeader;
import io.epochstore.core.message.EntryRequest.WriteEntryChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Completes a write whose value fewer than two members of the current set have stored, since they lacked the space or the set has changed.
 * It deletes the older values on the others, from which a read could otherwise take one.
 */
final class EntryInvalidation {
    private final EntryClient client;
    private final EntryHeader header;
    private final Set<Endpoint> acknowledgers;
    private final List<Endpoint> members;
    private final Consumer<@Nullable Failed> callback;

    /** The nodes that the write has left with a single copy. It may succeed only if none of them answers. */
    private final List<Endpoint> missingReplicas;

    private int pendingCount;
    private @Nullable Failed refusal;

    /** {@code candidates} are the nodes that should have stored the value, of which {@code holders} have. */
    EntryInvalidation(
            EntryClient client,
            EntryHeader header,
            List<Endpoint> holders,
            Set<Endpoint> candidates,
            Consumer<@Nullable Failed> callback) {
        this.client = client;
        this.header = header;
        this.callback = callback;
        acknowledgers = new HashSet<>(holders);
        missingReplicas = candidates.stream()
                .filter(node -> holders.size() < ReplicaSet.WRITE_QUORUM && !holders.contains(node))
                .toList();
        members = client.placement().listMembers(header.id().key()).stream()
                .map(NodeInfo::endpoint)
                .toList();
    }

    void start() {
        List<Endpoint> targets = Stream.concat(
                        client.placement().listWriteTargets(header.id().key()).stream(),
                        client.placement().listRecentMembers(header.id().key()).stream())
                .map(NodeInfo::endpoint)
                .filter(node -> !acknowledgers.contains(node))
                .toList();
        if (targets.isEmpty() || (hasQuorum() && members.containsAll(targets))) {
            callback.accept(null);
            return;
        }
        pendingCount = targets.size();
        WriteEntryChunk request = WriteEntryChunk.createTombstone(header, -1);
        for (Endpoint target : targets) {
            client.transport()
                    .sendRequest(
                            target,
                            request.getLane(),
                            request,
                            EntryLookup.TIMEOUT_NANOS,
                            response -> handleResponse(target, response));
        }
    }

    private void handleResponse(Endpoint target, Response response) {
        if (!(response instanceof Response.Failure failure)) {
            acknowledgers.add(target);
        } else if (members.contains(target) && EntryLookup.isRefusal(failure)) {
            refusal = new Failed(failure.code(), failure.message());
        }
        if (--pendingCount > 0) {
            return;
        }
        if (Collections.disjoint(missingReplicas, acknowledgers)) {
            callback.accept(hasQuorum() ? null : refusal);
        } else {
            callback.accept(
                    new Failed(ErrorCode.OVERLOADED, "only 1 replica has stored the value in time, expected 2"));
        }
    }

    private boolean hasQuorum() {
        return members.stream().filter(acknowledgers::contains).count() >= ReplicaSet.WRITE_QUORUM;
    }
}
