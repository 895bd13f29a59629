package io.epochstore.core.map;

import static io.epochstore.core.map.TestMaps.createAssignment;
import static io.epochstore.core.map.TestMaps.createMap;
import static io.epochstore.core.map.TestMaps.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.CoverRule.Clause;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CoverRuleTest {
    private final Assignment assignment = createAssignment(false);

    @Test
    void twoIntactMembersCoverASet() {
        assertThat(findClause(createMap(), assignment, 1, 3)).isEqualTo(Clause.TWO_INTACT_MEMBERS);
        assertThat(findClause(createMap(), assignment, 1, 4, 5)).isNull();
    }

    @Test
    void restartedMemberNeedsBothOthers() {
        ClusterMap map = createMap(createNode(1, 6, 1, NodeHealth.UP), createNode(2, 7, 1, NodeHealth.UP));

        assertThat(findClause(map, assignment, 1, 3)).isNull();
        assertThat(findClause(map, assignment, 1, 2, 3)).isEqualTo(Clause.ALL_SURVIVING_MEMBERS);
    }

    @Test
    void twoLostMembersNeedADeclaredLoss() {
        ClusterMap map = createMap(createNode(1, 1, 1, NodeHealth.FAILED), createNode(2, 7, 7, NodeHealth.UP));

        assertThat(findClause(map, assignment, 2, 3)).isNull();
        assertThat(findClause(map, createAssignment(true), 3)).isEqualTo(Clause.ALL_SURVIVING_MEMBERS);
    }

    @Test
    void downMemberIsNotLost() {
        ClusterMap map = createMap(createNode(1, 1, 1, NodeHealth.DOWN), createNode(2, 7, 1, NodeHealth.UP));

        assertThat(findClause(map, assignment, 2, 3)).isNull();
    }

    @Test
    void nodeSyncedPastTheEndCoversOnlyAPreviousSet() {
        Assignment synced = createAssignment(false, new SyncedEpoch(4, 10), new SyncedEpoch(5, 9));

        assertThat(findClause(createMap(), synced, 4)).isEqualTo(Clause.SYNCED_NODE);
        assertThat(findClause(createMap(), synced, 5)).isNull();
        assertThat(CoverRule.coversAllSets(createMap(), synced, Set.of(4)::contains))
                .isFalse();
        assertThat(CoverRule.coversAllSets(createMap(), synced, Set.of(4, 5)::contains))
                .isTrue();
    }

    private static Clause findClause(ClusterMap map, Assignment assignment, Integer... group) {
        return CoverRule.findClause(map, assignment, assignment.previous().getFirst(), Set.of(group)::contains);
    }
}
