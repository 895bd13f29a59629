package io.epochstore.bench.check;

import io.epochstore.bench.RunClock;
import io.epochstore.bench.blob.BlobCatalog;
import io.epochstore.bench.blob.KnownBlob;
import io.epochstore.bench.workload.Action;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import java.util.List;
import java.util.SortedSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides which explicit failures the injected faults excuse. "Silent" and "majority" are judged from the side of the
 * client instance that ran the operation.
 */
public final class FailurePolicy {
    private static final long GRACE_NANOS = 5 * RunClock.NANOS_PER_SECOND;

    private final List<Fault> faults;
    private final MapTimeline maps;
    private final List<String> ledgerNames;
    private final int ledgerCount;

    /** Takes the faults of a whole run. {@code ledgerNames} has every name under which a fault lists a member. */
    public FailurePolicy(List<Fault> faults, MapTimeline maps, List<String> ledgerNames, int ledgerCount) {
        this.faults = faults;
        this.maps = maps;
        this.ledgerNames = ledgerNames;
        this.ledgerCount = ledgerCount;
    }

    public boolean isPermitted(FailedOperation operation) {
        if (faults.isEmpty() || operation.verdict().blobs().isEmpty()) {
            return false;
        }
        SortedSet<Long> instants = maps.listChanges(faults, operation.startNanos() - GRACE_NANOS, operation.endNanos());
        for (KnownBlob blob : operation.verdict().blobs()) {
            if (instants.stream().noneMatch(nanos -> hasCause(operation, blob, nanos))
                    || (operation.kind().isRead() && hasReachableCopy(operation, blob))) {
                return false;
            }
        }
        return true;
    }

    private boolean hasCause(FailedOperation operation, KnownBlob blob, long nanos) {
        Predicate<String> isSilent = name -> !isReachable(operation.instanceIndex(), name, nanos, nanos);
        boolean hasMajority =
                ledgerCount - ledgerNames.stream().filter(isSilent).count() > ledgerCount / 2;
        if (!hasMajority && (operation.kind().isWrite() || blob.isAbsent())) {
            return true;
        }
        ClusterMap map = maps.getMapAt(nanos);
        Assignment assignment = map.getAssignment(map.getPartition(blob.digest()));
        Predicate<NodeInfo> isImpaired = node -> isSilent.test(node.name())
                || isCatchingUp(node, assignment, !operation.kind().isWrite() && blob.isAbsent(), nanos);
        return Stream.concat(Stream.of(assignment.current()), assignment.previous().stream())
                .map(set -> set.listNodeIds().stream()
                        .map(map::getNode)
                        .filter(isImpaired)
                        .count())
                .anyMatch(impairedCount -> impairedCount >= (hasMajority ? 2 : 1));
    }

    /**
     * Only a restarted node counts. A new member of an ordinary move does not, or one crash would excuse failures. A full
     * holder without a cover has caught up for everything but a miss.
     */
    private boolean isCatchingUp(NodeInfo node, Assignment assignment, boolean isMiss, long nanos) {
        return assignment.previous().stream()
                        .anyMatch(set -> set.contains(node.id())
                                && node.hasRestartedSince(set)
                                && (isMiss
                                        ? assignment.getSyncedEpoch(node.id()) < set.endEpoch()
                                        : !assignment.isFullHolder(node.id())))
                && hasFault(node.name(), Fault::stopsProcess, Long.MIN_VALUE, nanos);
    }

    /** Whether a node that was sent the blob, or has synced since its write, was reachable for the whole operation. */
    private boolean hasReachableCopy(FailedOperation operation, KnownBlob blob) {
        if (blob.isAbsent()) {
            return false;
        }
        ClusterMap map = maps.getMapAt(operation.startNanos());
        ClusterMap mapAtWrite = maps.getMapAt(blob.ackNanos());
        int partition = map.getPartition(blob.digest());
        int writerIndex = BlobCatalog.getWriter(blob.blobId()) - 1;
        for (int nodeId : map.getAssignment(partition).listAssignedNodeIds()) {
            String name = map.getNode(nodeId).name();
            boolean hasReceivedWrite =
                    mapAtWrite.getAssignment(partition).current().contains(nodeId)
                            && isReachable(writerIndex, name, blob.ackNanos(), blob.ackNanos());
            boolean hasSynced = map.getAssignment(partition).getSyncedEpoch(nodeId) > mapAtWrite.epoch();
            if ((hasReceivedWrite || hasSynced)
                    && isReachable(operation.instanceIndex(), name, operation.startNanos(), operation.endNanos())
                    && !hasFault(name, fault -> fault.action() == Action.WIPE, blob.ackNanos(), operation.endNanos())) {
                return true;
            }
        }
        return false;
    }

    private boolean isReachable(int instanceIndex, String processName, long fromNanos, long toNanos) {
        for (Fault fault : faults) {
            if (fault.overlaps(fromNanos, toNanos) && fault.separates(instanceIndex, processName)) {
                return false;
            }
        }
        return true;
    }

    private boolean hasFault(String processName, Predicate<Fault> filter, long fromNanos, long toNanos) {
        return faults.stream()
                .filter(filter)
                .anyMatch(fault -> fault.processNames().contains(processName) && fault.overlaps(fromNanos, toNanos));
    }
}
