package io.epochstore.node.cache;

import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nodes of a key. A key belongs to a partition as a blob's digest does, and is written to the current set. The ledger
 * does not wait for {@link EntryHandoff}, so reads also ask the nodes that have lately left the set. Thread-safe.
 */
public final class EntryPlacement {
    /** Far longer than the handoff of a full cache of the default size. */
    static final long FORMER_MEMBER_NANOS = TimeUnit.MINUTES.toNanos(30);

    /** Far longer than an epoch needs to reach every node that hears the ledger. */
    private static final long MAP_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final int MAX_FORMER_MEMBER_COUNT = 2 * ReplicaSet.SIZE;

    private record FormerMember(int nodeId, long leaveNanos) {}

    private final LongSupplier clock;
    private final IntPredicate isSuspected;

    /** By partition, newest first. */
    private final Map<Integer, List<FormerMember>> formerMembers = new ConcurrentHashMap<>();

    private volatile @Nullable ClusterMap map;
    private volatile long firstMapNanos;

    /** Creates a placement without nodes. Any thread may call {@code clock} and {@code isSuspected}. */
    public EntryPlacement(LongSupplier clock, IntPredicate isSuspected) {
        this.clock = clock;
        this.isSuspected = isSuspected;
    }

    /** Takes the node's maps in order, from one thread. */
    public void adoptMap(ClusterMap newMap) {
        if (!newMap.hasPlacement()) {
            return;
        }
        ClusterMap oldMap = map;
        if (oldMap == null) {
            firstMapNanos = clock.getAsLong();
        } else if (oldMap.partitionBits() == newMap.partitionBits()) {
            for (int partition = 0; partition < newMap.getPartitionCount(); partition++) {
                ReplicaSet oldSet = oldMap.getAssignment(partition).current();
                ReplicaSet newSet = newMap.getAssignment(partition).current();
                if (!oldSet.equals(newSet)) {
                    recordFormerMembers(partition, oldSet, newSet);
                }
            }
        }
        map = newMap;
    }

    /** Returns the map, or null while the cluster has no placement or has not committed the version that has entries. */
    @Nullable
    ClusterMap findMap() {
        return map;
    }

    /** Whether a request to {@code node} is worth waiting for. */
    boolean isResponsive(NodeInfo node) {
        return node.health() == NodeHealth.UP && !isSuspected.test(node.id());
    }

    /** Whether the silence of {@code node} is a failure. In any other state, an operator may have stopped it. */
    static boolean isInService(NodeInfo node) {
        return node.state() == NodeState.ACTIVE;
    }

    /** Returns the current set, responsive or not. */
    List<NodeInfo> listMembers(Digest key) {
        ClusterMap currentMap = map;
        if (currentMap == null) {
            return List.of();
        }
        return currentMap.getAssignment(currentMap.getPartition(key)).current().listNodeIds().stream()
                .map(currentMap::getNode)
                .toList();
    }

    /** Returns the responsive members of the current set. */
    List<NodeInfo> listWriteTargets(Digest key) {
        return listMembers(key).stream().filter(this::isResponsive).toList();
    }

    /** Returns the responsive nodes that have just left the set, which a reader's map may not show yet. */
    List<NodeInfo> listRecentMembers(Digest key) {
        ClusterMap currentMap = map;
        if (currentMap == null) {
            return List.of();
        }
        return formerMembers.getOrDefault(currentMap.getPartition(key), List.of()).stream()
                .filter(member -> clock.getAsLong() - member.leaveNanos() < MAP_DELAY_NANOS)
                .flatMap(member -> Stream.ofNullable(currentMap.findNode(member.nodeId())))
                .filter(this::isResponsive)
                .toList();
    }

    /** Returns the nodes that may hold the key, responsive or not. */
    List<NodeInfo> listPossibleHolders(Digest key) {
        ClusterMap currentMap = map;
        if (currentMap == null) {
            return List.of();
        }
        int partition = currentMap.getPartition(key);
        Set<Integer> nodeIds =
                new LinkedHashSet<>(currentMap.getAssignment(partition).listAssignedNodeIds());
        for (FormerMember member : formerMembers.getOrDefault(partition, List.of())) {
            if (clock.getAsLong() - member.leaveNanos() < FORMER_MEMBER_NANOS) {
                nodeIds.add(member.nodeId());
            }
        }
        List<NodeInfo> nodes = new ArrayList<>();
        for (int nodeId : nodeIds) {
            NodeInfo node = currentMap.findNode(nodeId);
            if (node != null && node.state() != NodeState.RETIRED) {
                nodes.add(node);
            }
        }
        return nodes;
    }

    /**
     * Returns the responsive nodes that may have left the set before this process got its first map: all but the {@linkplain
     * #listPossibleHolders possible holders}, and none once {@link #FORMER_MEMBER_NANOS} have passed.
     */
    List<NodeInfo> listPossibleFormerMembers(Digest key) {
        ClusterMap currentMap = map;
        if (currentMap == null || clock.getAsLong() - firstMapNanos >= FORMER_MEMBER_NANOS) {
            return List.of();
        }
        List<NodeInfo> holders = listPossibleHolders(key);
        return currentMap.nodes().stream()
                .filter(node -> node.state() != NodeState.RETIRED && isResponsive(node) && !holders.contains(node))
                .toList();
    }

    private void recordFormerMembers(int partition, ReplicaSet oldSet, ReplicaSet newSet) {
        List<FormerMember> members = new ArrayList<>();
        for (int nodeId : oldSet.listNodeIds()) {
            members.add(new FormerMember(nodeId, clock.getAsLong()));
        }
        for (FormerMember member : formerMembers.getOrDefault(partition, List.of())) {
            if (!oldSet.contains(member.nodeId())) {
                members.add(member);
            }
        }
        formerMembers.put(
                partition,
                members.stream()
                        .filter(member -> !newSet.contains(member.nodeId()))
                        .limit(MAX_FORMER_MEMBER_COUNT)
                        .toList());
    }
}
