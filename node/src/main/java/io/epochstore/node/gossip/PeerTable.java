package io.epochstore.node.gossip;

import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The peers that the cluster map lists, the suspicion of each, and the choice of whom to probe. */
final class PeerTable {
    /** A new peer and this node may not yet have each other in their maps, and could not answer each other. */
    private static final long JOIN_GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The recheck interval grows with the cluster, so that a suspect gets at most 100 rechecks a second in all. */
    private static final long RECHECK_NANOS_PER_PEER = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long MIN_RECHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final EventLoop loop;
    private final NavigableMap<Integer, Peer> suspects = new TreeMap<>();

    /** The keys of {@link #suspects}, for other threads. */
    private final Set<Integer> suspectedIds = ConcurrentHashMap.newKeySet();

    private final Map<Integer, Peer> peersById = new HashMap<>();
    private final List<Peer> probeOrder = new ArrayList<>();
    private int probeIndex;

    PeerTable(EventLoop loop) {
        this.loop = loop;
    }

    /** Makes {@code nodes} the peers. Keeps the state of those that are peers already. */
    void setMembers(List<NodeInfo> nodes) {
        Map<Integer, Peer> departed = new TreeMap<>(peersById);
        for (NodeInfo node : nodes) {
            Peer peer = departed.remove(node.id());
            if (peer == null) {
                peer = new Peer(node, loop.readNanos());
                peersById.put(node.id(), peer);
                probeOrder.add(peer);
            }
            peer.info = node;
        }
        for (Peer peer : departed.values()) {
            clearSuspicion(peer);
            peersById.remove(peer.getId());
            probeOrder.remove(peer);
        }
    }

    int getPeerCount() {
        return probeOrder.size();
    }

    @Nullable
    Peer findPeer(int nodeId) {
        return peersById.get(nodeId);
    }

    Set<Integer> getSuspectedIds() {
        return Collections.unmodifiableSet(suspectedIds);
    }

    /** May be called from any thread. */
    boolean isSuspected(int nodeId) {
        return suspectedIds.contains(nodeId);
    }

    /** Returns the suspects that this node has itself failed to reach, and whose time to refute has passed. */
    List<Integer> listWitnessedIds() {
        long nowNanos = loop.readNanos();
        return suspects.values().stream()
                .filter(peer -> peer.isWitnessed && peer.hasSuspicionTimedOut(nowNanos))
                .map(Peer::getId)
                .toList();
    }

    /** Merges what is said about {@code peer}, and returns whether its state changed. */
    boolean mergeRumor(Peer peer, long generation, List<Integer> witnessIds) {
        if (generation < peer.generation) {
            return false;
        }
        boolean isNewGeneration = generation > peer.generation;
        if (isNewGeneration) {
            peer.generation = generation;
            clearSuspicion(peer);
        }
        int oldWitnessCount = peer.witnessIds.size();
        if (!witnessIds.isEmpty()) {
            peer.witnessIds = Stream.concat(peer.witnessIds.stream(), witnessIds.stream())
                    .distinct()
                    .limit(Peer.MAX_WITNESS_COUNT)
                    .toList();
            if (oldWitnessCount == 0) {
                beginSuspicion(peer);
            }
        }
        return isNewGeneration || peer.witnessIds.size() > oldWitnessCount;
    }

    /** Returns the next peer of a random permutation, so that every peer is probed once in each round (SWIM). */
    @Nullable
    Peer selectProbeTarget() {
        if (probeOrder.isEmpty()) {
            return null;
        }
        if (probeIndex >= probeOrder.size()) {
            probeIndex = 0;
        }
        Collections.swap(probeOrder, probeIndex, loop.getRandom().nextInt(probeIndex, probeOrder.size()));
        Peer peer = probeOrder.get(probeIndex++);
        return loop.readNanos() - peer.addedNanos >= JOIN_GRACE_NANOS ? peer : null;
    }

    /** Returns the suspect whose recheck is most overdue, if any, and schedules its next one. */
    @Nullable
    Peer selectRecheckTarget() {
        long nowNanos = loop.readNanos();
        Peer selected = null;
        for (Peer peer : suspects.values()) {
            if (peer.recheckNanos - (selected == null ? nowNanos : selected.recheckNanos) <= 0) {
                selected = peer;
            }
        }
        if (selected != null) {
            selected.recheckNanos = nowNanos + getRecheckIntervalNanos();
        }
        return selected;
    }

    /** Returns up to {@code count} random peers that are not suspected, other than {@code excluded}. */
    List<Peer> selectRandomPeers(int count, @Nullable Peer excluded) {
        List<Peer> selected = new ArrayList<>(count);
        int peerCount = probeOrder.size();
        for (int attempt = 0; attempt < Math.min(8 * count, 4 * peerCount) && selected.size() < count; attempt++) {
            Peer peer = probeOrder.get(loop.getRandom().nextInt(peerCount));
            if (!peer.equals(excluded) && !peer.isSuspected() && !selected.contains(peer)) {
                selected.add(peer);
            }
        }
        return selected;
    }

    /** A suspicion with few witnesses is rechecked at once, so that the ledger soon has independent reports. */
    private void beginSuspicion(Peer peer) {
        boolean needsWitness = peer.witnessIds.size() < Peer.MAX_WITNESS_COUNT;
        peer.suspectedNanos = loop.readNanos();
        peer.recheckNanos =
                peer.suspectedNanos + (needsWitness ? 0 : loop.getRandom().nextLong(getRecheckIntervalNanos()));
        suspects.put(peer.getId(), peer);
        suspectedIds.add(peer.getId());
    }

    private void clearSuspicion(Peer peer) {
        peer.witnessIds = List.of();
        peer.isWitnessed = false;
        suspects.remove(peer.getId());
        suspectedIds.remove(peer.getId());
    }

    private long getRecheckIntervalNanos() {
        return Math.max(MIN_RECHECK_NANOS, RECHECK_NANOS_PER_PEER * getPeerCount());
    }
}
