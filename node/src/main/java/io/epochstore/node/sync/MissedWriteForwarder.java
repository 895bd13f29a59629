package io.epochstore.node.sync;

import io.epochstore.core.LogPosition;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CopyRule;
import io.epochstore.core.map.CoverRule;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.LogPage;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.node.membership.NodeContext;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Has a substitute fetch the blobs that this full node has refused. They precede the substitute's tail, and would lack a copy for as
 * long as the node is full. One request to responsive peers is in flight at a time, and one to suspected peers.
 */
final class MissedWriteForwarder {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** One pass through a peer's log, from this node's cursor. A new current set repeats it. */
    private record Pass(int partition, long startEpoch, int sourceId, int substituteId) {}

    /** What {@link CoverRule} concludes from a source's log. A pass is evidence only if it has reached the log's end in that state. */
    private record SourceState(long incarnation, long syncedEpoch) {}

    private static final class Progress {
        final SourceState sourceState;
        LogPosition position;
        boolean isBusy;
        boolean isFinished;

        Progress(SourceState sourceState, LogPosition position) {
            this.sourceState = sourceState;
            this.position = position;
        }
    }

    private final NodeContext context;
    private final AssignedPartitions assignedPartitions;
    private final BlobFetcher fetcher;
    private Map<Pass, Progress> progressByPass = Map.of();

    MissedWriteForwarder(NodeContext context, AssignedPartitions assignedPartitions, BlobFetcher fetcher) {
        this.context = context;
        this.assignedPartitions = assignedPartitions;
        this.fetcher = fetcher;
        context.view().addListener(this::followMap);
    }

    void start() {
        scheduleCycle(true);
        scheduleCycle(false);
    }

    /** Returns the partitions that this node has left, in which a saved blob may be neither on it nor on its substitute. */
    Stream<Integer> streamPendingPartitions() {
        return progressByPass.entrySet().stream()
                .filter(entry -> !entry.getValue().isFinished)
                .map(entry -> entry.getKey().partition())
                .distinct()
                .filter(partition -> !context.view().isCurrentMember(partition) && !isForwarded(partition));
    }

    /** Whether this node and the logs that it has forwarded cover (P5) each previous set of which it counts as a copy. */
    boolean isForwarded(int partition) {
        ClusterMap map = context.view().getMap();
        Assignment assignment = map.getAssignment(partition);
        int selfId = context.view().getSelf().id();
        for (ReplicaSet set : assignment.previous()) {
            if (set.contains(selfId) && CopyRule.dependsOnLag(map, assignment, set, selfId)) {
                int substituteId = findSuccessorId(assignment, set);
                IntPredicate isPulled = id -> {
                    Progress progress = progressByPass.get(createPass(partition, assignment, id, substituteId));
                    return id == selfId || (progress != null && progress.isFinished);
                };
                if (CoverRule.findClause(map, assignment, set, isPulled) == null) {
                    return false;
                }
            }
        }
        return true;
    }

    private void followMap(ClusterMap map) {
        Map<Pass, Progress> knownPasses = progressByPass;
        progressByPass = new LinkedHashMap<>();
        if (!context.view().hasPlacement() || !context.view().getSelf().isFull()) {
            return;
        }
        assignedPartitions.forEach(partition -> {
            for (Pass pass : listPasses(map, partition)) {
                SourceState state = getSourceState(map, pass);
                Progress progress = knownPasses.get(pass);
                if (progress == null) {
                    progress = new Progress(state, context.store().getCursor(partition, pass.sourceId()));
                } else if (!progress.sourceState.equals(state)) {
                    progress = new Progress(state, progress.position);
                }
                progressByPass.put(pass, progress);
            }
        });
    }

    /** The synced epoch is omitted where this node and the source are a cover without it, so that a report repeats no pass. */
    private SourceState getSourceState(ClusterMap map, Pass pass) {
        Assignment assignment = map.getAssignment(pass.partition());
        NodeInfo self = context.view().getSelf();
        NodeInfo source = map.getNode(pass.sourceId());
        boolean areBothIntact = assignment.previous().stream()
                .filter(set -> set.contains(self.id()))
                .allMatch(set ->
                        set.contains(source.id()) && !source.hasRestartedSince(set) && !self.hasRestartedSince(set));
        return new SourceState(source.incarnation(), areBothIntact ? 0 : assignment.getSyncedEpoch(source.id()));
    }

