package io.epochstore.node.sync;

import io.epochstore.core.LogPosition;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CopyRule;
import io.epochstore.core.map.CoverRule;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.map.ReportRule;
import io.epochstore.core.message.LedgerRequest.SyncReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * P7 for one partition of which this node is a current or leaving member: how far it has pulled each source, and when
 * that is the evidence for a report.
 *
 * <p>A round collects evidence for one epoch. It starts again when the assignment or one of its nodes changes, so the
 * present map always agrees with the round's on everything that the cover rule reads.
 */
final class PartitionSync {
    /** This node's progress through one peer's log of the partition. */
    static final class Source {
        final PartitionSync owner;
        final int nodeId;
        final long incarnation;
        private final long storeIncarnation;

        /** Whether it follows only the entries since this node joined, and so is no evidence for a report. */
        final boolean isTail;

        final SourceLag lag = new SourceLag();

        /** Whether the log may have entries that were not pulled. */
        boolean needsPull = true;

        /** Whether a pull, or the fetch of its page, is in progress. */
        boolean isBusy;

        boolean hasReceivedPage;

        /** Whether the last completed page was the end of the log, so that only new writes remain. */
        boolean hasReachedEnd;

        /** Whether an announcement or a poll awaits its pull, and since when. */
        OptionalLong requestNanos = OptionalLong.empty();

        /** Since when the log may have had entries that this node has yet to fetch. Empty from a page at its end to the next pull. */
        OptionalLong backlogStartNanos = OptionalLong.empty();

        /** When the latest page arrived. */
        long pageArrivalNanos;

        /** The cursor of a tail. It is not stored, since it has passed blobs that the node does not hold. */
        LogPosition tailCursor = LogPosition.START;

        /** The first epoch whose writes the peer has stated that the tail lists. */
        long tailEpoch = TailStarts.Start.UNKNOWN_EPOCH;

        /** The position of a pull that runs ahead of the cursor, past a gap. */
        @Nullable
        LogPosition scanPosition;

        /** Whether the scan has passed a blob that could not be fetched. The cursor stays before it. */
        boolean hasGap;

        int gapRetryCount;

        private boolean isCancelled;

        Source(PartitionSync owner, NodeInfo node, boolean isTail) {
            this.owner = owner;
            this.nodeId = node.id();
            this.incarnation = node.incarnation();
            this.storeIncarnation = node.storeIncarnation();
            this.isTail = isTail;
            // An announcement or a poll starts it, so that a new map does not open a connection to every peer.
            needsPull = !runsBesideBackfill();
        }

        /** Continues the tail of {@code predecessor}, since a peer that has restarted no longer knows its first epoch. */
        private void continueTail(@Nullable Source predecessor) {
            if (predecessor != null
                    && predecessor.storeIncarnation == storeIncarnation
                    && predecessor.tailEpoch != TailStarts.Start.UNKNOWN_EPOCH) {
                tailCursor = predecessor.tailCursor;
                tailEpoch = predecessor.tailEpoch;
            }
        }

        /** Whether it is the tail of a member that is catching up. That needs no backfill slot. */
        boolean runsBesideBackfill() {
            return isTail && !owner.isDeferred();
        }

        /** Whether its entries are old blobs, as opposed to third copies of new writes. */
        boolean isBackfill() {
            return !isTail && owner.isCatchingUp();
        }

        TransferKind getTransferKind() {
            if (isTail) {
                return TransferKind.TAIL;
            }
            return isBackfill() ? TransferKind.BACKFILL : TransferKind.THIRD_COPY;
        }

        boolean isCancelled() {
            return isCancelled;
        }
    }

    private record SourceKey(int nodeId, boolean isTail) {}

    /** Whether the tails omit writes while all {@code UP} peers are reachable, and whether the node had joined only recently. */
    record TailVerdict(boolean isIncomplete, boolean hasJoinedRecently) {}

    final int partition;

    /** Cached by the {@link LagDetector}, until the assignment, one of its nodes or the start of a tail changes. */
    @Nullable
    TailVerdict tailVerdict;

    private final int selfId;
    private final Map<SourceKey, Source> sources =
            new TreeMap<>(Comparator.comparingInt(SourceKey::nodeId).thenComparing(SourceKey::isTail));
    private final Set<Integer> pulledSourceIds = new HashSet<>();

    private Assignment assignment;
    private List<NodeInfo> sourceNodes = List.of();
    private List<NodeInfo> mapNodes = List.of();
    private int liveCopies;
    private int rank;
    private boolean holdsEndedSets;

    /** When the node began to follow tails, and the start epoch of the current set at that time. */
    private long tailsStartNanos;

