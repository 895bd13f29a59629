package io.epochstore.bench.event;

import io.epochstore.bench.workload.Action;
import io.epochstore.bench.workload.Event;
import io.epochstore.bench.workload.Selector;
import io.epochstore.bench.workload.Workload;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The selections of all events, fixed before a distributed run from the seed and the cluster's initial map. Every
 * generator, and whoever injects the faults, computes the same schedule.
 *
 * <p>The leader at a later time is not known, so it appears as {@code leader@N}, and the followers that are selected with
 * it as {@code follower1@N} and so on, where N is the index of the selecting event.
 */
public final class FaultSchedule {
    /**
     * A fault for an outside tool to inject.
     *
     * @param generators for a partition, the indexes of the generators on the side of {@code processes}
     */
    public record Entry(
            double atS, Action action, double durationS, List<String> processes, List<Integer> generators) {}

    private final Workload workload;
    private final ClusterMap map;
    private final List<String> ledgerNames;
    private final int generatorCount;
    private final List<List<String>> selections = new ArrayList<>();

    public FaultSchedule(Workload workload, ClusterMap map, List<String> ledgerNames, int generatorCount) {
        this.workload = workload;
        this.map = map;
        this.ledgerNames = ledgerNames;
        this.generatorCount = generatorCount;
        workload.events().forEach(event -> selections.add(selectProcesses(event)));
    }

    public static boolean isPlaceholder(String name) {
        return name.contains("@");
    }

    public List<String> getSelection(Event event) {
        return selections.get(event.index());
    }

    /** Returns the members' names and the placeholders. */
    public List<String> listLedgerNames() {
        Stream<String> placeholders = selections.stream().flatMap(List::stream).filter(FaultSchedule::isPlaceholder);
        return Stream.concat(ledgerNames.stream(), placeholders).distinct().toList();
    }

    public List<Entry> listFaults() {
        return workload.events().stream()
                .filter(event -> event.action().isFault())
                .map(this::createEntry)
                .toList();
    }

    public Entry createEntry(Event event) {
        List<String> names = getSelection(event);
        int memberCount = event.ledgerCount()
                - (int) names.stream().filter(FaultSchedule::isPlaceholder).count();
        int cutCount =
                event.action() == Action.PARTITION ? NodeSelection.countCutClients(names, map, generatorCount) : 0;
        return new Entry(
                event.atSeconds(),
                event.action(),
                event.durationSeconds(),
                NodeSelection.addLedgerMembers(workload.seed(), event, names, ledgerNames, memberCount),
                IntStream.range(generatorCount - cutCount, generatorCount)
                        .boxed()
                        .toList());
    }

    private List<String> selectProcesses(Event event) {
        return switch (event.selector()) {
            case LABEL -> NodeSelection.selectByLabel(event, workload.events(), this::getSelection);
            case LEDGER_LEADER ->
                IntStream.range(0, event.count())
                        .mapToObj(index -> (index == 0 ? "leader" : "follower" + index) + "@" + event.index())
                        .toList();
            case RANDOM, SAME_RACK, SHARED_REPLICAS, SPARE ->
                NodeSelection.selectNodes(
                        workload.seed(),
                        event,
                        map.nodes().stream()
                                .filter(node -> isEligible(node, event))
                                .toList(),
                        map);
        };
    }

    /** Replays the earlier events of the node, as if each took effect at its scheduled time. */
    private boolean isEligible(NodeInfo node, Event event) {
        NodeState state = node.state();
        boolean isRunning = true;
        boolean isSuspended = false;
        for (Event earlier : workload.events().subList(0, event.index())) {
            if (earlier.isRefusalExpected() || !getSelection(earlier).contains(node.name())) {
                continue;
            }
            switch (earlier.action()) {
                case ADD, RESUME -> state = NodeState.ACTIVE;
                case DRAIN, RETIRE, MAINTENANCE -> state = NodeState.DRAINED;
                case KILL, WIPE -> isRunning = false;
                case RESTART -> isRunning = true;
                case PAUSE, PARTITION ->
                    isSuspended |= earlier.atSeconds() + earlier.durationSeconds() >= event.atSeconds();
            }
        }
        return isRunning
                && !isSuspended
                && state == (event.selector() == Selector.SPARE ? NodeState.PENDING : NodeState.ACTIVE);
    }
}
