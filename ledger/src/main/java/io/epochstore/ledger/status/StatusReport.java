package io.epochstore.ledger.status;

import io.epochstore.admin.api.ClusterStatus;
import io.epochstore.admin.api.HealthCheck;
import io.epochstore.admin.api.NodeStatus;
import io.epochstore.admin.api.OperationBlocker;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.admin.api.RelabelEffect;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.NodeStatistics;
import io.epochstore.core.settings.Unit;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.planner.ClusterObservation;
import io.epochstore.ledger.planner.Layout;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.planner.PlacementForecast;
import io.epochstore.ledger.state.Blocker;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Operation;
import io.epochstore.ledger.state.OperationRequest;
import io.epochstore.ledger.state.SafetyCheck;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the operator's views from one state and one observation. Runs off the loop. */
public final class StatusReport {
    private final LedgerState state;
    private final ClusterMap map;
    private final ClusterObservation observation;
    private final Layout layout;
    private final NamespaceReport namespaces;
    private final Map<Long, Long> totalBytesByOperationId;

    public StatusReport(
            LedgerState state,
            ClusterObservation observation,
            Map<Long, Long> totalBytesByOperationId,
            boolean isLeader) {
        this.state = state;
        this.map = state.map();
        this.observation = observation;
        this.layout = new Layout(state, observation);
        this.namespaces = new NamespaceReport(state, observation.nodes(), isLeader);
        this.totalBytesByOperationId = totalBytesByOperationId;
    }

    public ClusterStatus describeCluster(MemberFacts member) {
        CopyCounter.CopyCounts copyCounts = CopyCounter.countCopies(state, observation);
        List<ClusterStatus.Redundancy> redundancy = copyCounts.levels();
        List<OperationStatus> operations = state.listActiveOperations().stream()
                .map(this::describeOperation)
                .toList();
        List<HealthCheck> checks =
                new HealthChecks(state, observation, layout).listChecks(member, copyCounts, operations, namespaces);
        NavigableMap<NodeState, Integer> nodesByState = new TreeMap<>();
        NavigableMap<NodeHealth, Integer> nodesByHealth = new TreeMap<>();
        long usedBytes = 0;
        long freeBytes = 0;
        for (NodeInfo node : listNewestNodes()) {
            nodesByState.merge(node.state(), 1, Integer::sum);
            if (node.state() != NodeState.RETIRED) {
                nodesByHealth.merge(node.health(), 1, Integer::sum);
                NodeStatistics statistics = observation.getNode(node.id()).getStatistics();
                usedBytes += state.isLost(node) ? 0 : statistics.usedBytes();
                freeBytes += state.canBeHome(node) ? statistics.freeBytes() : 0;
            }
        }
        return new ClusterStatus(
                map.clusterId(),
                member.status().isCaughtUp() ? map.epoch() : null,
                member.status().isCaughtUp() ? map.clusterVersion() : null,
                checks.isEmpty()
                        ? HealthCheck.Severity.OK.name()
                        : checks.getFirst().severityName(),
                checks,
                map.getPartitionCount(),
                (int) state.streamUnsettled().count(),
                redundancy.stream()
                        .filter(level -> level.partitionCount() > 0)
                        .mapToInt(ClusterStatus.Redundancy::liveCopies)
                        .min()
                        .orElse(0),
                redundancy,
                convertKeysToNames(nodesByState),
                convertKeysToNames(nodesByHealth),
                sumBlobCounts(redundancy),
                usedBytes,
                freeBytes,
                member.movedBytes(),
                observation.sumTraffic(),
                operations,
                new ClusterStatus.Ledger(
                        member.status().leaderName(),
                        member.status().memberName(),
                        member.status().membership().voters().size()),
                /* stale= */ true);
    }

    private static @Nullable Long sumBlobCounts(List<ClusterStatus.Redundancy> redundancy) {
        long sum = 0;
        for (ClusterStatus.Redundancy level : redundancy) {
            if (level.blobCount() == null) {
                return null;
            }
            sum += level.blobCount();
        }
        return sum;
    }

