package io.epochstore.ledger.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.state.NamespaceArguments;
import io.epochstore.ledger.state.NamespaceFixture;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpiryHoldStatusTest {
    @ParameterizedTest(name = "clusterVersion={0}, isLeader={1}")
    @CsvSource({"4, false, false", "4, true, true", "5, false, true"})
    void holdIsReportedOnlyIfTheLeaderIsKnownToEnforceIt(int clusterVersion, boolean isLeader, boolean isHoldExpected) {
        CoordinatorFixture fixture = new CoordinatorFixture(3, 3, clusterVersion);
        submitRetention(fixture, OperationType.CREATE_NAMESPACE, 48);
        long operationId = submitRetention(fixture, OperationType.UPDATE_NAMESPACE, 24);
        fixture.nodes.values().forEach(node -> node.setRunning(false));
        fixture.isLeader = isLeader;
        fixture.runSeconds(5);

        assertThat(fixture.listCheckCodes())
                .filteredOn(List.of("EXPIRY_HELD", "RENEWALS_FAILING")::contains)
                .containsExactly(isHoldExpected ? "EXPIRY_HELD" : "RENEWALS_FAILING");
        assertThat(fixture.describeOperation(operationId).state() == OperationState.BLOCKED)
                .isEqualTo(isHoldExpected);
    }

    @Test
    void damageHoldsExpiryOnlyWhileAnAbsentNodeMayHaveTheIntactCopy() {
        CoordinatorFixture fixture = new CoordinatorFixture(3, 3);
        submitRetention(fixture, OperationType.CREATE_NAMESPACE, 48);
        List<Integer> partitions = IntStream.range(0, fixture.getState().map().getPartitionCount())
                .boxed()
                .toList();
        fixture.nodes.values().forEach(node -> node.damagedPartitions = partitions);
        fixture.runSeconds(1);
        assertThat(fixture.listCheckCodes()).doesNotContain("EXPIRY_HELD");

        fixture.killNodes("node-1");
        assertThat(fixture.getCheck("EXPIRY_HELD").nodes()).containsExactly("node-1");
    }

    private static long submitRetention(CoordinatorFixture fixture, OperationType type, int retentionHours) {
        NamespaceArguments arguments =
                NamespaceArguments.of("assets").withRetention(retentionHours * NamespaceFixture.HOUR_NANOS);
        return fixture.submitRequest(NamespaceFixture.createRequest(type, arguments), false)
                .id();
    }
}