    private long tailsStartEpoch;

    /** The epoch for which evidence is being collected, or 0. */
    private long roundEpoch;

    /** The epoch of the report that the map does not reflect yet, or 0. */
    private long reportEpoch;

    /** Whether the round has made this node a full holder, and that counts without a cover. */
    private boolean hasUncoveredReport;

    PartitionSync(int partition, int selfId, Assignment assignment) {
        this.partition = partition;
        this.selfId = selfId;
        this.assignment = assignment;
    }

    /** Follows {@code map}, and returns whether the assignment or its nodes changed. */
    @SuppressWarnings("ReferenceEquality") // A delta keeps the instances that it does not change.
    boolean update(ClusterMap map, long nowNanos) {
        Assignment newAssignment = map.getAssignment(partition);
        if (newAssignment == assignment && map.nodes() == mapNodes) {
            return false;
        }
        mapNodes = map.nodes();
        List<NodeInfo> newSourceNodes = listSourceNodes(map, newAssignment);
        if (newAssignment.equals(assignment) && newSourceNodes.equals(sourceNodes)) {
            return false;
        }
        Map<SourceKey, Source> oldSources = Map.copyOf(sources);
        if (sourceNodes.isEmpty() || !followsTails()) {
            tailsStartNanos = nowNanos;
            tailsStartEpoch = newAssignment.current().startEpoch();
        }
        if (newAssignment.isDeferred(selfId) != isDeferred()) {
            cancelSources();
        }
        assignment = newAssignment;
        sourceNodes = newSourceNodes;
        liveCopies = map.countLiveCopies(assignment);
        rank = SyncRank.computeRank(map, assignment);
        holdsEndedSets = CopyRule.holdsEndedSets(map, assignment, selfId);
        if (reportEpoch != 0 && !ReportRule.isReportRelevant(map, assignment, selfId, reportEpoch)) {
            reportEpoch = 0;
        }
        tailVerdict = null;
        pulledSourceIds.clear();
        hasUncoveredReport = false;
        boolean needsRound =
                !isDeferred() && reportEpoch == 0 && ReportRule.isReportRelevant(map, assignment, selfId, map.epoch());
        roundEpoch = needsRound ? map.epoch() : 0;
        updateSources(map, oldSources);
        return true;
    }

    /**
     * Returns the assigned nodes in any health, since a {@code FAILED} one may answer. If those that are {@code UP} give no
     * cover, the former holders follow: they may have the only reachable copies.
     */
    private static List<NodeInfo> listSourceNodes(ClusterMap map, Assignment assignment) {
        List<NodeInfo> nodes = new ArrayList<>();
        assignment.listAssignedNodeIds().forEach(nodeId -> nodes.add(map.getNode(nodeId)));
        if (!assignment.formerHolderIds().isEmpty()
                && !CoverRule.coversPreviousSets(
                        map,
                        assignment,
                        nodeId -> assignment.isAssignedTo(nodeId)
                                && map.getNode(nodeId).health() == NodeHealth.UP)) {
            assignment.formerHolderIds().forEach(nodeId -> nodes.add(map.getNode(nodeId)));
        }
        return nodes;
    }

    /**
     * A member that is catching up counts as a copy of the current set's writes. It follows the other members' tails too,
     * since its backfill reaches the writes that it misses only at its end.
     */
    private void updateSources(ClusterMap map, Map<SourceKey, Source> oldSources) {
        ReplicaSet current = assignment.current();
        boolean followsMembers = isCatchingUp()
                && current.contains(selfId)
                && !map.getNode(selfId).hasRestartedSince(current);
        Map<SourceKey, NodeInfo> peers = new HashMap<>();
        for (NodeInfo node : sourceNodes) {
            if (node.id() == selfId) {
                continue;
            }
            if (!isDeferred()) {
                peers.put(new SourceKey(node.id(), false), node);
            }
            if ((isDeferred() || (followsMembers && current.contains(node.id())))
                    && TailStarts.isTailSource(assignment, node.id())) {
                peers.put(new SourceKey(node.id(), true), node);
            }
        }
        sources.entrySet().removeIf(entry -> {
            NodeInfo peer = peers.get(entry.getKey());
            Source source = entry.getValue();
            source.isCancelled = peer == null || peer.incarnation() != source.incarnation;
            return source.isCancelled;
        });
        peers.forEach((key, peer) -> {
            Source source = sources.get(key);
            if (source == null) {
                source = new Source(this, peer, key.isTail());
                source.continueTail(oldSources.get(key));
                sources.put(key, source);
            }
            source.needsPull |= roundEpoch != 0 && !source.isTail;
        });
    }

