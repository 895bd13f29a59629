package io.epochstore.ledger.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.message.LedgerRequest;
import io.epochstore.ledger.LedgerFixture;
import io.epochstore.testkit.Scheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeartbeatTableTest {
    @Test
    void onlyThePresentIncarnationAdoptsAnEpoch() {
        LedgerFixture fixture = LedgerFixture.createCluster(3, 3);
        HeartbeatTable table = new HeartbeatTable(new Scheduler(1).createLoop());
        LedgerRequest.Heartbeat heartbeat = fixture.observeCluster().getNode(1).lastHeartbeat();
        table.adoptMap(fixture.getMap());
        table.recordHeartbeat(heartbeat, 0);
        assertThat(table.observeCluster().collectAdoptedEpochs()).containsEntry(1, heartbeat.epoch());

        fixture.restartNode("node-1");
        table.adoptMap(fixture.getMap());
        table.recordHeartbeat(heartbeat, 0);

        assertThat(table.observeCluster().collectAdoptedEpochs()).isEmpty();
    }

    @Test
    void excessiveEpochDoesNotOutlastItsIncarnation() {
        LedgerFixture fixture = LedgerFixture.createCluster(3, 3);
        HeartbeatTable table = new HeartbeatTable(new Scheduler(1).createLoop());
        LedgerRequest.Heartbeat valid = fixture.observeCluster().getNode(1).lastHeartbeat();
        table.adoptMap(fixture.getMap());
        table.recordHeartbeat(
                new LedgerRequest.Heartbeat(
                        1,
                        valid.incarnation(),
                        1_000_000,
                        true,
                        List.of(),
                        List.of(),
                        valid.statistics(),
                        null,
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of()),
                0);

        fixture.restartNode("node-1");
        table.adoptMap(fixture.getMap());

        assertThat(table.recordHeartbeat(fixture.observeCluster().getNode(1).lastHeartbeat(), 0))
                .isTrue();
    }
}
