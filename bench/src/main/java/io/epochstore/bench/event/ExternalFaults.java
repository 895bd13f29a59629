package io.epochstore.bench.event;

import io.epochstore.bench.RunClock;
import io.epochstore.bench.check.MapTimeline;
import io.epochstore.bench.workload.Event;
import io.epochstore.common.Polling;
import io.epochstore.core.map.NodeState;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Follows a {@link FaultSchedule} whose faults another tool injects. It touches no process. */
public final class ExternalFaults implements FaultInjector {
    private static final Duration RESTART_TIMEOUT = Duration.ofMinutes(1);
    /** The outside tool may act this much earlier than this generator's clock says. */
    private static final long MAX_SKEW_NANOS = 2 * RunClock.NANOS_PER_SECOND;

    private final FaultSchedule schedule;
    private final MapTimeline maps;
    private final RunClock clock;
    private final int generatorIndex;
    private final Set<Integer> instanceIndexes;

    public ExternalFaults(
            FaultSchedule schedule,
            MapTimeline maps,
            RunClock clock,
            int generatorIndex,
            Set<Integer> instanceIndexes) {
        this.schedule = schedule;
        this.maps = maps;
        this.clock = clock;
        this.generatorIndex = generatorIndex;
        this.instanceIndexes = instanceIndexes;
    }

    @Override
    public boolean hasFixedSchedule() {
        return true;
    }

    @Override
    public List<String> selectProcesses(Event event, Set<String> busyNames) {
        return schedule.getSelection(event);
    }

    @Override
    public List<String> listLedgerNames() {
        return schedule.listLedgerNames();
    }

    @Override
    public Cut selectCut(Event event, List<String> names) {
        FaultSchedule.Entry entry = schedule.createEntry(event);
        return new Cut(entry.processes(), entry.generators().contains(generatorIndex) ? instanceIndexes : Set.of());
    }

    @Override
    public void killProcess(String name) {}

    @Override
    public void wipeProcess(String name) {}

    /** Waits until the storage nodes among {@code names} have registered again, which shows that they were restarted. */
    @Override
    public void startProcesses(List<String> names) {
        long epoch = maps.getMapAt(clock.readNanos() - MAX_SKEW_NANOS).epoch();
        Polling.waitUntil(
                "the restart of " + names,
                RESTART_TIMEOUT,
                () -> maps.getLatestMap().nodes().stream()
                        .filter(node -> names.contains(node.name()) && node.state() != NodeState.RETIRED)
                        .allMatch(node -> node.incarnation() > epoch));
    }

    @Override
    public Runnable pauseProcesses(List<String> names) {
        return () -> {};
    }

    @Override
    public Runnable partitionNetwork(Cut cut) {
        return () -> {};
    }
}
