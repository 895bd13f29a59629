package io.epochstore.core.map;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MapValidationTest {
    private static final int UNKNOWN_ID = 9;
    private static final Assignment VALID = TestMaps.createAssignment(new SyncedEpoch(3, 10));

    private final ClusterMap placedMap =
            applyChanges(TestMaps.createMap(), new MapDelta.Change(0, VALID), new MapDelta.Change(1, VALID));

    static Stream<Assignment> listAssignmentsWithUnknownNode() {
        ReplicaSet current = VALID.current();
        List<ReplicaSet> previous = List.of(VALID.previous().getFirst(), new ReplicaSet(UNKNOWN_ID, 1, 2, 1, 5, 0));
        List<SyncedEpoch> syncedEpochs = List.of(new SyncedEpoch(3, 10), new SyncedEpoch(UNKNOWN_ID, 10));
        return Stream.of(
                new Assignment(new ReplicaSet(1, 2, UNKNOWN_ID, 10, 0, 0), List.of(), List.of(), List.of(), 5),
                new Assignment(current, previous, List.of(), List.of(), 5),
                new Assignment(current, List.of(), syncedEpochs, List.of(), 5),
                new Assignment(current, List.of(), List.of(), List.of(), 5, List.of(), List.of(1, UNKNOWN_ID)));
    }

    @ParameterizedTest
    @MethodSource("listAssignmentsWithUnknownNode")
    void assignmentWithUnknownNodeIsRefused(Assignment assignment) {
        ClusterMap map = applyChanges(placedMap, new MapDelta.Change(1, assignment));

        assertThat(map.assignments()).containsExactly(VALID, assignment);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> MapValidation.checkMap(map, placedMap))
                .withMessageContaining("nodeId=" + UNKNOWN_ID);
    }

    @Test
    void removalOfAssignedNodeIsRefused() {
        MapValidation.checkMap(placedMap, null);
        ClusterMap map =
                new MapDelta(placedMap.epoch() + 1, List.of(), List.of(1), List.of(), null, null, 0).applyTo(placedMap);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> MapValidation.checkMap(map, placedMap))
                .withMessageContaining("nodeId=1");
    }

    @Test
    void firstPlacementMustListEveryPartition() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> applyChanges(TestMaps.createMap(), new MapDelta.Change(0, VALID)))
                .withMessageContaining("omits a partition");
    }

    private static ClusterMap applyChanges(ClusterMap map, MapDelta.Change... changes) {
        return new MapDelta(map.epoch() + 1, List.of(), List.of(), List.of(changes), null, null, 0).applyTo(map);
    }
}
