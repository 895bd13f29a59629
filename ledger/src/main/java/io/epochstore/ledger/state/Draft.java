package io.epochstore.ledger.state;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.LostDigest;
import io.epochstore.core.map.MapDelta;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.settings.Settings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The changes of one command to a base state. Committing them creates the next state, and bounds what it retains. */
final class Draft {
    static final int MAX_HISTORY_ENTRIES = 4096;
    static final int MAX_FINISHED_OPERATIONS = 512;
    private static final int MAX_REFUSED_OPERATIONS = 256;
    static final int MAX_RETIRED_NODES = 64;
    private static final int MAX_RETIRED_STORE_IDS = 4096;
    private static final int MAX_LOST_DIGESTS = 65_536;

    private final LedgerState base;
    private final NavigableMap<Integer, NodeInfo> nodes = new TreeMap<>();
    private final NavigableMap<Integer, NodeRecord> nodeRecords = new TreeMap<>();
    private final NavigableMap<Integer, Assignment> assignments = new TreeMap<>();
    private final NavigableMap<Integer, PartitionRecord> partitionRecords = new TreeMap<>();
    private final NavigableMap<Long, Operation> operations = new TreeMap<>();
    private final List<UUID> retiredStoreIds = new ArrayList<>();
    private final NavigableMap<Long, Namespace> namespaces = new TreeMap<>();
    private final NavigableMap<Digest, Long> purgeEpochs = new TreeMap<>();
    private RetentionState retention;
    private @Nullable Settings settings;
    private @Nullable List<LostDigest> lostDigests;
    private int clusterVersion;
    private long movedBytes;

    Draft(LedgerState base) {
        this.base = base;
        this.retention = base.retention();
    }

    LedgerState getBase() {
        return base;
    }

    /** Returns the epoch that committing this draft would make. */
    long getEpoch() {
        return base.getEpoch() + 1;
    }

    /** Whether the command is replayed from a log of version 1; see {@link Version1Rules}. */
    boolean isVersion1() {
        return Version1Rules.appliesTo(base);
    }

    boolean hasVersion3Rules() {
        return base.map().hasVersion3Rules();
    }

    boolean hasVersion4Rules() {
        return base.map().hasVersion4Rules();
    }

    boolean hasVersion5Rules() {
        return base.map().hasVersion5Rules();
    }

    /** Returns 0 before the first placement. */
    int getPartitionCount() {
        return base.map().assignments().size();
    }

    int getNextNodeId() {
        return Math.max(base.lastNodeId(), nodes.isEmpty() ? 0 : nodes.lastKey()) + 1;
    }

    @Nullable
    NodeInfo findNode(int nodeId) {
        NodeInfo changed = nodes.get(nodeId);
        return changed != null ? changed : base.map().findNode(nodeId);
    }

    NodeInfo getNode(int nodeId) {
        NodeInfo changed = nodes.get(nodeId);
        return changed != null ? changed : base.map().getNode(nodeId);
    }

    /** A node that fails is fenced (P9), and one that returns can acknowledge blobs that no declaration concerns (P5). */
    void setHealth(int nodeId, NodeHealth health) {
        NodeInfo node = getNode(nodeId);
        long lossEpoch = health == NodeHealth.FAILED && !isVersion1() ? getEpoch() : node.lossEpoch();
        putNode(node.withHealth(health).withLoss(lossEpoch, false));
    }

    void putNode(NodeInfo node) {
        nodes.put(node.id(), node);
    }

    void setRetiring(int nodeId, boolean isRetiring) {
        if (getNode(nodeId).isRetiring() != isRetiring && !isVersion1()) {
            putNode(getNode(nodeId).withRetiring(isRetiring));
        }
    }

    NodeRecord getNodeRecord(int nodeId) {
        return nodeRecords.getOrDefault(nodeId, base.getNodeRecord(nodeId));
    }

    void putNodeRecord(int nodeId, NodeRecord record) {
        nodeRecords.put(nodeId, record);
    }

    Assignment getAssignment(int partition) {
        Assignment changed = assignments.get(partition);
        return changed != null ? changed : base.map().getAssignment(partition);
    }

    void putAssignment(int partition, Assignment assignment) {
        assignments.put(partition, assignment);
    }

    /** Applies {@code change} to each partition that may concern one of {@code nodeIds}, and keeps the results that differ. */
    void changeAssignments(Collection<Integer> nodeIds, BiFunction<Integer, Assignment, Assignment> change) {
        for (int partition : base.partitionIndex().listCandidates(new NodeFilter(nodeIds))) {
            Assignment changed = change.apply(partition, getAssignment(partition));
            if (!changed.equals(getAssignment(partition))) {
                putAssignment(partition, changed);
            }
        }
    }

    PartitionRecord getPartitionRecord(int partition) {
        PartitionRecord changed = partitionRecords.get(partition);
        return changed != null ? changed : base.partitionRecords().get(partition);
    }

