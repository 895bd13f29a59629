package io.epochstore.node.sync;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CopyRule;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.LogPage;
import io.epochstore.node.membership.NodeContext;
import io.epochstore.node.sync.PartitionSync.Source;
import io.epochstore.node.sync.PartitionSync.TailVerdict;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides in which partitions this node does not keep up with its peers, and so is no live copy. A peer that does not answer
 * is no evidence of that: otherwise one crash would make both survivors lag. A node that follows tails also lags while those of
 * its {@code UP} peers may omit writes.
 */
final class LagDetector {
    private static final long FAILURE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Longer, since under load a third copy waits for the throttle, behind backfill. */
    private static final long QUEUE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** How long a client's upload replaces the fetch of a listed blob. {@link #FAILURE_TIMEOUT_NANOS} follows. */
    private static final long UPLOAD_TIMEOUT_NANOS = QUEUE_TIMEOUT_NANOS - FAILURE_TIMEOUT_NANOS;

    /** Consecutive failed pulls from one peer. */
    private record Outage(long firstFailureNanos, long lastFailureNanos) {}

    private final NodeContext context;
    private final AssignedPartitions assignedPartitions;
    private final Predicate<Digest> isReceiving;
    private final Map<Integer, Outage> outagesByPeer = new HashMap<>();
    private final Set<Source> sourcesWithExpectedBlob = new LinkedHashSet<>();

    /** When a peer first listed each blob that a client is sending. */
    private final Map<Digest, Long> listedNanosByUpload = new HashMap<>();

    LagDetector(NodeContext context, AssignedPartitions assignedPartitions, Predicate<Digest> isReceiving) {
        this.assignedPartitions = assignedPartitions;
        this.context = context;
        this.isReceiving = isReceiving;
    }

    /** A blob's timeout runs from the request for the first pull since the log's end, and so includes the wait for earlier pages. */
    void recordPull(Source source) {
        if (source.backlogStartNanos.isEmpty()) {
            source.backlogStartNanos =
                    OptionalLong.of(source.requestNanos.orElse(context.loop().readNanos()));
        }
        source.requestNanos = OptionalLong.empty();
    }

    void recordFailedPull(int peerId, List<Source> sources) {
        long nowNanos = context.loop().readNanos();
        Outage outage = outagesByPeer.get(peerId);
        // The time during which a peer is known to be unavailable does not count as this node's lag.
        long firstFailureNanos =
                outage != null && PeerHealth.isUp(context, peerId) ? outage.firstFailureNanos() : nowNanos;
        if (!PeerHealth.isUp(context, peerId)) {
            sources.forEach(source -> source.backlogStartNanos = OptionalLong.empty());
        }
        outagesByPeer.put(peerId, new Outage(firstFailureNanos, nowNanos));
    }

    void clearFailedPulls(int peerId) {
        outagesByPeer.remove(peerId);
    }

    /** Records that {@code source} lists {@code entries}, which are yet to be fetched. */
    void recordQueuedBlobs(Source source, List<LogPage.Entry> entries, boolean isLastPage) {
        long nowNanos = context.loop().readNanos();
        if (source.isBackfill()) {
            source.lag.expectLogEnd(nowNanos + QUEUE_TIMEOUT_NANOS);
            sourcesWithExpectedBlob.add(source);
            return;
        }
        long deadlineNanos = source.backlogStartNanos.orElse(nowNanos) + QUEUE_TIMEOUT_NANOS;
        if (expectBlobs(source, entries, deadlineNanos) && !isLastPage) {
            source.lag.expectLogEnd(deadlineNanos);
        }
    }

    /**
     * Records that the last page of {@code source} is complete. Returns false if the page is too old to end a lag: the log may have
     * gained overdue blobs since, and must be pulled again.
     */
    boolean tryRecordLogEnd(Source source) {
        boolean isRecent = context.loop().readNanos() - source.pageArrivalNanos < QUEUE_TIMEOUT_NANOS;
        source.backlogStartNanos = isRecent ? OptionalLong.empty() : OptionalLong.of(source.pageArrivalNanos);
        if (isRecent) {
            source.lag.recordLogEnd();
        }
        return isRecent;
    }

    /** Records that {@code entries} of {@code source} are still missing after a fetch. */
    void recordUnfetchedBlobs(Source source, List<LogPage.Entry> entries) {
        if (expectBlobs(source, entries, context.loop().readNanos() + FAILURE_TIMEOUT_NANOS)) {
            source.lag.recordFailedFetch();
        }
    }

    /** Returns false if clients are still sending all of {@code entries}, and none is late. */
    private boolean expectBlobs(Source source, List<LogPage.Entry> entries, long deadlineNanos) {
        List<LogPage.Entry> expectedEntries = entries.stream()
                .filter(entry -> !isUploadAwaited(entry.digest()))
                .toList();
        if (expectedEntries.isEmpty()) {
            return false;
        }
        source.lag.expectBlobs(context.store(), expectedEntries, deadlineNanos);
        sourcesWithExpectedBlob.add(source);
        return true;
    }

