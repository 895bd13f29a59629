package io.epochstore.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.codec.Codec;
import io.epochstore.core.codec.Codecs;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.MapDelta;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.MapHistory;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Settings;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.testkit.disk.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerMapTest extends NodeTestBase {
    @Test
    void nodeThatReachesTheLedgerTakesNoMapFromAPeer() {
        long uncommittedEpoch = ledger.getEpoch() + 100;
        MapHistory history = new MapHistory();
        history.adoptSnapshot(new ClusterMap(
                ScriptedLedger.CLUSTER_ID, uncommittedEpoch, 1, Settings.DEFAULTS, List.of(), List.of(), List.of()));
        Endpoint peer = new Endpoint("peer", "peer", 1);
        network.attach(peer, scheduler.createLoop())
                .setRequestHandler((_, responder) -> responder.accept(history.createUpdate(0)));

        call(0, new Request.AnnounceMap(uncommittedEpoch, peer));
        scheduler.runFor(Duration.ofSeconds(5));

        assertThat(nodes.getFirst().findMap().epoch()).isEqualTo(ledger.getEpoch());
    }

    /** A gateway without a map announces epoch 1 at its own node for as long as a read waits. */
    @Test
    void emptyNodeInAMinorityFetchesAPeersMapWhileItsGatewayAnnouncesEpoch1() throws IOException {
        network.partition(List.of(getEndpoint(0), getEndpoint(3)), ScriptedLedger.MEMBERS);
        stopNode(0);
        stopNode(3);
        TestProcess wiped = startProcess(getEndpoint(3), new SimulatedDisk(scheduler.splitRandom()));
        List<ClusterMap> routingMaps = new ArrayList<>();
        wiped.node().setRoutingListener(routingMaps::add);
        wiped.loop()
                .scheduleRepeating(
                        Duration.ofMillis(2).toNanos(),
                        () -> wiped.node().handleRequest(new Request.AnnounceMap(1, getEndpoint(3)), _ -> {}));
        scheduler.runFor(Duration.ofSeconds(1));

        restartNode(0);
        waitUntil(() -> !routingMaps.isEmpty());

        assertThat(routingMaps.getFirst().epoch()).isEqualTo(firstEpoch);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void relayedMapCanBeSentToAClientOfThePreviousVersion(boolean isSnapshot) {
        network.setEncodingEnabled(true);
        long epoch = replaceNode0WithNode3(List.of());
        waitUntil(() -> nodes.get(1).getReportedEpoch() >= epoch);

        List<Response> responses = new ArrayList<>();
        nodes.get(2)
                .handleRequest(
                        new BlobRequest.Relay(
                                1, getEndpoint(1), 1000, new Request.GetMap(isSnapshot ? 0 : epoch - 1, 0)),
                        responses::add);
        Response response = awaitResponse(responses);

        Codec<Response> oldCodec = Codecs.derive(Response.class, ProcessVersion.CURRENT.minVersion());
        var update = (Response.MapUpdate) oldCodec.decode(oldCodec.encode(response));
        assertThat(
                        isSnapshot
                                ? ClusterMap.CODEC.decode(update.snapshot()).epoch()
                                : MapDelta.CODEC
                                        .decode(update.deltas().getLast())
                                        .epoch())
                .isEqualTo(epoch);
    }
}
