package io.epochstore.simulator.check;

import io.epochstore.simulator.cluster.Cluster;
import java.util.List;

/**
 * The checks of one run. Each is attached to the events that can break its invariant, so every invariant holds after
 * every step at the cost of checking a few.
 */
public record Checkers(SavedBlobs savedBlobs, LedgerChecker ledger) {
    public static Checkers attachTo(Cluster cluster) {
        SavedBlobs savedBlobs = new SavedBlobs(cluster);
        LedgerChecker ledger = new LedgerChecker(cluster);
        MessageChecker messages = new MessageChecker(cluster, savedBlobs);
        PathRecorder paths = new PathRecorder(cluster);
        List.of(paths, savedBlobs, ledger, messages, new CopyChecker(cluster, savedBlobs))
                .forEach(cluster::addListener);
        cluster.environment.network.addObserver(paths);
        cluster.environment.network.addObserver(messages);
        return new Checkers(savedBlobs, ledger);
    }
}
