package io.epochstore.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.map.SyncedEpoch;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.core.runtime.Transport;
import io.epochstore.store.BlobStore;
import io.epochstore.store.CopyState;
import io.epochstore.store.SegmentStore;
import io.epochstore.store.StoreExecutors;
import io.epochstore.store.StoreOptions;
import io.epochstore.testkit.Scheduler;
import io.epochstore.testkit.SimulatedLoop;
import io.epochstore.testkit.SimulatedNetwork;
import io.epochstore.testkit.SimulatedTransport;
import io.epochstore.testkit.disk.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;

/** Four real nodes under a scripted ledger. Nodes 0, 1 and 2 start as the replicas of every blob. */
abstract class NodeTestBase {
    static final byte[] CONTENT = "frame-0001".getBytes(UTF_8);
    static final Digest DIGEST = Digest.compute(CONTENT);
    static final Duration TIMEOUT = Duration.ofSeconds(20);

    final Scheduler scheduler = new Scheduler(1);
    final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    final ScriptedLedger ledger = new ScriptedLedger(scheduler, network);
    final Transport client = network.attach(new Endpoint("client", "client", 0), scheduler.createLoop());
    final List<BlobStore> stores = new ArrayList<>();
    final List<StorageNode> nodes = new ArrayList<>();
    long firstEpoch;

    @BeforeEach
    void startCluster() throws IOException {
        for (int nodeId = 0; nodeId < 4; nodeId++) {
            startNode(nodeId);
        }
        waitUntil(() -> nodes.stream().allMatch(node -> node.getReportedEpoch() > 0));
        firstEpoch = ledger.getEpoch() + 1;
        publish(new Assignment(
                new ReplicaSet(0, 1, 2, firstEpoch, 0, 0), List.of(), listSynced(0, 1, 2), List.of(), firstEpoch));
    }

    void startNode(int nodeId) throws IOException {
        Endpoint endpoint = getEndpoint(nodeId);
        SimulatedLoop loop = scheduler.createLoop();
        SimulatedTransport transport = network.attach(endpoint, loop);
        BlobStore store = SegmentStore.open(
                new SimulatedDisk(scheduler.splitRandom()),
                loop,
                StoreExecutors.of(loop),
                StoreOptions.createTiny(ScriptedLedger.CLUSTER_ID, endpoint.name()));
        var profile = new NodeProfile(endpoint, "http://node", "rack-" + nodeId, endpoint.name(), 1 << 30);
        var node = new StorageNode(
                new NodeConfig(ScriptedLedger.CLUSTER_ID, profile, ScriptedLedger.MEMBERS),
                loop,
                transport,
                store,
                Suspicion.NONE);
        transport.setRequestHandler(node);
        loop.execute(node::start);
        stores.add(store);
        nodes.add(node);
    }

    long replaceNode0WithNode3(List<Integer> deferredNodeIds) {
        long epoch = ledger.getEpoch() + 1;
        publish(new Assignment(
                new ReplicaSet(3, 1, 2, epoch, 0, 0),
                List.of(new ReplicaSet(0, 1, 2, firstEpoch, epoch, 0)),
                listSynced(0, 1, 2),
                deferredNodeIds,
                firstEpoch));
        return epoch;
    }

    void publish(Assignment assignment) {
        ledger.publishAssignment(assignment);
        scheduler.runFor(Duration.ofSeconds(1));
    }

    List<SyncedEpoch> listSynced(int... nodeIds) {
        return Arrays.stream(nodeIds)
                .mapToObj(nodeId -> new SyncedEpoch(nodeId, firstEpoch))
                .toList();
    }

    boolean holds(int nodeId, Digest digest) {
        return stores.get(nodeId).getCopyState(digest) == CopyState.DURABLE;
    }

    Response call(int nodeId, Request request) {
        List<Response> responses = new ArrayList<>();
        client.sendRequest(getEndpoint(nodeId), Lane.INTERACTIVE, request, TIMEOUT.toNanos(), responses::add);
        waitUntil(() -> !responses.isEmpty());
        return responses.getFirst();
    }

    void waitUntil(BooleanSupplier condition) {
        assertThat(scheduler.runUntil(condition, TIMEOUT))
                .as("condition met within %s", TIMEOUT)
                .isTrue();
    }

    static Endpoint getEndpoint(int nodeId) {
        return new Endpoint("node-" + nodeId, "node", nodeId);
    }

    static void assertFailure(Response response, ErrorCode expectedCode) {
        assertThat(response)
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.code()).isEqualTo(expectedCode));
    }
}
