package io.epochstore.simulator.driver;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.simulator.check.Checkers;
import io.epochstore.simulator.check.SavedBlob;
import io.epochstore.simulator.check.Traces;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.DataDirectory;
import io.epochstore.simulator.cluster.Invariant;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.store.format.RecordFormat;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks on the disks that repair and operations proceed while steady faults last. */
public final class RepairAudit {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    /** Longer than a node that has flapped needs to be {@code UP}, and shorter than the default {@code repair_delay}. */
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    private final Cluster cluster;
    private final Checkers checkers;
    private final Operator operator;
    private final Predicate<StorageMachine> isReachable;

    /** {@code isReachable} selects the machines whose requests the faults do not block. */
    public RepairAudit(Cluster cluster, Checkers checkers, Operator operator, Predicate<StorageMachine> isReachable) {
        this.cluster = cluster;
        this.checkers = checkers;
        this.operator = operator;
        this.isReachable = isReachable;
    }

    /** Runs until no copy is due and every active operation has a blocker. The ledger must have had time to detect the faults. */
    public void awaitRepair() {
        cluster.environment.trace(() -> "repair audit");
        awaitCopies();
        waitUntilAbsent(Invariant.OPERATION_PROGRESS, this::findUnexplainedOperation);
    }

    /** Runs until each saved blob has the copies that are due. If a copy lacks only space for its backfill, status must show that. */
    public void awaitCopies() {
        waitUntilAbsent(Invariant.REPAIR, () -> findMissingCopy(/* requiresOversizedBackfill= */ false));
        if (findMissingCopy(/* requiresOversizedBackfill= */ true).isPresent()) {
            cluster.environment.countPath("repair.oversized_backfill");
            new StatusAudit(cluster, checkers, operator).auditSteadyState(isReachable);
        }
    }

    private void waitUntilAbsent(Invariant invariant, Supplier<Optional<String>> findProblem) {
        long deadlineNanos = cluster.environment.readNanos() + TIMEOUT.toNanos();
        for (Optional<String> problem = findProblem.get(); problem.isPresent(); problem = findProblem.get()) {
            String description = problem.get();
            invariant.require(
                    cluster.environment.readNanos() < deadlineNanos,
                    () -> description
                            + "; nodes=%s, unsettled=%s".formatted(describeNodes(), describeUnsettledPartitions()));
            cluster.environment.scheduler.runFor(POLL_INTERVAL);
        }
    }

    private Optional<String> findMissingCopy(boolean requiresOversizedBackfill) {
        return checkers.savedBlobs().listGuaranteed().stream()
                .flatMap(blob -> findMissingCopy(blob, requiresOversizedBackfill).stream())
                .findFirst();
    }

    private Optional<String> findMissingCopy(SavedBlob blob, boolean requiresOversizedBackfill) {
        Digest digest = blob.getDigest();
        ClusterMap map = cluster.getMap();
        int partition = map.getPartition(digest);
        List<NodeInfo> servingNodes =
                cluster.streamNodes().filter(this::isServing).toList();
        List<NodeInfo> holders = servingNodes.stream()
                .filter(node -> blob.seemsIntactOn(cluster.getRegisteredMachine(node)))
                .toList();
        boolean hasSource = holders.stream().anyMatch(node -> hasIntactCopy(node, digest));
        boolean hasTarget = servingNodes.stream()
                .anyMatch(node -> !holders.contains(node)
                        && node.state() == NodeState.ACTIVE
                        && hasSpace(node, digest, holders.size())
                        && (requiresOversizedBackfill || !needsOversizedBackfill(blob, holders, node))
                        && (canReplaceMember(partition)
                                || map.getAssignment(partition).current().contains(node.id())));
        long awaitedCount = cluster.streamNodes()
                .filter(node -> !holders.contains(node) && isAwaited(node, partition))
                .count();
        if (!hasSource
                || !hasTarget
                || holders.size() >= Math.max(ReplicaSet.WRITE_QUORUM, ReplicaSet.SIZE - awaitedCount)) {
            return Optional.empty();
        }
        return Optional.of("%s is only on %s; partition=%d, homes=%s"
                .formatted(
                        blob,
                        holders.stream().map(NodeInfo::name).toList(),
                        partition,
                        map.listNames(listHomeIds(partition))));
    }

    /**
     * Whether only a backfill that does not fit could give the node a third copy of a blob that was saved before it
     * joined. That would fill the node too, and stop its writes.
     */
    private boolean needsOversizedBackfill(SavedBlob blob, List<NodeInfo> holders, NodeInfo node) {
        ClusterMap map = cluster.getMap();
        int partition = map.getPartition(blob.getDigest());
        Assignment assignment = map.getAssignment(partition);
        if (holders.size() < ReplicaSet.WRITE_QUORUM
                || !(holders.stream().anyMatch(NodeInfo::isFull) || lacksOnlyCopyOfLeavingHome(partition, holders))
                || (assignment.current().contains(node.id()) && !assignment.isDeferred(node.id()))
                || Stream.concat(assignment.previous().stream(), Stream.of(assignment.current()))
                        .anyMatch(set -> set.contains(node.id()) && set.startEpoch() <= blob.getEpoch())) {
            return false;
        }
        // A backfill fetches every blob that the holders list, whether or not it was saved.
        long missingBytes = holders.stream()
                .flatMap(holder -> cluster.getRegisteredMachine(holder).getDirectory().listIndexedDigests().stream())
                .distinct()
                .filter(digest -> map.getPartition(digest) == partition && !hasIntactCopy(node, digest))
                .mapToLong(digest -> cluster.environment.getContent(digest).length)
                .sum();
        return missingBytes > getFreeBytes(node);
    }

