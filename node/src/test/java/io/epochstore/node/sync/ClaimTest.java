package io.epochstore.node.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Claim;
import io.epochstore.core.ClaimUsage;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.ListedBlob;
import io.epochstore.core.Payload;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.BlobRequest.CheckDigests;
import io.epochstore.core.message.BlobRequest.Commit;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.ReadInline;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Holding;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.node.ScriptedLedger;
import io.epochstore.store.index.CopyState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replica's side of R2 to R8. Every test starts with the blob on nodes 0, 1 and 2, in {@code default}. */
class ClaimTest extends SyncTestBase {
    private Namespace namespace;

    @BeforeEach
    void createNamespace() {
        saveBlob();
        publishNamespace(Namespace.createPermanent(ledger.getEpoch() + 1, "show"));
    }

    @Test
    void onlyAWriteAddsAStoredBlobToANamespace() {
        assertThat(check(0, true)).isEqualTo(Holding.ABSENT);
        assertFailure(call(0, createCommit(false)), ErrorCode.CONTENT_NEEDED);
        assertThat(listClaims(0)).containsExactly(Claim.DEFAULT);

        assertThat(call(0, createCommit(true))).isEqualTo(new Response.Stored(ledger.getEpoch(), false));

        assertThat(check(0, true)).isEqualTo(Holding.ACKNOWLEDGED);
    }

    @Test
    void syncCopiesAClaimWithoutItsContent() {
        List<Object> fetches = new ArrayList<>();
        network.setMessageFilter((_, _, message) -> message instanceof SyncRequest.FetchBlobs && fetches.add(message));

        putBlob(0);

        waitUntil(() -> listClaims(1).contains(namespace.getOpenClaim())
                && listClaims(2).contains(namespace.getOpenClaim()));
        assertThat(fetches).isEmpty();
    }

    @Test
    void newMemberGetsEveryClaimOfABlob() {
        putBlob(0);

        replaceNode0WithNode3(List.of());

        waitUntil(() -> hasSyncReport(3));
        assertThat(listClaims(3)).containsExactlyInAnyOrder(Claim.DEFAULT, namespace.getOpenClaim());
    }

    @Test
    void checkRenewsAClaimDespiteTheQuotaAndSyncSpreadsIt() {
        putBlob(0);
        publishNamespace(namespace.withOpenGeneration(ledger.getEpoch() + 1).withQuota(1, true));

        assertThat(check(0, false)).isEqualTo(Holding.ACKNOWLEDGED);

        waitUntil(() -> listClaims(2).contains(namespace.getOpenClaim()));
        assertThat(listClaims(0)).containsExactlyInAnyOrder(Claim.DEFAULT, namespace.getOpenClaim());
    }

    @Test
    void quotaRefusesOnlyBlobsThatAreNewToItsNamespace() {
        putBlob(0);
        publishNamespace(namespace.withQuota(1, true));
        byte[] content = {1};
        Digest digest = Digest.compute(content);

        assertFailure(
                call(0, new Put(ledger.getEpoch(), namespace.id(), digest, new Payload(content))),
                ErrorCode.QUOTA_EXCEEDED);
        assertThat(call(0, new Put(ledger.getEpoch(), digest, content))).isInstanceOf(Response.Stored.class);
        putBlob(0);
    }

