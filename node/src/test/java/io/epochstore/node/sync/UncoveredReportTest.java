package io.epochstore.node.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.map.SyncedEpoch;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.LedgerRequest.SyncReport;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes 1 and 2 restart while node 0 is {@code DOWN}, which leaves no full holder and no cover. */
class UncoveredReportTest extends SyncTestBase {
    @Test
    void twoNodesWithRetainedEpochsReportOnceTheyHavePulledEachOther() throws IOException {
        stopNode(0);
        network.partition(List.of(getEndpoint(1)), List.of(getEndpoint(2)));
        call(1, new Put(firstEpoch, DIGEST, CONTENT));
        restartSurvivors(1, 2);
        assertThat(List.of(1, 2)).noneMatch(this::hasSyncReport);

        network.healPartitions();

        waitUntil(() -> hasSyncReport(1) && hasSyncReport(2));
        assertThat(getHeartbeat(2).reports()).noneMatch(SyncReport::hasCover);
        assertThat(holds(2, DIGEST)).isTrue();
    }

    @Test
    void oneRetainedEpochPermitsNoReport() throws IOException {
        stopNode(0);

        restartSurvivors(1);

        assertThat(List.of(1, 2)).noneMatch(this::hasSyncReport);
    }

    @Test
    void nodeThatWasAbsentWhileASetSettledCompletesNoFullCopy() throws IOException {
        stopNode(0);
        changeNode(0, node -> node.withHealth(NodeHealth.DOWN));
        long settledEpoch = ledger.getEpoch();
        restartNode(2);
        waitUntil(() -> nodes.get(2).getReportedEpoch() > 0);

        for (long syncedEpoch : List.of(settledEpoch - 1, settledEpoch)) {
            long epoch = ledger.getEpoch() + 1;
            publish(new Assignment(
                    ReplicaSet.create(List.of(0, 1, 2), epoch, 0),
                    List.of(ReplicaSet.create(List.of(0, 1, 2), settledEpoch, epoch)),
                    List.of(new SyncedEpoch(1, syncedEpoch)),
                    List.of(),
                    settledEpoch));
            runSeconds(10);
            assertThat(hasSyncReport(2)).isEqualTo(syncedEpoch == settledEpoch);
        }
    }

    private void restartSurvivors(int... retainedNodeIds) throws IOException {
        changeNode(0, node -> node.withHealth(NodeHealth.DOWN));
        restartNode(1);
        restartNode(2);
        waitUntil(() -> nodes.get(1).getReportedEpoch() > 0 && nodes.get(2).getReportedEpoch() > 0);
        long epoch = ledger.getEpoch() + 1;
        List<Integer> memberIds = List.of(0, 1, 2);
        publish(new Assignment(
                ReplicaSet.create(memberIds, epoch, 0),
                List.of(ReplicaSet.create(memberIds, firstEpoch, epoch)),
                List.of(),
                List.of(),
                firstEpoch,
                listSynced(retainedNodeIds),
                List.of()));
        runSeconds(10);
    }
}
