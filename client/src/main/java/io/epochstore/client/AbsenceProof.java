package io.epochstore.client;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CoverRule;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.ReplicaSet;
import java.util.ArrayList;
import java.util.List;

/**
 * P6: the "absent" answers for one digest that count for one map, and what they prove. It is a pure function of the
 * map and the answers, and knows nothing of which nodes are asked, or when. Reads and existence checks share it.
 */
final class AbsenceProof {
    private final ClusterMap map;
    private final Assignment assignment;
    private final List<Integer> absentNodeIds = new ArrayList<>(ReplicaSet.SIZE);

    AbsenceProof(ClusterMap map, Assignment assignment) {
        this.map = map;
        this.assignment = assignment;
    }

    /** Records an answer to a request that was sent after the operation began. Only a node's first answer counts. */
    void recordAbsent(int nodeId) {
        if (!absentNodeIds.contains(nodeId)) {
            absentNodeIds.add(nodeId);
        }
    }

    void discardAbsent(int nodeId) {
        absentNodeIds.remove(Integer.valueOf(nodeId));
    }

    /**
     * Whether the nodes that answered cover every set, and the map is fresh. Only the ledger can show the latter: a second
     * process of one name or a declared loss lets writes bypass all three members, whose clocks may have stopped meanwhile.
     *
     * @param freshEpoch the result of a linearizable ledger read that began after the operation did, or 0
     * @param unchangedEpoch that of the newest map that is known to agree with this one on the partition
     */
    boolean provesAbsent(long freshEpoch, long unchangedEpoch) {
        boolean isMapFresh = freshEpoch >= map.epoch() && freshEpoch <= unchangedEpoch;
        return isMapFresh && isCovered();
    }

    boolean isCovered() {
        // A set whose members are all declared lost has an empty cover, but "not found" still needs at least one
        // answer.
        return !absentNodeIds.isEmpty() && CoverRule.coversAllSets(map, assignment, absentNodeIds::contains);
    }

    /** Whether a cover is missing although all have answered but gone members and former holders that are not up. */
    boolean isCoverUnattainable() {
        return assignment.listAssignedNodeIds().stream()
                        .allMatch(nodeId -> absentNodeIds.contains(nodeId)
                                || map.getNode(nodeId).isGone())
                && assignment.formerHolderIds().stream()
                        .allMatch(nodeId -> absentNodeIds.contains(nodeId)
                                || map.getNode(nodeId).health() != NodeHealth.UP)
                && !isCovered();
    }
}
