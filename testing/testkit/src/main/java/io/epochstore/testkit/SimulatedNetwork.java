package io.epochstore.testkit;

import io.epochstore.core.admission.ServerAdmission;
import io.epochstore.core.codec.Codec;
import io.epochstore.core.message.PayloadCarrier;
import io.epochstore.core.runtime.Endpoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The network between simulated processes, with its faults. Two processes of one name have separate links. */
public final class SimulatedNetwork {
    /** Selects messages to drop. A message is a {@link Request}, a {@link Response} or the bytes of a datagram. */
    public interface MessageFilter {
        boolean isDropped(Endpoint source, Endpoint target, Object message);
    }

    private record Address(String host, int port) {}

    private record Link(Endpoint source, Endpoint target) {}

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final Map<Address, SimulatedTransport> transports = new HashMap<>();
    private final Set<Link> blockedLinks = new HashSet<>();
    private final Set<Endpoint> isolatedEndpoints = new HashSet<>();
    private final List<BiPredicate<Endpoint, Endpoint>> linkRules = new ArrayList<>();
    private final List<NetworkObserver> observers = new ArrayList<>();
    private NetworkConditions conditions = NetworkConditions.RELIABLE;
    private MessageFilter filter = (source, target, message) -> false;
    private boolean isEncodingEnabled;
    private long serverMemoryBytes = ServerAdmission.DEFAULT_MEMORY_BYTES;
    private int processCount;

    public SimulatedNetwork(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.random = scheduler.splitRandom();
    }

    /**
     * Connects a process, which replaces an earlier one at the same host and port. Once {@code loop} is killed, requests
     * to the address fail with {@code UNREACHABLE}; to model a silent machine, {@link #isolate} it as well.
     */
    public SimulatedTransport attach(Endpoint endpoint, SimulatedLoop loop) {
        SimulatedTransport transport = new SimulatedTransport(this, endpoint, loop, processCount++, serverMemoryBytes);
        transports.put(new Address(endpoint.host(), endpoint.port()), transport);
        return transport;
    }

    public void setConditions(NetworkConditions newConditions) {
        conditions = newConditions;
    }

    public void setMessageFilter(MessageFilter newFilter) {
        filter = newFilter;
    }

    /** Sets whether requests and responses pass through their codecs, which is slower and checks the wire format. */
    public void setEncodingEnabled(boolean isEnabled) {
        isEncodingEnabled = isEnabled;
    }

    /** Sets the memory budget of the processes that are attached from now on. A small one makes requests wait and be shed. */
    public void setServerMemoryBytes(long byteCount) {
        serverMemoryBytes = byteCount;
    }

    public void addObserver(NetworkObserver observer) {
        observers.add(observer);
    }

    public void removeObserver(NetworkObserver observer) {
        observers.remove(observer);
    }

    /** Delivers {@code payload} whatever the partitions, as a device beside {@code target} could. */
    public void injectDatagram(Endpoint target, byte[] payload) {
        SimulatedTransport transport = findTransport(target);
        if (transport != null) {
            transport.injectDatagram(payload);
        }
    }

    /** Drops what {@code source} sends to {@code target} from now on, responses included. */
    public void blockLink(Endpoint source, Endpoint target) {
        blockedLinks.add(new Link(source, target));
    }

    /** Blocks both directions between every member of {@code side} and every member of {@code otherSide}. */
    public void partition(Collection<Endpoint> side, Collection<Endpoint> otherSide) {
        partitionOneWay(side, otherSide);
        partitionOneWay(otherSide, side);
    }

    public void partitionOneWay(Collection<Endpoint> sources, Collection<Endpoint> targets) {
        sources.forEach(source -> targets.forEach(target -> blockLink(source, target)));
    }

    /** Blocks each link whose source and target satisfy {@code rule}, until the returned action runs. */
    public Runnable blockLinks(BiPredicate<Endpoint, Endpoint> rule) {
        linkRules.add(rule);
        return () -> linkRules.remove(rule);
    }

    /** Undoes {@link #blockLink} and the partitions. Isolation and the rules of {@link #blockLinks} stay. */
    public void healPartitions() {
        blockedLinks.clear();
    }

    /** Silently drops all traffic from and to {@code endpoint} until {@link #reconnect}. */
    public void isolate(Endpoint endpoint) {
        isolatedEndpoints.add(endpoint);
    }

    public void reconnect(Endpoint endpoint) {
        isolatedEndpoints.remove(endpoint);
    }

    /** Whether no partition or isolation drops what {@code source} sends to {@code target}. */
    public boolean isLinkOpen(Endpoint source, Endpoint target) {
        for (int index = 0; index < linkRules.size(); index++) {
            if (linkRules.get(index).test(source, target)) {
                return false;
            }
        }
        return (isolatedEndpoints.isEmpty()
                        || !(isolatedEndpoints.contains(source) || isolatedEndpoints.contains(target)))
                && (blockedLinks.isEmpty() || !blockedLinks.contains(new Link(source, target)));
    }

    Scheduler getScheduler() {
        return scheduler;
    }

    List<NetworkObserver> listObservers() {
        return observers;
    }

    /** Returns the newest process at the address of {@code target}, whatever its name and even if it was killed. */
    @Nullable
    SimulatedTransport findTransport(Endpoint target) {
        return transports.get(new Address(target.host(), target.port()));
    }

    /** Always copies a message with content, which its sender only lends. */
    <T> T copyMessage(Codec<T> codec, T message) {
        return isEncodingEnabled || message instanceof PayloadCarrier ? codec.decode(codec.encode(message)) : message;
    }

    /** Runs {@code delivery} once for each copy of {@code message} that arrives, on {@code targetLoop} if given. */
    void transmit(
            Endpoint source, Endpoint target, Object message, @Nullable SimulatedLoop targetLoop, Runnable delivery) {
        if (isLinkOpen(source, target) && !filter.isDropped(source, target, message)) {
            for (int remaining = conditions.drawCopyCount(random); remaining > 0; remaining--) {
                scheduler.enqueue(conditions.drawLatencyNanos(random), targetLoop, delivery);
            }
        }
    }
}
