package io.epochstore.node.sync;

import io.epochstore.core.Limits;
import io.epochstore.core.LogPosition;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.LedgerRequest.SyncReport;
import io.epochstore.core.message.LogPage;
import io.epochstore.core.message.Response.LogPages;
import io.epochstore.core.message.SyncRequest.AnnounceLogs;
import io.epochstore.core.message.SyncRequest.Cursor;
import io.epochstore.core.message.SyncRequest.PullLogs;
import io.epochstore.core.runtime.Lane;
import io.epochstore.node.membership.LocalView;
import io.epochstore.node.membership.NodeContext;
import io.epochstore.node.sync.PartitionSync.Source;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The puller's side of P7. Pulls the peers' digest logs, in one request per peer for all partitions, fetches what this
 * node lacks, and moves the cursors. The same loop completes third copies, catches up, backfills and repairs.
 */
final class LogPuller {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MIN_PULL_SPREAD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long PULL_SPREAD_NANOS_PER_PEER = TimeUnit.MILLISECONDS.toNanos(10);

    /** How long a tail beside a backfill waits for an announcement. Most small partitions have synced by then. */
    private static final long FIRST_TAIL_PULL_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final int MAX_PEER_BACKOFF_SHIFT = 4;
    private static final int MAX_GAP_BACKOFF_SHIFT = 7;
    private static final int MAX_NODE_COUNT_FOR_EMPTY_PULLS = 64;
    static final int MAX_CURSORS_PER_PULL = 256;

    /** A page that lacks more blobs than this needs one of the {@link BackfillSlots}. */
    private static final int MAX_LACKING_WITHOUT_SLOT = 64;

    /** A pull waits for its source's next commit, so a slow source needs several at once to list writes as fast as it takes them. */
    private static final int MAX_ACTIVE_PULLS_PER_PEER = 4;

    /** The pulls from one node. A further one is in flight only while a whole batch of cursors waits. */
    private static final class Peer {
        final Set<Source> queue = new LinkedHashSet<>();

        /** The pulls that are scheduled or in flight. */
        int activeCount;

        /** Follows the number of cursors that the source's limit of entries leaves room for. */
        int batchSize = MAX_CURSORS_PER_PULL;

        int failureCount;
    }

    private final NodeContext context;
    private final AssignedPartitions assignedPartitions;
    private final BlobFetcher fetcher;
    private final LagDetector lagDetector;
    private final Runnable reportListener;
    private final Map<Integer, PartitionSync> partitions = new TreeMap<>();
    private final Map<Integer, Peer> peers = new HashMap<>();
    private final BackfillSlots backfillSlots = new BackfillSlots();

    /** For the partitions that only have a backlog of third copies, which must not wait for a backfill. */
    private final BackfillSlots backlogSlots = new BackfillSlots();

    private boolean isSlotAssignmentScheduled;
    private long incarnation;
    private boolean isFollowingMap;

    LogPuller(
            NodeContext context,
            AssignedPartitions assignedPartitions,
            BlobFetcher fetcher,
            LagDetector lagDetector,
            Runnable reportListener) {
        this.context = context;
        this.assignedPartitions = assignedPartitions;
        this.fetcher = fetcher;
        this.lagDetector = lagDetector;
        this.reportListener = reportListener;
        context.view().addListener(this::followMap);
    }

    Collection<PartitionSync> listPartitions() {
        return partitions.values();
    }

