package io.epochstore.ledger.planner;

import io.epochstore.admin.api.Traffic;
import io.epochstore.core.Digest;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.NodeStatistics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What a ledger member knows of a node from its heartbeats and from pings.
 *
 * @param lastHeartbeat possibly of an earlier incarnation
 * @param adoptedEpoch the highest epoch that its present incarnation has reported, or 0
 * @param isResponsive whether its last heartbeat is recent and its disk works
 * @param isSilent whether it is not responsive, although the member was able to hear it
 */
public record NodeObservation(
        LedgerRequest.@Nullable Heartbeat lastHeartbeat,
        long adoptedEpoch,
        long heartbeatAgeNanos,
        boolean isResponsive,
        boolean isSilent,
        Traffic traffic,
        NodeContents contents,
        Reachability reachability) {

    public static final NodeObservation UNKNOWN =
            new NodeObservation(null, 0, 0, false, false, Traffic.NONE, NodeContents.UNKNOWN, Reachability.UNTESTED);

    private static final long OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final NodeStatistics NO_STATISTICS =
            new NodeStatistics(0, 0, 0, 0, 0, 0, 0, ReplicaSet.SIZE, 0, 0, 0, 0, 0, 0, 0);

    /** Returns the nodes that suspect each node, by the suspect's ID. */
    public static Map<Integer, List<Integer>> collectAccusers(NavigableMap<Integer, NodeObservation> nodes) {
        Map<Integer, List<Integer>> accusers = new TreeMap<>();
        nodes.forEach((accuserId, node) -> {
            for (int suspectId : node.listSuspectedNodeIds()) {
                accusers.computeIfAbsent(suspectId, _ -> new ArrayList<>()).add(accuserId);
            }
        });
        return accusers;
    }

    /** Returns the last reported statistics, or zeros. */
    public NodeStatistics getStatistics() {
        return lastHeartbeat == null ? NO_STATISTICS : lastHeartbeat.statistics();
    }

    /** Returns the node's present suspects. A node that is silent suspects nobody. */
    public List<Integer> listSuspectedNodeIds() {
        return lastHeartbeat == null || !isResponsive ? List.of() : lastHeartbeat.suspectedNodeIds();
    }

    public List<Digest> listUnavailableDigests() {
        return lastHeartbeat == null || !isResponsive ? List.of() : lastHeartbeat.unavailableDigests();
    }

    /** Whether it has missed two heartbeats. Nodes that stop together are all overdue before the first is silent. */
    public boolean isOverdue() {
        return heartbeatAgeNanos >= OVERDUE_NANOS;
    }

    /** Whether its first heartbeat, or the first partition usage of a node that has blobs, is expected shortly. */
    public boolean isFirstReportPending() {
        return lastHeartbeat == null
                ? heartbeatAgeNanos < 2 * OVERDUE_NANOS
                : isResponsive
                        && getStatistics().blobCount() > 0
                        && contents.latestUsage().equals(UsageReport.NONE);
    }

    /** Whether it is responsive, and its RPC port is not known to be blocked. */
    public boolean isServing() {
        return isResponsive && reachability.isReachable();
    }

    /** Whether its process runs and may have its data, even if it is unreachable, not registered or refused. */
    public boolean isRunning() {
        return (isResponsive || reachability.isAnswering()) && !hasDiskFault();
    }

    /** Whether its present incarnation reports a stalled or failed disk. */
    public boolean hasDiskFault() {
        return adoptedEpoch > 0 && lastHeartbeat != null && !lastHeartbeat.isDiskHealthy();
    }

    /** Whether it has found, at {@code minEpoch} or later, that the map lists exactly the partitions that it holds. */
    public boolean hasConfirmedHoldings(long minEpoch) {
        return adoptedEpoch >= minEpoch
                && lastHeartbeat != null
                && lastHeartbeat.holderReports().isEmpty();
    }

    /** Whether its sync of {@code partition} waits for space. It may still have space for smaller blobs. */
    public boolean lacksSpaceFor(int partition) {
        return lastHeartbeat != null
                && isResponsive
                && Collections.binarySearch(lastHeartbeat.spacelessPartitions(), partition) >= 0;
    }

    public boolean isFull() {
        return isResponsive && getStatistics().freeBytes() <= 0;
    }
}
