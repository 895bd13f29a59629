package io.epochstore.ledger.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.ledger.LedgerFixture;
import io.epochstore.ledger.state.Move;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepairSpaceTest {
    @ParameterizedTest
    @CsvSource({"110000, 0", "165000, 1"})
    void repairStartsOnlyWhereThePartitionFitsWithItsRecordHeaders(long freeBytes, int expectedCopyCount) {
        LedgerFixture fixture = LedgerFixture.createCluster(4, 4);
        fixture.partitionBytes = 100_000;
        fixture.partitionBlobCount = 1000;
        fixture.setHealth(NodeHealth.DOWN, "node-1");
        fixture.setHealth(NodeHealth.FAILED, "node-1");
        fixture.freeBytesByName.put("node-2", 1L);
        fixture.freeBytesByName.put("node-3", 1L);
        fixture.freeBytesByName.put("node-4", freeBytes);

        assertThat(fixture.applyPlan())
                .filteredOn(move -> move.kind() == Move.Kind.EVACUATE)
                .hasSize(expectedCopyCount);
    }
}
