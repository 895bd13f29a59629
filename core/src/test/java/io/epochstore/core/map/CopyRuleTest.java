package io.epochstore.core.map;

import static io.epochstore.core.map.TestMaps.createMap;
import static io.epochstore.core.map.TestMaps.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.ReplicaSet.Mark;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CopyRuleTest {
    private final ClusterMap map = createMap();

    @Test
    void writeQuorumProvesOneCopyLessThanTheCountedMembers() {
        Assignment settled = createAssignment(5, Map.of(1, 5, 2, 5, 3, 5), createSet(5, 0, 1, 2, 3));

        assertThat(countCopies(settled, true, 1, 2, 3)).isEqualTo(3);
        assertThat(countCopies(settled, false, 1, 2, 3)).isEqualTo(2);
        assertThat(countCopies(settled, false, 2, 3)).isEqualTo(1);
    }

    @Test
    void twoMembersHoldEveryWriteIfTheThirdWasNeverLive() {
        Assignment assignment = createAssignment(
                5, Map.of(1, 5, 2, 5, 3, 5), createSet(5, 0, 1, 2, 3).withMark(1, Mark.NEVER_LIVE, true));

        assertThat(countCopies(assignment, false, 2, 3)).isEqualTo(2);
        assertThat(countCopies(assignment, true, 1, 2)).isEqualTo(1);
    }

    @Test
    void returningNodeIsNoCopyOfTheWritesOfItsSubstitute() {
        Assignment assignment = createAssignment(
                5,
                Map.of(1, 5, 2, 12, 3, 12),
                createSet(12, 0, 1, 2, 3),
                createSet(5, 8, 1, 2, 3),
                createSet(8, 12, 4, 2, 3));

        assertThat(countCopies(assignment, true, 1, 2)).isEqualTo(1);
        assertThat(CopyRule.holdsSettledBlobs(map, assignment, 1)).isTrue();
        assertThat(CopyRule.holdsEndedSets(map, assignment, 1)).isFalse();
    }

    @Test
    void leavingAndJoiningMemberAreOneCopyTogether() {
        Assignment assignment =
                createAssignment(5, Map.of(1, 5, 2, 5, 3, 5), createSet(8, 0, 4, 2, 3), createSet(5, 8, 1, 2, 3));

        assertThat(countCopies(assignment, true, 1, 2, 3, 4)).isEqualTo(3);
        assertThat(countCopies(assignment, true, 1, 2, 3)).isEqualTo(2);
        assertThat(countCopies(assignment, true, 2, 3, 4)).isEqualTo(2);
    }

    @Test
    void nodeThatWasAbsentWhileASetSettledIsNoCopyOfIt() {
        Assignment assignment = createAssignment(
                14, Map.of(1, 5, 2, 8, 3, 12, 4, 12), createSet(12, 0, 4, 2, 3), createSet(8, 12, 1, 2, 3));

        assertThat(CopyRule.holdsSettledBlobs(map, assignment, 1)).isFalse();
        assertThat(CopyRule.holdsSettledBlobs(map, assignment, 2)).isTrue();
        assertThat(countCopies(assignment, true, 1, 3)).isEqualTo(1);
    }

    @Test
    void reportWithoutCoverCountsOnlyIfTheIncarnationFollowsTheLastSettle() {
        Assignment assignment =
                createAssignment(14, Map.of(1, 1), createSet(16, 0, 1, 2, 3), createSet(8, 16, 1, 2, 3));

        assertThat(CopyRule.holdsSettledBlobs(createMap(createNode(1, 16, 1, NodeHealth.UP)), assignment, 1))
                .isTrue();
        assertThat(CopyRule.holdsSettledBlobs(createMap(createNode(1, 7, 1, NodeHealth.UP)), assignment, 1))
                .isFalse();
    }

    @Test
    void memberWithoutACoverHoldsTheSetsThatItMissedOnlyIfItIsUpToDate() {
        ClusterMap restarted = createMap(createNode(1, 12, 1, NodeHealth.UP));
        Assignment assignment = createAssignment(
                5, Map.of(1, 1, 2, 12), createSet(12, 0, 1, 2, 3), createSet(5, 8, 1, 2, 5), createSet(8, 12, 4, 2, 5));

        assertThat(CopyRule.countCopies(restarted, assignment, id -> id <= 3, _ -> true))
                .isEqualTo(2);
        assertThat(CopyRule.countCopies(restarted, assignment, id -> id <= 3, _ -> false))
                .isEqualTo(1);
    }

    @Test
    void substituteThatWasAMemberOfTheSetDoesNotAlsoCountForAFullMember() {
        ClusterMap withFullNode = createMap(createNode(2, 1, 1, NodeHealth.UP).withFull(true));
        var assignment = new Assignment(
                createSet(12, 0, 1, 4, 3),
                List.of(createSet(5, 8, 1, 2, 4), createSet(8, 12, 1, 2, 3)),
                List.of(new SyncedEpoch(1, 5), new SyncedEpoch(2, 5)),
                List.of(4),
                5);

        // Nodes 1 and 4 may have saved a write that node 2 has refused.
        assertThat(CopyRule.countCopiesOfWrites(
                        withFullNode, assignment, assignment.previous().getFirst(), id -> id != 1, _ -> true))
                .isEqualTo(1);
    }

    private int countCopies(Assignment assignment, boolean isUpToDate, Integer... countedIds) {
        return CopyRule.countCopies(map, assignment, Set.of(countedIds)::contains, _ -> isUpToDate);
    }

    private static ReplicaSet createSet(long startEpoch, long endEpoch, Integer... nodeIds) {
        return ReplicaSet.create(List.of(nodeIds), startEpoch, endEpoch);
    }

    private static Assignment createAssignment(
            long settledEpoch, Map<Integer, Integer> syncedEpochs, ReplicaSet current, ReplicaSet... previous) {
        List<SyncedEpoch> entries = syncedEpochs.entrySet().stream()
                .map(entry -> new SyncedEpoch(entry.getKey(), entry.getValue()))
                .toList();
        return new Assignment(current, List.of(previous), entries, List.of(), settledEpoch);
    }
}