    void putPartitionRecord(int partition, PartitionRecord record) {
        partitionRecords.put(partition, record);
    }

    void putOperation(Operation operation) {
        operations.put(operation.id(), operation);
    }

    boolean hasChangedOperation(long operationId) {
        return operations.containsKey(operationId);
    }

    RetentionState getRetention() {
        return retention;
    }

    void setRetention(RetentionState newRetention) {
        retention = newRetention;
    }

    void putNamespace(Namespace namespace) {
        namespaces.put(namespace.id(), namespace);
    }

    /** Opens this draft's epoch as a generation. A closed namespace is reopened, and its blobs get a whole retention again. */
    void openGeneration(Namespace namespace) {
        Namespace opened = namespace.withOpenGeneration(getEpoch());
        putNamespace(opened);
        retention = retention.withOpenGeneration(opened, /* restartsPeriods= */ namespace.isClosed());
    }

    void purgeDigest(Digest digest) {
        purgeEpochs.put(digest, getEpoch());
    }

    void addRetiredStoreId(UUID storeId) {
        retiredStoreIds.add(storeId);
    }

    void setSettings(Settings newSettings) {
        settings = newSettings;
    }

    void setClusterVersion(int version) {
        clusterVersion = version;
    }

    /** Replaces any earlier declarations of {@code digests}. */
    void addLostDigests(List<Digest> digests, long epoch) {
        if (!digests.isEmpty()) {
            Set<Digest> added = new LinkedHashSet<>(digests);
            lostDigests = appendBounded(
                    base.map().lostDigests().stream()
                            .filter(lost -> !added.contains(lost.digest()))
                            .toList(),
                    added.stream().map(digest -> new LostDigest(digest, epoch)).toList(),
                    MAX_LOST_DIGESTS);
        }
    }

    void addMovedBytes(long byteCount) {
        movedBytes += byteCount;
    }

    boolean hasMapChanges() {
        return !nodes.isEmpty()
                || !assignments.isEmpty()
                || !namespaces.isEmpty()
                || !purgeEpochs.isEmpty()
                || settings != null
                || lostDigests != null
                || clusterVersion != 0;
    }

    Transition discard() {
        return Transition.createWithoutEpoch(base, Outcome.APPLIED);
    }

    Transition reject(RejectionCode code, String message) {
        return Transition.createRejected(base, code, message);
    }

    Transition commitWithoutEpoch(Outcome outcome) {
        if (hasMapChanges()) {
            throw new IllegalStateException(
                    "a change to the map of epoch=%d needs an epoch".formatted(base.getEpoch()));
        }
        return Transition.createWithoutEpoch(createState(base.map(), List.of(), base.recentHistory()), outcome);
    }

    /** Commits a decision of the ledger itself. */
    Transition commitDecision(long timeMillis, String type, Collection<Integer> nodeIds, String reason) {
        return commitEpoch(Outcome.APPLIED, timeMillis, type, nodeIds, HistoryEntry.LEDGER_OPERATOR, reason);
    }

    /** Settles the changed partitions, and makes the next epoch with its history entry. */
    Transition commitEpoch(
            Outcome outcome,
            long timeMillis,
            String type,
            Collection<Integer> nodeIds,
            String operator,
            String reason) {
        Replacement.recordLiveMembers(this, nodes.keySet());
        if (hasVersion5Rules() || clusterVersion >= 5) {
            publishPendingRetentions();
        }
        List<MapDelta.Change> changes = new ArrayList<>(assignments.size());
        assignments.forEach((partition, assignment) ->
                changes.add(new MapDelta.Change(partition, Settling.settleSets(this, partition, assignment))));
        List<Integer> removedNodeIds = listExpiredRetiredNodeIds();
        MapDelta delta = new MapDelta(
                getEpoch(),
                List.copyOf(nodes.values()),
                removedNodeIds,
                List.copyOf(changes),
                settings,
                lostDigests,
                clusterVersion,
                List.copyOf(namespaces.values()),
                Collections.unmodifiableNavigableMap(purgeEpochs));
        List<String> names = nodeIds.stream().map(id -> getNode(id).name()).toList();
        HistoryEntry entry = new HistoryEntry(getEpoch(), timeMillis, type, names, operator, reason);
        List<HistoryEntry> history = appendBounded(base.recentHistory(), List.of(entry), MAX_HISTORY_ENTRIES);
        return new Transition(createState(delta.applyTo(base.map()), removedNodeIds, history), outcome, delta, entry);
    }

    /** An update of a namespace stays active only while its retention waits for the undo period. */
    private void publishPendingRetentions() {
        Set<String> pendingNames = new HashSet<>();
        for (Operation operation : mergeOperations(new HashMap<>()).values()) {
            if (operation.isActive() && operation.getType() == OperationType.UPDATE_NAMESPACE) {
                pendingNames.add(
                        Objects.requireNonNull(operation.request().namespace()).name());
            }
        }
        for (Namespace baseNamespace : base.map().namespaces().listNamespaces()) {
            Namespace namespace = namespaces.getOrDefault(baseNamespace.id(), baseNamespace);
            boolean isPending = pendingNames.contains(namespace.name());
            if (namespace.hasPendingRetention() != isPending) {
                putNamespace(namespace.withPendingRetention(isPending));
            }
        }
    }

