package io.epochstore.bench.event;

import io.epochstore.bench.BenchException;
import io.epochstore.bench.blob.BlobContent;
import io.epochstore.bench.workload.Event;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The selectors. Each is a pure function of the seed, the event and its arguments. */
public final class NodeSelection {
    private NodeSelection() {}

    /** Chooses the storage nodes of {@code event} among {@code candidates}, or throws a {@link BenchException}. */
    public static List<String> selectNodes(long seed, Event event, List<NodeInfo> candidates, ClusterMap map) {
        RandomGenerator random = createRandom(seed, event);
        List<NodeInfo> shuffled = shuffle(
                candidates.stream().sorted(Comparator.comparing(NodeInfo::name)).toList(), random);
        List<NodeInfo> ordered = switch (event.selector()) {
            case RANDOM -> shuffled;
            case SAME_RACK ->
                groupByRack(shuffled).stream()
                        .filter(rack -> rack.size() >= event.count())
                        .findFirst()
                        .orElse(List.of());
            case SHARED_REPLICAS ->
                orderBySharedPartitions(shuffled, event.count(), shuffle(map.assignments(), random));
            case SPARE -> interleaveRacks(shuffled);
            case LABEL, LEDGER_LEADER -> throw new IllegalArgumentException("selector=" + event.selector());
        };
        if (ordered.size() < event.count()) {
            throw new BenchException(
                    "cannot select count=%d nodes by %s for the %s at %s s among %d eligible nodes",
                    event.count(),
                    event.selector().name().toLowerCase(Locale.ROOT),
                    event.action().getKey(),
                    event.atSeconds(),
                    candidates.size());
        }
        return ordered.stream().limit(event.count()).map(NodeInfo::name).toList();
    }

    /** Returns the processes of the label that {@code event} selects, given the selections of earlier events. */
    public static List<String> selectByLabel(
            Event event, List<Event> events, Function<Event, List<String>> selections) {
        return events.stream()
                .filter(event::selectsLabelOf)
                .flatMap(earlier -> selections.apply(earlier).stream())
                .distinct()
                .limit(event.count())
                .toList();
    }

    /** Extends {@code names} by random members of {@code ledgerNames}, until it has {@code memberCount} of them. */
    public static List<String> addLedgerMembers(
            long seed, Event event, List<String> names, List<String> ledgerNames, int memberCount) {
        long missingCount =
                memberCount - names.stream().filter(ledgerNames::contains).count();
        Stream<String> members = shuffle(ledgerNames.stream().sorted().toList(), createRandom(seed, event)).stream()
                .filter(name -> !names.contains(name))
                .limit(Math.max(0, missingCount));
        return Stream.concat(names.stream(), members).toList();
    }

    /** Returns how many of {@code clientCount} clients a partition cuts off with {@code names}: their share of the nodes. */
    public static int countCutClients(List<String> names, ClusterMap map, int clientCount) {
        List<NodeInfo> nodes = map.nodes().stream()
                .filter(node -> node.state() != NodeState.PENDING && node.state() != NodeState.RETIRED)
                .toList();
        double fraction = (double) nodes.stream()
                        .filter(node -> names.contains(node.name()))
                        .count()
                / nodes.size();
        if (fraction == 0 || fraction == 1 || clientCount == 1) {
            return (int) Math.round(fraction * clientCount);
        }
        return Math.clamp(Math.round(fraction * clientCount), 1, clientCount - 1);
    }

    /** Starts with members of one partition, and continues with nodes that share the most with those chosen. */
    private static List<NodeInfo> orderBySharedPartitions(
            List<NodeInfo> candidates, int count, List<Assignment> assignments) {
        Map<Integer, NodeInfo> candidatesById =
                candidates.stream().collect(Collectors.toMap(NodeInfo::id, node -> node));
        List<List<NodeInfo>> sets = assignments.stream()
                .map(assignment -> assignment.current().listNodeIds().stream()
                        .filter(candidatesById::containsKey)
                        .map(candidatesById::get)
                        .toList())
                .toList();
        Set<NodeInfo> chosen = new LinkedHashSet<>(Collections.max(sets, Comparator.comparingInt(List::size)));
        for (int sharedCount = 2; sharedCount >= 1 && chosen.size() >= ReplicaSet.SIZE; sharedCount--) {
            for (List<NodeInfo> set : sets) {
                if (chosen.size() < count
                        && set.stream().filter(chosen::contains).count() >= sharedCount) {
                    chosen.addAll(set);
                }
            }
        }
        return List.copyOf(chosen);
    }

    private static List<NodeInfo> interleaveRacks(List<NodeInfo> nodes) {
        List<List<NodeInfo>> racks = groupByRack(nodes);
        return IntStream.range(0, nodes.size())
                .boxed()
                .flatMap(position ->
                        racks.stream().filter(rack -> position < rack.size()).map(rack -> rack.get(position)))
                .toList();
    }

    private static List<List<NodeInfo>> groupByRack(List<NodeInfo> nodes) {
        return List.copyOf(nodes.stream()
                .collect(Collectors.groupingBy(node -> node.profile().rack(), LinkedHashMap::new, Collectors.toList()))
                .values());
    }

    private static <T> List<T> shuffle(List<T> items, RandomGenerator random) {
        List<T> shuffled = new ArrayList<>(items);
        Collections.shuffle(shuffled, random);
        return shuffled;
    }

    private static RandomGenerator createRandom(long seed, Event event) {
        return new SplittableRandom(BlobContent.computeHash(~seed, event.index()));
    }
}
