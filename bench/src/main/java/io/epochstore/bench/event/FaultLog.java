package io.epochstore.bench.event;

import io.epochstore.bench.check.Fault;
import io.epochstore.bench.workload.Action;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The faults of a run, as they start and end. Thread-safe. */
public final class FaultLog {
    private volatile List<Fault> faults = List.of();

    public List<Fault> listFaults() {
        return faults;
    }

    synchronized Fault startFault(Action action, Collection<String> names, Set<Integer> instanceIndexes, long nanos) {
        Fault fault = new Fault(action, Set.copyOf(names), instanceIndexes, nanos, Fault.NEVER_ENDED);
        faults = Stream.concat(faults.stream(), Stream.of(fault)).toList();
        return fault;
    }

    /** Ends the active faults that match {@code filter}. */
    synchronized void endFaults(Predicate<Fault> filter, long nanos) {
        faults = faults.stream()
                .map(fault -> fault.isActive() && filter.test(fault) ? fault.withEnd(nanos) : fault)
                .toList();
    }

    /** Returns the processes that an active fault of the given kind affects. */
    public Set<String> listAffectedProcesses(Predicate<Fault> filter) {
        return faults.stream()
                .filter(Fault::isActive)
                .filter(filter)
                .flatMap(fault -> fault.processNames().stream())
                .collect(Collectors.toSet());
    }

    /** Whether an active partition has cut the client instance off along with its processes. */
    public boolean isOnFarSide(int instanceIndex) {
        return faults.stream()
                .anyMatch(fault -> fault.isActive() && fault.instanceIndexes().contains(instanceIndex));
    }

    /** Whether an active partition has the client instance and the process on different sides. */
    public boolean isPartitioned(int instanceIndex, String processName) {
        for (Fault fault : faults) {
            if (fault.isActive() && fault.action() == Action.PARTITION && fault.separates(instanceIndex, processName)) {
                return true;
            }
        }
        return false;
    }
}
