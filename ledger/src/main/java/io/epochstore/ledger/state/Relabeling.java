package io.epochstore.ledger.state;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeLabels;
import java.util.Collection;
import java.util.List;

/**
 * Approves the rack and host with which nodes have registered, and withdraws that approval. It changes no node's state and no
 * replica set: the planner derives the moves from the new labels.
 */
public final class Relabeling {
    private Relabeling() {}

    /** Returns what an approval would change for each of {@code nodeIds}. */
    public static List<LabelChange> listChanges(ClusterMap map, Collection<Integer> nodeIds) {
        return nodeIds.stream()
                .map(map::getNode)
                .map(node -> new LabelChange(node.id(), node.profile().getLabels(), node.getRegisteredLabels()))
                .toList();
    }

    static Outcome.Rejected rejectUnchangedNode(NodeInfo node) {
        NodeLabels labels = node.profile().getLabels();
        return new Outcome.Rejected(
                RejectionCode.INVALID_STATE,
                "%s has no unapproved label: it last started with rack=%s and host=%s. Change its configuration and restart it first"
                        .formatted(node.name(), labels.rack(), labels.host()));
    }

    static void applyChanges(Draft draft, List<LabelChange> changes) {
        changes.forEach(change -> draft.putNode(draft.getNode(change.nodeId()).withApprovedLabels(change.newLabels())));
    }

    /** Restores the old labels of the nodes that no later relabel has taken, and returns the changes that this makes. */
    static List<LabelChange> revertChanges(Draft draft, Operation operation) {
        List<LabelChange> reversals = operation.labelChanges().stream()
                .filter(change ->
                        operation.nodeIds().contains(change.nodeId()) && draft.findNode(change.nodeId()) != null)
                .map(change -> new LabelChange(
                        change.nodeId(), /* oldLabels= */ change.newLabels(), /* newLabels= */ change.oldLabels()))
                .toList();
        applyChanges(draft, reversals);
        return reversals;
    }

    static String describeChanges(Draft draft, List<LabelChange> changes) {
        return LabelChange.describeChanges(changes, id -> draft.getNode(id).name());
    }
}
