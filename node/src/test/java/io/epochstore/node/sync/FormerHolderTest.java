package io.epochstore.node.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.LedgerRequest.HolderReport;
import io.epochstore.store.index.CopyState;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The copies of node 0 after it has become unassigned. */
class FormerHolderTest extends SyncTestBase {
    @Test
    void reportsOnlyWhereItsStoreDiffersFromTheMap() {
        saveBlob();
        drainNode0();
        assertThat(getHeartbeat(0).holderReports())
                .containsExactly(new HolderReport(PARTITION ^ 1, ledger.getEpoch(), false));
        assertThat(getHeartbeat(1).holderReports()).isEmpty();

        settleWithoutNode0(List.of());
        assertThat(getHeartbeat(0).holderReports())
                .containsExactly(new HolderReport(PARTITION, ledger.getEpoch(), true));

        changeNode(0, node -> node.withRetiring(true));
        waitUntil(() -> getHeartbeat(0).holderReports().isEmpty());
        assertThat(getCopyState(0)).isEqualTo(CopyState.ABSENT);
    }

    @Test
    void repairsTheMembersDamagedCopies() {
        saveBlob();
        drainNode0();

        corruptAndReadCopies(1, 2, 3);

        waitUntil(() -> hasIntactCopy(1) && hasIntactCopy(2) && hasIntactCopy(3));
    }

    @Test
    void fillsANewMemberAfterAllMembersDied() throws IOException {
        startNode(4);
        saveBlob();
        drainNode0();
        for (int nodeId : List.of(1, 2, 3)) {
            stopNode(nodeId);
            changeNode(nodeId, node -> node.withHealth(NodeHealth.FAILED));
        }

        long epoch = ledger.getEpoch() + 1;
        Assignment old = ledger.getMap().getAssignment(PARTITION);
        publish(new Assignment(
                ReplicaSet.create(List.of(4, 1, 2), epoch, 0),
                List.of(old.current().withEndEpoch(epoch)),
                old.syncedEpochs(),
                List.of(),
                old.settledEpoch(),
                List.of(),
                List.of(0)));

        waitUntil(() -> hasIntactCopy(4));
        runSeconds(10);
        assertThat(hasSyncReport(4)).as("a former holder alone is no cover").isFalse();

        List.of(1, 2, 3).forEach(nodeId -> changeNode(nodeId, node -> node.withLoss(epoch, true)));
        waitUntil(() -> hasSyncReport(4));
    }
}