    /**
     * Whether a lost or draining home is not among {@code holders}, and no full home has yet to forward the blob. A write that a full
     * home has refused is due on its substitute without a backfill.
     */
    private boolean lacksOnlyCopyOfLeavingHome(int partition, List<NodeInfo> holders) {
        ClusterMap map = cluster.getMap();
        boolean hasLeavingHome = false;
        for (int slot = 0; slot < ReplicaSet.SIZE; slot++) {
            NodeInfo home = map.getNode(listHomeIds(partition).get(slot));
            NodeInfo member = map.getNode(map.getAssignment(partition).current().getNodeId(slot));
            if (holders.contains(home) || holders.contains(member)) {
                continue;
            }
            if (!cluster.log.getState().canBeHome(home)) {
                hasLeavingHome = true;
            } else if (home.isFull() && isServing(home)) {
                return false;
            }
        }
        return hasLeavingHome;
    }

    /** Whether the node's copy is waited for, because {@code repair_delay} or {@code maintenance_timeout} has not passed. */
    private boolean isAwaited(NodeInfo node, int partition) {
        return !node.isLive()
                && !cluster.log.getState().isLost(node)
                && (cluster.getMap().getAssignment(partition).isAssignedTo(node.id())
                        || listHomeIds(partition).contains(node.id()));
    }

    /** P4 forbids a replacement while all members of the last superseded set are absent. */
    private boolean canReplaceMember(int partition) {
        ReplicaSet gate =
                cluster.log.getState().partitionRecords().get(partition).gate();
        return gate == null || cluster.streamNodes().anyMatch(node -> gate.contains(node.id()) && isServing(node));
    }

    private Optional<String> findUnexplainedOperation() {
        return operator.fetchOperations().stream()
                .filter(operation ->
                        !operation.isFinished() && operation.blockers().isEmpty())
                .map(operation ->
                        "%s of %s neither finishes nor has a blocker".formatted(operation.type(), operation.nodes()))
                .findFirst();
    }

    private List<Integer> listHomeIds(int partition) {
        return cluster.log.getState().partitionRecords().get(partition).homeIds();
    }

    private boolean isServing(NodeInfo node) {
        StorageMachine machine = cluster.getRegisteredMachine(node);
        return machine.isRunning() && isReachable.test(machine) && !cluster.isRetired(machine);
    }

    /**
     * A store that refuses a blob of up to one chunk reports no free bytes afterwards, so one free byte shows that it has not tried.
     * After the refusal of a larger blob it may still report free bytes, so that blob must fit. So must a third copy on a node
     * outside the current set, which is given no partition that exceeds its space and so never tries.
     */
    private boolean hasSpace(NodeInfo node, Digest digest, int holderCount) {
        long freeBytes = getFreeBytes(node);
        int blobBytes = cluster.environment.getContent(digest).length;
        ClusterMap map = cluster.getMap();
        Assignment assignment = map.getAssignment(map.getPartition(digest));
        boolean mustTry =
                holderCount < ReplicaSet.WRITE_QUORUM || assignment.current().contains(node.id());
        if (freeBytes == 0 || (mustTry && blobBytes <= Limits.CHUNK_BYTES)) {
            return freeBytes > 0;
        }
        boolean canUseReserve = holderCount < ReplicaSet.WRITE_QUORUM
                && assignment.current().contains(node.id())
                && assignment.hasEverSynced(node.id());
        return RecordFormat.countDiskBytes(blobBytes)
                <= freeBytes + (canUseReserve ? DataDirectory.SECOND_COPY_RESERVE_BYTES : 0);
    }

    private long getFreeBytes(NodeInfo node) {
        return cluster.getRegisteredMachine(node).getStore().getStatus().freeBytes();
    }

    private boolean hasIntactCopy(NodeInfo node, Digest digest) {
        return cluster.getRegisteredMachine(node).getDirectory().hasIntactCopy(digest);
    }

    private List<String> describeUnsettledPartitions() {
        ClusterMap map = cluster.getMap();
        return IntStream.range(0, map.getPartitionCount())
                .filter(partition -> !map.getAssignment(partition).isSettled())
                .mapToObj(partition -> Traces.formatAssignment(map, partition))
                .toList();
    }

    private List<String> describeNodes() {
        return cluster.streamNodes()
                .map(node -> "%s:%s/%s%s%s"
                        .formatted(
                                node.name(),
                                node.state(),
                                node.health(),
                                node.isFull() ? "/full" : "",
                                isServing(node) ? "/freeBytes=" + getFreeBytes(node) : "/absent"))
                .toList();
    }
}
