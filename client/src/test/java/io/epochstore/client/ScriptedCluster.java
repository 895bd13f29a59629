package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.testkit.Scheduler;
import io.epochstore.testkit.SimulatedLoop;
import io.epochstore.testkit.SimulatedNetwork;
import io.epochstore.testkit.SimulatedTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A {@link ProtocolClient} and five {@link ScriptedReplica}s on simulated time. Nodes 1, 2 and 3 start as the members. */
final class ScriptedCluster {
    final Scheduler scheduler = new Scheduler(1);
    final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    final List<Endpoint> endpoints = IntStream.rangeClosed(1, 5)
            .mapToObj(id -> new Endpoint("node-" + id, "host", id))
            .toList();
    final List<ScriptedReplica> replicas = new ArrayList<>();
    final Set<Integer> suspectedNodeIds = new HashSet<>();
    final ProtocolClient client;

    /** The simulated duration of the last {@link #await}. */
    Duration lastLatency = Duration.ZERO;

    private final List<SimulatedLoop> loops = new ArrayList<>();
    private final List<SimulatedTransport> transports = new ArrayList<>();
    private ClusterMap map = ScriptedReplica.createMap(1, endpoints, ScriptedReplica.createFirstAssignment());

    ScriptedCluster() {
        for (Endpoint endpoint : endpoints) {
            ScriptedReplica replica = new ScriptedReplica(replicas.size() + 1, () -> map);
            replica.history.adoptSnapshot(map);
            replicas.add(replica);
            loops.add(scheduler.createLoop());
            transports.add(network.attach(endpoint, loops.getLast()));
            transports.getLast().setRequestHandler(replica);
        }
        client = createClient("client", new ClientConfig(endpoints));
        client.adoptMap(map);
    }

    ClusterMap getMap() {
        return map;
    }

    /** Returns another client, which has no map. */
    ProtocolClient createClient(String name, ClientConfig config) {
        SimulatedLoop loop = scheduler.createLoop();
        return new ProtocolClient(
                loop, network.attach(new Endpoint(name, name, 1), loop), config, suspectedNodeIds::contains);
    }

    ScriptedReplica getReplica(int nodeId) {
        return replicas.get(nodeId - 1);
    }

    SimulatedLoop getLoop(int nodeId) {
        return loops.get(nodeId - 1);
    }

    /** Commits an epoch whose current set is these nodes. The old set stays as a previous set unless it is settled. */
    void commitEpoch(int nodeId0, int nodeId1, int nodeId2, boolean isSettled) {
        long epoch = map.epoch() + 1;
        Assignment old = map.getAssignment(0);
        List<ReplicaSet> previous = new ArrayList<>();
        if (!isSettled) {
            ReplicaSet set = old.current();
            previous.addAll(old.previous());
            previous.add(new ReplicaSet(set.nodeId0(), set.nodeId1(), set.nodeId2(), set.startEpoch(), epoch, 0));
        }
        ReplicaSet current = new ReplicaSet(nodeId0, nodeId1, nodeId2, epoch, 0, 0);
        map = ScriptedReplica.createMap(
                epoch, endpoints, new Assignment(current, previous, old.syncedEpochs(), List.of(), 1));
    }

    /** Commits an epoch that changes no partition. Nobody adopts it yet. */
    void commitUnrelatedEpoch() {
        map = ScriptedReplica.createMap(map.epoch() + 1, endpoints, map.getAssignment(0));
    }

    /** Commits an epoch that has only {@code default} and {@code namespace}. Nobody adopts it yet. */
    void commitNamespace(Namespace namespace) {
        map = ScriptedReplica.createMap(map.epoch() + 1, endpoints, map.getAssignment(0))
                .withNamespaces(NamespaceTable.INITIAL.withChanges(List.of(namespace), Map.of()));
    }

    /** Commits an epoch with {@code assignment} and changed nodes, and has all nodes and the client adopt it. */
    void publishEpoch(Assignment assignment, UnaryOperator<NodeInfo> nodeChange) {
        map = ScriptedReplica.createMap(map.epoch() + 1, endpoints, assignment, nodeChange);
        publishMap(1, 2, 3, 4, 5);
        client.adoptMap(map);
    }

    /** Has these nodes adopt the newest map. The others do so only when a request carries its epoch. */
    void publishMap(int... nodeIds) {
        for (int nodeId : nodeIds) {
            getReplica(nodeId).history.adoptSnapshot(map);
        }
    }

    Digest storeBlob(byte[] content, int... nodeIds) {
        Digest digest = Digest.compute(content);
        for (int nodeId : nodeIds) {
            getReplica(nodeId).blobs.put(digest, content);
        }
        return digest;
    }

    void corruptCopies(Digest digest, int... nodeIds) {
        for (int nodeId : nodeIds) {
            getReplica(nodeId).corruptDigests.add(digest);
        }
    }

