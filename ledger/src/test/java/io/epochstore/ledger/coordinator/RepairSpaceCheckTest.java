package io.epochstore.ledger.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.admin.api.HealthCheck;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.ledger.LedgerFixture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every node accepts writes, but none has space for a whole partition. */
class RepairSpaceCheckTest {
    private final CoordinatorFixture fixture = new CoordinatorFixture(4, 4);

    @BeforeEach
    void fillNodes() {
        fixture.blobsPerPartition = 1000;
        fixture.nodes.values().forEach(node -> node.freeBytes = 1000);
        fixture.runSeconds(10);
    }

    @Test
    void warnsOfALostHomeUntilItsRepairHasSpace() {
        fixture.changeSetting("repair_delay", "30s");
        fixture.killNodes("node-1");
        assertThat(fixture.listCheckCodes()).doesNotContain("REPAIR_NEEDS_SPACE");

        fixture.runUntil(() -> fixture.getHealth("node-1") == NodeHealth.FAILED, 60);
        fixture.runSeconds(5);

        HealthCheck check = fixture.getCheck("REPAIR_NEEDS_SPACE");
        assertThat(check.severity()).isEqualTo(HealthCheck.Severity.WARNING);
        assertThat(check.message()).startsWith("96 partitions are not repaired").contains("in 0 of them");
        fixture.nodes.values().forEach(node -> node.freeBytes = LedgerFixture.CAPACITY_BYTES);
        fixture.runUntil(() -> !fixture.listCheckCodes().contains("REDUCED_REDUNDANCY"), 30);
        assertThat(fixture.listCheckCodes()).doesNotContain("REPAIR_NEEDS_SPACE");
    }

    @Test
    void isCriticalWhileOnlyNewerBlobsLackASecondCopy() {
        fixture.nodes.get("node-2").freeBytes = 0;
        fixture.nodes.get("node-2").maxBlobCount = 1000;
        fixture.runSeconds(5);
        fixture.blobsPerPartition = 1001;

        fixture.killNodes("node-1");
        fixture.runSeconds(10);

        assertThat(fixture.listCheckCodes()).contains("BELOW_TWO_COPIES");
        assertThat(fixture.getCheck("REPAIR_NEEDS_SPACE").severity()).isEqualTo(HealthCheck.Severity.CRITICAL);
    }
}