    @Test
    void quotaDoesNotRefuseABlobThatOnlyTheOtherHoldersHave() {
        putBlob(0);
        waitUntil(() -> listClaims(1).contains(namespace.getOpenClaim()));
        publishNamespace(namespace.withQuota(1, true));
        network.setMessageFilter((_, _, message) -> message instanceof SyncRequest);
        replaceNode0WithNode3(List.of(3));
        byte[] content = {1};
        var newWrite = new Put(ledger.getEpoch(), namespace.id(), Digest.compute(content), new Payload(content));
        assertThat(listClaims(3)).isEmpty();

        putBlob(3);

        assertFailure(call(3, newWrite), ErrorCode.QUOTA_EXCEEDED);
        stopNode(0);
        assertFailure(call(3, newWrite), ErrorCode.QUOTA_EXCEEDED);
        stopNode(1);
        assertFailure(call(3, newWrite), ErrorCode.UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void uploadsWithoutContentLeaveSpaceForOtherNamespaces(boolean statesNamespace) {
        publishNamespace(namespace.withQuota(1, true));
        long freeBytes = stores.getFirst().getStatus().freeBytes();
        long uploadId = 0;

        for (long size = Math.min(freeBytes, Limits.MAX_BLOB_BYTES); size > Limits.CHUNK_BYTES && uploadId < 1000; ) {
            uploadId++;
            var request = new BlobRequest.OpenUpload(
                    uploadId,
                    new Digest(uploadId, 0, 0, 0),
                    size,
                    statesNamespace,
                    statesNamespace ? namespace.id() : 0);
            size /= call(0, request) instanceof Response.UploadWindow ? 1 : 2;
        }

        assertThat(stores.getFirst().getStatus().freeBytes()).isGreaterThan(freeBytes / 3);
    }

    @Test
    void uploadsWithoutANamespaceLeaveHalfOfTheSpaceAndBlockNoOthers() {
        publishNamespace(namespace.withQuota(1L << 40, false));
        long freeBytes = limitFreeBytes();

        assertThat(openUpload(1, freeBytes * 49 / 100, false)).isInstanceOf(Response.UploadWindow.class);

        assertFailure(openUpload(2, freeBytes * 4 / 5, false), ErrorCode.NO_SPACE);
        assertFailure(openUpload(3, freeBytes / 10, false), ErrorCode.OVERLOADED);
        assertThat(openUpload(4, freeBytes / 20, true)).isInstanceOf(Response.UploadWindow.class);
        assertThat(openUpload(5, freeBytes / 20, true)).isInstanceOf(Response.UploadWindow.class);
    }

    @Test
    void namespaceOverItsQuotaCannotReserveAllSpace() {
        publishNamespace(namespace.withQuota(1L << 40, true));

        assertFailure(openUpload(1, limitFreeBytes() * 4 / 5, true), ErrorCode.NO_SPACE);
    }

    @Test
    void onlyUploadWithinTheQuotaMayTakeAllSpace() {
        publishNamespace(namespace.withQuota(1L << 40, false));
        long freeBytes = limitFreeBytes();

        assertThat(openUpload(1, freeBytes * 4 / 5, true)).isInstanceOf(Response.UploadWindow.class);
    }

    @Test
    void namespaceWithAQuotaLeavesOpenUploadsToOthers() {
        publishNamespace(namespace.withQuota(1, true));
        long size = Limits.CHUNK_BYTES + 1;
        Digest digest = new Digest(1, 0, 0, 0);
        for (long uploadId = 1; uploadId <= 2000; uploadId++) {
            sendRequest(0, new BlobRequest.OpenUpload(uploadId, digest, size, true, namespace.id()));
        }
        runSeconds(2);

        assertThat(call(0, new BlobRequest.OpenUpload(2001, digest, size, true, namespace.id())))
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        failure -> assertThat(failure.message()).contains("the namespace has uploadCount"));
    }

    @Test
    void lookupRenewsNothingAndAnswersInAClosedNamespace() {
        putBlob(0);
        Claim claim = namespace.getOpenClaim();
        publishNamespace(namespace.withOpenGeneration(ledger.getEpoch() + 1));
        var lookup = new CheckDigests(ledger.getEpoch(), namespace.id(), List.of(DIGEST), false, false, false, true);

        assertThat(call(0, lookup)).isEqualTo(new Response.Holdings(ledger.getEpoch(), List.of(Holding.HELD)));
        assertThat(listClaims(0)).containsExactlyInAnyOrder(Claim.DEFAULT, claim);

        publishNamespace(namespace.withClosure(ledger.getEpoch() + 1));
        assertThat(call(0, lookup)).isEqualTo(new Response.Holdings(ledger.getEpoch(), List.of(Holding.HELD)));
    }

    @Test
    void checkNeedsTheMajorityExceptInTheFirstGenerationOfDefault() {
        putBlob(0);
        network.partition(List.of(getEndpoint(0)), ScriptedLedger.MEMBERS);

        assertThat(check(0, false)).isEqualTo(Holding.HELD);
        assertThat(call(0, new CheckDigests(ledger.getEpoch(), List.of(DIGEST), false)))
                .isEqualTo(new Response.Holdings(ledger.getEpoch(), List.of(Holding.ACKNOWLEDGED)));
    }

    @Test
    void closedNamespaceRefusesWritesAndChecks() {
        putBlob(0);
        publishNamespace(namespace.withClosure(ledger.getEpoch() + 1));

        assertFailure(call(0, createCommit(true)), ErrorCode.UNKNOWN_NAMESPACE);
        assertFailure(
                call(0, new CheckDigests(ledger.getEpoch(), namespace.id(), List.of(DIGEST), false, false)),
                ErrorCode.UNKNOWN_NAMESPACE);
    }

    @Test
    void cutoffEndsOnlyItsOwnNamespaceAndTheHeartbeatReportsIt() {
        putBlob(0);
        long epoch = ledger.getEpoch() + 1;

        publishNamespace(namespace.withOpenGeneration(epoch).withCutoff(epoch));

        assertThat(check(0, true)).isEqualTo(Holding.ABSENT);
        assertThat(readBlob(0)).isInstanceOf(Response.Content.class);
        waitUntil(
                () -> getHeartbeat(0).appliedEpoch() == epoch && getHeartbeat(0).partitionUsage() != null);
        assertThat(getHeartbeat(0).claimUsage()).containsExactly(new ClaimUsage(Claim.DEFAULT, 1, CONTENT.length));
    }

    @Test
    void purgeEmptiesTheCachesAndRefusesWrites() {
        var relay = new BlobRequest.Relay(0, getEndpoint(0), 1000, new ReadInline(0, DIGEST));
        for (int count = 0; count < 3; count++) {
            assertThat(call(3, relay)).isInstanceOf(Response.Content.class);
        }

        ledger.publishPurge(DIGEST);
        waitUntil(() -> nodes.stream().allMatch(node -> node.getReportedEpoch() == ledger.getEpoch()));

        assertThat(call(3, relay)).isInstanceOf(Response.Absent.class);
        assertFailure(call(0, new Put(ledger.getEpoch(), DIGEST, CONTENT)), ErrorCode.PURGED);
        assertFailure(call(0, new BlobRequest.OpenUpload(1, DIGEST, 2L * Limits.CHUNK_BYTES)), ErrorCode.PURGED);
    }

    @Test
    void purgeThatAHeartbeatHasReportedSurvivesAPowerLoss() throws IOException {
        diskLatency = Duration.ofMillis(300);
        ledger.publishPurge(DIGEST);
        waitUntil(() -> getHeartbeat(0).appliedEpoch() == ledger.getEpoch());
        loops.getFirst().kill();
        disks.getFirst().losePower();

        restartNode(0);

        assertThat(getCopyState(0)).isEqualTo(CopyState.ABSENT);
    }

    @Test
    void heartbeatReportsAPurgeWhileLaterOnesKeepArriving() {
        diskLatency = Duration.ofMillis(300);
        long firstPurgeEpoch = ledger.getEpoch() + 1;

        for (int index = 0; index < 60; index++) {
            ledger.publishPurge(Digest.compute(new byte[] {(byte) index}));
            scheduler.runFor(Duration.ofMillis(100));
        }

        assertThat(getHeartbeat(0).appliedEpoch()).isGreaterThanOrEqualTo(firstPurgeEpoch);
    }

    /** The newer table becomes durable between the failed save of the purges and its retry, which is due after 1 s. */
    @Test
    void heartbeatReportsANewerTableDespiteThePendingRetryOfAnOlderOne() {
        disks.getFirst().setCapacityBytes(disks.getFirst().getAllocatedBytes());
        // The checkpoint must outgrow its allocated blocks for the save to fail.
        for (int index = 0; index < 200; index++) {
            ledger.publishPurge(Digest.compute(new byte[] {(byte) index}));
        }
        scheduler.runFor(Duration.ofMillis(980));
        assertThat(getHeartbeat(0).epoch()).isEqualTo(ledger.getEpoch());
        assertThat(getHeartbeat(0).appliedEpoch()).isLessThan(ledger.getEpoch());

        disks.getFirst().setCapacityBytes(Long.MAX_VALUE);
        publishNamespace(namespace.withQuota(1, false));
        runSeconds(2);
        // An epoch that changes no namespace is reported only if the durable table is the current one.
        ledger.publishNode(ledger.getMap().nodes().getFirst());
        runSeconds(2);

        assertThat(getHeartbeat(0).appliedEpoch()).isEqualTo(ledger.getEpoch());
    }

    /** R9: the recovered ledger has forgotten the purge and the namespace, and has opened a generation. */
    @Test
    void forgottenCutoffEndsNoClaimOfALaterGeneration() {
        putBlob(0);
        Claim forgottenClaim = namespace.getOpenClaim();
        byte[] content = {1};
        Digest purgedDigest = Digest.compute(content);
        ledger.publishPurge(purgedDigest);
        runSeconds(3);

        long epoch = ledger.getEpoch() + 1;
        ledger.recoverWithNamespaces(NamespaceTable.INITIAL.withChanges(
                List.of(Namespace.INITIAL_DEFAULT.withOpenGeneration(epoch)), Map.of()));
        runSeconds(3);
        assertThat(call(1, new Put(epoch, purgedDigest, content))).isInstanceOf(Response.Stored.class);
        replaceNode0WithNode3(List.of());

        waitUntil(() -> holds(3, purgedDigest) && listClaims(3).contains(forgottenClaim));
    }

    @Test
    void listingNeedsTheRequestsEpochAndOmitsOtherNamespaces() {
        appendBlobs(3, 10, 0);
        putBlob(0);
        Digest firstDigest = new Digest(DIGEST.word0() & Long.MIN_VALUE, 0, 0, 0);

        assertThat(call(0, new BlobRequest.ListBlobs(ledger.getEpoch(), namespace.id(), firstDigest, 10)))
                .isEqualTo(new Response.BlobList(
                        ledger.getEpoch(), List.of(new ListedBlob(DIGEST, CONTENT.length)), true));
        assertFailure(
                call(0, new BlobRequest.ListBlobs(ledger.getEpoch() - 1, namespace.id(), firstDigest, 10)),
                ErrorCode.STALE_EPOCH);
        assertFailure(
                call(0, new BlobRequest.ListBlobs(ledger.getEpoch(), namespace.id(), firstDigest, 0)),
                ErrorCode.INVALID_REQUEST);
    }

    private void publishNamespace(Namespace changed) {
        namespace = changed;
        ledger.publishNamespace(changed);
        runSeconds(1);
    }

    /** Returns the free bytes of node 0, once they are below 2 GiB. */
    private long limitFreeBytes() {
        disks.getFirst().setCapacityBytes(2L << 30);
        runSeconds(30);
        return stores.getFirst().getStatus().freeBytes();
    }

    private Response openUpload(long uploadId, long size, boolean statesNamespace) {
        var digest = new Digest(uploadId, 0, 0, 0);
        return call(
                0,
                new BlobRequest.OpenUpload(
                        uploadId, digest, size, statesNamespace, statesNamespace ? namespace.id() : 0));
    }

    private void putBlob(int nodeId) {
        assertThat(call(nodeId, new Put(ledger.getEpoch(), namespace.id(), DIGEST, new Payload(CONTENT))))
                .isInstanceOf(Response.Stored.class);
    }

    private Commit createCommit(boolean mayAddClaim) {
        return new Commit(ledger.getEpoch(), namespace.id(), DIGEST, 0, 0, mayAddClaim);
    }

    private Holding check(int nodeId, boolean shouldVerify) {
        Response response =
                call(nodeId, new CheckDigests(ledger.getEpoch(), namespace.id(), List.of(DIGEST), shouldVerify, false));
        return ((Response.Holdings) response).holdings().getFirst();
    }

    private List<Claim> listClaims(int nodeId) {
        return stores.get(nodeId).listClaims(DIGEST);
    }
}
