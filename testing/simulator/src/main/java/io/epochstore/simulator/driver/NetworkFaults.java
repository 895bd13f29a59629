package io.epochstore.simulator.driver;

import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.probe.ProbeMessage;
import io.epochstore.core.probe.ProbeSocket;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.testkit.NetworkConditions;
import io.epochstore.testkit.NetworkObserver;
import io.epochstore.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;

/** Faults of the network. Each method begins one, and returns the action that ends it and no other. */
final class NetworkFaults {
    static final int MAX_DELAY_MILLIS = 8000;

    private final Cluster cluster;
    private final Environment environment;
    private final SimulatedNetwork network;
    private final List<Endpoint> clients;
    private final List<StorageMachine> unreachableMachines = new ArrayList<>();

    NetworkFaults(Cluster cluster, List<Endpoint> clients) {
        this.cluster = cluster;
        this.environment = cluster.environment;
        this.network = environment.network;
        this.clients = clients;
    }

    /** Whether neither {@link #isolateMachine} nor {@link #blockRpcPort} is in effect for {@code machine}. */
    boolean isReachable(StorageMachine machine) {
        return !unreachableMachines.contains(machine);
    }

    Runnable isolateMachine(StorageMachine victim) {
        return trackUnreachable(victim, separateSide(List.of(victim.getEndpoint()), false));
    }

    /** The node still gossips, and its own requests still get answers. */
    Runnable blockRpcPort(StorageMachine victim) {
        return trackUnreachable(victim, dropInbound(victim, Request.class));
    }

    /** Separates {@code machines} and one client from everything else. */
    Runnable isolateWithClient(List<StorageMachine> machines) {
        List<Endpoint> side = new ArrayList<>(List.of(environment.pickElement(clients)));
        machines.forEach(machine -> side.add(machine.getEndpoint()));
        return separateSide(side, false);
    }

    Runnable partitionRandomly(boolean isOneWay) {
        List<Endpoint> all = new ArrayList<>(cluster.listNodeEndpoints());
        all.addAll(cluster.log.listEndpoints());
        all.addAll(clients);
        return separateSide(environment.pickElements(all, environment.random.nextInt(1, all.size())), isOneWay);
    }

    Runnable cutLedgerLinks(List<StorageMachine> machines) {
        return cutLinks(machines, cluster.log.listEndpoints());
    }

    Runnable cutClientLinks(List<StorageMachine> machines) {
        return cutLinks(machines, clients);
    }

    /** Some of {@code machines} lose their links to {@code others}, in one or both directions, and still reach their peers. */
    private Runnable cutLinks(List<StorageMachine> machines, List<Endpoint> others) {
        List<Endpoint> nodes = environment.pickElements(machines, environment.random.nextInt(1, 4)).stream()
                .map(StorageMachine::getEndpoint)
                .toList();
        boolean isOutboundCut = environment.drawChance(0.7);
        boolean isInboundCut = !isOutboundCut || environment.drawChance(0.6);
        return blockLinks((source, target) -> (isOutboundCut && nodes.contains(source) && others.contains(target))
                || (isInboundCut && others.contains(source) && nodes.contains(target)));
    }

    Runnable dropProbeDatagrams() {
        double probability = environment.pickElement(List.of(0.05, 0.5, 1.0));
        return environment.addFilter((_, _, message) -> message instanceof byte[] payload
                && ProbeSocket.decodeMessage(payload) != null
                && environment.drawChance(probability));
    }

    /** Delivers each probe datagram again, up to 10 s later and across any partition, to its target and to a random node. */
    Runnable replayProbeDatagrams() {
        var recorder = new NetworkObserver() {
            @Override
            public void observeDatagram(Endpoint source, Endpoint target, byte[] payload) {
                ProbeMessage message = ProbeSocket.decodeMessage(payload);
                // A replayed request causes further datagrams, so only some are replayed.
                boolean isRequest = message instanceof ProbeMessage.Probe || message instanceof ProbeMessage.Batch;
                if (message != null && environment.drawChance(isRequest ? 0.05 : 1)) {
                    environment.scheduler.schedule(environment.drawNanos(1, 10_000), () -> {
                        network.injectDatagram(target, payload);
                        network.injectDatagram(environment.pickElement(cluster.listNodeEndpoints()), payload);
                    });
                }
            }
        };
        network.addObserver(recorder);
        return () -> network.removeObserver(recorder);
    }

    Runnable degradeNetwork() {
        RandomGenerator random = environment.random;
        network.setConditions(NetworkConditions.RELIABLE
                .withLatency(Duration.ofNanos(50_000), Duration.ofNanos(environment.drawNanos(0.5, 50)))
                .withLoss(random.nextDouble(0.2))
                .withDuplication(random.nextDouble(0.3))
                .withDelays(random.nextDouble(0.2), Duration.ofNanos(environment.drawNanos(10, MAX_DELAY_MILLIS))));
        return () -> network.setConditions(NetworkConditions.RELIABLE);
    }

    /** Some nodes get no new map while they still reach the ledger, so they keep working in an old epoch. */
    Runnable holdOldMaps() {
        List<Endpoint> nodes = environment.pickElements(cluster.listNodeEndpoints(), environment.random.nextInt(1, 4));
        environment.trace(() -> "held: " + nodes.stream().map(Endpoint::host).toList());
        return environment.addFilter(
                (_, target, message) -> message instanceof Response.MapUpdate && nodes.contains(target));
    }

    /** Delays third copies and settling, which keeps open the windows in which two copies are all there is. */
    Runnable dropSyncRequests(StorageMachine victim) {
        Class<?> type = environment.pickElement(List.of(SyncRequest.class, SyncRequest.FetchBlobs.class));
        int scope = environment.random.nextInt(3);
        return environment.addFilter((source, target, message) ->
                type.isInstance(message) && (scope == 0 || victim.getEndpoint().equals(scope == 1 ? source : target)));
    }

    /** The node gets no new blob, neither from a client nor by sync, and still answers reads. */
    Runnable dropReplication(StorageMachine victim) {
        return environment.addFilter(
                (source, target, message) -> (message instanceof BlobRequest.Put && target.equals(victim.getEndpoint()))
                        || (message instanceof SyncRequest.FetchBlobs && source.equals(victim.getEndpoint())));
    }

    Runnable dropInbound(StorageMachine victim, Class<? extends Request> type) {
        return environment.addFilter(
                (_, target, message) -> type.isInstance(message) && target.equals(victim.getEndpoint()));
    }

    private Runnable separateSide(List<Endpoint> endpoints, boolean isOneWay) {
        environment.trace(
                () -> "first side: " + endpoints.stream().map(Endpoint::host).toList());
        Set<Endpoint> side = new HashSet<>(endpoints);
        return blockLinks((source, target) ->
                side.contains(source) ? !side.contains(target) : !isOneWay && side.contains(target));
    }

    private Runnable blockLinks(BiPredicate<Endpoint, Endpoint> rule) {
        Runnable endDisturbance = cluster.readDisturbances.beginDisturbance(
                (client, node) -> rule.test(client, node) || rule.test(node, client), Duration.ZERO);
        Runnable restoreLinks = network.blockLinks(rule);
        return () -> {
            restoreLinks.run();
            endDisturbance.run();
        };
    }

    private Runnable trackUnreachable(StorageMachine machine, Runnable endAction) {
        unreachableMachines.add(machine);
        return () -> {
            unreachableMachines.remove(machine);
            endAction.run();
        };
    }
}
