package io.epochstore.core.map;

import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * P5: decides whether a group of nodes must include a holder of every blob that a replica set acknowledged.
 *
 * <p>A reader needs a cover before it answers "not found", and a node needs one before it reports a synced epoch.
 */
public final class CoverRule {
    /** The clause of P5 by which a group covers a set. */
    public enum Clause {
        /** (a) Two members that have not restarted intersect every write quorum. */
        TWO_INTACT_MEMBERS,
        /** (b) Every member that is not lost, if at most one is lost or an operator has declared the loss. */
        ALL_SURVIVING_MEMBERS,
        /** (c) One node that has synced past the end of the set. */
        SYNCED_NODE
    }

    private CoverRule() {}

    /** Whether {@code group} covers the current set and every previous set. */
    public static boolean coversAllSets(ClusterMap map, Assignment assignment, IntPredicate group) {
        return findClause(map, assignment, assignment.current(), group) != null
                && coversPreviousSets(map, assignment, group);
    }

    public static boolean coversPreviousSets(ClusterMap map, Assignment assignment, IntPredicate group) {
        for (ReplicaSet set : assignment.previous()) {
            if (findClause(map, assignment, set, group) == null) {
                return false;
            }
        }
        return true;
    }

    /** Returns the first clause by which {@code group} covers {@code set}, or null if it does not. */
    public static @Nullable Clause findClause(
            ClusterMap map, Assignment assignment, ReplicaSet set, IntPredicate group) {
        int intactCount = 0;
        int lostCount = 0;
        boolean hasAllSurvivors = true;
        for (int index = 0; index < ReplicaSet.SIZE; index++) {
            NodeInfo member = map.getNode(set.getNodeId(index));
            boolean isInGroup = group.test(member.id());
            if (isInGroup && !member.hasRestartedSince(set)) {
                intactCount++;
            }
            if (member.isLostTo(set)) {
                lostCount++;
            } else if (!isInGroup) {
                hasAllSurvivors = false;
            }
        }
        if (intactCount >= ReplicaSet.WRITE_QUORUM) {
            return Clause.TWO_INTACT_MEMBERS;
        }
        if (hasAllSurvivors && (lostCount <= 1 || set.isLossDeclared())) {
            return Clause.ALL_SURVIVING_MEMBERS;
        }
        if (!set.isCurrent()) {
            for (SyncedEpoch entry : assignment.syncedEpochs()) {
                if (entry.epoch() >= set.endEpoch() && group.test(entry.nodeId())) {
                    return Clause.SYNCED_NODE;
                }
            }
        }
        return null;
    }
}
