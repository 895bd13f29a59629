package io.epochstore.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.message.MapHistory;
import io.epochstore.core.message.Request;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Settings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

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
}
