package io.epochstore.node.cache;

import static io.epochstore.core.message.EntryHeader.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.client.Failed;
import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.EntryId;
import io.epochstore.core.message.EntryRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Settings;
import io.epochstore.node.cache.store.EntryStore;
import io.epochstore.testkit.Scheduler;
import io.epochstore.testkit.SimulatedLoop;
import io.epochstore.testkit.SimulatedNetwork;
import io.epochstore.testkit.SimulatedTransport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The reads, writes and handoff of entries among six nodes, on simulated time. Nodes 0 to 2 are the first replicas. */
class EntryReplicationTest {
    private static final int NODE_COUNT = 6;
    private static final int GATEWAY_ID = 5;
    private static final Digest KEY = EntryKeys.computeNamedKey("key");
    private static final Duration HANDOFF_DURATION = Duration.ofSeconds(10);

    private record Node(
            SimulatedLoop loop,
            EntryStore store,
            EntryServer server,
            SimulatedTransport transport,
            EntryClient client) {}

    private interface ChunkHandler {
        void handleChunk(Node node, EntryRequest request, Consumer<Response> responder);
    }

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    private final List<Node> nodes = new ArrayList<>();
    private final Set<Integer> suspectedIds = new HashSet<>();
    private final long[] incarnations = new long[NODE_COUNT];
    private final Map<Integer, NodeState> states = new HashMap<>();
    private long epoch;

