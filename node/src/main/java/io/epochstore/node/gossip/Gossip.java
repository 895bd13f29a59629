package io.epochstore.node.gossip;

import io.epochstore.core.codec.DecodeException;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.runtime.DatagramTransport;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.node.membership.Suspicion;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * SWIM with Lifeguard's refinements, reduced to raising suspicion: the members come from the cluster map, and no peer
 * is ever declared dead. A suspicion lasts until the suspect refutes it with a higher generation.
 *
 * <p>Hearsay is enough to steer reads ({@link #isSuspected}). The ledger counts each report as independent evidence, so
 * {@link #listSuspectedNodeIds} has only the peers that this node has itself failed to reach.
 *
 * <p>In each period a node probes one peer, rechecks at most one suspect and, only while it has rumors, sends them to
 * {@value #FANOUT} peers. Its load therefore does not depend on the size of the cluster.
 */
public final class Gossip implements Suspicion {
    private static final Logger LOG = LoggerFactory.getLogger(Gossip.class);
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int FANOUT = 3;
    private static final int NO_NODE_ID = -1;
    private static final long MIN_GENERATION_LIMIT = 1L << 32;

    /** The time after {@code down_timeout} in which the ledger marks a suspect {@code DOWN}, unless peers reach it by RPC. */
    private static final long DECISION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final UUID clusterId;
    private final UUID storeId;
    private final EventLoop loop;
    private final DatagramTransport transport;
    private final PeerTable peers;
    private final Prober prober;
    private final ProbeLog probeLog;
    private final RumorQueue rumorQueue = new RumorQueue();
    private BooleanSupplier isDiskHealthy = () -> true;
    private List<NodeInfo> members = List.of();
    private int clusterVersion;
    private long downTimeoutNanos;
    private int ownId = NO_NODE_ID;
    private long ownGeneration;
    private int periodsUntilProbe;
    private int periodsUntilRecheck;

    public Gossip(UUID clusterId, UUID storeId, EventLoop loop, DatagramTransport transport) {
        this.clusterId = clusterId;
        this.storeId = storeId;
        this.loop = loop;
        this.transport = transport;
        this.peers = new PeerTable(loop);
        this.prober = new Prober(loop, peers, new ProberLink());
        this.probeLog = new ProbeLog(loop);
    }

    /** Starts the protocol. While {@code isDiskHealthy} is false, this node answers no ping and refutes nothing. */
    public void start(BooleanSupplier isDiskHealthy) {
        this.isDiskHealthy = isDiskHealthy;
        transport.setReceiver(this::receiveDatagram);
        loop.schedule(loop.getRandom().nextLong(PERIOD_NANOS), this::runPeriod);
    }

    /** Takes the members from {@code map}. The node is silent until a map lists its directory, since a name can be reused. */
    public void adoptMap(ClusterMap map) {
        clusterVersion = Math.min(map.clusterVersion(), ProcessVersion.CURRENT.maxVersion());
        downTimeoutNanos = map.settings().getValue(Setting.DOWN_TIMEOUT);
        if (map.nodes().equals(members)) {
            return;
        }
        members = map.nodes();
        NodeInfo self = members.stream()
                .filter(node -> node.storeId().equals(storeId))
                .findFirst()
                .orElse(null);
        ownId = self == null || self.state() == NodeState.RETIRED ? NO_NODE_ID : self.id();
        List<NodeInfo> otherNodes = members.stream()
                .filter(node -> ownId != NO_NODE_ID && node.id() != ownId && node.state() != NodeState.RETIRED)
                .toList();
        peers.setMembers(otherNodes);
        otherNodes.forEach(node -> transport.prefetchAddress(node.endpoint()));
    }

    @Override
    public boolean isSuspected(int nodeId) {
        return peers.isSuspected(nodeId);
    }

    @Override
    public boolean isRpcSuspected(int nodeId) {
        Peer peer = peers.findPeer(nodeId);
        return peer != null
                && peer.isSuspected()
                && (peer.info.health() != NodeHealth.UP
                        || loop.readNanos() - peer.suspectedNanos - DECISION_TIMEOUT_NANOS < downTimeoutNanos);
    }

    @Override
    public List<Integer> listSuspectedNodeIds() {
        return peers.listWitnessedIds();
    }

    /** Returns a live view of the IDs for which {@link #isSuspected} holds. Any thread may read it. */
    public Set<Integer> getSuspectedNodeIds() {
        return peers.getSuspectedIds();
    }

    public ProbeLog getProbeLog() {
        return probeLog;
    }

    private void runPeriod() {
        // With a fixed period, every probe could meet the same phase of a peer's periodic pause, such as a CPU quota's.
        loop.schedule(loop.getRandom().nextLong(PERIOD_NANOS * 3 / 4, PERIOD_NANOS * 5 / 4), this::runPeriod);
        if (--periodsUntilProbe <= 0) {
            periodsUntilProbe = prober.getHealthMultiplier();
            Peer target = peers.selectProbeTarget();
            if (target != null) {
                probeLog.recordPing(prober.probePeer(target), target.getId());
            }
        }
        if (--periodsUntilRecheck > 0) {
            return;
        }
        periodsUntilRecheck = prober.getDelayMultiplier();
        Peer suspect = peers.selectRecheckTarget();
        if (suspect != null) {
            prober.probePeer(suspect);
        }
        spreadRumors();
    }

    private void spreadRumors() {
        if (!rumorQueue.isEmpty()) {
            peers.selectRandomPeers(FANOUT, null).forEach(peer -> sendDatagram(peer, new Datagram.RumorsOnly(), peer));
        }
    }

    private void receiveDatagram(byte[] payload) {
        Datagram datagram;
        try {
            datagram = Datagram.decode(payload);
        } catch (DecodeException e) {
            LOG.debug("dropped a datagram of {} bytes: {}", payload.length, e.getMessage());
            return;
        }
        Peer sender = peers.findPeer(datagram.senderId());
        if (sender == null || !datagram.clusterId().equals(clusterId) || !isValidGeneration(datagram.generation())) {
            return;
        }
        mergeRumor(sender, datagram.generation(), List.of());
        datagram.rumors().forEach(this::receiveRumor);
        switch (datagram.body()) {
            case Datagram.Ping(long sequence, int targetId) -> {
                if (targetId == ownId && isDiskHealthy.getAsBoolean()) {
                    sendDatagram(sender, new Datagram.Ack(sequence), sender);
                }
            }
            case Datagram.RelayPing request -> prober.relayPing(sender, request);
            case Datagram.Ack(long sequence) -> {
                probeLog.recordAck(sequence);
                prober.handleAck(sequence);
            }
            case Datagram.Nack(long sequence) -> prober.handleNack(sequence);
            case Datagram.RumorsOnly() -> {}
        }
    }

    /** The limit rises with time, so that a node can refute a suspicion of any generation that its peers have accepted. */
    private boolean isValidGeneration(long generation) {
        return generation <= MIN_GENERATION_LIMIT + Math.max(0, loop.readWallClockMillis());
    }

    private void receiveRumor(Datagram.Rumor rumor) {
        if (!isValidGeneration(rumor.generation())) {
            return;
        }
        Peer subject = peers.findPeer(rumor.nodeId());
        if (subject != null) {
            mergeRumor(subject, rumor.generation(), rumor.witnessIds());
        } else if (rumor.nodeId() == ownId && rumor.generation() >= ownGeneration && isDiskHealthy.getAsBoolean()) {
            // A restarted process continues from the generation that its peers remember.
            ownGeneration = rumor.generation();
            if (!rumor.witnessIds().isEmpty()) {
                ownGeneration++;
                rumorQueue.addRumor(ownId);
                prober.adjustHealthMultiplier(1);
            }
        }
    }

    private void mergeRumor(Peer subject, long generation, List<Integer> witnessIds) {
        if (peers.mergeRumor(subject, generation, witnessIds)) {
            rumorQueue.addRumor(subject.getId());
        }
    }

    /** A suspected recipient always hears of the suspicion, so that it refutes at once (Lifeguard's buddy system). */
    private void sendDatagram(Peer recipient, Datagram.Body body, Peer subject) {
        List<Datagram.Rumor> rumors = new ArrayList<>();
        if (recipient.isSuspected()) {
            rumors.add(recipient.toRumor());
        } else {
            // A change of this node needs no rumor, since the header has its generation.
            for (int nodeId : rumorQueue.takeNodeIds(Datagram.MAX_RUMOR_COUNT - 1, peers.getPeerCount())) {
                Peer peer = peers.findPeer(nodeId);
                if (peer != null) {
                    rumors.add(peer.toRumor());
                }
            }
        }
        if (!subject.equals(recipient)) {
            rumors.add(subject.toRumor());
        }
        transport.sendDatagram(
                recipient.info.endpoint(),
                new Datagram(clusterId, ownId, ownGeneration, body, rumors).encode(clusterVersion));
    }

    private final class ProberLink implements Prober.Link {
        @Override
        public void sendMessage(Peer recipient, Datagram.Body body, Peer subject) {
            sendDatagram(recipient, body, subject);
        }

        @Override
        public void reportSilence(Peer peer, long generation) {
            if (generation == peer.generation && peer.equals(peers.findPeer(peer.getId()))) {
                boolean wasSuspected = peer.isSuspected();
                mergeRumor(peer, generation, List.of(ownId));
                peer.isWitnessed = true;
                if (!wasSuspected) {
                    spreadRumors();
                }
            }
        }
    }
}