    /** Omits partitions with a damaged copy: the cursors have passed that blob, but the node does not hold it. */
    List<SyncReport> listReports() {
        Set<Integer> damagedPartitions = new HashSet<>(context.store().listDamagedPartitions());
        return partitions.values().stream()
                .filter(sync -> !damagedPartitions.contains(sync.partition))
                .map(PartitionSync::findReport)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Summarizes the live copies of the partitions that this node is catching up on. */
    IntSummaryStatistics summarizeBackfill() {
        return partitions.values().stream()
                .filter(sync -> sync.isInRound() && sync.isCatchingUp())
                .mapToInt(PartitionSync::getLiveCopies)
                .summaryStatistics();
    }

    void handleAnnouncement(AnnounceLogs announcement) {
        for (int partition : announcement.partitions()) {
            PartitionSync sync = partitions.get(partition);
            for (Source source : sync == null ? List.<Source>of() : sync.listSources()) {
                if (source.nodeId == announcement.sourceId()) {
                    requestPull(source);
                }
            }
        }
    }

    void requestPull(Source source) {
        source.needsPull = true;
        if (source.requestNanos.isEmpty()) {
            source.requestNanos = OptionalLong.of(context.loop().readNanos());
        }
        enqueue(source);
    }

    /** Voids the pulls in flight and the evidence of {@code partition}, which may have passed a copy that is now gone. */
    void restartPartition(int partition) {
        PartitionSync sync = partitions.get(partition);
        if (sync != null) {
            removePartition(sync);
            followMap(context.view().getMap());
        }
    }

    private void removePartition(PartitionSync sync) {
        sync.cancel();
        getSlots(sync).removeCandidate(sync);
        partitions.remove(sync.partition);
    }

    private void followMap(ClusterMap map) {
        LocalView view = context.view();
        long newIncarnation = view.isRegistered() ? view.getSelf().incarnation() : 0;
        for (PartitionSync sync : List.copyOf(partitions.values())) {
            if (newIncarnation != incarnation || !needsSync(sync.partition)) {
                removePartition(sync);
            }
        }
        incarnation = newIncarnation;
        List<PartitionSync> changed = new ArrayList<>();
        assignedPartitions.forEach(partition -> {
            if (needsSync(partition)) {
                boolean isNew = !partitions.containsKey(partition);
                PartitionSync sync = partitions.computeIfAbsent(
                        partition,
                        key -> new PartitionSync(partition, view.getSelf().id(), map.getAssignment(partition)));
                BackfillSlots oldSlots = getSlots(sync);
                if (sync.update(map, context.loop().readNanos())) {
                    context.store().retainCursors(partition, sync::needsCursor);
                    if (!oldSlots.equals(getSlots(sync))) {
                        oldSlots.removeCandidate(sync);
                    }
                    getSlots(sync).refreshPriority(sync);
                    changed.add(sync);
                }
                if (isNew
                        && sync.isCatchingUp()
                        && context.store().getLogEnd(partition).equals(LogPosition.START)) {
                    backfillSlots.addCandidate(sync);
                }
            }
        });
        isFollowingMap = true;
        changed.forEach(this::releaseIdleSlot);
        assignSlots();
        changed.stream()
                .filter(sync -> !canWaitForPoll(map, sync))
                .forEach(sync -> sync.listSources().forEach(this::enqueue));
        isFollowingMap = false;
        if (!changed.isEmpty()) {
            context.loop().schedule(FIRST_TAIL_PULL_NANOS, () -> pullUnreadTails(changed));
            // This node is a source for itself, behind the same fence as any other.
            NodeInfo self = view.getSelf();
            context.store()
                    .awaitWrites(() ->
                            changed.forEach(sync -> recordEvidence(sync, self.id(), self.incarnation(), map.epoch())));
        }
    }

    /** Only a tail's first page states its first epoch, without which the node lags. A poll may take minutes. */
    private void pullUnreadTails(List<PartitionSync> syncs) {
        isFollowingMap = true;
        syncs.stream()
                .flatMap(sync -> sync.listSources().stream())
                .filter(source -> source.isTail && !source.hasReceivedPage && !source.isBusy)
                .forEach(this::requestPull);
        isFollowingMap = false;
    }

    /**
     * Whether the partition is empty and needs no report, as after the first placement. In a large cluster, pulling all of those
     * at once would open hundreds of connections on every node. An announcement or {@link LogPoller} starts the pull instead.
     */
    private boolean canWaitForPoll(ClusterMap map, PartitionSync sync) {
        return map.nodes().size() > MAX_NODE_COUNT_FOR_EMPTY_PULLS
                && !sync.isInRound()
                && !sync.isDeferred()
                && !sync.isCatchingUp()
                && context.store().getLogEnd(sync.partition).equals(LogPosition.START);
    }

    /** A member that has left counts as a copy until its set settles, so it first fetches any write that it missed. */
    private boolean needsSync(int partition) {
        LocalView view = context.view();
        if (view.isCurrentMember(partition)) {
            return true;
        }
        if (!view.hasPlacement()) {
            return false;
        }
        NodeInfo self = view.getSelf();
        Assignment assignment = view.getMap().getAssignment(partition);
        return self.isLive()
                && !self.isFull()
                && assignment.isFullHolder(self.id())
                && assignment.previous().stream()
                        .anyMatch(set ->
                                set.contains(self.id()) && assignment.getSyncedEpoch(self.id()) < set.endEpoch());
    }

    private BackfillSlots getSlots(PartitionSync sync) {
        return sync.isCatchingUp() ? backfillSlots : backlogSlots;
    }

    private void assignSlots() {
        assignSlots(backfillSlots);
        assignSlots(backlogSlots);
    }

    private void assignSlots(BackfillSlots slots) {
        slots.assignSlots().forEach(sync -> sync.listSources().forEach(this::enqueue));
    }

    /** One answer can end hundreds of small partitions, and an assignment visits every holder. */
    private void scheduleSlotAssignment() {
        if (!isSlotAssignmentScheduled) {
            isSlotAssignmentScheduled = true;
            context.loop().execute(() -> {
                isSlotAssignmentScheduled = false;
                assignSlots();
            });
        }
    }

    private boolean isPullable(Source source) {
        return source.needsPull
                && !source.isBusy
                && !source.isCancelled()
                && (source.runsBesideBackfill() || !getSlots(source.owner).isWaiting(source.owner));
    }

    private void enqueue(Source source) {
        if (isPullable(source)) {
            Peer peer = peers.computeIfAbsent(source.nodeId, nodeId -> new Peer());
            peer.queue.add(source);
            if (peer.activeCount == 0) {
                peer.activeCount++;
                context.loop().schedule(choosePullDelayNanos(), () -> sendPull(source.nodeId, peer));
            }
        }
    }

    /**
     * Spreads the pulls that follow a new map, since all nodes adopt it at once and that already delays their requests. The
     * spread grows with the number of peers, each of which may need a new connection.
     */
    private long choosePullDelayNanos() {
        long maxDelayNanos = Math.max(MIN_PULL_SPREAD_NANOS, PULL_SPREAD_NANOS_PER_PEER * peers.size());
        return isFollowingMap ? context.loop().getRandom().nextLong(maxDelayNanos) : 0;
    }

    /**
     * Backs off further the more peers have pulls outstanding. A retry after a timeout opens a connection, and hundreds of
     * those a second would keep an overloaded cluster from recovering.
     */
    private long chooseRetryDelayNanos(int failureCount) {
        int shift = Math.min(failureCount, MAX_PEER_BACKOFF_SHIFT);
        long spreadNanos = (PULL_SPREAD_NANOS_PER_PEER * peers.size()) << shift;
        return Math.max(MIN_RETRY_NANOS << shift, context.loop().getRandom().nextLong(spreadNanos + 1));
    }

    private void sendPull(int peerId, Peer peer) {
        List<Source> batch = new ArrayList<>();
        for (Iterator<Source> queued = peer.queue.iterator(); queued.hasNext() && batch.size() < peer.batchSize; ) {
            Source source = queued.next();
            queued.remove();
            if (isPullable(source)) {
                source.needsPull = false;
                source.isBusy = true;
                lagDetector.recordPull(source);
                batch.add(source);
            }
        }
        if (batch.isEmpty()) {
            if (--peer.activeCount == 0) {
                peers.remove(peerId);
                lagDetector.clearFailedPulls(peerId);
            }
            return;
        }
        ClusterMap map = context.view().getMap();
        var request = new PullLogs(
                map.epoch(),
                context.view().getSelf().id(),
                batch.stream().map(this::createCursor).toList());
        context.transport().sendRequest(map.getNode(peerId).endpoint(), Lane.BULK, request, TIMEOUT_NANOS, response -> {
            if (response instanceof LogPages answer && answer.pages().size() == batch.size()) {
                peer.failureCount = 0;
                lagDetector.clearFailedPulls(peerId);
                for (int index = 0; index < batch.size(); index++) {
                    handlePage(batch.get(index), answer, answer.pages().get(index));
                }
                peer.batchSize = computeBatchSize(peer.batchSize, answer.pages());
                continuePulls(peerId, peer);
            } else {
                lagDetector.recordFailedPull(peerId, batch);
                long delayNanos = chooseRetryDelayNanos(peer.failureCount++);
                batch.forEach(source -> finishPull(source, true));
                if (peer.activeCount > 1) {
                    peer.activeCount--;
                } else {
                    context.loop().schedule(delayNanos, () -> sendPull(peerId, peer));
                }
            }
        });
    }

    /** A page that is empty but not the log's end shows that the answer had no room for it. */
    private static int computeBatchSize(int batchSize, List<LogPage> pages) {
        int servedCount = (int) pages.stream()
                .filter(page -> page.isAtEnd() || !page.entries().isEmpty())
                .count();
        return Math.clamp(servedCount < pages.size() ? servedCount : 2 * batchSize, 2, MAX_CURSORS_PER_PULL);
    }

    private void continuePulls(int peerId, Peer peer) {
        if (peer.activeCount > 1 && peer.queue.size() < peer.batchSize) {
            peer.activeCount--;
            return;
        }
        sendPull(peerId, peer);
        while (peer.activeCount < MAX_ACTIVE_PULLS_PER_PEER && peer.queue.size() >= peer.batchSize) {
            peer.activeCount++;
            sendPull(peerId, peer);
        }
    }

    private Cursor createCursor(Source source) {
        PartitionSync sync = source.owner;
        LogPosition start =
                source.isTail ? source.tailCursor : context.store().getCursor(sync.partition, source.nodeId);
        return source.scanPosition == null
                ? new Cursor(sync.partition, start, source.isTail, !source.isTail)
                : new Cursor(sync.partition, source.scanPosition, source.isTail);
    }

    private void handlePage(Source source, LogPages answer, LogPage page) {
        if (source.isCancelled()) {
            return;
        }
        PartitionSync sync = source.owner;
        source.hasReceivedPage = true;
        source.pageArrivalNanos = context.loop().readNanos();
        Long tailEpoch = source.isTail ? answer.tailEpochs().get(sync.partition) : null;
        if (tailEpoch != null && tailEpoch != source.tailEpoch) {
            source.tailEpoch = tailEpoch;
            sync.tailVerdict = null;
        }
        List<LogPage.Entry> lacking = fetcher.listLacking(page.entries());
        if (lacking.isEmpty()) {
            completePage(source, answer, page, true);
            return;
        }
        lagDetector.recordQueuedBlobs(source, lacking, page.isAtEnd());
        if (!source.runsBesideBackfill() && isBulk(sync, lacking)) {
            source.hasReachedEnd = false;
            BackfillSlots slots = getSlots(sync);
            slots.addBulkCandidate(sync, computeSlotShare(page, lacking));
            assignSlots(slots);
            if (slots.isWaiting(sync)) {
                finishPull(source, true);
                return;
            }
        }
        BlobSource firstSource = BlobSource.findNode(context.view().getMap(), source.nodeId);
        fetcher.fetchBlobs(sync.partition, lacking, firstSource, source.getTransferKind(), () -> {
            if (!source.isCancelled()) {
                List<LogPage.Entry> unfetched = fetcher.listLacking(lacking);
                lagDetector.recordUnfetchedBlobs(source, unfetched);
                completePage(source, answer, page, unfetched.isEmpty());
            }
        });
    }

    private static double computeSlotShare(LogPage page, List<LogPage.Entry> lacking) {
        double blobShare = (double) lacking.size() / LogServer.MAX_PAGE_ENTRIES;
        double byteShare =
                (double) lacking.stream().mapToLong(LogPage.Entry::size).sum() / Limits.CHUNK_BYTES;
        return page.isAtEnd() ? Math.min(1, Math.max(blobShare, byteShare)) : 1;
    }

    /** A few large blobs count only in a partition that is being backfilled, since third copies must not wait for a slot. */
    private boolean isBulk(PartitionSync sync, List<LogPage.Entry> lacking) {
        return lacking.size() > MAX_LACKING_WITHOUT_SLOT
                || (getSlots(sync).isCandidate(sync)
                        && lacking.stream().mapToLong(LogPage.Entry::size).sum() > Limits.MAX_INLINE_BYTES);
    }

    private void completePage(Source source, LogPages answer, LogPage page, boolean holdsEveryBlob) {
        PartitionSync sync = source.owner;
        source.hasGap |= !holdsEveryBlob;
        if (source.hasGap) {
            source.scanPosition = page.lastPosition();
        } else if (source.isTail) {
            source.tailCursor = page.lastPosition();
        } else {
            context.store().setCursor(sync.partition, source.nodeId, page.lastPosition());
        }
        source.hasReachedEnd = page.isAtEnd();
        boolean isUpToDate = page.isAtEnd() && lagDetector.tryRecordLogEnd(source);
        if (page.isAtEnd() && source.hasGap) {
            scheduleGapRetry(source);
        } else if (page.isAtEnd()) {
            source.gapRetryCount = 0;
            if (!source.isTail) {
                recordEvidence(sync, source.nodeId, answer.incarnation(), answer.epoch());
            }
        }
        finishPull(source, !isUpToDate);
    }

    /** Everything reachable after the gap has been copied. A later pull starts at the cursor again. */
    private void scheduleGapRetry(Source source) {
        context.loop().schedule(MIN_RETRY_NANOS << Math.min(source.gapRetryCount++, MAX_GAP_BACKOFF_SHIFT), () -> {
            if (source.hasGap && !source.isBusy) {
                source.hasGap = false;
                source.scanPosition = null;
                source.lag.restartPass();
                requestPull(source);
            }
        });
    }

    private void recordEvidence(PartitionSync sync, int sourceId, long sourceIncarnation, long fenceEpoch) {
        if (sync.recordEvidence(context.view().getMap(), sourceId, sourceIncarnation, fenceEpoch)) {
            reportListener.run();
        }
    }

    private void finishPull(Source source, boolean needsAnotherPull) {
        source.isBusy = false;
        source.needsPull |= needsAnotherPull;
        enqueue(source);
        releaseIdleSlot(source.owner);
    }

    private void releaseIdleSlot(PartitionSync sync) {
        BackfillSlots slots = getSlots(sync);
        if (slots.isCandidate(sync) && sync.listSources().stream().noneMatch(this::isProgressing)) {
            slots.removeCandidate(sync);
            scheduleSlotAssignment();
            sync.listSources().forEach(this::enqueue);
        }
    }

    /** Whether {@code source} has yet to reach the end of its log, and has a peer that answers. Only that justifies a backfill slot. */
    private boolean isProgressing(Source source) {
        Peer peer = peers.get(source.nodeId);
        boolean isAnswering =
                (peer == null || peer.failureCount == 0) && !context.suspicion().isRpcSuspected(source.nodeId);
        return (source.isBusy || source.needsPull)
                && !source.hasReachedEnd
                && isAnswering
                && !source.runsBesideBackfill();
    }
}