    /** Retired nodes stay in the map for operators to see, until later retirements displace them. */
    private List<Integer> listExpiredRetiredNodeIds() {
        if (retiredStoreIds.isEmpty()) {
            return List.of();
        }
        List<Integer> retiredIds = base.map().nodes().stream()
                .filter(node -> node.state() == NodeState.RETIRED)
                .map(NodeInfo::id)
                .toList();
        int excessCount = retiredIds.size() + retiredStoreIds.size() - MAX_RETIRED_NODES;
        return List.copyOf(retiredIds.subList(0, Math.clamp(excessCount, 0, retiredIds.size())));
    }

    private LedgerState createState(ClusterMap map, List<Integer> removedNodeIds, List<HistoryEntry> history) {
        NavigableMap<Integer, NodeRecord> allNodeRecords = new TreeMap<>(base.nodeRecords());
        allNodeRecords.putAll(nodeRecords);
        removedNodeIds.forEach(allNodeRecords::remove);
        List<PartitionRecord> allPartitionRecords = mergePartitionRecords(map);
        BitSet changedPartitions = new BitSet();
        assignments.keySet().forEach(changedPartitions::set);
        partitionRecords.keySet().forEach(changedPartitions::set);
        Map<Long, Operation> droppedOperations = new HashMap<>();
        NavigableMap<Long, Operation> allOperations = mergeOperations(droppedOperations);
        return new LedgerState(
                map,
                Collections.unmodifiableNavigableMap(allNodeRecords),
                allPartitionRecords,
                allOperations,
                history,
                appendBounded(base.retiredStoreIds(), retiredStoreIds, MAX_RETIRED_STORE_IDS),
                getNextNodeId() - 1,
                Math.max(base.lastOperationId(), operations.isEmpty() ? 0 : operations.lastKey()),
                base.movedBytes() + movedBytes,
                base.map().hasVersion5Rules()
                        ? ChangeDeduplication.addSummaries(base.changeRecords(), droppedOperations)
                        : base.changeRecords(),
                retention,
                base.partitionIndex().withChanges(map, allPartitionRecords, changedPartitions));
    }

    private List<PartitionRecord> mergePartitionRecords(ClusterMap map) {
        if (partitionRecords.isEmpty()) {
            return base.partitionRecords();
        }
        PartitionRecord[] records = base.partitionRecords().toArray(new PartitionRecord[map.getPartitionCount()]);
        partitionRecords.forEach((partition, record) -> records[partition] = record);
        return List.of(records);
    }

    /** Refusals have their own limit, so that a retried unsafe request cannot displace the finished operations. */
    private NavigableMap<Long, Operation> mergeOperations(Map<Long, Operation> droppedOperations) {
        if (operations.isEmpty()) {
            return base.operations();
        }
        NavigableMap<Long, Operation> merged = new TreeMap<>(base.operations());
        merged.putAll(operations);
        if (hasVersion3Rules()) {
            assignEndSequenceNumbers(merged);
        }
        List<Operation> newestFirst = new ArrayList<>(merged.descendingMap().values());
        newestFirst.sort(Comparator.comparingLong(Operation::endSequenceNumber).reversed());
        int refusedCount = 0;
        int finishedCount = 0;
        for (Operation operation : newestFirst) {
            boolean isExcess = operation.state() == OperationState.REFUSED
                    ? ++refusedCount > MAX_REFUSED_OPERATIONS
                    : !operation.isActive() && ++finishedCount > MAX_FINISHED_OPERATIONS;
            if (isExcess && !operations.containsKey(operation.id())) {
                merged.remove(operation.id());
                droppedOperations.put(operation.id(), operation);
            }
        }
        return Collections.unmodifiableNavigableMap(merged);
    }

    private void assignEndSequenceNumbers(NavigableMap<Long, Operation> merged) {
        long sequenceNumber = merged.values().stream()
                .mapToLong(Operation::endSequenceNumber)
                .max()
                .orElse(0);
        for (Operation operation : operations.values()) {
            if (!operation.isActive() && operation.state() != OperationState.REFUSED) {
                merged.put(operation.id(), operation.withEndSequenceNumber(++sequenceNumber));
            }
        }
    }

    private static <T> List<T> appendBounded(List<T> list, List<T> added, int maxSize) {
        if (added.isEmpty()) {
            return list;
        }
        List<T> all = new ArrayList<>(list);
        all.addAll(added);
        return List.copyOf(all.subList(Math.max(0, all.size() - maxSize), all.size()));
    }
}
