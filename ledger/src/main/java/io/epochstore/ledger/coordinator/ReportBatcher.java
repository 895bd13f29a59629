package io.epochstore.ledger.coordinator;

import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.ReportFilter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;

/**
 * Commits sync reports (P7) at most twice a second, and less often in a large or busy cluster, since every process has to fetch each epoch.
 * While writers' retries are slow it commits less often, or each would find its epoch stale again. See {@code journal/restart-overload.md}.
 */
final class ReportBatcher {
    private static final long GATHER_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** How long the reports of releases may wait for a batch that is needed anyway. */
    private static final long RELEASE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Bounds what a slow client can add to each wave of a drain or repair. */
    private static final long MAX_PAUSE_MICROS = TimeUnit.SECONDS.toMicros(3);

    /**
     * Misses wait while an epoch is on its way to their client, and every process spends CPU time on it. So the pause grows with the
     * mean request rate of a node, up to {@link #MAX_LOAD_PAUSE_MICROS}. See {@code journal/misses-during-epochs.md}.
     */
    private static final long PAUSE_MICROS_PER_REQUEST_PER_SECOND = 125;

    private static final long MAX_LOAD_PAUSE_MICROS = TimeUnit.MILLISECONDS.toMicros(1500);

    /** A write that leaves just before an epoch needs half a retry's time to be refused, and then the retry. */
    private static final int RETRIES_PER_PAUSE = 2;

    /** 1.5 s at 250 nodes. Each batch also lets the next moves start. See {@code journal/fleet-runs.md}. */
    private static final int EPOCH_SPACINGS_PER_PAUSE = 12;

    /**
     * A node visits each of its partitions at every epoch. With tens of thousands, epochs every 500 ms leave its loop no time to sync.
     * See {@code journal/many-partition-drain.md}.
     */
    private static final long PAUSE_MICROS_PER_NODE_PARTITION = 80;

    /** Bounds the log entry and the map delta. Nodes repeat the reports that a batch leaves out. */
    private static final int MAX_BATCH_REPORTS = 65_536;

    private static final BinaryOperator<LedgerRequest.SyncReport> STRONGER_REPORT =
            BinaryOperator.maxBy(Comparator.comparing(LedgerRequest.SyncReport::hasCover)
                    .thenComparingLong(LedgerRequest.SyncReport::epoch));

    /** The strongest sync report of each partition, and the holder reports of the latest heartbeat. */
    private record Pending(
            long incarnation,
            NavigableMap<Integer, LedgerRequest.SyncReport> reportsByPartition,
            List<LedgerRequest.HolderReport> holderReports) {}

    private final EventLoop loop;
    private final LocalLedger ledger;
    private final HeartbeatTable heartbeats;
    private final BatchTrigger trigger;
    private final NavigableMap<Integer, Pending> pendingByNodeId = new TreeMap<>();
    private long lastBatchNanos;

    ReportBatcher(EventLoop loop, LocalLedger ledger, HeartbeatTable heartbeats) {
        this.loop = loop;
        this.ledger = ledger;
        this.heartbeats = heartbeats;
        trigger = new BatchTrigger(loop, GATHER_NANOS, MIN_INTERVAL_NANOS, this::submitBatch);
        lastBatchNanos = loop.readNanos() - RELEASE_INTERVAL_NANOS;
    }

    void addReports(LedgerRequest.Heartbeat heartbeat) {
        Pending pending = pendingByNodeId.get(heartbeat.nodeId());
        if (pending == null
                && heartbeat.reports().isEmpty()
                && heartbeat.holderReports().isEmpty()) {
            return;
        }
        if (pending == null || pending.incarnation() != heartbeat.incarnation()) {
            pending = new Pending(heartbeat.incarnation(), new TreeMap<>(), new ArrayList<>());
            pendingByNodeId.put(heartbeat.nodeId(), pending);
        }
        for (LedgerRequest.SyncReport report : heartbeat.reports()) {
            pending.reportsByPartition().merge(report.partition(), report, STRONGER_REPORT);
        }
        pending.holderReports().clear();
        pending.holderReports().addAll(heartbeat.holderReports());
        if (isUrgent(heartbeat) || loop.readNanos() - lastBatchNanos >= RELEASE_INTERVAL_NANOS) {
            trigger.requestRun();
        }
    }

    /**
     * A map that still lists a former holder is safe, so a release needs no epoch of its own. The exception is a node's last,
     * which completes its retire.
     */
    private static boolean isUrgent(LedgerRequest.Heartbeat heartbeat) {
        return !heartbeat.reports().isEmpty()
                || heartbeat.statistics().blobCount() == 0
                || heartbeat.holderReports().stream().anyMatch(LedgerRequest.HolderReport::isHeld);
    }

    private boolean submitBatch(Runnable onFinished) {
        List<Command.NodeReports> batch = new ArrayList<>();
        int reportCount = 0;
        while (!pendingByNodeId.isEmpty() && reportCount < MAX_BATCH_REPORTS) {
            Map.Entry<Integer, Pending> entry = pendingByNodeId.pollFirstEntry();
            int nodeId = entry.getKey();
            long incarnation = entry.getValue().incarnation();
            List<LedgerRequest.SyncReport> reports = entry.getValue().reportsByPartition().values().stream()
                    .filter(report -> ReportFilter.isAcceptable(ledger.getMap(), nodeId, incarnation, report))
                    .toList();
            List<LedgerRequest.HolderReport> holderReports = entry.getValue().holderReports().stream()
                    .filter(report -> ReportFilter.isAcceptable(ledger.getMap(), nodeId, incarnation, report))
                    .toList();
            if (!reports.isEmpty() || !holderReports.isEmpty()) {
                batch.add(new Command.NodeReports(nodeId, incarnation, reports, holderReports));
                reportCount += reports.size() + holderReports.size();
            }
        }
        if (batch.isEmpty()) {
            return false;
        }
        if (!pendingByNodeId.isEmpty()) {
            trigger.requestRun();
        }
        lastBatchNanos = loop.readNanos();
        ledger.submitCommand(
                new Command.ApplyReports(loop.readWallClockMillis(), batch),
                _ -> loop.schedule(computePauseNanos(), onFinished));
        return true;
    }

    private long computePauseNanos() {
        List<NodeObservation> nodes = heartbeats.observeNodes().values().stream()
                .filter(NodeObservation::isResponsive)
                .toList();
        long retryMicros = nodes.stream()
                .mapToLong(node -> node.getStatistics().writeRetryMicros())
                .max()
                .orElse(0);
        double requestsPerSecond = nodes.stream()
                .mapToDouble(
                        node -> node.traffic().readsPerSecond() + node.traffic().writesPerSecond())
                .average()
                .orElse(0);
        long loadMicros =
                Math.min((long) (requestsPerSecond * PAUSE_MICROS_PER_REQUEST_PER_SECOND), MAX_LOAD_PAUSE_MICROS);
        long spacingMicros = TimeUnit.NANOSECONDS.toMicros(EPOCH_SPACINGS_PER_PAUSE * ledger.getEpochSpacingNanos());
        long partitionMicros = PAUSE_MICROS_PER_NODE_PARTITION
                * ReplicaSet.SIZE
                * ledger.getMap().getPartitionCount()
                / Math.max(1, ledger.getMap().nodes().size());
        long pauseMicros = Math.max(RETRIES_PER_PAUSE * retryMicros, Math.max(spacingMicros, partitionMicros));
        return TimeUnit.MICROSECONDS.toNanos(Math.clamp(pauseMicros, loadMicros, MAX_PAUSE_MICROS));
    }
}
