package io.epochstore.ledger.raft.rpc;

import io.epochstore.core.codec.Since;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.message.Response;
import io.epochstore.ledger.state.LedgerState;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The storage nodes of one map that keep the ledger's high-water marks: those that are not failed, retired or a stopped spare.
 * They are identified by store ID, since a node with a new data directory has lost its mark.
 *
 * <p>A read quorum shares two nodes with every write quorum, which may take all nodes of a small cluster. But a process that has not restarted has
 * forgotten nothing, so it alone suffices as the shared node.
 *
 * @param readPair in version 3, the only read group: if one of three nodes is {@code DOWN}, the processes of the others
 */
public record WitnessSet(
        List<UUID> storeIds,
        @Since(3) List<Incarnation> readPair,
        @Since(4) List<ReadGroup> readGroups) {
    /** The process that registered the data directory {@code storeId} in {@code epoch}, with {@code startId}. */
    public record Incarnation(
            UUID storeId, long epoch, @Since(4) @Nullable UUID startId) {
        private boolean isSenderOf(Response.Mark answer) {
            return answer.storeId().equals(storeId) && answer.incarnation() == epoch;
        }

        /**
         * Whether this process cannot answer a reader without the mark of {@code answer}: it is the sender, or has exited. A later
         * incarnation shows that a later map is committed, whose set every reader checks too.
         */
        private boolean isExcludedBy(Response.Mark answer) {
            return answer.storeId().equals(storeId)
                    && (answer.incarnation() >= epoch
                            || answer.exclusiveIncarnation() == epoch
                            || (startId != null && startId.equals(answer.startId())));
        }
    }

    /** The registered processes of all nodes outside one failure domain. They are a read quorum, so every write quorum must intersect them. */
    public record ReadGroup(List<Incarnation> processes) {
        private long countResponders(Collection<Response.Mark> answers) {
            return processes.stream()
                    .map(Incarnation::storeId)
                    .filter(collectStoreIds(answers)::contains)
                    .count();
        }

        private boolean hasAnswered(Collection<Response.Mark> answers) {
            return processes.stream().allMatch(process -> answers.stream().anyMatch(process::isSenderOf));
        }

        /** A restarted process may run on a copy of the disk, while the registered one answers a reader without the mark. */
        private boolean findsMarkOf(Collection<Response.Mark> answers, boolean hasEmptyNode) {
            return countResponders(answers) >= (hasEmptyNode ? 1 : SHARED_NODE_COUNT)
                    || processes.stream().anyMatch(process -> answers.stream().anyMatch(process::isExcludedBy));
        }
    }

    private static final int MIN_MARK_COUNT = 3;
    private static final int NODES_PER_MARK = 10;

    /** The nodes that a read quorum shares with every write quorum, since one of them may have an old disk. */
    private static final int SHARED_NODE_COUNT = 2;

    /** With fewer, the failure of one domain would leave no node outside another. */
    private static final int MIN_DOMAIN_COUNT = 3;

    /** Bounds the size of a log's summary, in which each group lists almost all nodes. */
    private static final int MAX_NODE_COUNT_WITH_GROUPS = 256;

    /** Creates a set without a read group. */
    public WitnessSet(List<UUID> storeIds) {
        this(storeIds, List.of(), List.of());
    }

    public static WitnessSet fromState(LedgerState state) {
        ClusterMap map = state.map();
        List<NodeInfo> nodes = listNodes(map);
        var set = new WitnessSet(nodes.stream().map(NodeInfo::storeId).toList());
        if (map.hasVersion4Rules()) {
            return new WitnessSet(set.storeIds, List.of(), set.listReadGroups(state, nodes));
        }
        List<Incarnation> upProcesses = nodes.stream()
                .filter(node -> node.health() == NodeHealth.UP)
                .map(node -> new Incarnation(node.storeId(), node.incarnation(), null))
                .toList();
        boolean hasReadPair = map.hasVersion3Rules()
                && nodes.size() == SHARED_NODE_COUNT + 1
                && upProcesses.size() == SHARED_NODE_COUNT;
        return hasReadPair ? new WitnessSet(set.storeIds, upProcesses, List.of()) : set;
    }

    /** Returns a group for each failure domain without which too few nodes would answer, if all other nodes are {@code UP}. */
    private List<ReadGroup> listReadGroups(LedgerState state, List<NodeInfo> nodes) {
        return splitIntoDomains(nodes).stream()
                .filter(domain -> nodes.size() - domain.size() < getReadQuorum())
                .map(domain -> nodes.stream()
                        .filter(node -> !domain.contains(node.id()))
                        .toList())
                .filter(others -> others.stream().allMatch(node -> node.health() == NodeHealth.UP))
                .map(others -> new ReadGroup(others.stream()
                        .map(node -> new Incarnation(
                                node.storeId(),
                                node.incarnation(),
                                state.getNodeRecord(node.id()).startId()))
                        .toList()))
                .toList();
    }

    /** Returns the IDs of the nodes by rack or, if that gives too few domains, by host. Each of exactly three nodes is a domain. */
    private static Collection<Set<Integer>> splitIntoDomains(List<NodeInfo> nodes) {
        if (nodes.size() > MAX_NODE_COUNT_WITH_GROUPS) {
            return List.of();
        }
        List<Function<NodeInfo, String>> labels = nodes.size() == MIN_DOMAIN_COUNT
                ? List.of(NodeInfo::name)
                : List.of(node -> node.profile().rack(), node -> node.profile().host());
        for (Function<NodeInfo, String> label : labels) {
            Map<String, Set<Integer>> domains = nodes.stream()
                    .collect(Collectors.groupingBy(
                            label, TreeMap::new, Collectors.mapping(NodeInfo::id, Collectors.toSet())));
            if (domains.size() >= MIN_DOMAIN_COUNT) {
                return domains.values();
            }
        }
        return List.of();
    }

    /** Returns the nodes of the set that {@link #fromState} creates. */
    public static List<NodeInfo> listNodes(ClusterMap map) {
        return map.nodes().stream()
                .filter(node -> isWitness(node) && !isStoppedSpare(map, node))
                .toList();
    }

    public static boolean isWitness(NodeInfo node) {
        return node.health() != NodeHealth.FAILED && node.state() != NodeState.RETIRED;
    }

    /** Such a node is safe to stop and never becomes {@code FAILED}. It leaves and rejoins the set as a failed one does. */
    private static boolean isStoppedSpare(ClusterMap map, NodeInfo node) {
        return map.hasVersion3Rules()
                && map.hasPlacement()
                && node.health() == NodeHealth.DOWN
                && (node.state() == NodeState.PENDING || node.state() == NodeState.DRAINED);
    }

    /** Returns {@code k}: how many of the nodes must store the mark of a decision. */
    public int getWriteQuorum() {
        int nodeCount = storeIds.size();
        return nodeCount <= SHARED_NODE_COUNT
                ? nodeCount
                : Math.min(nodeCount - 1, Math.max(MIN_MARK_COUNT, nodeCount / NODES_PER_MARK));
    }

    /** Returns how many answers find every mark, whichever processes send them. For an empty set that number is unattainable. */
    public int getReadQuorum() {
        return storeIds.size() - getWriteQuorum() + Math.clamp(storeIds.size(), 1, SHARED_NODE_COUNT);
    }

    /**
     * Whether every read quorum finds a mark that the senders of {@code answers} have stored.
     *
     * @param hasEmptyNode whether a node of this set answers from a new directory, and so is the one that may be faulty
     */
    public boolean isWriteQuorum(Collection<Response.Mark> answers, boolean hasEmptyNode) {
        return countResponders(answers) >= getWriteQuorum()
                && streamReadGroups().allMatch(group -> group.findsMarkOf(answers, hasEmptyNode));
    }

    public boolean isReadQuorum(Collection<Response.Mark> answers) {
        return countResponders(answers) >= getReadQuorum()
                || streamReadGroups().anyMatch(group -> group.hasAnswered(answers));
    }

    /** Whether {@code answers} share a node with every write quorum, which suffices if the faulty node is known to be another. */
    public boolean isReadQuorumWithEmptyNode(Collection<Response.Mark> answers) {
        return (storeIds.size() > SHARED_NODE_COUNT && countResponders(answers) >= getReadQuorum() - 1)
                || readGroups.stream().anyMatch(group -> group.countResponders(answers) == group.processes.size());
    }

    private Stream<ReadGroup> streamReadGroups() {
        return readPair.isEmpty() ? readGroups.stream() : Stream.of(new ReadGroup(readPair));
    }

    public long countResponders(Collection<Response.Mark> answers) {
        return storeIds.stream().filter(collectStoreIds(answers)::contains).count();
    }

    private static Set<UUID> collectStoreIds(Collection<Response.Mark> answers) {
        return answers.stream().map(Response.Mark::storeId).collect(Collectors.toSet());
    }
}
