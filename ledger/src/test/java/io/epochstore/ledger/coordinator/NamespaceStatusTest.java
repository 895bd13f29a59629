package io.epochstore.ledger.coordinator;

import static io.epochstore.core.map.OperationType.CREATE_NAMESPACE;
import static io.epochstore.core.map.OperationType.DELETE_NAMESPACE;
import static io.epochstore.core.map.OperationType.OPEN_GENERATION;
import static io.epochstore.core.map.OperationType.SWEEP;
import static io.epochstore.core.map.OperationType.UPDATE_NAMESPACE;
import static io.epochstore.ledger.state.NamespaceFixture.createPurge;
import static io.epochstore.ledger.state.NamespaceFixture.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.epochstore.admin.api.NamespaceList;
import io.epochstore.admin.api.NamespaceStatus;
import io.epochstore.admin.api.OperationBlocker;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.Response;
import io.epochstore.ledger.state.NamespaceArguments;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Usage, quotas, and what operations wait for. The namespace "show" has 4 blobs of 100 bytes in each of 128 partitions. */
class NamespaceStatusTest {
    private static final NamespaceArguments SHOW = NamespaceArguments.of("show");
    private static final long BLOB_COUNT = 4 * 128;

    private final CoordinatorFixture fixture = new CoordinatorFixture(8, 4);
    private long showId;

    @BeforeEach
    void storeBlobs() {
        showId = submitOperation(CREATE_NAMESPACE, SHOW).epoch();
        fixture.blobsPerPartitionByClaim.put(Claim.DEFAULT, 6L);
        fixture.blobsPerPartitionByClaim.put(new Claim(showId, showId), 4L);
        fixture.runSeconds(4);
    }

    @Test
    void usageCountsEachBlobOnce() {
        assertThat(listNamespaces().usage()).isEqualTo(NamespaceList.Usage.COMPLETE);
        assertThat(describeShow().generations())
                .containsExactly(new NamespaceStatus.Generation(showId, BLOB_COUNT, 100 * BLOB_COUNT));
        assertThat(listNamespaces().findNamespace("default").blobCount()).isEqualTo(6 * 128);
    }

    @Test
    void reportsOfDifferentAgesDoNotDistortAnIdleNamespace() {
        fixture.blobsPerPartition = 10_000;
        fixture.blobsPerPartitionByClaim.put(Claim.DEFAULT, 9996L);

        for (int step = 0; step < 30; step++) {
            fixture.runSeconds(0.1);
            assertThat(describeShow().blobCount()).isEqualTo(BLOB_COUNT);
        }
    }

    @Test
    void usageOmitsTheReportOfANodeThatIsCatchingUp() {
        CoordinatorFixture.FakeNode node = fixture.nodes.get("node-1");
        node.maxClaimCount = 1;
        node.maxBlobCount = 2;
        node.laggingPartitions = node.heldPartitions.stream().boxed().toList();

        fixture.runSeconds(4);

        checkEstimate();
    }

    @Test
    void usageIsEstimatedWhileCopiesAreMissingOrSurplus() {
        fixture.runOperation(OperationType.DRAIN, "node-1");
        fixture.runSeconds(4);
        checkEstimate();

        fixture.killNodes("node-1", "node-2");
        fixture.runSeconds(2);
        checkEstimate();
    }

    private void checkEstimate() {
        assertThat(listNamespaces().usage()).isEqualTo(NamespaceList.Usage.ESTIMATED);
        assertThat(describeShow().blobCount()).isCloseTo(BLOB_COUNT, withinPercentage(1));
        assertThat(fixture.submitRequest(createRequest(DELETE_NAMESPACE, SHOW), true)
                        .effect()
                        .estimated())
                .isTrue();
    }

    @Test
    void usageIsUnknownWithoutAHolderOfSomePartitionAndKeepsTheQuotaFlag() {
        submitOperation(UPDATE_NAMESPACE, SHOW.withQuota(100 * BLOB_COUNT));
        fixture.runUntil(this::isOverQuota, 2);
        var map = fixture.getState().map();
        map.listNames(map.getAssignment(0).current().listNodeIds())
                .forEach(name -> fixture.nodes.get(name).setRunning(false));
        fixture.runSeconds(6);

        assertThat(listNamespaces().usage()).isEqualTo(NamespaceList.Usage.UNKNOWN);
        assertThat(describeShow()).returns(null, NamespaceStatus::byteCount).returns(true, NamespaceStatus::overQuota);
        assertThat(fixture.submitRequest(createRequest(DELETE_NAMESPACE, SHOW), true)
                        .effect()
                        .blobCount())
                .isNull();
    }