    private static Map<String, Integer> convertKeysToNames(Map<? extends Enum<?>, Integer> counts) {
        Map<String, Integer> countsByName = new LinkedHashMap<>();
        counts.forEach((key, count) -> countsByName.put(key.name(), count));
        return countsByName;
    }

    public List<NodeStatus> listNodes() {
        int[] memberCounts = state.partitionIndex().countMemberships(state.lastNodeId());
        Map<Integer, List<Integer>> accusers = NodeObservation.collectAccusers(observation.nodes());
        Set<Integer> safeIds = SafetyCheck.listSafeToStop(state, observation.createStopFilter());
        return listNewestNodes().stream()
                .map(node -> describeNode(
                        node,
                        map.listNames(accusers.getOrDefault(node.id(), List.of())),
                        safeIds.contains(node.id()),
                        memberCounts[node.id()]))
                .toList();
    }

    private NodeStatus describeNode(
            NodeInfo node, List<String> accuserNames, boolean isSafeToStop, int partitionCount) {
        NodeObservation observed = observation.getNode(node.id());
        LedgerRequest.Heartbeat heartbeat = observed.lastHeartbeat();
        NodeStatistics statistics = observed.getStatistics();
        NodeProfile profile = node.profile();
        ProcessVersion version =
                Objects.requireNonNullElse(state.getNodeRecord(node.id()).version(), ProcessVersion.FIRST);
        return new NodeStatus(
                node.id(),
                node.name(),
                profile.rack(),
                profile.host(),
                node.state() == NodeState.RETIRED ? null : node.unapprovedLabels(),
                node.endpoint().host() + ":" + node.endpoint().port(),
                profile.httpUrl(),
                node.state().name(),
                node.health().name(),
                node.incarnation(),
                heartbeat == null || heartbeat.incarnation() != node.incarnation() ? null : heartbeat.bootId(),
                version.release(),
                version.minVersion(),
                version.maxVersion(),
                !accuserNames.isEmpty(),
                accuserNames,
                isSafeToStop,
                state.isBeingRetired(node),
                node.state().isMaintenance()
                        ? TimeUnit.NANOSECONDS.toSeconds(state.getMaintenanceLimitNanos(node.id()))
                        : null,
                node.state().isMaintenance() ? Unit.AGE.formatValue(map.getVerificationMaxAgeNanos(node)) : null,
                !observed.hasDiskFault(),
                observed.reachability().isReachable(),
                node.isFull(),
                heartbeat == null ? null : heartbeat.epoch(),
                heartbeat == null ? null : TimeUnit.NANOSECONDS.toMillis(observed.heartbeatAgeNanos()),
                partitionCount,
                (int) Math.round(layout.getTargetLoad(node.id())),
                statistics.backfillPartitionCount(),
                observed.contents().laggingPartitions().size(),
                statistics.blobCount(),
                statistics.damagedBlobCount(),
                statistics.usedBytes(),
                statistics.freeBytes(),
                profile.capacityBytes(),
                observed.traffic());
    }

    /** Omits a retired node whose name has been reused. */
    private List<NodeInfo> listNewestNodes() {
        Map<String, NodeInfo> nodesByName = new LinkedHashMap<>();
        map.nodes().forEach(node -> nodesByName.put(node.name(), node));
        return List.copyOf(nodesByName.values());
    }

    public List<OperationStatus> listOperations() {
        return state.operations().descendingMap().values().stream()
                .map(this::describeOperation)
                .toList();
    }

