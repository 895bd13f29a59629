package io.epochstore.node.sync;

import static io.epochstore.node.sync.TailStarts.Start.UNKNOWN_EPOCH;

import io.epochstore.core.LogPosition;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CopyRule;
import io.epochstore.core.map.CoverRule;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.map.ReportRule;
import io.epochstore.core.message.LogPage;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.LogPages;
import io.epochstore.core.message.SyncRequest.Cursor;
import io.epochstore.core.message.SyncRequest.PullLogs;
import io.epochstore.core.message.SyncRequest.SyncPartitions;
import io.epochstore.core.runtime.Lane;
import io.epochstore.node.membership.LocalView;
import io.epochstore.node.membership.NodeContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * A node's side of P8's admission: it shows that this node holds every blob that its sets had saved when the request arrived. It
 * reads the peers' logs from where {@link LogPuller} is, and fetches what this node lacks, but moves no cursor.
 */
final class SyncProbe {
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** How long the other peers' tails get to complete a cover, before a peer's whole log is pulled. */
    private static final long WHOLE_LOG_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A pull waits for a commit of the peer, and its blobs for one of this node. One after another, the pulls of thousands of partitions would time out. */
    private static final int MAX_ACTIVE_PULLS_PER_PEER = 32;

    /** The position in one peer's log, which lists the writes of {@code firstEpoch} and later epochs from where the probe began. */
    private record Pull(Cursor cursor, long firstEpoch) {
        int getPartition() {
            return cursor.partition();
        }
    }

    private final NodeContext context;
    private final BlobFetcher fetcher;
    private final Consumer<Response> responder;
    private final NodeInfo self;

    /** The map of the request, with the {@code DOWN} nodes as {@code FAILED}: a retire asks for a cover without them. */
    private final ClusterMap map;

    private final SetStarts setStarts;

    /** For each partition without a cover yet, the nodes whose blobs this node holds, each with the first epoch of those. */
    private final Map<Integer, Map<Integer, Long>> pulledLogsByPartition = new HashMap<>();

    private final Map<Integer, Queue<Pull>> wholeLogPullsByPeerId = new HashMap<>();
    private final Set<Integer> syncedPartitions = new TreeSet<>();
    private boolean isFinished;

    private SyncProbe(NodeContext context, BlobFetcher fetcher, SetStarts setStarts, Consumer<Response> responder) {
        this.setStarts = setStarts;
        this.context = context;
        this.fetcher = fetcher;
        this.responder = responder;
        self = context.view().getSelf();
        map = context.view().getMap().withFailedNodes(node -> node.health() == NodeHealth.DOWN);
    }

    static void handleRequest(
            NodeContext context,
            BlobFetcher fetcher,
            MissedWriteForwarder forwarder,
            AssignedPartitions assignedPartitions,
            SyncPartitions request,
            Consumer<Response> responder) {
        LocalView view = context.view();
        view.awaitEpoch(request.epoch(), () -> {
            if (view.isAtLeast(request.epoch())) {
                new SyncProbe(context, fetcher, assignedPartitions.getSetStarts(), responder)
                        .startPulls(request, forwarder::isForwarded);
            } else {
                responder.accept(view.createLagFailure(request.epoch()));
            }
        });
    }

    private void startPulls(SyncPartitions request, IntPredicate isForwarded) {
        Map<Integer, Queue<Pull>> pullsByPeerId = new TreeMap<>();
        for (int partition : request.partitions()) {
            if (partition < 0
                    || partition >= map.assignments().size()
                    || syncedPartitions.contains(partition)
                    || !map.getAssignment(partition).isAssignedTo(self.id())
                    || pulledLogsByPartition.putIfAbsent(partition, new HashMap<>()) != null) {
                continue;
            }
            if (self.isFull() && !map.getAssignment(partition).current().contains(self.id())) {
                // The substitute stores the writes that this node has missed. The leader must know that from its own
                // map.
                pulledLogsByPartition.remove(partition);
                if (map.epoch() == request.epoch() && isForwarded.test(partition)) {
                    syncedPartitions.add(partition);
                }
                continue;
            }
            recordPulledLog(partition, self.id(), 0);
            boolean isTailOnly = isJoining(partition);
            for (int peerId : listSourceIds(partition, isTailOnly)) {
                pullsByPeerId
                        .computeIfAbsent(peerId, _ -> new ArrayDeque<>())
                        .add(createPull(partition, peerId, isTailOnly));
            }
        }
        pullsByPeerId.remove(self.id());
        pullsByPeerId.forEach(this::sendPulls);
        context.loop()
                .schedule(pulledLogsByPartition.isEmpty() ? 0 : SyncPartitions.SYNC_TIMEOUT_NANOS, this::sendResponse);
    }

