package io.epochstore.node.gossip;

import io.epochstore.core.message.NodeDiagnostics.GossipProbe;
import io.epochstore.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The round trips of the periodic probes. Their targets are random, so they are a fair sample of every peer's latency. */
public final class ProbeLog {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Bounds the log if nothing takes its probes. */
    private static final int MAX_PROBE_COUNT = 64;

    private record PendingProbe(int targetId, long sendNanos) {}

    private final EventLoop loop;
    private final Map<Long, PendingProbe> pendingBySequence = new LinkedHashMap<>();
    private final List<GossipProbe> probes = new ArrayList<>();

    ProbeLog(EventLoop loop) {
        this.loop = loop;
    }

    /** Removes and returns the probes that have been answered or have timed out. */
    public List<GossipProbe> takeProbes() {
        for (Iterator<PendingProbe> iterator = pendingBySequence.values().iterator(); iterator.hasNext(); ) {
            PendingProbe pending = iterator.next();
            if (loop.readNanos() - pending.sendNanos() >= TIMEOUT_NANOS) {
                iterator.remove();
                completeProbe(pending, false);
            }
        }
        List<GossipProbe> completed = List.copyOf(probes);
        probes.clear();
        return completed;
    }

    void recordPing(long sequence, int targetId) {
        if (pendingBySequence.size() + probes.size() < MAX_PROBE_COUNT) {
            pendingBySequence.put(sequence, new PendingProbe(targetId, loop.readNanos()));
        }
    }

    void recordAck(long sequence) {
        PendingProbe pending = pendingBySequence.remove(sequence);
        if (pending != null) {
            completeProbe(pending, true);
        }
    }

    private void completeProbe(PendingProbe pending, boolean isAnswered) {
        long elapsedMicros = TimeUnit.NANOSECONDS.toMicros(loop.readNanos() - pending.sendNanos());
        probes.add(new GossipProbe(pending.targetId(), elapsedMicros, isAnswered));
    }
}