    @BeforeEach
    void startNodes(@TempDir Path directory) {
        network.setEncodingEnabled(true);
        for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
            Endpoint endpoint = getEndpoint(nodeId);
            SimulatedLoop loop = scheduler.createLoop();
            SimulatedTransport transport = network.attach(endpoint, loop);
            var store = new EntryStore(directory.resolve(endpoint.name()), 1 << 20, loop::readWallClockMillis);
            store.setLimit(64 << 20);
            var server = new EntryServer(loop, store, loop, (_, responder) -> responder.accept(Response.DONE));
            transport.setRequestHandler(server);
            var client = new EntryClient(loop, transport, new EntryPlacement(loop::readNanos, suspectedIds::contains));
            new EntryHandoff(endpoint.name(), client, server).start();
            nodes.add(new Node(loop, store, server, transport, client));
        }
        publishSet(List.of(), 0, 1, 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void readsWithoutWaitingForAPausedNode(int pausedId) {
        byte[] value = createValue(3 * CHUNK_BYTES);
        writeValue(KEY, value);
        nodes.get(pausedId).loop().pause();

        long startNanos = scheduler.readNanos();
        assertThat(readValue(KEY)).isEqualTo(value);
        assertThat(scheduler.readNanos() - startNanos).isLessThan(EntryLookup.STRAGGLER_DELAY_NANOS);

        startNanos = scheduler.readNanos();
        assertThat(readValue(EntryKeys.computeNamedKey("absent"))).isNull();
        assertThat(scheduler.readNanos() - startNanos).isLessThan(2 * EntryLookup.STRAGGLER_DELAY_NANOS);

        suspectedIds.add(pausedId);
        startNanos = scheduler.readNanos();
        assertThat(readValue(EntryKeys.computeNamedKey("absent"))).isNull();
        writeValue(KEY, value);
        assertThat(scheduler.readNanos() - startNanos).isLessThan(EntryLookup.STRAGGLER_DELAY_NANOS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void completesADownloadFromTheOnlyNodeThatStillAnswers(int survivorId) {
        byte[] value = createValue(3 * CHUNK_BYTES);
        writeValue(KEY, value);
        EntryReader reader = lookUpEntry(KEY);
        writeValue(KEY, createValue(3 * CHUNK_BYTES));
        nodes.get((survivorId + 1) % 3).loop().pause();
        nodes.get((survivorId + 2) % 3).loop().kill();

        long startNanos = scheduler.readNanos();
        assertThat(this.<byte[]>waitForResult(reader::readValue)).isEqualTo(value);
        assertThat(scheduler.readNanos() - startNanos).isLessThan(2 * EntryReader.HEDGE_DELAY_NANOS);
    }

    @Test
    void completesADownloadAfterAllNodesWereOverloaded() {
        byte[] value = createValue(3 * CHUNK_BYTES);
        writeValue(KEY, value);
        EntryReader reader = lookUpEntry(KEY);
        for (Node node : nodes) {
            node.transport()
                    .setRequestHandler(
                            (_, responder) -> responder.accept(new Response.Failure(ErrorCode.OVERLOADED, "full")));
            node.loop()
                    .schedule(
                            Duration.ofSeconds(1).toNanos(),
                            () -> node.transport().setRequestHandler(node.server()));
        }

        assertThat(this.<byte[]>waitForResult(reader::readValue)).isEqualTo(value);
    }

    @Test
    void replacesAValueWithALaterTimestampThatOnlyFormerMembersHave() {
        writeValueWithFastClock();
        publishSet(List.of(), 3, 4, 5);
        byte[] newValue = createValue(10);

        writeValue(KEY, newValue);

        assertThat(readValue(KEY)).isEqualTo(newValue);
        scheduler.runFor(HANDOFF_DURATION);
        assertThat(readValue(KEY)).isEqualTo(newValue);
    }

    /** An open bug of the README's known issues, so its last assertion is expected to fail. */
    @Test
    void newGatewayReplacesAValueWithALaterTimestampThatOnlyFormerMembersHave() {
        writeValueWithFastClock();
        network.setMessageFilter((_, _, message) -> message instanceof EntryRequest.OfferEntries);
        publishSet(List.of(), 3, 4, 5);
        byte[] newValue = createValue(10);
        assertThat(this.<Failed>waitForResult(callback -> startGateway().writeValue(KEY, newValue, callback)))
                .isNull();
        byte[] value = readValue(KEY);
        assertThat(value).isNotNull();

        assertThatThrownBy(() -> assertThat(value).isEqualTo(newValue))
                .as("the expected failure; if the bug is fixed, remove this wrapper and the README's row")
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void replacesAValueWithALaterTimestampThatTwoMembersHaveEvicted() {
        writeValueWithFastClock();
        scheduler.runFor(HANDOFF_DURATION);
        List.of(0, 1).forEach(this::evictEntries);
        nodes.get(2).loop().pause();
        byte[] newValue = createValue(10);

        writeValue(KEY, newValue);

        nodes.get(2).loop().resume();
        publishSet(List.of(), 0, 3, 2);
        scheduler.runFor(HANDOFF_DURATION);
        assertThat(readValue(KEY)).isEqualTo(newValue);
    }

    @Test
    void replacesAValueWhoseWriterHadAFastClock() {
        writeValueWithFastClock();
        byte[] newValue = createValue(2 * CHUNK_BYTES);

        writeValue(KEY, newValue);

        assertThat(readValue(KEY)).isEqualTo(newValue);
    }

    @ParameterizedTest
    @CsvSource({"false, 10", "true, 10", "false, 600000", "true, 600000"})
    void awaitsASecondCopyFromBusyReplicas(boolean isOverloaded, int size) {
        long busyUntilNanos = scheduler.readNanos() + 4 * EntryWriter.STRAGGLER_DELAY_NANOS;
        interceptChunks((node, request, responder) -> {
            long delayNanos = Math.max(0, busyUntilNanos - scheduler.readNanos());
            if (isOverloaded && delayNanos > 0) {
                responder.accept(new Response.Failure(ErrorCode.OVERLOADED, "full"));
            } else {
                node.loop().schedule(delayNanos, () -> node.server().handleRequest(request, responder));
            }
        });

        writeValue(KEY, createValue(size));

        assertThat(nodes)
                .filteredOn(node -> node.store().getUsage().usedBytes() >= size)
                .hasSizeGreaterThan(1);
        assertThat(scheduler.readNanos()).isGreaterThan(busyUntilNanos);
    }

    @Test
    void refusesASingleCopyWhileOtherReplicasAnswer() {
        interceptChunks((_, _, _) -> {});

        Failed failure = waitForResult(callback -> getClient().writeValue(KEY, createValue(10), callback));

        assertThat(failure).extracting(Failed::code).isEqualTo(ErrorCode.OVERLOADED);
    }

    @Test
    void leavesABackloggedReplicaToTheHandoff() {
        nodes.get(GATEWAY_ID).transport().setBackloggedTargets(Set.of(getEndpoint(2)));
        byte[] value = createValue(2 * CHUNK_BYTES);

        writeValue(KEY, value);

        scheduler.runFor(Duration.ofMillis(50));
        assertThat(listEntryCounts()).containsExactly(1, 1, 0, 0, 0, 0);
        assertThat(readValue(KEY)).isEqualTo(value);
        scheduler.runFor(HANDOFF_DURATION);
        assertThat(listEntryCounts()).containsExactly(1, 1, 1, 0, 0, 0);
    }

    @Test
    void awaitsAllReplicasIfTwoAreBacklogged() {
        nodes.get(GATEWAY_ID).transport().setBackloggedTargets(Set.of(getEndpoint(1), getEndpoint(2)));
        nodes.get(2).loop().pause();
        List<Failed> results = new ArrayList<>();

        getClient().writeValue(KEY, createValue(10), results::add);
        scheduler.runFor(Duration.ofSeconds(3));

        assertThat(listEntryCounts()).containsExactly(1, 1, 0, 0, 0, 0);
        assertThat(results).isEmpty();
        nodes.get(2).loop().resume();
        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(results).containsExactly((Failed) null);
    }

    @ParameterizedTest
    @CsvSource({"false, 10", "true, 10", "false, 3000000", "true, 3000000"})
    void writesToABackloggedReplicaIfAnotherOneFails(boolean isPaused, int size) {
        nodes.get(GATEWAY_ID).transport().setBackloggedTargets(Set.of(getEndpoint(2)));
        network.setMessageFilter((_, _, message) -> message instanceof EntryRequest.OfferEntries);
        if (isPaused) {
            nodes.get(1).loop().pause();
        } else {
            nodes.get(1).loop().kill();
        }
        byte[] value = createValue(size);

        writeValue(KEY, value);

        suspectedIds.addAll(List.of(0, 1));
        assertThat(readValue(KEY)).isEqualTo(value);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsNoReplacedValueThroughAGatewayThatStartsDuringAHandoff(boolean isEvicted) {
        writeValue(KEY, createValue(10));
        scheduler.runFor(HANDOFF_DURATION);
        nodes.get(GATEWAY_ID).transport().setBackloggedTargets(Set.of(getEndpoint(2)));
        byte[] newValue = createValue(10);
        writeValue(KEY, newValue);
        if (isEvicted) {
            List.of(0, 1).forEach(this::evictEntries);
        }
        network.setMessageFilter((_, _, message) -> message instanceof EntryRequest.OfferEntries);
        publishSet(List.of(), 3, 4, 2);

        EntryReader reader = waitForResult(callback -> startGateway().lookUpEntry(KEY, callback));

        assertThat(reader == null ? null : waitForResult(reader::readValue)).isEqualTo(isEvicted ? null : newValue);
    }

    @Test
    void readsASingleCopyThroughAGatewayThatHasJustStarted() {
        byte[] value = createValue(10);
        writeValue(KEY, value);
        network.setMessageFilter((_, _, message) -> message instanceof EntryRequest.OfferEntries);
        publishSet(List.of(), 3, 4, 2);
        nodes.get(0).loop().kill();
        nodes.get(1).loop().pause();

        EntryReader reader = waitForResult(callback -> startGateway().lookUpEntry(KEY, callback));

        assertThat(this.<byte[]>waitForResult(reader::readValue)).isEqualTo(value);
    }

    @Test
    void succeedsWithOneReplicaAndFailsWithNone() {
        nodes.get(0).loop().kill();
        nodes.get(1).loop().pause();
        byte[] value = createValue(2 * CHUNK_BYTES);
        writeValue(KEY, value);
        assertThat(readValue(KEY)).isEqualTo(value);

        suspectedIds.addAll(List.of(0, 1, 2));
        Failed failure = waitForResult(callback -> getClient().writeValue(KEY, value, callback));
        assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(readValue(KEY)).isNull();
    }

    @Test
    void deliversAMissedDeletionToARestartedNode() {
        writeValue(KEY, createValue(10));
        scheduler.runFor(HANDOFF_DURATION);
        network.isolate(getEndpoint(2));
        assertThat(this.<Failed>waitForResult(callback -> getClient().deleteEntry(KEY, callback)))
                .isNull();
        network.reconnect(getEndpoint(2));
        assertThat(readValue(KEY)).isNull();

        incarnations[2]++;
        publishSet(List.of(), 0, 1, 2);
        scheduler.runFor(HANDOFF_DURATION);

        suspectedIds.addAll(List.of(0, 1));
        assertThat(readValue(KEY)).isNull();
    }

    @Test
    void deliversAMissedWriteByThePeriodicOffer() {
        writeValue(KEY, createValue(10));
        scheduler.runFor(HANDOFF_DURATION);
        suspectedIds.add(2);
        byte[] newValue = createValue(10);
        writeValue(KEY, newValue);
        suspectedIds.clear();

        scheduler.runFor(HANDOFF_DURATION.plusNanos(EntryHandoff.REOFFER_INTERVAL_NANOS));

        suspectedIds.addAll(List.of(0, 1));
        assertThat(readValue(KEY)).isEqualTo(newValue);
    }

    @Test
    void findsEntriesBeforeAndAfterTheHandoffToAnEntirelyNewSet() {
        List<byte[]> values = IntStream.range(0, 600)
                .mapToObj(index -> createValue(index % 100 == 0 ? 2 * CHUNK_BYTES + 1 : index))
                .toList();
        values.forEach(value -> writeValue(Digest.compute(value), value));
        network.setMessageFilter((_, _, message) -> message instanceof EntryRequest.OfferEntries);
        publishSet(List.of(), 3, 4, 5);
        scheduler.runFor(HANDOFF_DURATION.multipliedBy(3));
        values.forEach(value -> assertThat(readValue(Digest.compute(value))).isEqualTo(value));
        assertThat(listEntryCounts()).containsExactly(600, 600, 600, 0, 0, 0);

        network.setMessageFilter((_, _, _) -> false);
        scheduler.runFor(HANDOFF_DURATION.multipliedBy(6));

        assertThat(listEntryCounts()).containsExactly(0, 0, 0, 600, 600, 600);
        values.forEach(value -> assertThat(readValue(Digest.compute(value))).isEqualTo(value));
    }

    @Test
    void copiesNothingToASubstituteUntilItsBackfillIsOrdered() {
        writeValue(KEY, createValue(10));
        publishSet(List.of(3), 0, 1, 3);
        scheduler.runFor(HANDOFF_DURATION);
        assertThat(listEntryCounts()).containsExactly(1, 1, 1, 0, 0, 0);

        publishSet(List.of(), 0, 1, 3);
        scheduler.runFor(HANDOFF_DURATION);

        assertThat(listEntryCounts()).containsExactly(1, 1, 0, 1, 0, 0);
        assertThat(nodes.get(3).store().listEntries(EntryId.createLowerBound(KEY), 1))
                .as("a copy keeps the time of the entry's last use")
                .allMatch(offer -> offer.idleMillis() >= 2 * HANDOFF_DURATION.toMillis());
    }

    @Test
    void returnsNoValueWhoseReplacementWasEvictedWhileItsHolderWasOutOfTheSet() {
        writeValue(KEY, createValue(10));
        publishSet(List.of(3), 0, 1, 3);
        scheduler.runFor(HANDOFF_DURATION);
        writeValue(KEY, createValue(10));
        scheduler.runFor(HANDOFF_DURATION);
        List.of(0, 1, 3).forEach(this::evictEntries);

        incarnations[0]++;
        publishSet(List.of(), 0, 1, 2);
        scheduler.runFor(HANDOFF_DURATION);
        assertThat(readValue(KEY)).isNull();

        publishSet(List.of(), 3, 4, 5);
        scheduler.runFor(HANDOFF_DURATION.plusNanos(EntryPlacement.FORMER_MEMBER_NANOS));
        assertThat(readValue(KEY)).isNull();
    }

    @Test
    void givesANewMemberNoValueWhoseReplacementWasEvicted() {
        writeValue(KEY, createValue(10));
        scheduler.runFor(HANDOFF_DURATION);
        publishSet(List.of(3), 0, 1, 3);
        scheduler.runFor(HANDOFF_DURATION);
        writeValue(KEY, createValue(10));
        scheduler.runFor(HANDOFF_DURATION);
        List.of(0, 1, 3).forEach(this::evictEntries);
        publishSet(List.of(), 0, 1, 2);
        scheduler.runFor(HANDOFF_DURATION);

        publishSet(List.of(), 0, 4, 2);
        scheduler.runFor(HANDOFF_DURATION.plusNanos(EntryPlacement.FORMER_MEMBER_NANOS));
        assertThat(readValue(KEY)).isNull();

        publishSet(List.of(), 5, 4, 2);
        scheduler.runFor(HANDOFF_DURATION.plusNanos(EntryPlacement.FORMER_MEMBER_NANOS));
        assertThat(readValue(KEY)).isNull();
    }

    @ParameterizedTest
    @EnumSource(names = {"DRAINING", "DRAINED", "RETIRED", "MAINTENANCE"})
    void returnsNoValueWhoseReplacementOnlyStoppedNodesKnow(NodeState state) {
        replaceAndEvictWithoutNode2();
        for (int nodeId : List.of(0, 1)) {
            states.put(nodeId, state);
            suspectedIds.add(nodeId);
            nodes.get(nodeId).loop().kill();
        }

        publishSet(List.of(), 3, 4, 2);

        assertThat(readValue(KEY)).as("before the handoff").isNull();
        scheduler.runFor(HANDOFF_DURATION);
        assertThat(readValue(KEY)).as("after the handoff").isNull();
        scheduler.runFor(HANDOFF_DURATION.plusNanos(EntryHandoff.REOFFER_INTERVAL_NANOS));
        suspectedIds.addAll(List.of(3, 4));
        assertThat(readValue(KEY)).as("from its first holder alone").isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void handsOverOnlyACurrentValueAfterARestartDuringTheHandoff(boolean isReplaced) {
        byte[] value = createValue(10);
        if (isReplaced) {
            replaceAndEvictWithoutNode2();
        } else {
            writeValue(KEY, value);
            scheduler.runFor(HANDOFF_DURATION.multipliedBy(2));
        }
        ClusterMap oldMap = getClient().placement().findMap();
        publishSet(List.of(), 3, 4, 2);
        List.of(0, 1, 2)
                .forEach(nodeId -> nodes.get(nodeId).client().placement().adoptMap(oldMap));
        Node holder = nodes.get(2);

        var restartedClient = new EntryClient(
                holder.loop(), holder.transport(), startGateway().placement());
        new EntryHandoff(getEndpoint(2).name(), restartedClient, holder.server()).start();
        scheduler.runFor(HANDOFF_DURATION);

        suspectedIds.addAll(List.of(0, 1, 2));
        assertThat(readValue(KEY)).isEqualTo(isReplaced ? null : value);
    }

    @Test
    void completesADownloadWhoseReplicasHaveHandedTheEntryOver() {
        byte[] value = createValue(3 * CHUNK_BYTES);
        writeValue(KEY, value);
        EntryReader reader = lookUpEntry(KEY);

        publishSet(List.of(), 3, 4, 5);
        scheduler.runFor(HANDOFF_DURATION);

        assertThat(listEntryCounts()).containsExactly(0, 0, 0, 1, 1, 1);
        assertThat(this.<byte[]>waitForResult(reader::readValue)).isEqualTo(value);
    }

    @Test
    void givesANewMemberAValueThatOneReplicaHasEvicted() {
        writeValue(KEY, createValue(10));
        scheduler.runFor(HANDOFF_DURATION);
        evictEntries(0);

        publishSet(List.of(), 3, 1, 2);
        scheduler.runFor(HANDOFF_DURATION);

        assertThat(listEntryCounts()).containsExactly(0, 1, 1, 1, 0, 0);
    }

    @Test
    void returnsAValueThatOneReplicaHasEvicted() {
        byte[] value = createValue(10);
        writeValue(KEY, value);
        scheduler.runFor(HANDOFF_DURATION);
        evictEntries(0);

        IntStream.range(0, 20).forEach(_ -> assertThat(readValue(KEY)).isEqualTo(value));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takesNoHitFromTheOnlyReplicaThatIsNotBusy(boolean isOverloaded) {
        writeValue(KEY, createValue(10));
        scheduler.runFor(HANDOFF_DURATION);
        suspectedIds.add(2);
        byte[] newValue = createValue(10);
        writeValue(KEY, newValue);
        suspectedIds.clear();
        for (Node node : nodes.subList(0, 2)) {
            node.transport().setRequestHandler((request, responder) -> {
                if (isOverloaded) {
                    responder.accept(new Response.Failure(ErrorCode.OVERLOADED, "full"));
                } else {
                    node.loop()
                            .schedule(
                                    4 * EntryLookup.STRAGGLER_DELAY_NANOS,
                                    () -> node.server().handleRequest(request, responder));
                }
            });
        }

        assertThat(readValue(KEY)).isEqualTo(isOverloaded ? null : newValue);
    }

    @Test
    void replacesTheValueOnReplicasThatLackSpaceForTheNewOne() {
        byte[] oldValue = createValue(10);
        writeValue(KEY, oldValue);
        nodes.subList(0, 2).forEach(node -> node.store().setLimit(CHUNK_BYTES));

        writeValue(KEY, createValue(CHUNK_BYTES));

        IntStream.range(0, 20).forEach(_ -> assertThat(readValue(KEY)).isNotEqualTo(oldValue));
    }

    @Test
    void replacesTheValueOnASetThatHasChangedDuringTheWrite() {
        byte[] oldValue = createValue(10);
        writeValue(KEY, oldValue);
        EntryWriter writer = getClient().createWriter(KEY, 0);
        assertThat(this.<Failed>waitForResult(callback -> writer.writeChunk(createValue(CHUNK_BYTES), false, callback)))
                .isNull();
        publishSet(List.of(), 3, 4, 5);
        scheduler.runFor(HANDOFF_DURATION);

        assertThat(this.<Failed>waitForResult(callback -> writer.writeChunk(createValue(1), true, callback)))
                .isNull();

        // As a node that has started since, and so knows no former member.
        suspectedIds.addAll(List.of(0, 1, 2));
        assertThat(readValue(KEY)).isNotEqualTo(oldValue);
    }

    @Test
    void completesAWriteWhoseChunkTakesFourMinutes() {
        EntryWriter writer = getClient().createWriter(KEY, 0);
        assertThat(this.<Failed>waitForResult(callback -> writer.writeChunk(new byte[CHUNK_BYTES], false, callback)))
                .isNull();
        scheduler.runFor(Duration.ofMinutes(4));
        nodes.forEach(node -> node.store().reclaimSpace());

        assertThat(this.<Failed>waitForResult(callback -> writer.writeChunk(new byte[1], true, callback)))
                .isNull();
    }

    /** Returns a client that has seen only the present map. */
    private EntryClient startGateway() {
        EntryClient client = getClient();
        var placement = new EntryPlacement(client.loop()::readNanos, suspectedIds::contains);
        placement.adoptMap(client.placement().findMap());
        return new EntryClient(client.loop(), client.transport(), placement);
    }

    /** Passes the chunks of values that nodes 1 and 2 receive to {@code handler}, and disables the handoff. */
    private void interceptChunks(ChunkHandler handler) {
        network.setMessageFilter((_, _, message) -> message instanceof EntryRequest.OfferEntries);
        for (Node node : nodes.subList(1, 3)) {
            node.transport().setRequestHandler((request, responder) -> {
                if (request instanceof EntryRequest.WriteEntryChunk chunk
                        && chunk.payload().getLength() > 0) {
                    handler.handleChunk(node, chunk, responder);
                } else {
                    node.server().handleRequest(request, responder);
                }
            });
        }
    }

    private void writeValueWithFastClock() {
        SimulatedLoop gatewayLoop = nodes.get(GATEWAY_ID).loop();
        gatewayLoop.shiftWallClock(3_600_000);
        writeValue(KEY, createValue(10));
        gatewayLoop.shiftWallClock(-3_600_000);
    }

    /** Leaves a replaced value on node 2, and only eviction bounds on nodes 0 and 1. */
    private void replaceAndEvictWithoutNode2() {
        writeValue(KEY, createValue(10));
        scheduler.runFor(HANDOFF_DURATION);
        suspectedIds.add(2);
        writeValue(KEY, createValue(10));
        List.of(0, 1).forEach(this::evictEntries);
        scheduler.runFor(HANDOFF_DURATION);
        suspectedIds.clear();
    }

    private void evictEntries(int nodeId) {
        EntryStore store = nodes.get(nodeId).store();
        store.setLimit(0);
        store.reclaimSpace();
        store.setLimit(64 << 20);
    }

    /** Gives all nodes a settled map in which both partitions have this set. */
    private void publishSet(List<Integer> deferredIds, Integer... memberIds) {
        epoch++;
        var assignment =
                new Assignment(ReplicaSet.create(List.of(memberIds), epoch, 0), List.of(), List.of(), deferredIds, 1);
        List<NodeInfo> infos = IntStream.range(0, NODE_COUNT)
                .mapToObj(nodeId -> new NodeInfo(
                        nodeId,
                        new NodeProfile(getEndpoint(nodeId), "http://node", "rack", "host", 1 << 30),
                        new UUID(0, nodeId),
                        incarnations[nodeId],
                        0,
                        states.getOrDefault(nodeId, NodeState.ACTIVE),
                        NodeHealth.UP,
                        0))
                .toList();
        var map = new ClusterMap(
                new UUID(1, 1), epoch, 1, Settings.DEFAULTS, infos, List.of(assignment, assignment), List.of());
        nodes.forEach(node -> node.client().placement().adoptMap(map));
    }

    private static Endpoint getEndpoint(int nodeId) {
        return new Endpoint("node-" + nodeId, "node", nodeId);
    }

    private EntryClient getClient() {
        return nodes.get(GATEWAY_ID).client();
    }

    private List<Integer> listEntryCounts() {
        return nodes.stream().map(node -> node.store().getUsage().entryCount()).toList();
    }

    private byte[] createValue(int size) {
        byte[] value = new byte[size];
        scheduler.splitRandom().nextBytes(value);
        return value;
    }

    private void writeValue(Digest key, byte[] value) {
        assertThat(this.<Failed>waitForResult(callback -> getClient().writeValue(key, value, callback)))
                .isNull();
    }

    private @Nullable EntryReader lookUpEntry(Digest key) {
        return waitForResult(callback -> getClient().lookUpEntry(key, callback));
    }

    private byte @Nullable [] readValue(Digest key) {
        EntryReader reader = lookUpEntry(key);
        return reader == null ? null : waitForResult(reader::readValue);
    }

    private <T> @Nullable T waitForResult(Consumer<Consumer<@Nullable T>> operation) {
        List<@Nullable T> results = new ArrayList<>();
        nodes.get(GATEWAY_ID).loop().execute(() -> operation.accept(results::add));
        scheduler.runUntil(() -> !results.isEmpty(), Duration.ofMinutes(1));
        assertThat(results).hasSize(1);
        return results.getFirst();
    }
}
