package io.epochstore.node.cache;

import io.epochstore.core.Digest;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.EntryHeader;
import io.epochstore.core.message.EntryRequest.LookUpEntry;
import io.epochstore.core.message.EntryRequest.WriteEntryChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the newest write of a key. It asks all possible holders at once, so that each of them sees the use and keeps the entry.
 * A write reaches two members of the set, so the answers of all nodes but one include it or its eviction. Fewer answers give a hit only
 * if a node has failed. So does a key that only one node has, since the two that took a later write may have left the cluster.
 */
final class EntryLookup {
    /** How long further answers may improve a hit, or reveal a single copy. */
    static final long STRAGGLER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Reached only by a miss while two nodes fail, of which one is silent and not yet suspected. */
    static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final EntryClient client;
    private final Digest key;
    private final boolean awaitsConfirmation;
    private final Consumer<EntryLookup> callback;

    /** The responsive nodes, beginning with those that have reported {@link #newest}. */
    private final List<Endpoint> sources = new ArrayList<>();

    private final List<Endpoint> members;
    private final List<EntryHeader> evictionBounds = new ArrayList<>();

    /** The nodes that have reported {@link #newest}. */
    private final List<Endpoint> holders = new ArrayList<>();

    private int pendingCount;
    private int memberAnswerCount;
    private int refusalCount;
    private int timeoutCount;
    private boolean hasFailedMember;

    /** Whether a node in service, member or not, is unreachable. It may have the second copy. */
    private boolean hasFailedNode;

    /** The nodes that have reported any write of the key. */
    private int writeReportCount;

    private @Nullable EntryHeader newest;
    private byte[] inlineValue = new byte[0];
    private EventLoop.@Nullable Timer stragglerTimer;
    private boolean isExtended;
    private boolean isFinished;

    /** With {@code awaitsConfirmation}, it waits briefly for a second member that has the newest write. */
    EntryLookup(EntryClient client, Digest key, boolean awaitsConfirmation, Consumer<EntryLookup> callback) {
        this.awaitsConfirmation = awaitsConfirmation;
        this.client = client;
        this.key = key;
        this.callback = callback;
        members = client.placement().listMembers(key).stream()
                .map(NodeInfo::endpoint)
                .toList();
    }

    /** Whether the node works, and only lacks the time or the space for the request. */
    static boolean isRefusal(Response.Failure failure) {
        return failure.code() == ErrorCode.OVERLOADED
                || failure.code() == ErrorCode.EXPIRED
                || failure.code() == ErrorCode.NO_SPACE;
    }

    void start() {
        List<NodeInfo> nodes = client.placement().listPossibleHolders(key);
        for (NodeInfo node : nodes) {
            if (client.placement().isResponsive(node)) {
                sources.add(node.endpoint());
                sendLookup(node);
            } else {
                hasFailedNode |= EntryPlacement.isInService(node);
                hasFailedMember |= members.contains(node.endpoint());
            }
        }
        if (pendingCount == 0) {
            finish();
        }
    }

    private void sendLookup(NodeInfo node) {
        pendingCount++;
        client.transport()
                .sendRequest(
                        node.endpoint(),
                        Lane.INTERACTIVE,
                        new LookUpEntry(key),
                        TIMEOUT_NANOS,
                        response -> handleResponse(node, response));
    }

    private void handleResponse(NodeInfo node, Response response) {
        if (isFinished) {
            return;
        }
        pendingCount--;
        Endpoint source = node.endpoint();
        if (response instanceof Response.Failure failure) {
            hasFailedNode |= !isRefusal(failure) && EntryPlacement.isInService(node);
            recordFailure(source, failure);
        } else if (members.contains(source)) {
            memberAnswerCount++;
        }
        if (response instanceof Response.Entry entry) {
            recordEntry(source, entry);
        }
        if (pendingCount == 0 || (hasQuorum() && (!awaitsConfirmation || isConfirmed()))) {
            finish();
        } else if (hasQuorum() && stragglerTimer == null && !lacksSecondCopy()) {
            stragglerTimer = client.loop().schedule(STRAGGLER_DELAY_NANOS, this::finish);
        }
    }

