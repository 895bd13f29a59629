package io.epochstore.ledger.state;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeLabels;
import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** P1: every start of a node is treated as a possible old disk. */
public final class Registration {
    private static final int MAX_LABEL_LENGTH = 255;

    private final Draft draft;
    private final Map<String, NodeInfo> nodesByName = new HashMap<>();
    private final Map<UUID, NodeInfo> nodesByStoreId = new HashMap<>();
    private final NavigableSet<Integer> registeredIds = new TreeSet<>();
    private final Map<Integer, Set<Integer>> lostPartitionsByNodeId = new HashMap<>();
    private final List<String> reformattedNames = new ArrayList<>();
    private final List<LabelChange> labelChanges = new ArrayList<>();

    private Registration(Draft draft) {
        this.draft = draft;
        for (NodeInfo node : draft.getBase().map().nodes()) {
            if (node.state() != NodeState.RETIRED) {
                indexNode(node);
            }
        }
    }

    static Transition registerNodes(Draft draft, Command.RegisterNodes command) {
        Registration registration = new Registration(draft);
        Outcome outcome = new Outcome.Registrations(
                command.registrations().stream().map(registration::registerNode).toList());
        if (registration.registeredIds.isEmpty()) {
            return Transition.createWithoutEpoch(draft.getBase(), outcome);
        }
        registration.invalidateAssignments();
        return draft.commitEpoch(
                outcome,
                command.timeMillis(),
                "register",
                registration.registeredIds,
                HistoryEntry.LEDGER_OPERATOR,
                registration.describeReason());
    }

    private String describeReason() {
        StringBuilder reason = new StringBuilder(
                reformattedNames.isEmpty()
                        ? "process started"
                        : "new data directory on " + String.join(", ", reformattedNames));
        labelChanges.stream()
                .collect(Collectors.partitioningBy(
                        change -> draft.getNode(change.nodeId()).unapprovedLabels() != null))
                .forEach((isUnapproved, changes) -> {
                    if (!changes.isEmpty()) {
                        reason.append(isUnapproved ? "; unapproved: " : "; ")
                                .append(Relabeling.describeChanges(draft, changes));
                    }
                });
        return reason.toString();
    }

    private Response registerNode(LedgerRequest.Register request) {
        Response.Failure refusal = findRefusal(draft.getBase(), request);
        if (refusal != null) {
            return refusal;
        }
        String name = request.profile().endpoint().name();
        NodeInfo owner = nodesByStoreId.get(request.storeId());
        if (owner != null && !owner.name().equals(name)) {
            return createRefusal("the data directory of %s belongs to %s".formatted(name, owner.name()));
        }
        NodeInfo old = nodesByName.get(name);
        if (old != null && draft.getNodeRecord(old.id()).startId().equals(request.startId())) {
            return describeRegistration(old);
        }
        if (old != null && registeredIds.contains(old.id())) {
            return new Response.Failure(ErrorCode.UNAVAILABLE, "another process is registering as " + old.name());
        }
        NodeInfo node = createIncarnation(old, request);
        if (old != null && !old.storeId().equals(node.storeId())) {
            reformattedNames.add(node.name());
        }
        if (old != null && draft.hasVersion4Rules()) {
            node = applyLabels(old, node, request.profile().getLabels());
        }
        draft.putNode(node);
        draft.putNodeRecord(
                node.id(),
                draft.getNodeRecord(node.id())
                        .withProcess(
                                request.startId(),
                                request.version(),
                                old == null || draft.isVersion1() ? 0 : old.incarnation()));
        indexNode(node);
        registeredIds.add(node.id());
        lostPartitionsByNodeId.put(node.id(), Set.copyOf(request.lostPartitions()));
        return describeRegistration(node);
    }

    /** A node that has been added keeps its labels until a {@link Relabeling}, so that a mistyped rack moves no data. */
    private NodeInfo applyLabels(NodeInfo old, NodeInfo node, NodeLabels registeredLabels) {
        if (!old.getRegisteredLabels().equals(registeredLabels)) {
            labelChanges.add(new LabelChange(old.id(), old.getRegisteredLabels(), registeredLabels));
        }
        return node.withLabels(
                old.state() == NodeState.PENDING
                        ? registeredLabels
                        : old.profile().getLabels(),
                registeredLabels);
    }

    private Response describeRegistration(NodeInfo node) {
        NodeRecord record = draft.getNodeRecord(node.id());
        return new Response.Registered(record.startId(), node.id(), node.incarnation(), record.supersededIncarnation());
    }

    /** The health is kept: the failure detector brings a node back once it sends heartbeats, and damps flapping. */
    private NodeInfo createIncarnation(@Nullable NodeInfo old, LedgerRequest.Register request) {
        long epoch = draft.getEpoch();
        NodeProfile profile = request.profile();
        UUID storeId = request.storeId();
        if (old == null) {
            return new NodeInfo(
                    draft.getNextNodeId(), profile, storeId, epoch, epoch, NodeState.PENDING, NodeHealth.UP, 0);
        }
        boolean isReformatted = !old.storeId().equals(storeId);
        NodeInfo node = old.withIncarnation(profile, storeId, epoch, isReformatted ? epoch : old.storeIncarnation());
        boolean hasLostData = isReformatted || !request.lostPartitions().isEmpty();
        return hasLostData && !draft.isVersion1() ? node.withLoss(epoch, old.isLossDeclared()) : node;
    }