    private Pull createPull(int partition, int peerId, boolean isTailOnly) {
        LogPosition position = isTailOnly ? LogPosition.START : context.store().getCursor(partition, peerId);
        return new Pull(new Cursor(partition, position, isTailOnly), isTailOnly ? UNKNOWN_EPOCH : 0);
    }

    /** The cover of a set with a declared loss includes the former holders (P5). */
    private List<Integer> listSourceIds(int partition, boolean isTailOnly) {
        Assignment assignment = map.getAssignment(partition);
        List<Integer> nodeIds = new ArrayList<>(assignment.listAssignedNodeIds());
        if (!isTailOnly
                && !CoverRule.coversAllSets(
                        map,
                        assignment,
                        id -> assignment.isAssignedTo(id) && !map.getNode(id).isGone())) {
            nodeIds.addAll(assignment.formerHolderIds());
        }
        return nodeIds;
    }

    /** Whether this node has only the blobs since it joined, which a peer that has not restarted lists as the tail of its log. */
    private boolean isJoining(int partition) {
        return !map.getAssignment(partition).isFullHolder(self.id())
                && streamOwnSets(partition).noneMatch(self::hasRestartedSince);
    }

    private Stream<ReplicaSet> streamOwnSets(int partition) {
        return map.getAssignment(partition).listSets().stream().filter(set -> set.contains(self.id()));
    }

    /** Each {@link #sendPull} continues until {@code queue} is empty. */
    private void sendPulls(int peerId, Queue<Pull> queue) {
        for (int count = 0; count < MAX_ACTIVE_PULLS_PER_PEER && !queue.isEmpty(); count++) {
            sendPull(peerId, queue);
        }
    }

    private void sendPull(int peerId, Queue<Pull> queue) {
        List<Pull> pulls = new ArrayList<>();
        while (!isFinished && !queue.isEmpty() && pulls.size() < LogPuller.MAX_CURSORS_PER_PULL) {
            Pull pull = queue.remove();
            if (pulledLogsByPartition.containsKey(pull.getPartition())) {
                pulls.add(pull);
            }
        }
        if (pulls.isEmpty()) {
            return;
        }
        NodeInfo peer = map.getNode(peerId);
        var request = new PullLogs(
                map.epoch(), self.id(), pulls.stream().map(Pull::cursor).toList());
        context.transport()
                .sendRequest(peer.endpoint(), Lane.BULK, request, SyncPartitions.SYNC_TIMEOUT_NANOS, response -> {
                    if (response instanceof LogPages answer
                            && answer.incarnation() == peer.incarnation()
                            && answer.pages().size() == pulls.size()
                            && context.view().isRegistered()) {
                        context.view().awaitEpoch(answer.epoch(), () -> fetchPages(peerId, pulls, answer, queue));
                    } else {
                        queue.addAll(pulls);
                        context.loop().schedule(RETRY_NANOS, () -> sendPull(peerId, queue));
                    }
                });
    }

    private void fetchPages(int peerId, List<Pull> pulls, LogPages answer, Queue<Pull> queue) {
        var countdown = new Countdown(() -> sendPull(peerId, queue));
        for (int index = 0; index < pulls.size(); index++) {
            Pull pull = pulls.get(index);
            int partition = pull.getPartition();
            Assignment newest = context.view().getMap().getAssignment(partition);
            if (pull.cursor().isTailOnly() && (newest.isFullHolder(self.id()) || newest.isSettled())) {
                // The backfill has ended, and so the peer no longer keeps the tail's start.
                queue.add(createPull(partition, peerId, false));
                continue;
            }
            if (pull.cursor().isTailOnly() && pull.cursor().position().equals(LogPosition.START)) {
                pull = new Pull(pull.cursor(), answer.tailEpochs().getOrDefault(partition, UNKNOWN_EPOCH));
            }
            countdown.increment();
            fetchPage(peerId, pull, answer.pages().get(index), queue, countdown::decrement);
        }
        countdown.decrement();
    }

