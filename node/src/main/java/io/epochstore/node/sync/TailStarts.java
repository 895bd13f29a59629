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

    private final NodeContext context;
    private final AssignedPartitions assignedPartitions;
    private Map<Follower, LogPosition> positions = new HashMap<>();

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

    LogPosition getStart(int partition, int followerId) {
        return positions.getOrDefault(
                new Follower(partition, followerId), context.store().getLogEnd(partition));
    }

    private void recordStarts(ClusterMap map) {
        Map<Follower, LogPosition> newPositions = new HashMap<>();
        assignedPartitions.forEach(partition -> {
            Assignment assignment = map.getAssignment(partition);
            for (int nodeId : assignment.isSettled() ? List.<Integer>of() : assignment.listAssignedNodeIds()) {
                var follower = new Follower(partition, nodeId);
                if (!assignment.isDeferred(nodeId) && !CopyRule.holdsEndedSets(map, assignment, nodeId)) {
                    newPositions.put(follower, getStart(partition, nodeId));
                } else if (assignment.isDeferred(nodeId)
                        && isTailSource(assignment, context.view().getSelf().id())) {
                    newPositions.put(follower, loadOrSaveStart(partition, nodeId));
                }
            }
        });
        positions = newPositions;
    }

    private LogPosition loadOrSaveStart(int partition, int substituteId) {
        LogPosition stored = context.store().getCursor(partition, ~substituteId);
        if (!stored.equals(LogPosition.START)) {
            return stored;
        }
        LogPosition start = getStart(partition, substituteId);
        if (substituteId != context.view().getSelf().id()) {
            context.store()
                    .setCursor(partition, ~substituteId, start.equals(LogPosition.START) ? EMPTY_LOG_END : start);
        }
        return start;
    }
}