    /** Returns why the request is refused whatever else is in its batch, or null. The leader checks this first. */
    public static Response.@Nullable Failure findRefusal(LedgerState state, LedgerRequest.Register request) {
        NodeProfile profile = request.profile();
        String name = profile.endpoint().name();
        if (!request.clusterId().equals(state.map().clusterId())) {
            return new Response.Failure(
                    ErrorCode.WRONG_TARGET,
                    "the node belongs to clusterId=%s, and this ledger to clusterId=%s"
                            .formatted(request.clusterId(), state.map().clusterId()));
        }
        Response.Failure versionRefusal = VersionGate.findRefusal(state, request);
        if (versionRefusal != null) {
            return versionRefusal;
        }
        if (!isValid(profile)) {
            return createRefusal("name, rack and host need 1 to %d characters, and capacityBytes=%d must be positive"
                    .formatted(MAX_LABEL_LENGTH, profile.capacityBytes()));
        }
        if (state.retiredStoreIds().contains(request.storeId())) {
            return new Response.Failure(
                    ErrorCode.RETIRED,
                    state.getEpoch(),
                    "the data directory of %s belongs to a retired node; erase it to join as a new node"
                            .formatted(name));
        }
        if (request.storedEpoch() > state.getEpoch()) {
            // Not fatal: the node keeps serving its blobs, and retries until an operator has recovered the ledger.
            return new Response.Failure(
                    ErrorCode.UNAVAILABLE,
                    "%s has storedEpoch=%d, above the ledger's epoch=%d: the ledger has lost history and needs recovery"
                            .formatted(name, request.storedEpoch(), state.getEpoch()));
        }
        return null;
    }

    private static boolean isValid(NodeProfile profile) {
        return profile.capacityBytes() > 0
                && profile.httpUrl().length() <= 2 * MAX_LABEL_LENGTH
                && Stream.of(profile.endpoint().name(), profile.endpoint().host(), profile.rack(), profile.host())
                        .allMatch(label -> !label.isBlank() && label.length() <= MAX_LABEL_LENGTH);
    }

    private static Response.Failure createRefusal(String message) {
        return new Response.Failure(ErrorCode.REGISTRATION_REFUSED, message);
    }

    /** Supersedes the current sets that contain the nodes, and withdraws what their earlier incarnations have claimed. */
    private void invalidateAssignments() {
        Replacement.supersedeSetsOf(draft, registeredIds);
        List<Integer> reformattedIds =
                registeredIds.stream().filter(this::isReformatted).toList();
        draft.changeAssignments(registeredIds, (partition, assignment) -> {
            Assignment changed = Assignments.withoutFormerHolders(assignment, reformattedIds);
            for (int nodeId : assignment.listAssignedNodeIds()) {
                if (registeredIds.contains(nodeId)) {
                    changed = withdrawClaims(changed, partition, nodeId);
                    // The new incarnation may let previous sets merge, even if nothing else changes.
                    draft.putAssignment(partition, changed);
                }
            }
            return changed;
        });
    }

    private Assignment withdrawClaims(Assignment assignment, int partition, int nodeId) {
        boolean lacksRecords =
                lostPartitionsByNodeId.getOrDefault(nodeId, Set.of()).contains(partition);
        boolean hasLostData = lacksRecords || isReformatted(nodeId);
        long retainedEpoch = hasLostData || draft.isVersion1()
                ? 0
                : Math.max(assignment.getRetainedEpoch(nodeId), assignment.getSyncedEpoch(nodeId));
        Assignment changed = Assignments.withSyncedEpochs(
                assignment,
                Assignments.replaceEpoch(assignment.syncedEpochs(), nodeId, 0),
                Assignments.replaceEpoch(assignment.retainedEpochs(), nodeId, retainedEpoch));
        return hasLostData ? Assignments.changeSets(changed, set -> markLoss(set, nodeId, lacksRecords)) : changed;
    }

    /** An earlier declaration does not extend to this loss. */
    private ReplicaSet markLoss(ReplicaSet set, int nodeId, boolean lacksRecords) {
        if (set.isCurrent() || draft.getBase().map().getNode(nodeId).isReformattedSince(set)) {
            return set;
        }
        return set.withMark(nodeId, ReplicaSet.Mark.MISSING_RECORDS, lacksRecords)
                .withMark(nodeId, ReplicaSet.Mark.LOSS_DECLARED, false);
    }

    private boolean isReformatted(int nodeId) {
        return draft.getNode(nodeId).storeIncarnation() == draft.getEpoch();
    }

    private void indexNode(NodeInfo node) {
        nodesByName.put(node.name(), node);
        nodesByStoreId.put(node.storeId(), node);
    }
}