    private void cancelSources() {
        sources.values().forEach(source -> source.isCancelled = true);
        sources.clear();
    }

    void cancel() {
        cancelSources();
        roundEpoch = 0;
        reportEpoch = 0;
        hasUncoveredReport = false;
    }

    /**
     * Records that this node holds everything that {@code sourceId}, which may be this node, had indexed behind the fence
     * of {@code fenceEpoch}. Returns whether that completes the round.
     */
    boolean recordEvidence(ClusterMap map, int sourceId, long sourceIncarnation, long fenceEpoch) {
        if (roundEpoch == 0
                || fenceEpoch < roundEpoch
                || sourceIncarnation != map.getNode(sourceId).incarnation()) {
            return false;
        }
        pulledSourceIds.add(sourceId);
        if (!CoverRule.coversPreviousSets(map, assignment, pulledSourceIds::contains)) {
            hasUncoveredReport |= completesFullCopy(map, sourceId)
                    && ReportRule.isUncoveredReportRelevant(map, assignment, selfId, roundEpoch);
            return false;
        }
        reportEpoch = roundEpoch;
        roundEpoch = 0;
        return true;
    }

    /**
     * Whether pulling {@code sourceId} alone makes this node a full holder. After all running members have restarted, none is
     * a full holder. Two with a retained epoch then have one's data between them, since only one of their disks can be old.
     */
    private boolean completesFullCopy(ClusterMap map, int sourceId) {
        return CopyRule.holdsSettledBlobs(map, assignment, sourceId)
                || (sourceId != selfId
                        && CopyRule.includesSettledSets(assignment, assignment.getRetainedEpoch(selfId))
                        && CopyRule.includesSettledSets(assignment, assignment.getRetainedEpoch(sourceId)));
    }

    /** Whether {@code usableSources} list the writes that this node may have missed, in each set that {@code setFilter} accepts and of which it counts as a copy. */
    boolean canDetectMissedWrites(
            ClusterMap map, SetStarts setStarts, List<Source> usableSources, Predicate<ReplicaSet> setFilter) {
        return assignment.listSets().stream()
                .filter(set -> CopyRule.dependsOnLag(map, assignment, set, selfId) && setFilter.test(set))
                .allMatch(set ->
                        usableSources.stream().anyMatch(source -> listsMissedWrites(map, setStarts, set, source)));
    }

    /** A backfill does not, since it reaches those writes only at its end. Nor does a tail that began later than {@code set}. */
    private boolean listsMissedWrites(ClusterMap map, SetStarts setStarts, ReplicaSet set, Source source) {
        if (source.isTail && source.tailEpoch > setStarts.getFirstEpoch(partition, set)) {
            return false;
        }
        return source.runsBesideBackfill()
                ? set.contains(source.nodeId) && CopyRule.hasCompleteTail(map, assignment, set, source.nodeId, selfId)
                : !source.isBackfill() && CopyRule.listsMissedWrites(map, assignment, set, source.nodeId);
    }

    Collection<Source> listSources() {
        return sources.values();
    }

    boolean isDeferred() {
        return assignment.isDeferred(selfId);
    }

    /** Whether the node finds the writes that it has missed only in its peers' tails. */
    boolean followsTails() {
        return isDeferred() || !holdsEndedSets;
    }

    /** Whether the node began to follow tails after {@code sinceNanos}, and {@code set} has had no earlier writes. */
    boolean hasJoinedSince(ReplicaSet set, long sinceNanos) {
        return set.startEpoch() >= tailsStartEpoch && hasJoinedSince(sinceNanos);
    }

    boolean hasJoinedSince(long sinceNanos) {
        return tailsStartNanos - sinceNanos > 0;
    }

    boolean isInRound() {
        return roundEpoch != 0;
    }

    /** Whether the node is copying what it missed, as opposed to third copies of new writes. */
    boolean isCatchingUp() {
        return !isDeferred() && !holdsEndedSets;
    }

    /** Whether the cursor into the log of {@code nodeId} is still of use. */
    boolean needsCursor(int nodeId) {
        return assignment.isAssignedTo(nodeId)
                || sources.containsKey(new SourceKey(nodeId, isDeferred()))
                || TailStarts.isActiveCursor(assignment, nodeId);
    }

    int getRank() {
        return rank;
    }

    int getLiveCopies() {
        return liveCopies;
    }

    /** Returns the report that the map does not reflect yet, or null. */
    @Nullable
    SyncReport findReport() {
        if (reportEpoch != 0) {
            return new SyncReport(partition, reportEpoch);
        }
        return hasUncoveredReport ? new SyncReport(partition, roundEpoch, false) : null;
    }
}
