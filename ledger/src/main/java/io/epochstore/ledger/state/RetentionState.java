package io.epochstore.ledger.state;

import io.epochstore.core.map.Namespace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The ledger time, and the periods that it measures (R7). No node needs this, so it is not in the map, and a tick that changes
 * nothing else makes no epoch.
 *
 * @param tickNumber of the last applied tick
 * @param timeNanos the ledger time: the sum of all ticks' intervals
 * @param fencedEpoch every change up to this epoch is fenced (R3)
 * @param firstDefaultGeneration the first generation of {@code default} that every node has applied, from which on all its checks
 *     renew (R3); 0 until there is one
 * @param generationsByNamespaceId the generations to which a cutoff can still rise, oldest first
 * @param undoStartsByOperationId the ledger time at which the undo period of each active operation began, if it has begun
 */
public record RetentionState(
        long tickNumber,
        long timeNanos,
        long fencedEpoch,
        long firstDefaultGeneration,
        NavigableMap<Long, List<Generation>> generationsByNamespaceId,
        NavigableMap<Long, Long> undoStartsByOperationId) {
    public static final RetentionState INITIAL =
            new RetentionState(0, 0, 0, 0, Collections.emptyNavigableMap(), Collections.emptyNavigableMap());

    /** Bounds the state and the heartbeats. Only a recovery or a reopening opens a generation beyond it. */
    static final int MAX_GENERATIONS = 256;

    /** A generation whose age counts from {@code startNanos}, the first tick after its fence. That is null until then. */
    public record Generation(long epoch, @Nullable Long startNanos) {
        /** Takes {@code delayNanos} off its age. */
        Generation withLaterStart(long delayNanos) {
            return startNanos == null ? this : new Generation(epoch, startNanos + delayNanos);
        }
    }

    public List<Generation> listGenerations(long namespaceId) {
        return generationsByNamespaceId.getOrDefault(namespaceId, List.of());
    }

    public boolean isDefaultSweepable() {
        return firstDefaultGeneration != 0;
    }

    /** Whether a mark in {@code generation} has renewed every blob that it checked. */
    boolean permitsSweep(Namespace namespace, long generation) {
        return generation <= fencedEpoch
                && (!namespace.isDefault() || (isDefaultSweepable() && generation >= firstDefaultGeneration));
    }

    /** Whether a period of {@code durationNanos} has begun, at {@code startNanos}, and has passed. */
    boolean hasElapsed(@Nullable Long startNanos, long durationNanos) {
        return startNanos != null && timeNanos - startNanos >= durationNanos;
    }

    RetentionState withNextTick(long intervalNanos) {
        return new RetentionState(
                tickNumber + 1,
                timeNanos + intervalNanos,
                fencedEpoch,
                firstDefaultGeneration,
                generationsByNamespaceId,
                undoStartsByOperationId);
    }

    RetentionState withFencedEpoch(long epoch) {
        return new RetentionState(
                tickNumber,
                timeNanos,
                epoch,
                firstDefaultGeneration,
                generationsByNamespaceId,
                undoStartsByOperationId);
    }

    RetentionState withFirstDefaultGeneration(long generation) {
        return new RetentionState(
                tickNumber, timeNanos, fencedEpoch, generation, generationsByNamespaceId, undoStartsByOperationId);
    }

    RetentionState withPeriods(NavigableMap<Long, List<Generation>> generations, NavigableMap<Long, Long> undoStarts) {
        return new RetentionState(
                tickNumber,
                timeNanos,
                fencedEpoch,
                firstDefaultGeneration,
                Collections.unmodifiableNavigableMap(generations),
                Collections.unmodifiableNavigableMap(undoStarts));
    }

    /** Adds the open generation of {@code namespace}. With {@code restartsPeriods}, the ages of the others count anew. */
    RetentionState withOpenGeneration(Namespace namespace, boolean restartsPeriods) {
        NavigableMap<Long, List<Generation>> all = new TreeMap<>(generationsByNamespaceId);
        all.put(namespace.id(), appendOpenGeneration(namespace, restartsPeriods));
        return withPeriods(all, undoStartsByOperationId);
    }

    /** Omits the oldest generations beyond the limit. Their claims then end with a later one. */
    List<Generation> appendOpenGeneration(Namespace namespace, boolean restartsPeriods) {
        List<Generation> generations = new ArrayList<>();
        for (Generation generation : listGenerations(namespace.id())) {
            if (generation.epoch() >= namespace.cutoff()) {
                generations.add(restartsPeriods ? new Generation(generation.epoch(), null) : generation);
            }
        }
        generations.add(new Generation(namespace.openGeneration(), null));
        return List.copyOf(generations.subList(Math.max(0, generations.size() - MAX_GENERATIONS), generations.size()));
    }
}