    private void recordFailure(Endpoint source, Response.Failure failure) {
        if (isRefusal(failure)) {
            refusalCount++;
        } else if (failure.code() == ErrorCode.TIMEOUT) {
            timeoutCount++;
        } else {
            hasFailedMember |= members.contains(source);
        }
    }

    private void recordEntry(Endpoint source, Response.Entry entry) {
        EntryHeader header = entry.header();
        if (header.isEvictionBound()) {
            evictionBounds.add(header);
            return;
        }
        writeReportCount++;
        if (newest == null || !newest.isNewerThan(header.id())) {
            if (newest == null || header.isNewerThan(newest.id())) {
                holders.clear();
            }
            holders.add(source);
            newest = header;
            inlineValue = entry.payload().toArray();
            sources.remove(source);
            sources.addFirst(source);
        }
    }

    private boolean hasQuorum() {
        return memberAnswerCount >= ReplicaSet.WRITE_QUORUM && pendingCount + refusalCount + timeoutCount <= 1;
    }

    /** Whether two members have {@link #newest}, of which any later write would have reached one. */
    private boolean isConfirmed() {
        return holders.stream().filter(members::contains).count() >= ReplicaSet.WRITE_QUORUM;
    }

    /** Whether only one node has the key, and no failure explains that. */
    private boolean lacksSecondCopy() {
        return writeReportCount == 1 && !hasFailedNode && findCandidate() != null;
    }

    private void finish() {
        if (stragglerTimer != null) {
            stragglerTimer.cancel();
            stragglerTimer = null;
        }
        if (!tryExtendLookup()) {
            isFinished = true;
            callback.accept(this);
        }
    }

    /** A single copy may have been replaced on former members that this process does not know. Returns whether it has asked any. */
    private boolean tryExtendLookup() {
        if (isExtended || !awaitsConfirmation || hasFailedMember || holders.size() != 1 || findCandidate() == null) {
            return false;
        }
        isExtended = true;
        List<NodeInfo> nodes = client.placement().listPossibleFormerMembers(key);
        nodes.forEach(this::sendLookup);
        return !nodes.isEmpty();
    }

    /** Whether a write may have been missed because working nodes have refused to answer. */
    boolean isRefused() {
        return refusalCount > 0 && !hasQuorum();
    }

    /** Returns the highest timestamp that a write of the key may have, stored or evicted, or 0. */
    long getMaxTimestampMillis() {
        return Stream.concat(Stream.ofNullable(newest), evictionBounds.stream())
                .mapToLong(header -> header.id().timestampMillis())
                .max()
                .orElse(0);
    }

    /** Returns a reader of the value, or null for a miss. */
    @Nullable
    EntryReader openReader() {
        if (newest != null && !newest.isTombstone() && countNewerEvictions(newest) >= ReplicaSet.WRITE_QUORUM) {
            deleteCopies(newest);
        }
        EntryHeader header = lacksSecondCopy() ? null : findCandidate();
        return header == null ? null : new EntryReader(client, header, inlineValue, sources);
    }

    private @Nullable EntryHeader findCandidate() {
        if (newest == null || newest.isTombstone()) {
            return null;
        }
        boolean mayBeReplaced = countNewerEvictions(newest) >= (isConfirmed() ? ReplicaSet.WRITE_QUORUM : 1);
        boolean hasEnoughAnswers = hasQuorum() || (hasFailedMember && refusalCount == 0);
        return hasEnoughAnswers && !mayBeReplaced ? newest : null;
    }

    private long countNewerEvictions(EntryHeader header) {
        return evictionBounds.stream()
                .filter(bound -> bound.isNewerThan(header.id()))
                .count();
    }

    /** This lookup has marked the copies as used, so they would otherwise outlast the nodes that know of the eviction. */
    private void deleteCopies(EntryHeader header) {
        WriteEntryChunk request = WriteEntryChunk.createTombstone(header, 1);
        holders.forEach(
                holder -> client.transport().sendRequest(holder, request.getLane(), request, TIMEOUT_NANOS, _ -> {}));
    }
}
