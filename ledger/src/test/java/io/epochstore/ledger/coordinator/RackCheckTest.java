package io.epochstore.ledger.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.admin.api.HealthCheck;
import io.epochstore.core.map.OperationType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RackCheckTest {
    @ParameterizedTest
    @CsvSource({"1, 2 more rack(s)", "2, 1 more rack(s)"})
    void warnsOfFewerThanThreeRacks(int rackCount, String expectedAdvice) {
        CoordinatorFixture fixture = new CoordinatorFixture(6, rackCount);

        HealthCheck check = fixture.getCheck("SHARED_RACK");

        assertThat(fixture.describeCluster().health()).isEqualTo(HealthCheck.Severity.WARNING);
        assertThat(check.message()).startsWith(fixture.getState().map().getPartitionCount() + " partitions");
        assertThat(check.advice()).contains(expectedAdvice);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "20, true"})
    void drainWaitsForASilentNodeOfItsRackForAtMostDownTimeout(int silentSeconds, boolean expectsSharedRack) {
        CoordinatorFixture fixture = new CoordinatorFixture(6, 3);
        fixture.nodes.get("node-4").reachesLedger = false;
        fixture.runSeconds(2.5);

        fixture.submitOperation(OperationType.DRAIN, false, "node-1");
        fixture.runSeconds(silentSeconds);

        assertThat(fixture.listCheckCodes().contains("SHARED_RACK")).isEqualTo(expectsSharedRack);
        fixture.nodes.get("node-4").reachesLedger = true;
        fixture.runUntil(() -> fixture.getState().listActiveOperations().isEmpty(), 5);
    }

    @Test
    void warnsUntilTheOlderBlobsHaveReachedTheThirdRack() {
        CoordinatorFixture fixture = new CoordinatorFixture(6, 3);
        fixture.runOperation(OperationType.DRAIN, "node-1", "node-4");
        fixture.nodes.values().forEach(node -> node.canSync = false);

        fixture.submitOperation(OperationType.RESUME, false, "node-1", "node-4");
        fixture.runSeconds(5);

        assertThat(fixture.getCheck("SHARED_RACK").message())
                .startsWith(fixture.getState().map().getPartitionCount() + " partitions");
    }

    @Test
    void warnsWhileTheThirdRackIsDrained() {
        CoordinatorFixture fixture = new CoordinatorFixture(6, 3);
        assertThat(fixture.listCheckCodes()).isEmpty();

        fixture.runOperation(OperationType.DRAIN, "node-1", "node-4");
        assertThat(fixture.listCheckCodes()).containsExactly("SHARED_RACK");

        fixture.runOperation(OperationType.RESUME, "node-1", "node-4");
        fixture.runUntil(() -> fixture.listCheckCodes().isEmpty(), 60);
    }
}
