package io.epochstore.node.sync;

import io.epochstore.core.LogPosition;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CopyRule;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.node.membership.LocalView;
import io.epochstore.node.membership.NodeContext;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * For each substitute and each assigned node that is catching up, the position in this node's log from which that node pulls the tail.
 * A substitute's position is stored as a cursor with a negative source ID, so that it survives a restart.
 *
 * <p>A tail starts after the last entry that a second member was known to hold when the follower joined. The log's end would not do:
 * a later duplicate write can save a blob that only this node had, without a new entry.
 */
final class TailStarts {
    /** Stands for the start of an empty log, since {@link LogPosition#START} means no cursor. No entry has this position. */
    private static final LogPosition EMPTY_LOG_END = new LogPosition(1, 0);

    private static final Comparator<LogPosition> POSITION_ORDER =
            Comparator.comparingLong(LogPosition::incarnation).thenComparingLong(LogPosition::sequence);

    private record Follower(int partition, int nodeId) {}

    /**
     * The log lists, after {@code position}, every write that this incarnation has accepted in {@code firstEpoch} or later, unless two
     * members of an earlier set had its blob.
     */
    record Start(LogPosition position, long firstEpoch) {
        /** The first epoch of a tail that proves nothing. */
        static final long UNKNOWN_EPOCH = Long.MAX_VALUE;

        static final Start WHOLE_LOG = new Start(LogPosition.START, 1);
    }

    private final NodeContext context;
    private final AssignedPartitions assignedPartitions;
    private Map<Follower, Start> starts = new HashMap<>();
    private long recordedEpoch;

    /** By partition, the position up to which another member has held this node's log while both were live in the current set. */
    private final Map<Integer, LogPosition> replicatedPositions = new HashMap<>();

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
        return start != null ? start : new Start(context.store().getLogEnd(partition), Start.UNKNOWN_EPOCH);
    }

    /** Records that {@code peerId}, in {@code epoch}, held every entry of this node's log up to {@code position}. */
    void recordPeerPosition(int partition, int peerId, long epoch, LogPosition position) {
        LocalView view = context.view();
        if (!view.isCurrentMember(partition)) {
            return;
        }
        ReplicaSet current = view.getMap().getAssignment(partition).current();
        // CopyRule takes a set's blobs to be on two members that can acknowledge.
        if (CopyRule.canAcknowledge(current, peerId)
                && CopyRule.canAcknowledge(current, view.getSelf().id())
                && epoch >= current.startEpoch()) {
            replicatedPositions.merge(partition, position, BinaryOperator.maxBy(POSITION_ORDER));
        }
    }

    private Start getOrCreateStart(int partition, int followerId) {
        Start start = starts.get(new Follower(partition, followerId));
        if (start != null) {
            return start;
        }
        LogPosition logEnd = context.store().getLogEnd(partition);
        if (logEnd.equals(LogPosition.START)) {
            return Start.WHOLE_LOG;
        }
        LogPosition position = replicatedPositions.get(partition);
        return position == null ? new Start(logEnd, Start.UNKNOWN_EPOCH) : new Start(position, recordedEpoch + 1);
    }

    private void recordStarts(ClusterMap map) {
        Map<Follower, Start> newStarts = new HashMap<>();
        assignedPartitions.forEach(partition -> {
            Assignment assignment = map.getAssignment(partition);
            for (int nodeId : assignment.isSettled() ? List.<Integer>of() : assignment.listAssignedNodeIds()) {
                var follower = new Follower(partition, nodeId);
                if (!assignment.isDeferred(nodeId) && !CopyRule.holdsEndedSets(map, assignment, nodeId)) {
                    newStarts.put(follower, getOrCreateStart(partition, nodeId));
                } else if (assignment.isDeferred(nodeId)
                        && isTailSource(assignment, context.view().getSelf().id())) {
                    newStarts.put(follower, loadOrSaveStart(partition, nodeId));
                }
            }
        });
        starts = newStarts;
        recordedEpoch = map.epoch();
        replicatedPositions.keySet().removeIf(partition -> !assignedPartitions.contains(partition));
    }

    private Start loadOrSaveStart(int partition, int substituteId) {
        Start start = getOrCreateStart(partition, substituteId);
        LogPosition stored = context.store().getCursor(partition, ~substituteId);
        if (!stored.equals(LogPosition.START)) {
            if (stored.equals(toCursor(start.position()))) {
                return start;
            }
            // A position from before a restart may have been the log's end, which omits nothing only if the log was
            // empty.
            return stored.equals(EMPTY_LOG_END) ? Start.WHOLE_LOG : new Start(stored, Start.UNKNOWN_EPOCH);
        }
        if (substituteId != context.view().getSelf().id()) {
            context.store().setCursor(partition, ~substituteId, toCursor(start.position()));
        }
        return start;
    }

    private static LogPosition toCursor(LogPosition position) {
        return position.equals(LogPosition.START) ? EMPTY_LOG_END : position;
    }
}