    /** Fetches the blobs of {@code page}, and adds the next pull, if any, to {@code queue}. */
    private void fetchPage(int peerId, Pull pull, LogPage page, Queue<Pull> queue, Runnable completion) {
        Cursor cursor = pull.cursor();
        int partition = cursor.partition();
        List<LogPage.Entry> lacking = fetcher.listLacking(page.entries());
        Runnable completePage = () -> {
            if (!fetcher.listLacking(lacking).isEmpty()) {
                queue.add(pull);
                context.loop().schedule(RETRY_NANOS, completion);
                return;
            }
            if (!page.isAtEnd()) {
                queue.add(new Pull(new Cursor(partition, page.lastPosition(), cursor.isTailOnly()), pull.firstEpoch()));
            } else if (recordPulledLog(partition, peerId, pull.firstEpoch())) {
                if (pulledLogsByPartition.isEmpty()) {
                    sendResponse();
                }
            } else if (cursor.isTailOnly()) {
                scheduleWholeLogPull(partition, peerId);
            }
            completion.run();
        };
        if (lacking.isEmpty()) {
            completePage.run();
        } else {
            boolean holdsEndedSets = CopyRule.holdsEndedSets(map, map.getAssignment(partition), self.id());
            TransferKind wholeLogKind = holdsEndedSets ? TransferKind.THIRD_COPY : TransferKind.BACKFILL;
            TransferKind kind = cursor.isTailOnly() ? TransferKind.TAIL : wholeLogKind;
            fetcher.fetchBlobs(partition, lacking, BlobSource.findNode(map, peerId), kind, completePage);
        }
    }

    private void scheduleWholeLogPull(int partition, int peerId) {
        Queue<Pull> pulls = wholeLogPullsByPeerId.get(peerId);
        if (pulls == null) {
            pulls = new ArrayDeque<>();
            wholeLogPullsByPeerId.put(peerId, pulls);
            context.loop()
                    .schedule(
                            WHOLE_LOG_DELAY_NANOS,
                            () -> sendPulls(peerId, Objects.requireNonNull(wholeLogPullsByPeerId.remove(peerId))));
        }
        pulls.add(createPull(partition, peerId, false));
    }

    /** Returns whether the log of {@code nodeId} completes a cover. */
    private boolean recordPulledLog(int partition, int nodeId, long firstEpoch) {
        Map<Integer, Long> firstEpochsByNodeId = pulledLogsByPartition.get(partition);
        if (firstEpochsByNodeId == null) {
            return false;
        }
        firstEpochsByNodeId.put(nodeId, firstEpoch);
        boolean isCovered = hasCover(partition, firstEpochsByNodeId);
        if (isCovered) {
            pulledLogsByPartition.remove(partition);
            syncedPartitions.add(partition);
        }
        return isCovered;
    }

    /** Whether the pulled logs list the writes of every set for which {@link CopyRule} may count this node. */
    private boolean hasCover(int partition, Map<Integer, Long> firstEpochsByNodeId) {
        Assignment assignment = map.getAssignment(partition);
        IntPredicate hasWholeLog = id -> firstEpochsByNodeId.getOrDefault(id, UNKNOWN_EPOCH) == 0;
        if (isJoining(partition)) {
            return streamOwnSets(partition).allMatch(set -> {
                IntPredicate listsWrites = id ->
                        firstEpochsByNodeId.getOrDefault(id, UNKNOWN_EPOCH) <= setStarts.getFirstEpoch(partition, set);
                return CoverRule.findClause(map, assignment, set, listsWrites) == CoverRule.Clause.TWO_INTACT_MEMBERS
                        || CoverRule.findClause(map, assignment, set, hasWholeLog) != null;
            });
        }
        return assignment.getSyncedEpoch(self.id()) > ReportRule.UNCOVERED_SYNCED_EPOCH
                ? streamOwnSets(partition)
                        .allMatch(set -> CoverRule.findClause(map, assignment, set, hasWholeLog) != null)
                : CoverRule.coversAllSets(map, assignment, hasWholeLog);
    }

    private void sendResponse() {
        if (!isFinished) {
            isFinished = true;
            // The cursors may have passed a copy that is damaged now.
            context.store().listDamagedPartitions().forEach(syncedPartitions::remove);
            responder.accept(
                    new Response.Inventory(map.epoch(), self.storeId(), List.copyOf(syncedPartitions), null, false));
        }
    }
}
