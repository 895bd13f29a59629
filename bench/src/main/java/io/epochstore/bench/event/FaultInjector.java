package io.epochstore.bench.event;

import io.epochstore.bench.workload.Event;
import java.util.List;
import java.util.Set;

/** Chooses processes, and applies faults to them. Each method blocks until its effect is in place. */
public interface FaultInjector {
    /** Whether all selections, those by label too, are fixed beforehand, and faults happen on time without waiting for any event. */
    boolean hasFixedSchedule();

    /** Returns the processes of an event, leaving out {@code busyNames}. Only a fixed schedule resolves labels. */
    List<String> selectProcesses(Event event, Set<String> busyNames);

    /** Returns every name under which a ledger member may be selected. */
    List<String> listLedgerNames();

    /** Returns the far side of a partition event, given its selection. */
    Cut selectCut(Event event, List<String> names);

    void killProcess(String name);

    void wipeProcess(String name);

    /** Starts the stopped processes, and returns once they serve. */
    void startProcesses(List<String> names);

    /** Returns the action that ends the pause. */
    Runnable pauseProcesses(List<String> names);

    /** Returns the action that ends the partition. */
    Runnable partitionNetwork(Cut cut);

    /** The processes and client instances on one side of a partition. */
    record Cut(List<String> processNames, Set<Integer> instanceIndexes) {}
}
