package io.epochstore.bench.event;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.bench.Fixtures;
import io.epochstore.bench.workload.Workload;
import io.epochstore.core.map.ClusterMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class FaultScheduleTest {
    private final ClusterMap map = Fixtures.createMap(1, 9, 6);

    @Test
    void selectsDistinctNodesAndRepeatsLabels() {
        String events = """
                {'at_s': 1, 'action': 'drain', 'count': 5, 'label': 'drained'}, {'at_s': 2, 'action': 'kill', 'count': 4},
                {'at_s': 3, 'action': 'retire', 'select': 'drained'}""";

        List<List<String>> selections = listSelections(events);

        assertThat(selections.get(1)).hasSize(4).doesNotContainAnyElementsOf(selections.get(0));
        assertThat(selections.get(2)).isEqualTo(selections.get(0));
        assertThat(listSelections(events)).isEqualTo(selections);
    }

    @Test
    void followsRacksAndReplicaSets() {
        assertThat(listRacks(listSelections("{'at_s': 1, 'action': 'kill', 'select': 'same_rack', 'count': 3}")
                        .getFirst()))
                .hasSize(1);
        assertThat(listRacks(listSelections("{'at_s': 1, 'action': 'add', 'count': 3}")
                        .getFirst()))
                .hasSize(3);

        List<Integer> nodeIds =
                listSelections("{'at_s': 1, 'action': 'kill', 'select': 'shared_replicas', 'count': 3}")
                        .getFirst()
                        .stream()
                        .map(name -> map.findNode(name).id())
                        .toList();
        assertThat(nodeIds).hasSize(3);
        assertThat(map.assignments())
                .anyMatch(assignment -> assignment.current().listNodeIds().containsAll(nodeIds));
    }

    @Test
    void cutsLedgerMembersAndShareOfGenerators() {
        Workload workload = Fixtures.createWorkload(
                "{'at_s': 1, 'action': 'partition', 'count': 3, 'ledger_nodes': 1, 'duration_s': 2}");

        FaultSchedule.Entry entry = new FaultSchedule(workload, map, Fixtures.LEDGER_NAMES, 6)
                .listFaults()
                .getFirst();

        assertThat(entry.processes())
                .hasSize(4)
                .filteredOn(Fixtures.LEDGER_NAMES::contains)
                .hasSize(1);
        assertThat(entry.generators()).containsExactly(4, 5);
    }

    @Test
    void refusesImpossibleSelection() {
        assertThatThrownBy(() -> listSelections("{'at_s': 1, 'action': 'kill', 'select': 'same_rack', 'count': 4}"))
                .hasMessageContaining("cannot select count=4 nodes by same_rack");
    }

    private List<List<String>> listSelections(String events) {
        Workload workload = Fixtures.createWorkload(events);
        return workload.events().stream()
                .map(new FaultSchedule(workload, map, Fixtures.LEDGER_NAMES, 1)::getSelection)
                .toList();
    }

    private Set<String> listRacks(List<String> names) {
        return names.stream().map(name -> map.findNode(name).profile().rack()).collect(Collectors.toSet());
    }
}
