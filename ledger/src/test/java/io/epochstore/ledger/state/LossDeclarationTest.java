package io.epochstore.ledger.state;

import static io.epochstore.core.map.OperationType.DECLARE_LOSS;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.CoverRule;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.LedgerFixture;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The two steps of a declared loss, and its gates, on the members of partition 0. */
class LossDeclarationTest {
    private final LedgerFixture fixture = LedgerFixture.createCluster(6, 3);
    private final String first = fixture.getMemberName(0, 0);
    private final String second = fixture.getMemberName(0, 1);
    private final String third = fixture.getMemberName(0, 2);

    @Test
    void declarationFencesTheNodesBeforeItGivesACover() {
        fixture.setHealth(NodeHealth.DOWN, first, second);

        Operation operation = fixture.submitOperation(DECLARE_LOSS, first, second);
        fixture.applyCommand(new Command.CompleteOperation(0, operation.id()));

        assertThat(fixture.getNode(first).lossEpoch()).isEqualTo(operation.epoch());
        assertThat(fixture.getState().listActiveOperations()).hasSize(1);
        assertThat(isCovered()).isFalse();

        fixture.confirmLosses();

        assertThat(isCovered()).isTrue();
    }

    @Test
    void declarationEndsWhenTheNodeIsUp() {
        fixture.setHealth(NodeHealth.DOWN, first, second);
        fixture.submitOperation(DECLARE_LOSS, first, second);
        fixture.confirmLosses();

        returnAndFail(first);

        assertThat(isCovered()).isFalse();
    }

    @Test
    void confirmationSkipsANodeThatHasReturnedSinceTheRequest() {
        fixture.setHealth(NodeHealth.DOWN, first, second);
        fixture.submitOperation(DECLARE_LOSS, first, second);
        returnAndFail(first);

        fixture.confirmLosses();

        assertThat(fixture.getNode(first).isLossDeclared()).isFalse();
        assertThat(fixture.getNode(second).isLossDeclared()).isTrue();
    }

    @Test
    void declarationDoesNotExcuseAMemberThatFailsLater() {
        fixture.setHealth(NodeHealth.DOWN, first, second);
        fixture.submitOperation(DECLARE_LOSS, first, second);
        fixture.confirmLosses();

        fixture.setHealth(NodeHealth.DOWN, third);
        fixture.setHealth(NodeHealth.FAILED, third);

        assertThat(isCovered()).isFalse();
    }

    @Test
    void twoMembersWithMissingRecordsNeedADeclarationForEachLoss() {
        restartWithMissingRecords(first);
        assertThat(isCovered()).isTrue();

        restartWithMissingRecords(second);
        assertThat(isCovered()).isFalse();

        fixture.submitOperation(DECLARE_LOSS, first, second);
        fixture.confirmLosses();
        assertThat(isCovered()).isTrue();

        restartWithMissingRecords(second);
        assertThat(isCovered()).isFalse();
    }

    /** Version 2 must store the count that release 0.2.0 stores. */
    @ParameterizedTest
    @CsvSource({"2, true, 0", "3, true, 12", "3, false, 0"})
    void declarationCountsThePartitionsThatWaitForADrainedNode(
            int clusterVersion, boolean areReplicasLost, int expectedCount) {
        var cluster = new LedgerFixture(4, 1, clusterVersion);
        cluster.addNodes(cluster.registerNodes(4, 4));
        cluster.runOperation(OperationType.DRAIN, "node-4");
        cluster.setHealth(NodeHealth.DOWN, "node-4");
        if (areReplicasLost) {
            String[] names = {"node-1", "node-2", "node-3"};
            Stream.of(names).forEach(name -> cluster.restartNode(name, cluster.createId()));
            cluster.submitOperation(DECLARE_LOSS, names);
            cluster.confirmLosses();
        }

        Operation operation = cluster.submitOperation(DECLARE_LOSS, "node-4");

        assertThat(operation.isActive()).isTrue();
        assertThat(operation.affectedPartitionCount()).isEqualTo(expectedCount);
    }

    @Test
    void gateOpensOnlyWhenAllMembersAreGoneAndTheirLeasesHaveExpired() {
        long gateEpoch = closeGate();
        fixture.submitOperation(DECLARE_LOSS, first, second);
        fixture.confirmLosses();
        assertThat(openGate(gateEpoch)).isFalse();

        fixture.submitOperation(DECLARE_LOSS, third);
        assertThat(openGate(gateEpoch - 1)).isFalse();
        assertThat(openGate(gateEpoch)).isTrue();
    }

    @Test
    void gateStaysClosedIfAMemberReturnsDuringTheWait() {
        long gateEpoch = closeGate();
        fixture.submitOperation(DECLARE_LOSS, first, second, third);
        fixture.confirmLosses();

        fixture.setHealth(NodeHealth.UP, second);

        assertThat(openGate(gateEpoch)).isFalse();
    }

    @Test
    void repeatedDeclarationOfADigestNeedsNewEvidence() {
        List<Digest> digests = List.of(Digest.compute(new byte[1]));
        long firstEpoch = declareDigests(digests, digests);

        assertThat(declareDigests(digests, List.of())).isEqualTo(firstEpoch);
        assertThat(declareDigests(digests, digests)).isGreaterThan(firstEpoch);
    }

    /** Returns the epoch of the only declaration in the map. */
    private long declareDigests(List<Digest> digests, List<Digest> unavailableDigests) {
        var request = new OperationRequest(DECLARE_LOSS, List.of(), digests, "alice", "", null, null);
        fixture.applyCommand(new Command.SubmitOperation(
                0, request, new AdmissionEvidence(new TreeMap<>(), new TreeMap<>(), unavailableDigests)));
        assertThat(fixture.getMap().lostDigests()).hasSize(1);
        return fixture.getMap().lostDigests().getFirst().epoch();
    }

    private long closeGate() {
        fixture.setHealth(NodeHealth.DOWN, first);
        fixture.applyPlan();
        long gateEpoch = fixture.getState().getEpoch();
        fixture.setHealth(NodeHealth.DOWN, second, third);
        return gateEpoch;
    }

    private boolean openGate(long minLeaseEpoch) {
        fixture.applyCommand(new Command.OpenGates(minLeaseEpoch));
        return ReplacementGate.isOpen(
                fixture.getMap(), fixture.getState().partitionRecords().getFirst(), Map.of());
    }

    private void returnAndFail(String name) {
        Stream.of(NodeHealth.UP, NodeHealth.DOWN, NodeHealth.FAILED).forEach(health -> fixture.setHealth(health, name));
    }

    private void restartWithMissingRecords(String name) {
        NodeInfo node = fixture.getNode(name);
        fixture.registerNode(new LedgerRequest.Register(
                LedgerFixture.CLUSTER_ID,
                node.profile(),
                node.storeId(),
                fixture.createId(),
                0,
                ProcessVersion.CURRENT,
                List.of(0)));
    }

    private boolean isCovered() {
        ClusterMap map = fixture.getMap();
        return CoverRule.coversAllSets(
                map, map.getAssignment(0), id -> map.getNode(id).isLive());
    }
}
