package io.epochstore.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.ClientConfig;
import io.epochstore.client.GetResult;
import io.epochstore.client.ProtocolClient;
import io.epochstore.client.PutResult;
import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.core.codec.NestedValue;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.MapDelta;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.map.SyncedEpoch;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.MapUpdate;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.runtime.Endpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Node 0 knows of an epoch whose map it lacks, loses its connections to the ledger, and asks the mock of node 3. */
class FalseMapTest extends NodeTestBase {
    private static final Endpoint MOCK_PEER = getEndpoint(3);

    enum Falsehood {
        FUTURE_EPOCH,
        REASSIGNED_PARTITION,
        RETIRED_NODE,
        NEWER_VERSION,
        UNKNOWN_MEMBER,
        NO_SUCH_PARTITION,
        OTHER_PARTITION_COUNT,
        UNKNOWN_SYNCED_NODE,
        FUTURE_STOP_REQUEST,
        RAISED_CUTOFF,
        PURGE,
        UNDECODABLE
    }

    private final List<ClusterMap> adoptedMaps = new ArrayList<>();
    private ClusterMap oldMap;
    private Runnable restoreLinks;

    @BeforeEach
    void cutOffNode() {
        assertThat(call(0, new BlobRequest.Put(ledger.getEpoch(), DIGEST, new Payload(CONTENT))))
                .isNotInstanceOf(Response.Failure.class);
        waitUntil(() -> holds(1, DIGEST) && holds(2, DIGEST));
        stopNode(3);
        oldMap = ledger.getMap();
        network.setMessageFilter((_, target, message) -> message instanceof MapUpdate && target.equals(getEndpoint(0)));
        ledger.publishNode(oldMap.getNode(1));
        scheduler.runFor(Duration.ofSeconds(1));
        restoreLinks = network.blockLinks(
                (source, target) -> source.equals(getEndpoint(0)) && ScriptedLedger.MEMBERS.contains(target));
        // Only the mock delivers maps, since an honest peer's could arrive first.
        network.setMessageFilter((source, target, message) ->
                message instanceof MapUpdate && !source.equals(MOCK_PEER) && target.equals(getEndpoint(0)));
        scheduler.runFor(Duration.ofSeconds(3));
        assertThat(nodes.getFirst().findMap()).isEqualTo(oldMap);
        nodes.getFirst().addMapListener(adoptedMaps::add);
    }

    @ParameterizedTest
    @EnumSource(Falsehood.class)
    void nodeKeepsItsCopiesAndReturnsToTheLedgersMap(Falsehood falsehood) {
        offerUpdate(createFalseUpdate(falsehood));

        reconnectLedger();

        assertThat(exitMessages).isEmpty();
        assertThat(holds(0, DIGEST)).isTrue();
        assertThat(nodes.getFirst().findMap()).isEqualTo(ledger.getMap());
        assertThat(adoptedMaps).allMatch(map -> map.epoch() <= ledger.getEpoch());
    }