    @Test
    void quotaFlagsOnlyItsNamespaceUntilTheUsageFalls() {
        fixture.claimBlobBytes = 1000;
        submitOperation(UPDATE_NAMESPACE, SHOW.withQuota(1000 * BLOB_COUNT + 1));
        fixture.runSeconds(3);
        assertThat(isOverQuota()).isFalse();

        fixture.blobsPerPartitionByClaim.put(new Claim(showId, showId), 5L);
        fixture.runUntil(this::isOverQuota, 4);
        assertThat(fixture.getState().map().namespaces().getDefault().isOverQuota())
                .isFalse();
        assertThat(fixture.getCheck("QUOTA_EXCEEDED").message()).endsWith(": show");
        assertThat(fixture.getState().recentHistory().getLast().type()).isEqualTo("over_quota");

        fixture.blobsPerPartitionByClaim.put(new Claim(showId, showId), 3L);
        fixture.runUntil(() -> !isOverQuota(), 4);
    }

    @Test
    void quotaLimitsTheNumberOfTinyBlobs() {
        fixture.claimBlobBytes = 3;
        submitOperation(UPDATE_NAMESPACE, SHOW.withQuota(256 * BLOB_COUNT + 1));
        fixture.runSeconds(4);
        assertThat(isOverQuota()).isFalse();

        fixture.blobsPerPartitionByClaim.put(new Claim(showId, showId), 5L);
        fixture.runUntil(this::isOverQuota, 4);
    }

    @Test
    void dryRunCountsTheBlobsThatWouldEnd() {
        OperationStatus opening = submitOperation(OPEN_GENERATION, SHOW);
        long generation = opening.effect().generation();
        fixture.blobsPerPartitionByClaim.put(new Claim(showId, showId), 1L);
        fixture.blobsPerPartitionByClaim.put(new Claim(showId, generation), 3L);
        fixture.runSeconds(6);
        long epoch = fixture.getState().getEpoch();

        OperationStatus sweep = fixture.submitRequest(createRequest(SWEEP, SHOW.withGeneration(generation)), true);
        OperationStatus deletion = fixture.submitRequest(createRequest(DELETE_NAMESPACE, SHOW), true);

        assertThat(sweep.effect())
                .isEqualTo(new OperationStatus.Effect("show", generation, null, 128L, 12_800L, false));
        assertThat(deletion.effect().blobCount()).isEqualTo(BLOB_COUNT);
        assertThat(deletion.estimatedSecondsLeft()).isEqualTo(TimeUnit.HOURS.toSeconds(7 * 24 + 1));
        assertThat(fixture.getState().getEpoch()).isEqualTo(epoch);
    }

    @Test
    void dryRunCountsTheWritesFromJustBeforeIt() {
        fixture.blobsPerPartitionByClaim.put(new Claim(showId, showId), 5L);

        assertThat(fixture.submitRequest(createRequest(DELETE_NAMESPACE, SHOW), true)
                        .effect()
                        .blobCount())
                .isEqualTo(5 * 128);
    }

    @Test
    void nodesThatReportADeletionAtDifferentTimesKeepThreeCopies() {
        fixture.changeSetting("retention_tick", "1s");
        fixture.changeSetting("undo_period", "5s");
        int offset = 0;
        for (CoordinatorFixture.FakeNode node : fixture.nodes.values()) {
            node.heartbeatCount = offset++;
        }
        OperationStatus deletion = submitOperation(DELETE_NAMESPACE, SHOW);
        fixture.runUntil(() -> isDone(deletion), 15);

        fixture.blobsPerPartition = 6;
        fixture.blobsPerPartitionByClaim.remove(new Claim(showId, showId));

        for (int step = 0; step < 120; step++) {
            assertThat(fixture.describeCluster().minLiveCopies()).isEqualTo(3);
            fixture.runSeconds(0.1);
        }
        fixture.nodes.get("node-1").maxBlobCount = 5;
        fixture.runSeconds(3);
        assertThat(fixture.describeCluster().minLiveCopies()).isEqualTo(2);
    }