    private boolean isUploadAwaited(Digest digest) {
        long nowNanos = context.loop().readNanos();
        return isReceiving.test(digest)
                && nowNanos - listedNanosByUpload.computeIfAbsent(digest, _ -> nowNanos) < UPLOAD_TIMEOUT_NANOS;
    }

    /** Runs for every heartbeat, and so examines the sources of all {@code partitions} only while an {@code UP} peer is unreachable. */
    List<Integer> listLaggingPartitions(Collection<PartitionSync> partitions) {
        listedNanosByUpload.keySet().removeIf(isReceiving.negate());
        sourcesWithExpectedBlob.removeIf(source -> source.isCancelled() || !source.lag.hasExpectedBlob());
        Stream<PartitionSync> candidates =
                outagesByPeer.keySet().stream().anyMatch(id -> isUnreachable(id) && PeerHealth.isUp(context, id))
                        ? partitions.stream()
                        : Stream.concat(
                                        sourcesWithExpectedBlob.stream().map(source -> source.owner),
                                        partitions.stream().filter(this::lacksCompleteTail))
                                .distinct();
        return candidates
                .filter(this::isLagging)
                .map(sync -> sync.partition)
                .sorted()
                .toList();
    }

    /** Whether the node lacks blobs that an answering peer lists, or cannot pull from an {@code UP} peer that no other source replaces. */
    private boolean isLagging(PartitionSync sync) {
        long nowNanos = context.loop().readNanos();
        boolean hasUnreachablePeer = false;
        for (Source source : sync.listSources()) {
            // While the node is catching up, CopyRule excludes it from the sets that it has missed, and its tails cover
            // the others.
            boolean isOverdue = source.lag.isLagging(context.store(), nowNanos)
                    || (!source.isBackfill() && source.lag.isBacklogOverdue(nowNanos));
            if (isOverdue && !outagesByPeer.containsKey(source.nodeId)) {
                return true;
            }
            hasUnreachablePeer |= isUnreachable(source.nodeId) && PeerHealth.isUp(context, source.nodeId);
        }
        if (!hasUnreachablePeer) {
            return lacksCompleteTail(sync);
        }
        List<Source> usableSources = listUsableSources(sync);
        return usableSources.isEmpty() || !canDetectMissedWrites(sync, usableSources, _ -> true);
    }

    /** Whether the node follows tails, and counts as a copy of a set whose writes none of those lists. No {@code UP} source may be unreachable. */
    private boolean lacksCompleteTail(PartitionSync sync) {
        if (!sync.followsTails()) {
            return false;
        }
        boolean hasJoinedRecently = sync.hasJoinedSince(context.loop().readNanos() - QUEUE_TIMEOUT_NANOS);
        TailVerdict verdict = sync.tailVerdict;
        if (verdict == null || verdict.hasJoinedRecently() != hasJoinedRecently) {
            verdict = new TailVerdict(
                    !canDetectMissedWrites(sync, listUsableSources(sync), set -> needsCompleteTail(sync, set)),
                    hasJoinedRecently);
            sync.tailVerdict = verdict;
        }
        return verdict.isIncomplete();
    }

    private boolean canDetectMissedWrites(
            PartitionSync sync, List<Source> usableSources, Predicate<ReplicaSet> setFilter) {
        return sync.canDetectMissedWrites(
                context.view().getMap(), assignedPartitions.getSetStarts(), usableSources, setFilter);
    }

    private boolean needsCompleteTail(PartitionSync sync, ReplicaSet set) {
        ClusterMap map = context.view().getMap();
        Assignment assignment = map.getAssignment(sync.partition);
        NodeInfo self = context.view().getSelf();
        // No missed write is overdue yet, and the tails' first pages may still be in flight.
        if (sync.hasJoinedSince(set, context.loop().readNanos() - QUEUE_TIMEOUT_NANOS)) {
            return false;
        }
        // The node has acknowledged every write of the set.
        if (CopyRule.countAcknowledgers(set) == ReplicaSet.WRITE_QUORUM && !self.hasRestartedSince(set)) {
            return false;
        }
        // Status finds in the map that the node is not up to date, as a returning node is not until it has synced.
        if (!sync.isDeferred()
                && !set.isCurrent()
                && set.listNodeIds().stream()
                        .noneMatch(id ->
                                id != self.id() && CopyRule.hasCompleteTail(map, assignment, set, id, self.id()))) {
            return false;
        }
        // Without such a peer the set has no cover, and so counts no copy.
        return assignment.listAssignedNodeIds().stream()
                .anyMatch(id -> id != self.id()
                        && PeerHealth.isUp(context, id)
                        && CopyRule.listsMissedWrites(map, assignment, set, id));
    }

    private List<Source> listUsableSources(PartitionSync sync) {
        return sync.listSources().stream()
                .filter(source -> !isUnreachable(source.nodeId) && PeerHealth.isUp(context, source.nodeId))
                .toList();
    }

    private boolean isUnreachable(int peerId) {
        Outage outage = outagesByPeer.get(peerId);
        return outage != null && outage.lastFailureNanos() - outage.firstFailureNanos() >= FAILURE_TIMEOUT_NANOS;
    }
}
