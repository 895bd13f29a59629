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
import io.epochstore.core.probe.ProbeSocket;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.node.membership.NodeConfig;
import io.epochstore.node.membership.Suspicion;
import io.epochstore.store.BlobStore;
import io.epochstore.store.ReclaimPolicy;
import io.epochstore.store.SegmentStore;
import io.epochstore.store.StoreExecutors;
import io.epochstore.store.StoreOptions;
import io.epochstore.store.index.CopyState;
import io.epochstore.testkit.Scheduler;
import io.epochstore.testkit.SimulatedLoop;
import io.epochstore.testkit.SimulatedNetwork;
import io.epochstore.testkit.SimulatedTransport;
import io.epochstore.testkit.disk.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;

/** Four real nodes under a scripted ledger. Nodes 0, 1 and 2 start as the replicas of every blob. */
public abstract class NodeTestBase {
    protected static final byte[] CONTENT = "frame-0001".getBytes(UTF_8);
    protected static final Digest DIGEST = Digest.compute(CONTENT);
    protected static final Duration TIMEOUT = Duration.ofSeconds(20);

    protected final Scheduler scheduler = new Scheduler(1);
    protected final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    protected final ScriptedLedger ledger = new ScriptedLedger(scheduler, network, getPartitionBits());
    protected final Transport client = network.attach(new Endpoint("client", "client", 0), scheduler.createLoop());
    protected final List<BlobStore> stores = new ArrayList<>();
    protected final List<StorageNode> nodes = new ArrayList<>();
    protected final List<SimulatedDisk> disks = new ArrayList<>();
    protected final List<SimulatedLoop> loops = new ArrayList<>();
    protected final Map<Endpoint, SimulatedTransport> transports = new HashMap<>();

    /** The messages of the processes that have stopped by themselves. */
    protected final List<String> exitMessages = new ArrayList<>();

    protected long firstEpoch;
    protected Duration diskLatency = Duration.ZERO;

    protected record TestProcess(SimulatedLoop loop, BlobStore store, StorageNode node) {}

    @BeforeEach
    protected void startCluster() throws IOException {
        for (int nodeId = 0; nodeId < 4; nodeId++) {
            startNode(nodeId);
        }
        waitUntil(() -> nodes.stream().allMatch(node -> node.getReportedEpoch() > 0));
        firstEpoch = ledger.getEpoch() + 1;
        publish(new Assignment(
                new ReplicaSet(0, 1, 2, firstEpoch, 0, 0), List.of(), listSynced(0, 1, 2), List.of(), firstEpoch));
    }

    /** Starts the next node, on an empty disk. */
    protected void startNode(int nodeId) throws IOException {
        disks.add(new SimulatedDisk(scheduler.splitRandom()));
        TestProcess process = startProcess(getEndpoint(nodeId), disks.get(nodeId));
        loops.add(process.loop());
        stores.add(process.store());
        nodes.add(process.node());
    }

    protected void stopNode(int nodeId) {
        loops.get(nodeId).kill();
        disks.get(nodeId).killProcess();
    }

    /** Kills the node if it runs, and starts it on the same disk. */
    protected void restartNode(int nodeId) throws IOException {
        stopNode(nodeId);
        TestProcess process = startProcess(getEndpoint(nodeId), disks.get(nodeId));
        loops.set(nodeId, process.loop());
        stores.set(nodeId, process.store());
        nodes.set(nodeId, process.node());
    }

    /** Starts a process, whose node ID is the port of {@code endpoint}. */
    protected TestProcess startProcess(Endpoint endpoint, SimulatedDisk disk) throws IOException {
        SimulatedLoop loop = scheduler.createLoop();
        SimulatedTransport transport = network.attach(endpoint, loop);
        transports.put(endpoint, transport);
        BlobStore store = SegmentStore.open(
                disk,
                loop,
                StoreExecutors.of(task -> loop.schedule(diskLatency.toNanos(), task)),
                createStoreOptions(endpoint.name()));
        var profile = new NodeProfile(endpoint, "http://node", "rack-" + endpoint.port(), endpoint.name(), 1 << 30);
        var node = new StorageNode(
                new NodeConfig(ScriptedLedger.CLUSTER_ID, profile, ScriptedLedger.MEMBERS),
                loop,
                wrapTransport(transport, loop),
                new ProbeSocket(transport),
                store,
                createSuspicion(endpoint.port()));
        node.setFatalErrorHandler(cause -> {
            exitMessages.add(cause.message());
            loop.kill();
        });
        transport.setRequestHandler(node);
        loop.execute(node::start);
        return new TestProcess(loop, store, node);
    }

    protected int getPartitionBits() {
        return 1;
    }

    protected Suspicion createSuspicion(int nodeId) {
        return Suspicion.NONE;
    }

    /** Returns the transport through which a node sends its requests. */
    protected Transport wrapTransport(SimulatedTransport transport, SimulatedLoop loop) {
        return transport;
    }

    protected long replaceNode0WithNode3(List<Integer> deferredNodeIds) {
        long epoch = ledger.getEpoch() + 1;
        publish(new Assignment(
                new ReplicaSet(3, 1, 2, epoch, 0, 0),
                List.of(new ReplicaSet(0, 1, 2, firstEpoch, epoch, 0)),
                listSynced(0, 1, 2),
                deferredNodeIds,
                firstEpoch));
        return epoch;
    }

    protected void publish(Assignment assignment) {
        ledger.publishAssignment(assignment);
        scheduler.runFor(Duration.ofSeconds(1));
    }

    protected List<SyncedEpoch> listSynced(int... nodeIds) {
        return Arrays.stream(nodeIds)
                .mapToObj(nodeId -> new SyncedEpoch(nodeId, firstEpoch))
                .toList();
    }

    protected boolean holds(int nodeId, Digest digest) {
        return stores.get(nodeId).getCopyState(digest) == CopyState.DURABLE;
    }

    /** Returns the list to which the response is added when it arrives. */
    protected List<Response> sendRequest(int nodeId, Request request) {
        List<Response> responses = new ArrayList<>();
        client.sendRequest(getEndpoint(nodeId), Lane.INTERACTIVE, request, TIMEOUT.toNanos(), responses::add);
        return responses;
    }

    protected Response call(int nodeId, Request request) {
        return awaitResponse(sendRequest(nodeId, request));
    }

    protected Response awaitResponse(List<Response> responses) {
        waitUntil(() -> !responses.isEmpty());
        return responses.getFirst();
    }

    protected void waitUntil(BooleanSupplier condition) {
        assertThat(scheduler.runUntil(condition, TIMEOUT))
                .as("condition met within %s", TIMEOUT)
                .isTrue();
    }

    protected static Endpoint getEndpoint(int nodeId) {
        return new Endpoint("node-" + nodeId, "node", nodeId);
    }

    protected static void assertFailure(Response response, ErrorCode expectedCode) {
        assertThat(response)
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.code()).isEqualTo(expectedCode));
    }

    /** Returns sizes at which a few small blobs exercise sealing, hole punching and compaction. */
    protected StoreOptions createStoreOptions(String nodeName) {
        return new StoreOptions(
                ScriptedLedger.CLUSTER_ID,
                nodeName,
                Long.MAX_VALUE,
                2048,
                64 << 20,
                4,
                new ReclaimPolicy(64, 0.3, 64 << 20));
    }
}
