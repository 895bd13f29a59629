package io.epochstore.ledger.coordinator;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.status.NamespaceUsage;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** On the leader, decides {@link Namespace#isOverQuota}. A flag changes only where the reports prove it wrong, and never by an estimate. */
final class QuotaDetector {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A flag is cleared below this fraction of the quota, so that an estimate near the quota makes no epoch each second. */
    private static final double MAX_CLEARED_FRACTION = 0.99;

    /** What a blob takes of a disk besides its content: its record's header, the summary's entry and the reserve for a renewal. */
    private static final long MIN_BYTES_PER_BLOB = 256;

    private final EventLoop loop;
    private final LocalLedger ledger;
    private final DecisionSubmitter submitter;
    private final ConditionTimer intervalTimer = new ConditionTimer();
    private boolean isEvaluating;

    QuotaDetector(EventLoop loop, LocalLedger ledger) {
        this.loop = loop;
        this.ledger = ledger;
        submitter = new DecisionSubmitter(loop, ledger);
    }

    void evaluateUsage(Map<Integer, NodeObservation> observations) {
        if (!intervalTimer.hasHeldFor(ledger.isLeader() && !isEvaluating, INTERVAL_NANOS, loop.readNanos())) {
            return;
        }
        intervalTimer.resetTimer();
        ClusterMap map = ledger.getMap();
        if (map.namespaces().entries().stream().allMatch(namespace -> namespace.quotaBytes() == 0)) {
            return;
        }
        isEvaluating = true;
        loop.offload(() -> collectChanges(map, new NamespaceUsage(map, observations)), changes -> {
            isEvaluating = false;
            // Refusals are ended first. The other changes follow in the next interval.
            Map.Entry<Boolean, NavigableMap<Long, Long>> change = changes.firstEntry();
            if (change != null) {
                submitter.submitDecision(
                        new Command.ChangeQuotaFlags(loop.readWallClockMillis(), change.getKey(), change.getValue()));
            }
        });
    }

    /** Returns the quotas of the namespaces whose flag is wrong, by the right flag and by their IDs. */
    private static NavigableMap<Boolean, NavigableMap<Long, Long>> collectChanges(
            ClusterMap map, NamespaceUsage usage) {
        NavigableMap<Boolean, NavigableMap<Long, Long>> changes = new TreeMap<>();
        for (Namespace namespace : map.namespaces().entries()) {
            if (namespace.quotaBytes() == 0) {
                continue;
            }
            NamespaceUsage.Size size =
                    namespace.isOverQuota() ? usage.findMaxSize(namespace.id()) : usage.findMinSize(namespace.id());
            double limitBytes = namespace.quotaBytes() * (namespace.isOverQuota() ? MAX_CLEARED_FRACTION : 1);
            if (size != null && (countChargedBytes(size) >= limitBytes) != namespace.isOverQuota()) {
                changes.computeIfAbsent(!namespace.isOverQuota(), _ -> new TreeMap<>())
                        .put(namespace.id(), namespace.quotaBytes());
            }
        }
        return changes;
    }

    /** Tiny blobs would otherwise fill the disks and indexes within any quota. */
    private static long countChargedBytes(NamespaceUsage.Size size) {
        return Math.max(size.byteCount(), MIN_BYTES_PER_BLOB * size.blobCount());
    }
}