    void failRequests(Class<? extends Request> type, ErrorCode code, int... nodeIds) {
        for (int nodeId : nodeIds) {
            getReplica(nodeId).override = request -> type.isInstance(request) ? new Failure(code, "scripted") : null;
        }
    }

    /** Has these nodes handle their requests in order and at this rate, also those that the client has given up on. */
    void limitRequestRate(int requestsPerSecond, int... nodeIds) {
        limitRequestRate(Request.class, requestsPerSecond, nodeIds);
    }

    void limitRequestRate(Class<? extends Request> type, int requestsPerSecond, int... nodeIds) {
        limitRequestRate(
                type, requestsPerSecond, 1, IntStream.of(nodeIds).boxed().toList());
    }

    /** A {@code Put} waits {@code passCountPerWrite} times as long as the queue, as it does in a real node's loop. */
    void limitRequestRate(
            Class<? extends Request> type, int requestsPerSecond, int passCountPerWrite, List<Integer> nodeIds) {
        long serviceNanos = Duration.ofSeconds(1).toNanos() / requestsPerSecond;
        for (int nodeId : nodeIds) {
            ScriptedReplica replica = getReplica(nodeId);
            long[] idleNanos = {0};
            transports.get(nodeId - 1).setRequestHandler((request, responder) -> {
                if (!type.isInstance(request)) {
                    replica.handleRequest(request, responder);
                    return;
                }
                idleNanos[0] = Math.max(idleNanos[0], scheduler.readNanos()) + serviceNanos;
                int passCount = request instanceof BlobRequest.Put ? passCountPerWrite : 1;
                scheduler.schedule(
                        passCount * (idleNanos[0] - scheduler.readNanos()),
                        () -> replica.handleRequest(request, responder));
            });
        }
    }

    /** Has the node decide each request at once, and answer after the delay that {@code delays} gives for it. */
    void delayResponses(int nodeId, Function<Request, Duration> delays) {
        transports
                .get(nodeId - 1)
                .setRequestHandler((request, responder) -> getReplica(nodeId)
                        .handleRequest(
                                request,
                                response -> getLoop(nodeId)
                                        .schedule(delays.apply(request).toNanos(), () -> responder.accept(response))));
    }

    List<Integer> listHolders(Digest digest) {
        return replicas.stream()
                .filter(replica -> replica.hasIntactCopy(digest))
                .map(replica -> replica.nodeId)
                .toList();
    }

    long countRequests(Class<? extends Request> type) {
        return replicas.stream()
                .mapToLong(replica -> replica.countRequests(type))
                .sum();
    }

    PutResult put(byte[] content) {
        return await(callback -> client.put(content, callback));
    }

    GetResult get(Digest digest) {
        return await(callback -> client.get(digest, callback));
    }

    ExistenceResult findMissing(List<Digest> digests) {
        return await(callback -> client.findMissing(digests, Evidence.INDEX, callback));
    }

    <R> R await(Consumer<Consumer<R>> operation) {
        long startNanos = scheduler.readNanos();
        List<R> results = new ArrayList<>();
        operation.accept(result -> {
            assertThat(results).as("earlier results of the same operation").isEmpty();
            results.add(result);
        });
        assertThat(scheduler.runUntil(() -> !results.isEmpty(), Duration.ofMinutes(1)))
                .isTrue();
        lastLatency = Duration.ofNanos(scheduler.readNanos() - startNanos);
        return results.getFirst();
    }

    /** Reads a large blob until the client's window is open, and forgets the requests. */
    void warmUpLargeReads() {
        Digest digest = storeBlob(new byte[4 * Limits.CHUNK_BYTES], 1, 2, 3);
        assertThat(get(digest)).isInstanceOf(GetResult.Found.class);
        replicas.forEach(replica -> replica.requests.clear());
    }

    /** Reads only large blobs until the client expects the next one to be large too, and forgets the requests. */
    void warmUpSizePrediction() {
        Digest digest = storeBlob(new byte[Limits.CHUNK_BYTES], 1, 2, 3);
        for (int count = 0; count < 20; count++) {
            assertThat(get(digest)).isInstanceOf(GetResult.Found.class);
            scheduler.runFor(Duration.ofMillis(100));
        }
        replicas.forEach(replica -> replica.requests.clear());
    }

    /** Runs until the client's background work has ended, and fails if it never does. */
    void waitUntilIdle() {
        assertThat(scheduler.runUntil(() -> client.getOperationCount() == 0, Duration.ofMinutes(1)))
                .isTrue();
    }

    static void assertFound(GetResult result, byte[] expectedContent) {
        assertThat(result).isInstanceOf(GetResult.Found.class);
        assertThat(Digest.compute(((GetResult.Found) result).content())).isEqualTo(Digest.compute(expectedContent));
    }

    static void assertFailed(Object result, ErrorCode expectedCode) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        Failed.class, failed -> assertThat(failed.code()).isEqualTo(expectedCode));
    }
}
