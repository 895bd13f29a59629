package io.epochstore.node.gossip;

import io.epochstore.core.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * SWIM's failure detector: a ping, and then pings through relays. Lifeguard's local health multiplier lengthens the
 * timeouts of a node that has signs of being slow or cut off itself, so that it does not accuse healthy peers.
 */
final class Prober {
    /** The prober's link to the dissemination layer. */
    interface Link {
        /** Sends {@code body} to {@code recipient}, together with the state of {@code subject}. */
        void sendMessage(Peer recipient, Datagram.Body body, Peer subject);

        /** Reports that {@code peer} answered no ping in {@code generation}. */
        void reportSilence(Peer peer, long generation);
    }

    private static final long DIRECT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
    private static final long INDIRECT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int RELAY_COUNT = 3;
    private static final int MAX_MULTIPLIER = 4;

    /** Bounds the memory that the relay requests of other nodes can take. */
    private static final int MAX_PENDING_PINGS = 256;

    private final EventLoop loop;
    private final PeerTable peers;
    private final Link link;
    private final DelayEstimator delays;
    private final Map<Long, PendingPing> pendingPings = new HashMap<>();
    private long nextSequence;
    private int multiplier = 1;

    Prober(EventLoop loop, PeerTable peers, Link link) {
        this.loop = loop;
        this.peers = peers;
        this.link = link;
        this.delays = new DelayEstimator(loop);
        // An answer to the previous process at this address must not match a ping of this one.
        this.nextSequence = loop.getRandom().nextLong(1L << 40);
    }

    /** Returns the factor for the interval and the timeouts of probes. */
    int getHealthMultiplier() {
        return Math.max(multiplier, delays.getMultiplier());
    }

    /** Returns the factor for the interval of rechecks and rumors. */
    int getDelayMultiplier() {
        return delays.getMultiplier();
    }

    void adjustHealthMultiplier(int delta) {
        multiplier = Math.clamp(multiplier + delta, 1, MAX_MULTIPLIER);
    }

    /** Probes {@code target}. A suspect that this node has already failed to reach gets only a direct ping. Returns the ping's sequence. */
    long probePeer(Peer target) {
        long generation = target.generation;
        PendingPing ping = sendPing(target, () -> adjustHealthMultiplier(-1));
        // A resumed suspect answers all of its rechecks late, which says nothing about the other peers.
        if (!target.isWitnessed) {
            delays.recordPing(ping.sequence);
        }
        ping.scheduleTimeout(DIRECT_TIMEOUT_NANOS * getHealthMultiplier(), () -> {
            if (target.isWitnessed) {
                pendingPings.remove(ping.sequence);
            } else {
                probeThroughRelays(target, generation, ping);
            }
        });
        return ping.sequence;
    }

    void relayPing(Peer requester, Datagram.RelayPing request) {
        Peer target = peers.findPeer(request.targetId());
        if (target == null || pendingPings.size() >= MAX_PENDING_PINGS) {
            return;
        }
        PendingPing ping =
                sendPing(target, () -> link.sendMessage(requester, new Datagram.Ack(request.sequence()), target));
        ping.scheduleTimeout(DIRECT_TIMEOUT_NANOS * getDelayMultiplier(), () -> {
            pendingPings.remove(ping.sequence);
            link.sendMessage(requester, new Datagram.Nack(request.sequence()), target);
        });
    }

    void handleAck(long sequence) {
        delays.recordAck(sequence);
        PendingPing ping = pendingPings.remove(sequence);
        if (ping != null) {
            ping.timer.cancel();
            ping.ackListener.run();
        }
    }

    void handleNack(long sequence) {
        PendingPing ping = pendingPings.get(sequence);
        if (ping != null) {
            ping.hasNack = true;
        }
    }

    private void probeThroughRelays(Peer target, long generation, PendingPing ping) {
        List<Peer> relays = peers.selectRandomPeers(RELAY_COUNT, target);
        relays.forEach(relay -> link.sendMessage(relay, new Datagram.RelayPing(ping.sequence, target.getId()), target));
        link.sendMessage(target, new Datagram.Ping(ping.sequence, target.getId()), target);
        long timeoutNanos = INDIRECT_TIMEOUT_NANOS * getHealthMultiplier();
        long deadlineNanos = loop.readNanos() + timeoutNanos;
        ping.scheduleTimeout(timeoutNanos, () -> {
            pendingPings.remove(ping.sequence);
            // After a pause of this process, the answer may be waiting in the socket.
            boolean wasPaused = loop.readNanos() - deadlineNanos > INDIRECT_TIMEOUT_NANOS;
            if (wasPaused || (!relays.isEmpty() && !ping.hasNack)) {
                adjustHealthMultiplier(1);
            }
            if (!wasPaused) {
                link.reportSilence(target, generation);
            }
        });
    }

    private PendingPing sendPing(Peer target, Runnable ackListener) {
        PendingPing ping = new PendingPing(nextSequence++, ackListener);
        pendingPings.put(ping.sequence, ping);
        link.sendMessage(target, new Datagram.Ping(ping.sequence, target.getId()), target);
        return ping;
    }

    private final class PendingPing {
        final long sequence;
        final Runnable ackListener;
        EventLoop.Timer timer = () -> {};
        boolean hasNack;

        PendingPing(long sequence, Runnable ackListener) {
            this.sequence = sequence;
            this.ackListener = ackListener;
        }

        void scheduleTimeout(long timeoutNanos, Runnable task) {
            timer = loop.schedule(timeoutNanos, task);
        }
    }
}
