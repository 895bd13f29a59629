package io.epochstore.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.LedgerFixture;
import io.epochstore.ledger.planner.NodeContents;
import io.epochstore.ledger.planner.UsageReport;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** P8 at cluster version 2: whether a maintenance waits for a peer that has yet to verify its copies. */
class UncommittedVerificationTest {
    private final LedgerFixture fixture = new LedgerFixture(2, 1, 2);

    @BeforeEach
    void createCluster() {
        fixture.addNodes(fixture.registerNodes(3, 3));
        fixture.contentsByName.put(
                "node-2", new NodeContents(UsageReport.NONE, UsageReport.NONE, Set.of(), Set.of(), Set.of(0)));
    }

    @Test
    void waitsOnceAllNodesAreUpgraded() {
        fixture.submitOperation(OperationType.MAINTENANCE, "node-1");
        fixture.runUntilIdle();
        assertThat(fixture.getNode("node-1").state()).isEqualTo(NodeState.ENTERING_MAINTENANCE);

        fixture.contentsByName.clear();
        fixture.runUntilIdle();
        assertThat(fixture.getNode("node-1").state()).isEqualTo(NodeState.MAINTENANCE);
    }

    @Test
    void doesNotDelayARollingUpgrade() {
        registerWithPreviousRelease("node-1");

        fixture.runOperation(OperationType.MAINTENANCE, "node-1");

        assertThat(fixture.getNode("node-1").state()).isEqualTo(NodeState.MAINTENANCE);
    }

    @Test
    void waitsAlthoughAStoppedSpareLastRanThePreviousRelease() {
        fixture.registerNodes(1, 1);
        registerWithPreviousRelease("node-4");
        fixture.setHealth(NodeHealth.DOWN, "node-4");

        fixture.submitOperation(OperationType.MAINTENANCE, "node-1");
        fixture.runUntilIdle();

        assertThat(fixture.getNode("node-1").state()).isEqualTo(NodeState.ENTERING_MAINTENANCE);
    }

    private void registerWithPreviousRelease(String name) {
        NodeInfo node = fixture.getNode(name);
        var version = new ProcessVersion("0.2.0", 1, 2);
        fixture.registerNode(new LedgerRequest.Register(
                LedgerFixture.CLUSTER_ID, node.profile(), node.storeId(), fixture.createId(), 0, version, List.of()));
        fixture.runUntilIdle();
    }
}
