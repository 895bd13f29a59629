package io.epochstore.ledger.status;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CoverRule;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.ledger.planner.ClusterObservation;
import io.epochstore.ledger.planner.NodeObservation;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Applies P5 to the nodes that answer, to find those for which a partition waits. */
final class CoverAnalysis {
    private CoverAnalysis() {}

    /** Returns the nodes that must return, or be declared lost, before all sets have a cover; usually none. */
    static List<Integer> listAwaitedNodeIds(ClusterMap map, ClusterObservation observation, Assignment assignment) {
        IntPredicate group = id -> canAnswer(map.getNode(id), observation);
        return Stream.concat(Stream.of(assignment.current()), assignment.previous().stream())
                .filter(set -> CoverRule.findClause(map, assignment, set, group) == null)
                .flatMap(set -> listAwaitedNodeIds(map, assignment, set, group).stream())
                .distinct()
                .toList();
    }

    private static List<Integer> listAwaitedNodeIds(
            ClusterMap map, Assignment assignment, ReplicaSet set, IntPredicate group) {
        List<Integer> memberIds = set.listNodeIds().stream()
                .filter(id -> isAwaited(map.getNode(id), set, group.test(id)))
                .toList();
        // A declaration for the members gives a cover only with the former holders.
        Stream<Integer> formerHolderIds = assignment.formerHolderIds().stream()
                .filter(id -> !group.test(id) && !map.getNode(id).isLossDeclared());
        return Stream.concat(memberIds.stream(), formerHolderIds).toList();
    }

    private static boolean isAwaited(NodeInfo member, ReplicaSet set, boolean canAnswer) {
        boolean mustAnswer = !member.isGone() && !member.isReformattedSince(set);
        return (mustAnswer && !canAnswer) || (member.isLostTo(set) && !member.isDeclaredLostTo(set));
    }

    /** A node that is {@code UP} counts until it is known to be silent, and any other once it is known to serve. */
    static boolean canAnswer(NodeInfo node, ClusterObservation observation) {
        return canAnswer(node, observation.getNode(node.id()));
    }

    static boolean canAnswer(NodeInfo node, NodeObservation observed) {
        return node.health() == NodeHealth.UP
                ? !observed.isSilent() && observed.reachability().isReachable()
                : observed.isServing();
    }
}