    @ParameterizedTest
    @EnumSource(Falsehood.class)
    void nodeStoresNoMapOfAPeer(Falsehood falsehood) throws IOException {
        offerUpdate(createFalseUpdate(falsehood));
        stopNode(0);
        network.setMessageFilter((_, _, message) -> message instanceof MapUpdate);

        restartNode(0);
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(nodes.getFirst().findMap()).isEqualTo(oldMap);
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void nodeAndClientSurviveARandomMap(int seed) {
        MapUpdate update = createRandomDelta(new Random(seed));
        ProtocolClient reader = createClient(new ClientConfig(List.of(getEndpoint(0))));
        offerUpdate(update);
        this.<GetResult>awaitResult(callback -> reader.get(Digest.compute(new byte[1]), callback));
        this.<PutResult>awaitResult(callback -> reader.put(new byte[2], callback));

        reconnectLedger();

        assertThat(exitMessages).isEmpty();
        assertThat(holds(0, DIGEST)).isTrue();
        assertThat(nodes.getFirst().findMap()).isEqualTo(ledger.getMap());
    }

    static IntStream streamSeeds() {
        return IntStream.range(0, 50 * Integer.getInteger("epochstore.fuzz.scale", 1));
    }

    @Test
    void nodeAdoptsATrueMapOfAPeer() {
        offerUpdate(createSnapshot(ledger.getMap()));

        assertThat(nodes.getFirst().getReportedEpoch()).isEqualTo(ledger.getEpoch());
    }

    @Test
    void nodeAcknowledgesNothingByAPeersMapThatHidesANewGeneration() {
        long epoch = ledger.getEpoch() + 1;
        ledger.publishNamespace(Namespace.INITIAL_DEFAULT.withOpenGeneration(epoch));
        restoreLinks.run();
        scheduler.runFor(Duration.ofSeconds(1));
        restoreLinks = network.blockLinks(
                (source, target) -> source.equals(getEndpoint(0)) && ScriptedLedger.MEMBERS.contains(target));
        scheduler.runFor(Duration.ofSeconds(3));
        offerUpdate(createSnapshot(epoch, oldMap.partitionBits()));
        restoreLinks.run();
        scheduler.runFor(Duration.ofSeconds(3));
        assertThat(nodes.getFirst().getReportedEpoch()).isEqualTo(epoch);

        assertFailure(call(0, new BlobRequest.Put(epoch, DIGEST, CONTENT)), ErrorCode.UNAVAILABLE);
        assertThat(ledger.lastHeartbeats.get(0).appliedEpoch()).isEqualTo(oldMap.epoch());
    }

    @Test
    void gatewayServesAgainOnceItsNodeReachesTheLedger() {
        ProtocolClient gateway = createClient(new ClientConfig(List.of(getEndpoint(0))).withLocalNode("node-0"));
        nodes.getFirst().setRoutingListener(gateway::replaceMap);
        offerUpdate(createFalseUpdate(Falsehood.FUTURE_EPOCH));
        assertThat(gateway.getEpoch()).isGreaterThan(ledger.getEpoch());

        reconnectLedger();

        assertThat(this.<PutResult>awaitResult(callback -> gateway.put(CONTENT, callback)))
                .isInstanceOf(PutResult.Saved.class);
    }

    @Test
    void gatewayTakesNoMapFromAPeer() {
        reconnectLedger();
        ProtocolClient gateway = createClient(new ClientConfig(List.of(getEndpoint(0))).withLocalNode("node-0"));
        nodes.getFirst().setRoutingListener(gateway::replaceMap);
        startMockPeer(createFalseUpdate(Falsehood.FUTURE_EPOCH));
        replaceNode0WithNode3(List.of());

        assertThat(this.<PutResult>awaitResult(callback -> gateway.put(CONTENT, callback)))
                .isInstanceOf(PutResult.Saved.class);
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(gateway.getEpoch()).isEqualTo(ledger.getEpoch());
    }

    @ParameterizedTest
    @EnumSource(names = {"UNKNOWN_MEMBER", "NO_SUCH_PARTITION", "OTHER_PARTITION_COUNT", "UNDECODABLE"})
    void clientIgnoresAMalformedMap(Falsehood falsehood) {
        startMockPeer(createFalseUpdate(falsehood));
        ProtocolClient reader = createClient(new ClientConfig(List.of(MOCK_PEER)));
        reader.adoptMap(oldMap);
        network.setMessageFilter((source, _, message) ->
                !source.equals(MOCK_PEER) && (message instanceof MapUpdate || message instanceof Response.Content));

        assertThat(this.<GetResult>awaitResult(callback -> reader.get(DIGEST, callback)))
                .isNotInstanceOf(GetResult.NotFound.class);

        assertThat(reader.getEpoch()).isEqualTo(oldMap.epoch());
    }

    private MapUpdate createFalseUpdate(Falsehood falsehood) {
        long epoch = oldMap.epoch() + 1;
        return switch (falsehood) {
            case FUTURE_EPOCH -> createSnapshot(1L << 40, oldMap.partitionBits());
            case OTHER_PARTITION_COUNT -> createSnapshot(epoch, 8);
            case REASSIGNED_PARTITION -> createReassignment(0, 1);
            case RETIRED_NODE -> createDelta(List.of(oldMap.getNode(0).withState(NodeState.RETIRED, 0)), List.of(), 0);
            case FUTURE_STOP_REQUEST ->
                createDelta(
                        List.of(oldMap.getNode(1).withState(NodeState.ENTERING_MAINTENANCE, epoch + 1)), List.of(), 0);
            case UNKNOWN_SYNCED_NODE -> {
                var assignment = new Assignment(
                        oldMap.getAssignment(0).current(), List.of(), listSynced(99), List.of(), firstEpoch);
                yield createDelta(List.of(), List.of(new MapDelta.Change(0, assignment)), 0);
            }
            case RAISED_CUTOFF ->
                createNamespaceChange(
                        List.of(Namespace.INITIAL_DEFAULT
                                .withOpenGeneration(epoch)
                                .withCutoff(epoch)),
                        Map.of());
            case PURGE -> createNamespaceChange(List.of(), Map.of(DIGEST, epoch));
            case NEWER_VERSION -> createDelta(List.of(), List.of(), 99);
            case UNKNOWN_MEMBER -> createDelta(List.of(), listChanges(new ReplicaSet(0, 1, 99, epoch, 0, 0), 0, 1), 0);
            case NO_SUCH_PARTITION -> createReassignment(2);
            case UNDECODABLE -> new MapUpdate(epoch, MapDelta.CODEC.encode(createEmptyDelta()), List.of());
        };
    }

    /** Returns a well-formed delta with arbitrary states, sets and epochs. */
    private MapUpdate createRandomDelta(Random random) {
        long[] epochs = {Long.MIN_VALUE, -1, 0, 1, oldMap.epoch(), oldMap.epoch() + 1, Long.MAX_VALUE};
        LongSupplier epoch = () -> epochs[random.nextInt(epochs.length)];
        List<Integer> nodeIds = new ArrayList<>(List.of(0, 1, 2, 3, Integer.MAX_VALUE));
        List<NodeInfo> changedNodes = new ArrayList<>();
        for (int nodeId : nodeIds) {
            NodeInfo node = oldMap.getNode(Math.min(nodeId, 3));
            changedNodes.add(new NodeInfo(
                    nodeId,
                    node.profile(),
                    random.nextBoolean() ? node.storeId() : new UUID(0, 0),
                    nodeId == 0 ? node.incarnation() : epoch.getAsLong(),
                    epoch.getAsLong(),
                    List.of(NodeState.values()).get(random.nextInt(NodeState.values().length)),
                    List.of(NodeHealth.values()).get(random.nextInt(NodeHealth.values().length)),
                    Math.min(epoch.getAsLong(), oldMap.epoch() + 1),
                    epoch.getAsLong(),
                    random.nextBoolean(),
                    random.nextBoolean(),
                    random.nextBoolean(),
                    null,
                    null));
        }
        Supplier<ReplicaSet> set = () -> {
            Collections.shuffle(nodeIds, random);
            return ReplicaSet.create(nodeIds, epoch.getAsLong(), epoch.getAsLong())
                    .withMarkBits(random.nextInt());
        };
        Supplier<List<SyncedEpoch>> syncedEpochs = () -> random.ints(random.nextInt(5), 0, 4)
                .mapToObj(nodeId -> new SyncedEpoch(nodeId, epoch.getAsLong()))
                .toList();
        List<MapDelta.Change> changes = IntStream.range(0, 2)
                .mapToObj(partition -> new MapDelta.Change(
                        partition,
                        new Assignment(
                                set.get(),
                                Stream.generate(set).limit(random.nextInt(3)).toList(),
                                syncedEpochs.get(),
                                random.ints(random.nextInt(3), -1, 6).boxed().toList(),
                                epoch.getAsLong(),
                                syncedEpochs.get(),
                                random.ints(random.nextInt(3), 0, 4).boxed().toList())))
                .toList();
        return createDelta(changedNodes, changes, 0);
    }

    private MapUpdate createNamespaceChange(List<Namespace> namespaces, Map<Digest, Long> purgeEpochs) {
        var delta = new MapDelta(
                oldMap.epoch() + 1,
                List.of(),
                List.of(),
                List.of(),
                null,
                null,
                0,
                namespaces,
                new TreeMap<>(purgeEpochs));
        return new MapUpdate(delta.epoch(), NestedValue.EMPTY, List.of(MapDelta.CODEC.encode(delta)));
    }

    private MapDelta createEmptyDelta() {
        return new MapDelta(oldMap.epoch() + 1, List.of(), List.of(), List.of(), null, null, 0);
    }

    /** Moves {@code partitions} to three nodes that all have the mock's address. */
    private MapUpdate createReassignment(int... partitions) {
        NodeInfo mock = oldMap.getNode(3);
        List<NodeInfo> aliases = IntStream.of(4, 5)
                .mapToObj(id -> new NodeInfo(id, mock.profile(), mock.storeId(), 1, 1, mock.state(), mock.health(), 0))
                .toList();
        return createDelta(aliases, listChanges(new ReplicaSet(3, 4, 5, oldMap.epoch() + 1, 0, 0), partitions), 0);
    }

    private List<MapDelta.Change> listChanges(ReplicaSet set, int... partitions) {
        var assignment = new Assignment(set, List.of(), List.of(), List.of(), set.startEpoch());
        return IntStream.of(partitions)
                .mapToObj(partition -> new MapDelta.Change(partition, assignment))
                .toList();
    }

    private MapUpdate createDelta(List<NodeInfo> changedNodes, List<MapDelta.Change> changes, int clusterVersion) {
        var delta = new MapDelta(oldMap.epoch() + 1, changedNodes, List.of(), changes, null, null, clusterVersion);
        return new MapUpdate(delta.epoch(), NestedValue.EMPTY, List.of(MapDelta.CODEC.encode(delta)));
    }

    private MapUpdate createSnapshot(long epoch, int partitionBits) {
        return createSnapshot(new ClusterMap(
                oldMap.clusterId(),
                epoch,
                partitionBits,
                oldMap.settings(),
                oldMap.nodes(),
                oldMap.assignments(),
                List.of()));
    }

    private static MapUpdate createSnapshot(ClusterMap map) {
        return new MapUpdate(map.epoch(), ClusterMap.CODEC.encode(map), List.of());
    }

    /** The mock confirms every release without storing a copy. */
    private void startMockPeer(MapUpdate update) {
        network.attach(MOCK_PEER, scheduler.createLoop())
                .setRequestHandler((request, responder) -> responder.accept(
                        switch (request) {
                            case Request.GetMap _ -> update;
                            case SyncRequest.ConfirmHeld _ -> Response.DONE;
                            default -> new Response.Pong(update.epoch(), 1);
                        }));
    }

    private void offerUpdate(MapUpdate update) {
        startMockPeer(update);
        call(0, new Request.AnnounceMap(update.epoch(), MOCK_PEER));
        scheduler.runFor(Duration.ofSeconds(10));
    }

    private void reconnectLedger() {
        network.setMessageFilter((_, _, _) -> false);
        restoreLinks.run();
        scheduler.runFor(Duration.ofSeconds(10));
    }

    private ProtocolClient createClient(ClientConfig config) {
        var loop = scheduler.createLoop();
        return new ProtocolClient(
                loop, network.attach(new Endpoint("gateway", "gateway", 0), loop), config, _ -> false);
    }

    private <R> R awaitResult(Consumer<Consumer<R>> operation) {
        List<R> results = new ArrayList<>();
        operation.accept(results::add);
        waitUntil(() -> !results.isEmpty());
        return results.getFirst();
    }
}
