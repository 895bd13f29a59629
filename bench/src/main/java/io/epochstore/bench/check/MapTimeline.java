package io.epochstore.bench.check;

import io.epochstore.bench.RunClock;
import io.epochstore.bench.workload.Action;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.SyncedEpoch;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;

/** The cluster maps of a run, by the time at which each was first seen. Thread-safe. */
public final class MapTimeline {
    private final NavigableMap<Long, ClusterMap> maps = new ConcurrentSkipListMap<>();

    public MapTimeline(ClusterMap initialMap) {
        maps.put(Long.MIN_VALUE, initialMap);
    }

    public synchronized void addMap(long nanos, ClusterMap map) {
        if (map.epoch() > getLatestMap().epoch()) {
            maps.put(nanos, map);
        }
    }

    public ClusterMap getLatestMap() {
        return getMapAt(Long.MAX_VALUE);
    }

    public ClusterMap getMapAt(long nanos) {
        return Objects.requireNonNull(maps.floorEntry(nanos)).getValue();
    }

    /** Returns the instants in {@code [fromNanos, toNanos]} from which the map and the faults are constant for a time. */
    public SortedSet<Long> listChanges(List<Fault> faults, long fromNanos, long toNanos) {
        TreeSet<Long> instants =
                new TreeSet<>(maps.subMap(fromNanos, true, toNanos, true).keySet());
        instants.add(fromNanos);
        for (Fault fault : faults) {
            instants.add(fault.startNanos());
            instants.add(fault.endNanos());
        }
        return instants.subSet(fromNanos, true, toNanos, true);
    }

    /** Returns for how long some partition had fewer than 2 full holders that were live in the map and not silent. */
    public double computeSecondsBelowTwoCopies(List<Fault> faults, long fromNanos, long toNanos) {
        long totalNanos = 0;
        long intervalEnd = toNanos;
        for (long nanos : listChanges(faults, fromNanos, toNanos).reversed()) {
            Set<String> silentNames = faults.stream()
                    .filter(fault -> fault.action() != Action.PARTITION && fault.overlaps(nanos, nanos))
                    .flatMap(fault -> fault.processNames().stream())
                    .collect(Collectors.toSet());
            if (hasPartitionBelowTwoCopies(getMapAt(nanos), silentNames)) {
                totalNanos += intervalEnd - nanos;
            }
            intervalEnd = nanos;
        }
        return RunClock.toSeconds(totalNanos);
    }

    private static boolean hasPartitionBelowTwoCopies(ClusterMap map, Set<String> silentNames) {
        BitSet liveNodeIds = new BitSet();
        map.nodes().stream()
                .filter(node -> node.isLive() && !silentNames.contains(node.name()))
                .forEach(node -> liveNodeIds.set(node.id()));
        for (Assignment assignment : map.assignments()) {
            int copyCount = 0;
            for (SyncedEpoch entry : assignment.syncedEpochs()) {
                copyCount += liveNodeIds.get(entry.nodeId()) ? 1 : 0;
            }
            if (copyCount < 2) {
                return true;
            }
        }
        return false;
    }
}
