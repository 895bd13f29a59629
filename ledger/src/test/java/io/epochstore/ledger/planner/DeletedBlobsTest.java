package io.epochstore.ledger.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.PartitionUsage;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.LedgerFixture;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.OperationRequest;
import io.epochstore.ledger.state.Outcome;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nearly all blobs are deleted while node-1 is absent. The new nodes have space for what remains, but not for one former partition. */
class DeletedBlobsTest {
    private static final long FORMER_BYTES = 1L << 30;
    private static final long NEW_NODE_BYTES = FORMER_BYTES / 2;

    private final LedgerFixture fixture = LedgerFixture.createCluster(3, 3);

    @ParameterizedTest(name = "remainingBytes={0}")
    @ValueSource(longs = {0, 1000})
    void drainMovesWhatRemains(long remainingBytes) {
        fixture.runOperation(OperationType.MAINTENANCE, "node-1");
        deleteBlobs(remainingBytes);
        fixture.usedBytesByName.put("node-2", remainingBytes * fixture.getMap().getPartitionCount());

        fixture.runOperation(OperationType.DRAIN, "node-2");
    }

    @Test
    void retireOfADeadNodeNeedsSpaceOnlyForWhatRemains() {
        fixture.setHealth(NodeHealth.DOWN, "node-1");
        deleteBlobs(1000);
        reportUsage("node-1", FORMER_BYTES);
        fixture.usedBytesByName.put("node-1", FORMER_BYTES * fixture.getMap().getPartitionCount());
        OperationRequest request = LedgerFixture.createRequest(OperationType.RETIRE, "node-1");
        Map<Integer, Long> responders = fixture.getMap().nodes().stream()
                .filter(NodeInfo::isLive)
                .collect(Collectors.toMap(NodeInfo::id, NodeInfo::incarnation));

        Outcome outcome = fixture.applyCommand(new Command.SubmitOperation(
                0, request, fixture.observeCluster().createEvidence(fixture.getState(), request, responders)));

        assertThat(((Outcome.Decided) outcome).operation().blockers()).isEmpty();
    }

    private void deleteBlobs(long remainingBytes) {
        fixture.partitionBytes = FORMER_BYTES;
        List<String> newNames = fixture.registerNodes(2, 5);
        newNames.forEach(name -> fixture.freeBytesByName.put(name, NEW_NODE_BYTES));
        fixture.submitOperation(OperationType.ADD, newNames.toArray(String[]::new));
        fixture.syncNodes();
        reportUsage("node-2", remainingBytes);
        reportUsage("node-3", remainingBytes);
    }

    /** The report stays newer than every sync that follows. */
    private void reportUsage(String nodeName, long byteCount) {
        var report = new UsageReport(
                Long.MAX_VALUE,
                IntStream.range(0, fixture.getMap().getPartitionCount())
                        .mapToObj(partition -> new PartitionUsage(partition, Long.signum(byteCount), byteCount))
                        .toList());
        fixture.contentsByName.put(nodeName, new NodeContents(report, report, Set.of(), Set.of(), Set.of()));
    }
}