    public OperationStatus describeOperation(Operation operation) {
        if (operation.getType().isRetention()) {
            return namespaces.describeOperation(operation);
        }
        OperationProgress progress =
                operation.isActive() ? new OperationProgress(state, observation, layout, operation) : null;
        List<Blocker> blockers = progress == null ? operation.blockers() : progress.listBlockers();
        long bytesLeft = progress == null ? 0 : progress.getBytesLeft();
        long bytesPerSecond = bytesLeft == 0 ? 0 : observation.sumTraffic().movedBytesPerSecond();
        OperationRequest request = operation.request();
        OperationState shownState =
                progress != null && !blockers.isEmpty() ? OperationState.BLOCKED : operation.state();
        List<Blocker> shownBlockers = progress != null && blockers.isEmpty() ? progress.listWaits() : blockers;
        Blocker supersession = findSupersession(operation);
        if (supersession != null) {
            shownBlockers = Stream.concat(shownBlockers.stream(), Stream.of(supersession))
                    .toList();
            shownState = shownState == OperationState.DONE ? OperationState.CANCELLED : shownState;
        }
        return new OperationStatus(
                operation.id(),
                request.type().getKey(),
                shownState.getKey(),
                request.nodeNames(),
                request.digests(),
                request.operator(),
                request.reason(),
                operation.epoch(),
                operation.startTimeMillis(),
                progress == null ? operation.endTimeMillis() : null,
                shownBlockers.stream().map(StatusReport::describeBlocker).toList(),
                operation.affectedPartitionCount(),
                progress == null ? 0 : progress.getPartitionsLeft(),
                Math.max(bytesLeft, totalBytesByOperationId.getOrDefault(operation.id(), 0L)),
                bytesLeft,
                bytesPerSecond,
                bytesPerSecond == 0 ? null : Math.ceilDiv(bytesLeft, bytesPerSecond),
                null,
                operation.getType() == OperationType.RELABEL
                        ? new RelabelEffect(listLabelChanges(operation), null)
                        : null);
    }

    /** Describes the dry run that has led from {@code oldState} to this report's state. */
    public OperationStatus describePreview(Operation operation, LedgerState oldState) {
        OperationStatus preview = describeOperation(operation.withoutId());
        RelabelEffect relabel = preview.relabel();
        if (relabel == null || !operation.isActive()) {
            return preview;
        }
        var forecast = new RelabelEffect.Forecast(
                PlacementForecast.describePlacement(oldState, observation),
                PlacementForecast.describePlacement(state, observation),
                PlacementForecast.computeForecast(state, observation).describePlacement());
        return preview.withRelabel(new RelabelEffect(relabel.changes(), forecast));
    }

    private List<RelabelEffect.Change> listLabelChanges(Operation operation) {
        return operation.labelChanges().stream()
                .filter(change -> map.findNode(change.nodeId()) != null)
                .map(change -> new RelabelEffect.Change(
                        map.getNode(change.nodeId()).name(), change.oldLabels(), change.newLabels()))
                .toList();
    }

    /** Returns null unless later operations have taken some, but not all, of the request's nodes. */
    private @Nullable Blocker findSupersession(Operation operation) {
        Set<String> takenNames = new TreeSet<>(operation.request().nodeNames());
        if (operation.nodeIds().isEmpty() || operation.nodeIds().size() == takenNames.size()) {
            return null;
        }
        takenNames.retainAll(map.nodes().stream().map(NodeInfo::name).collect(Collectors.toSet()));
        operation.nodeIds().stream()
                .map(map::findNode)
                .filter(Objects::nonNull)
                .map(NodeInfo::name)
                .forEach(takenNames::remove);
        String message = "a later operation took %s, so this one applies only to its other nodes".formatted(takenNames);
        return Blocker.create(Blocker.Code.SUPERSEDED, message, takenNames, List.of());
    }

    static OperationBlocker describeBlocker(Blocker blocker) {
        return new OperationBlocker(
                blocker.code().name(),
                blocker.message(),
                blocker.nodes(),
                blocker.partitionCount(),
                blocker.partitions(),
                blocker.digests());
    }

    public List<String> selectMaintenanceBatch(List<String> candidateNames, int maxCount) {
        return map.listNames(MaintenanceBatch.selectNodeIds(map, observation, new HashSet<>(candidateNames), maxCount));
    }
}
