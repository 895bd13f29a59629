package io.epochstore.ledger.coordinator;

import io.epochstore.core.message.LedgerRequest;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.MovedBytes;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Carries the nodes' backfill counters, which restart with each process, into the cluster's permanent total. */
final class MovedBytesRecorder {
    private final LocalLedger ledger;
    private final HeartbeatTable heartbeats;

    MovedBytesRecorder(LocalLedger ledger, HeartbeatTable heartbeats) {
        this.ledger = ledger;
        this.heartbeats = heartbeats;
    }

    long getTotalBytes() {
        long totalBytes = ledger.getState().movedBytes();
        for (Map.Entry<Integer, MovedBytes> entry : collectUnrecorded().entrySet()) {
            totalBytes += countUnrecorded(entry.getKey(), entry.getValue());
        }
        return totalBytes;
    }

    /** Writes to the log only if data has moved. */
    void recordCounters() {
        NavigableMap<Integer, MovedBytes> counters = collectUnrecorded();
        if (ledger.isLeader() && !counters.isEmpty()) {
            ledger.submitCommand(new Command.RecordMovedBytes(counters), _ -> {});
        }
    }

    private NavigableMap<Integer, MovedBytes> collectUnrecorded() {
        NavigableMap<Integer, MovedBytes> counters = new TreeMap<>();
        heartbeats.observeNodes().forEach((nodeId, node) -> {
            LedgerRequest.Heartbeat heartbeat = node.lastHeartbeat();
            if (heartbeat != null) {
                MovedBytes counter = new MovedBytes(
                        heartbeat.incarnation(), heartbeat.statistics().movedBytes());
                if (countUnrecorded(nodeId, counter) > 0) {
                    counters.put(nodeId, counter);
                }
            }
        });
        return counters;
    }

    private long countUnrecorded(int nodeId, MovedBytes counter) {
        return counter.countBytesSince(ledger.getState().getNodeRecord(nodeId).movedBytes());
    }
}
