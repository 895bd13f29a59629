package io.epochstore.node.sync;

import io.epochstore.core.LogPosition;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CopyRule;
import io.epochstore.node.membership.NodeContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * For each substitute and each assigned node that is catching up, where this node's log ended when it learned of that node, which pulls
 * the tail from there. A substitute's position is stored as a cursor with a negative source ID, so that it survives a restart.
 */
final class TailStarts {
    /** Stands for the start of an empty log, since {@link LogPosition#START} means no cursor. No entry has this position. */
    private static final LogPosition EMPTY_LOG_END = new LogPosition(1, 0);

    private record Follower(int partition, int nodeId) {}

    /** The log lists, after {@code position}, every write that this incarnation has accepted in {@code firstEpoch} or later. */
    record Start(LogPosition position, long firstEpoch) {}

    private final NodeContext context;
    private final AssignedPartitions assignedPartitions;
    private Map<Follower, Start> starts = new HashMap<>();
    private long recordedEpoch;

    TailStarts(NodeContext context, AssignedPartitions assignedPartitions) {
        this.context = context;
        this.assignedPartitions = assignedPartitions;
        context.view().addListener(this::recordStarts);
    }

    /** Whether a substitute may follow the node's log. That of a node which is being backfilled grows by old blobs. */
    static boolean isTailSource(Assignment assignment, int nodeId) {
        return assignment.hasEverSynced(nodeId) || assignment.isDeferred(nodeId);
    }

    /** Whether the cursor with {@code sourceId} is a tail start that is still of use. */
    static boolean isActiveCursor(Assignment assignment, int sourceId) {
        return sourceId < 0 && assignment.isDeferred(~sourceId);
    }

    /** Returns the end of the log for a node that needs no tail by this node's map, which may be newer than that node's. */
    Start getStart(int partition, int followerId) {
        Start start = starts.get(new Follower(partition, followerId));
        return start != null ? start : new Start(context.store().getLogEnd(partition), recordedEpoch + 1);
    }

    private void recordStarts(ClusterMap map) {
        Map<Follower, Start> newStarts = new HashMap<>();
        assignedPartitions.forEach(partition -> {
            Assignment assignment = map.getAssignment(partition);
            for (int nodeId : assignment.isSettled() ? List.<Integer>of() : assignment.listAssignedNodeIds()) {
                var follower = new Follower(partition, nodeId);
                if (!assignment.isDeferred(nodeId) && !CopyRule.holdsEndedSets(map, assignment, nodeId)) {
                    newStarts.put(follower, getStart(partition, nodeId));
                } else if (assignment.isDeferred(nodeId)
                        && isTailSource(assignment, context.view().getSelf().id())) {
                    newStarts.put(follower, loadOrSaveStart(partition, nodeId));
                }
            }
        });
        starts = newStarts;
        recordedEpoch = map.epoch();
    }

    private Start loadOrSaveStart(int partition, int substituteId) {
        Start start = getStart(partition, substituteId);
        LogPosition stored = context.store().getCursor(partition, ~substituteId);
        if (!stored.equals(LogPosition.START)) {
            return new Start(stored, start.firstEpoch());
        }
        if (substituteId != context.view().getSelf().id()) {
            LogPosition position = start.position();
            context.store()
                    .setCursor(partition, ~substituteId, position.equals(LogPosition.START) ? EMPTY_LOG_END : position);
        }
        return start;
    }
}