    private List<Pass> listPasses(ClusterMap map, int partition) {
        Assignment assignment = map.getAssignment(partition);
        int selfId = context.view().getSelf().id();
        // A node that has never synced lacks the whole partition, and the planner decides where that goes.
        if (!assignment.hasEverSynced(selfId) || assignment.deferredNodeIds().isEmpty()) {
            return List.of();
        }
        // Without an absent node's copy, a refused blob may have only one, on any assigned node.
        boolean hasAbsentNode = !assignment.listAssignedNodeIds().stream()
                .allMatch(id -> map.getNode(id).isLive());
        List<Pass> passes = new ArrayList<>();
        if (!assignment.current().contains(selfId)) {
            for (ReplicaSet set : assignment.previous()) {
                if (set.contains(selfId) && assignment.isDeferred(findSuccessorId(assignment, set))) {
                    int substituteId = findSuccessorId(assignment, set);
                    assignment.listAssignedNodeIds().stream()
                            .filter(id -> set.contains(id) || (hasAbsentNode && id != substituteId))
                            .forEach(id -> passes.add(createPass(partition, assignment, id, substituteId)));
                }
            }
        } else if (hasAbsentNode) {
            // No node could replace this one, so the substitute of another member stores its copies.
            assignment.current().listNodeIds().stream()
                    .filter(id -> id != selfId
                            && assignment.isDeferred(id)
                            && !map.getNode(id).isFull())
                    .findFirst()
                    .ifPresent(substituteId -> assignment.listAssignedNodeIds().stream()
                            .filter(id -> !id.equals(substituteId))
                            .forEach(id -> passes.add(createPass(partition, assignment, id, substituteId))));
        }
        passes.removeIf(pass -> pass.sourceId() == selfId);
        return passes;
    }

    private static Pass createPass(int partition, Assignment assignment, int sourceId, int substituteId) {
        return new Pass(partition, assignment.current().startEpoch(), sourceId, substituteId);
    }

    /** Returns the current member in the slot that this node had in {@code set}. */
    private int findSuccessorId(Assignment assignment, ReplicaSet set) {
        return assignment
                .current()
                .getNodeId(set.listNodeIds().indexOf(context.view().getSelf().id()));
    }

    /** A suspected peer may answer all the same. It has a cycle of its own, so that its timeouts delay no other pass. */
    private void scheduleCycle(boolean isForResponsivePeers) {
        context.loop().schedule(INTERVAL_NANOS, () -> {
            List<Pass> passes = progressByPass.entrySet().stream()
                    .filter(entry -> !entry.getValue().isFinished)
                    .map(Map.Entry::getKey)
                    .toList();
            runNextPass(passes.iterator(), isForResponsivePeers);
        });
    }

    private void runNextPass(Iterator<Pass> passes, boolean isForResponsivePeers) {
        while (passes.hasNext()) {
            Pass pass = passes.next();
            Progress progress = progressByPass.get(pass);
            boolean isResponsive = PeerHealth.isResponsive(context, pass.sourceId())
                    && PeerHealth.isResponsive(context, pass.substituteId());
            if (progress != null && !progress.isBusy && isResponsive == isForResponsivePeers) {
                progress.isBusy = true;
                pullPage(pass, progress, () -> {
                    progress.isBusy = false;
                    context.loop().execute(() -> runNextPass(passes, isForResponsivePeers));
                });
                return;
            }
        }
        scheduleCycle(isForResponsivePeers);
    }

    private void pullPage(Pass pass, Progress progress, Runnable completion) {
        if (progress.isFinished || !context.view().isRegistered()) {
            completion.run();
            return;
        }
        var request = new SyncRequest.PullLogs(
                context.view().getMapEpoch(),
                context.view().getSelf().id(),
                List.of(new SyncRequest.Cursor(pass.partition(), progress.position, false)));
        sendRequest(pass, progress, pass.sourceId(), request, completion, response -> {
            if (response instanceof Response.LogPages answer
                    && answer.incarnation() == progress.sourceState.incarnation()
                    && answer.pages().size() == 1) {
                forwardPage(pass, progress, answer.pages().getFirst(), completion);
            } else {
                completion.run();
            }
        });
    }

    private void forwardPage(Pass pass, Progress progress, LogPage page, Runnable completion) {
        List<LogPage.Entry> lacking = fetcher.listLacking(page.entries());
        var request =
                new SyncRequest.ConfirmHeld(pass.startEpoch(), pass.sourceId(), pass.partition(), lacking, false, null);
        sendRequest(pass, progress, pass.substituteId(), request, completion, _ -> {
            progress.position = page.lastPosition();
            progress.isFinished = page.isAtEnd();
            pullPage(pass, progress, completion);
        });
    }

    private void sendRequest(
            Pass pass,
            Progress progress,
            int nodeId,
            SyncRequest request,
            Runnable onFailure,
            Consumer<Response> onSuccess) {
        if (!progress.equals(progressByPass.get(pass)) || !PeerHealth.isUp(context, nodeId)) {
            onFailure.run();
            return;
        }
        Endpoint endpoint = context.view().getMap().getNode(nodeId).endpoint();
        context.transport().sendRequest(endpoint, Lane.BULK, request, ReleaseCheck.TIMEOUT_NANOS, response -> {
            switch (response) {
                case Response.InProgress _ -> sendRequest(pass, progress, nodeId, request, onFailure, onSuccess);
                case Response.Failure _ -> onFailure.run();
                default -> onSuccess.accept(response);
            }
        });
    }
}
