package io.epochstore.ledger.state;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CopyRule;
import io.epochstore.core.map.ReplicaSet;
import java.util.function.IntPredicate;

/** How P8 counts copies. A command must have the result that the members of an older release give it. */
enum CopyCounting {
    /** Versions 1 and 2 count any synced epoch. Their leader applies {@link #BY_SET} before it proposes a command. */
    BY_FULL_HOLDER {
        @Override
        boolean hasEnoughCopies(ClusterMap map, Assignment assignment, IntPredicate isCounted) {
            return assignment.syncedEpochs().stream()
                            .filter(entry -> isCounted.test(entry.nodeId()))
                            .count()
                    >= SafetyCheck.MIN_LIVE_COPIES;
        }

        @Override
        boolean permitsFormerHolderStop(ClusterMap map, Assignment assignment, IntPredicate isCounted) {
            return hasEnoughCopies(map, assignment, isCounted);
        }

        @Override
        boolean holdsAllSets(ClusterMap map, Assignment assignment, int nodeId) {
            return assignment.isFullHolder(nodeId);
        }
    },

    /** By {@link CopyRule}. */
    BY_SET {
        @Override
        boolean hasEnoughCopies(ClusterMap map, Assignment assignment, IntPredicate isCounted) {
            return CopyRule.countCopies(map, assignment, isCounted, _ -> true) >= SafetyCheck.MIN_LIVE_COPIES;
        }

        // No member is taken to be up to date in a set that has ended, since a sync report can prove it.
        @Override
        boolean permitsFormerHolderStop(ClusterMap map, Assignment assignment, IntPredicate isCounted) {
            for (ReplicaSet set : assignment.previous()) {
                if (CopyRule.countCopiesOfWrites(map, assignment, set, isCounted, _ -> false)
                        < SafetyCheck.MIN_LIVE_COPIES) {
                    return false;
                }
            }
            return hasEnoughCopies(map, assignment, isCounted);
        }

        @Override
        boolean holdsAllSets(ClusterMap map, Assignment assignment, int nodeId) {
            return assignment.current().contains(nodeId) && CopyRule.holdsEndedSets(map, assignment, nodeId);
        }
    };

    /** Returns the counting by which the state machine decides a command. */
    static CopyCounting forCommands(ClusterMap map) {
        return map.hasVersion3Rules() ? BY_SET : BY_FULL_HOLDER;
    }

    /** Whether the counted nodes have {@link SafetyCheck#MIN_LIVE_COPIES} copies, provided that they are up to date. */
    abstract boolean hasEnoughCopies(ClusterMap map, Assignment assignment, IntPredicate isCounted);

    abstract boolean permitsFormerHolderStop(ClusterMap map, Assignment assignment, IntPredicate isCounted);

    /** Whether the node is a copy of the whole partition by itself. */
    abstract boolean holdsAllSets(ClusterMap map, Assignment assignment, int nodeId);
}