    @Test
    void purgeThatWaitsForANodeOrdersNoBackfill() {
        Digest digest = new Digest(1, 2, 3, 4);
        var map = fixture.getState().map();
        fixture.killNodes(map.getNode(map.getAssignment(0).current().nodeId0()).name());
        List<Integer> deferredIds = fixture.getState().map().getAssignment(0).deferredNodeIds();

        fixture.submitRequest(createPurge(digest), false);
        fixture.runSeconds(10);

        assertThat(fixture.getState().map().getAssignment(0).deferredNodeIds())
                .isNotEmpty()
                .isEqualTo(deferredIds);
        assertThat(fixture.getState().map().getAssignment(0).isSettled()).isFalse();
    }

    @Test
    void newGenerationIsDoneOnlyAfterTheLeasesAndAMajority() {
        fixture.answersProbes = false;
        OperationStatus blocked = submitOperation(OPEN_GENERATION, SHOW);
        assertThat(probeMinWriteEpoch()).isEqualTo(blocked.epoch());
        fixture.runSeconds(20);
        assertThat(listBlockerCodes(blocked)).containsExactly("AWAITING_FENCE");
        fixture.answersProbes = true;
        fixture.runUntil(() -> isDone(blocked), 3);

        fixture.runSeconds(3);
        OperationStatus opening = submitOperation(OPEN_GENERATION, SHOW);
        fixture.runSeconds(2.4);
        assertThat(isDone(opening)).isFalse();
        fixture.runUntil(() -> isDone(opening), 1);
    }

    @Test
    void purgeAndTheFirstGenerationOfDefaultWaitForEveryNodeThatIsNotRetired() {
        fixture.nodes.get("node-3").maxAppliedEpoch = fixture.getState().getEpoch();
        OperationStatus opening = submitOperation(OPEN_GENERATION, NamespaceArguments.of("default"));
        OperationStatus purge = fixture.submitRequest(createPurge(new Digest(1, 2, 3, 4)), false);
        assertThat(probeMinWriteEpoch()).isEqualTo(purge.epoch());
        fixture.runSeconds(10);
        assertThat(listBlockerCodes(opening)).containsExactly("AWAITING_NODES");

        fixture.killNodes("node-3");
        OperationStatus status = fixture.describeOperation(purge.id());
        assertThat(status.state()).isEqualTo(OperationState.BLOCKED);
        assertThat(status.blockers().getFirst().nodes()).containsExactly("node-3");

        fixture.submitOperation(OperationType.RETIRE, false, "node-3");
        fixture.runUntil(() -> isDone(opening) && isDone(purge), 20);
    }

    @Test
    void namespaceThatARecoveryHasLostIsReportedUntilItIsReopened() {
        fixture.blobsPerPartitionByClaim.put(new Claim(2, 2), 1L);
        fixture.runSeconds(4);
        assertThat(listNamespaces().unknownNamespaces()).containsExactly(new NamespaceList.Unknown(2, 128L, 12_800L));
        assertThat(fixture.listCheckCodes()).contains("UNKNOWN_NAMESPACE");

        submitOperation(CREATE_NAMESPACE, NamespaceArguments.of("lost").withId(2));

        assertThat(listNamespaces().findNamespace("lost").blobCount()).isEqualTo(128);
        assertThat(fixture.listCheckCodes()).isEmpty();
    }

    private OperationStatus submitOperation(OperationType type, NamespaceArguments arguments) {
        return fixture.submitRequest(createRequest(type, arguments), false);
    }

    private NamespaceList listNamespaces() {
        return fixture.awaitResult(fixture.coordinator.getAdmin()::listNamespaces);
    }

    private NamespaceStatus describeShow() {
        return listNamespaces().findNamespace("show");
    }

    private boolean isOverQuota() {
        return fixture.getState().map().namespaces().findByName("show").isOverQuota();
    }

    private boolean isDone(OperationStatus operation) {
        return fixture.getState().operations().get(operation.id()).state() == OperationState.DONE;
    }

    private List<String> listBlockerCodes(OperationStatus operation) {
        return fixture.describeOperation(operation.id()).blockers().stream()
                .map(OperationBlocker::code)
                .toList();
    }

    private long probeMinWriteEpoch() {
        var probe = new LedgerRequest.ProbeMajority(
                fixture.nodes.get("node-1").registration.nodeId());
        Response response = fixture.awaitResult(callback -> fixture.coordinator.handleRequest(probe, callback));
        return ((Response.ProbeAck) response).minWriteEpoch();
    }
}
