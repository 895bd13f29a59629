package io.epochstore.client;

import static io.epochstore.client.ScriptedCluster.assertFailed;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.ListedBlob;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.BlobRequest.CheckDigests;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NamespaceTest {
    private static final byte[] CONTENT = ScriptedReplica.createContent(1, 100);
    private static final Namespace SHOW = Namespace.createPermanent(2, "show");

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final ProtocolClient client = cluster.client.withNamespace(SHOW.name());

    @Test
    void writesToANamespaceThatNeitherItNorAnyNodeKnowsYet() {
        cluster.commitNamespace(SHOW);
        cluster.scheduler.schedule(Duration.ofMillis(300).toNanos(), () -> cluster.publishMap(1, 2, 3, 4, 5));

        assertThat(putBlob()).isInstanceOf(PutResult.Saved.class);

        assertThat(listRequests(Put.class)).isNotEmpty().allMatch(put -> put.namespaceId() == SHOW.id());
    }

    @Test
    void followsANameToItsNewNamespace() {
        publishNamespace(SHOW);
        cluster.commitNamespace(Namespace.createPermanent(3, SHOW.name()));
        cluster.publishMap(1, 2, 3, 4, 5);

        assertThat(putBlob()).isInstanceOf(PutResult.Saved.class);

        assertThat(listRequests(Put.class).getLast().namespaceId()).isEqualTo(3);
    }

    @Test
    void refusesAnUnknownNamespaceAtOnce() {
        assertFailed(putBlob(), ErrorCode.UNKNOWN_NAMESPACE);
        assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(100));
        assertFailed(checkBlob(Evidence.INDEX), ErrorCode.UNKNOWN_NAMESPACE);
        assertFailed(listPage(null, 10), ErrorCode.UNKNOWN_NAMESPACE);
    }

    @Test
    void callsNoNamespaceUnknownWithoutTheLedger() {
        cluster.failRequests(BlobRequest.GetFreshEpoch.class, ErrorCode.NO_QUORUM, 1, 2, 3);

        assertFailed(putBlob(), ErrorCode.NO_QUORUM);
    }

    @Test
    void reportsTheQuotaAtOnceOnlyIfEveryMemberRefuses() {
        publishNamespace(SHOW);
        cluster.failRequests(Put.class, ErrorCode.QUOTA_EXCEEDED, 1, 2, 3);
        assertFailed(putBlob(), ErrorCode.QUOTA_EXCEEDED);
        assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(100));

        cluster.getReplica(1).override = _ -> null;
        cluster.scheduler.schedule(Duration.ofSeconds(1).toNanos(), () -> cluster.getReplica(2).override = _ -> null);
        assertThat(putBlob()).isInstanceOf(PutResult.Saved.class);
    }

    @Test
    void reportsNoQuotaWhileAMemberThatMayHaveTheBlobIsUnreachable() {
        publishNamespace(SHOW);
        cluster.failRequests(Put.class, ErrorCode.QUOTA_EXCEEDED, 1);
        cluster.failRequests(Put.class, ErrorCode.UNREACHABLE, 2, 3);

        assertFailed(putBlob(), ErrorCode.UNAVAILABLE);
    }

    @Test
    void fullClusterRefusesAWriteAtOnce() {
        cluster.publishEpoch(cluster.getMap().getAssignment(0), node -> node.withFull(true));
        cluster.client.replaceMap(cluster.getMap());
        cluster.failRequests(Put.class, ErrorCode.NO_SPACE, 1, 2, 3);

        assertFailed(cluster.put(new byte[1]), ErrorCode.NO_SPACE);
        assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(100));
    }

    @ParameterizedTest
    @ValueSource(ints = {65_537, 3_000_000})
    void savedBlobConfirmsNoOtherContentUnderItsDigest(int size) {
        byte[] content = new byte[size];
        Digest digest = cluster.storeBlob(content, 1, 2, 3);
        byte[] editedContent = content.clone();
        editedContent[0]++;

        assertFailed(
                cluster.<PutResult>await(
                        callback -> cluster.client.putVerified(digest, BlobSource.fromBytes(editedContent), callback)),
                ErrorCode.DIGEST_MISMATCH);
        assertThat(cluster.<PutResult>await(
                        callback -> cluster.client.putVerified(digest, BlobSource.fromBytes(content), callback)))
                .isInstanceOf(PutResult.Saved.class);
        assertThat(listRequests(Put.class)).isEmpty();
    }

    @Test
    void returnsNoPurgedBlobFromAnOldDisk() {
        Digest digest = cluster.storeBlob(new byte[10], 1, 2, 3);
        client.replaceMap(
                cluster.getMap().withNamespaces(NamespaceTable.INITIAL.withChanges(List.of(), Map.of(digest, 1L))));

        assertFailed(cluster.get(digest), ErrorCode.UNAVAILABLE);
    }

    @Test
    void oneFullMemberDoesNotHideAnOutage() {
        publishNamespace(SHOW);
        cluster.failRequests(Put.class, ErrorCode.NO_SPACE, 1);
        cluster.failRequests(Put.class, ErrorCode.UNREACHABLE, 2, 3);

        assertFailed(putBlob(), ErrorCode.UNAVAILABLE);
    }

    @Test
    void reportsARefusedTokenAtOnceOnlyIfEveryMemberRefuses() {
        publishNamespace(SHOW);
        cluster.failRequests(BlobRequest.class, ErrorCode.UNAUTHORIZED, 1, 2, 3);
        for (Supplier<Object> call :
                List.<Supplier<Object>>of(this::putBlob, () -> checkBlob(Evidence.INDEX), () -> listPage(null, 10))) {
            assertFailed(call.get(), ErrorCode.UNAUTHORIZED);
            assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(100));
        }

        cluster.getReplica(1).override = _ -> null;
        cluster.scheduler.schedule(Duration.ofSeconds(1).toNanos(), () -> cluster.getReplica(2).override = _ -> null);
        assertThat(putBlob()).isInstanceOf(PutResult.Saved.class);
    }

    /** Node 3 stands for a substitute, which has none of the blobs. */
    @Test
    void checkOfManyBlobsCopiesNoneWhileAHolderIsSlow() {
        publishNamespace(SHOW);
        List<Digest> digests = IntStream.range(0, 100)
                .mapToObj(seed -> cluster.storeBlob(ScriptedReplica.createContent(seed, 10), 1, 2))
                .toList();
        cluster.getLoop(2).pause();
        cluster.scheduler.schedule(Duration.ofMillis(700).toNanos(), cluster.getLoop(2)::resume);

        ExistenceResult result = cluster.await(callback -> client.findMissing(digests, Evidence.INDEX, callback));

        assertThat(result).isEqualTo(new ExistenceResult.Checked(List.of(), List.of()));
        assertThat(cluster.getReplica(3).countRequests(Put.class)).isZero();
    }

    @Test
    void checkInAnExpiringNamespaceReadsNoContentIfAllThreeMembersAcknowledge() {
        publishNamespace(SHOW.withRetention(1));
        cluster.storeBlob(CONTENT, 1, 2, 3);

        assertThat(checkBlob(Evidence.CONTENT)).isEqualTo(new ExistenceResult.Checked(List.of(), List.of()));
        assertThat(listRequests(CheckDigests.class)).hasSize(3).noneMatch(CheckDigests::shouldVerify);

        checkBlob(Evidence.CONTENT_ALWAYS);
        assertThat(listRequests(CheckDigests.class)).anyMatch(CheckDigests::shouldVerify);
    }

    @Test
    void checkInAnExpiringNamespaceVerifiesTwoCopiesInsteadOfAwaitingASlowMember() {
        publishNamespace(SHOW.withRetention(1));
        cluster.storeBlob(CONTENT, 1, 2, 3);
        cluster.delayResponses(3, _ -> Duration.ofMillis(150));

        assertThat(checkBlob(Evidence.CONTENT)).isEqualTo(new ExistenceResult.Checked(List.of(), List.of()));

        assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(20));
        assertThat(listRequests(CheckDigests.class)).anyMatch(CheckDigests::shouldVerify);
    }

    @Test
    void checkInAnExpiringNamespaceVerifiesTwoCopies() {
        publishNamespace(SHOW.withRetention(1));
        Digest digest = cluster.storeBlob(CONTENT, 1, 2);
        cluster.corruptCopies(digest, 2);

        assertThat(checkBlob(Evidence.CONTENT)).isEqualTo(new ExistenceResult.Checked(List.of(), List.of()));

        assertThat(cluster.listHolders(digest)).hasSizeGreaterThanOrEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 1000})
    void listsTheUnionOfTheMembersOnceAndInOrder(int maxCount) {
        publishNamespace(SHOW);
        List<Digest> expectedDigests = IntStream.range(0, 60)
                .mapToObj(seed ->
                        cluster.storeBlob(ScriptedReplica.createContent(seed, 10), 1 + seed % 3, 1 + (seed + 1) % 3))
                .sorted()
                .toList();

        List<Digest> digests = new ArrayList<>();
        Digest afterDigest = null;
        do {
            var page = (ListResult.Page) listPage(afterDigest, maxCount);
            assertThat(page.blobs()).hasSizeLessThanOrEqualTo(maxCount);
            page.blobs().forEach(blob -> digests.add(blob.digest()));
            afterDigest = page.nextAfterDigest();
        } while (afterDigest != null);

        assertThat(digests).isEqualTo(expectedDigests);
    }

    @Test
    void listsALargePartitionInConcurrentRangesWithLittleOverlap() {
        publishNamespace(SHOW);
        List<Digest> expectedDigests = IntStream.range(0, 60_000)
                .mapToObj(seed -> cluster.storeBlob(ScriptedReplica.createContent(seed, 10), 1, 2, 3))
                .sorted()
                .toList();

        var page = (ListResult.Page) listPage(null, Limits.MAX_BATCH_DIGESTS);

        assertThat(page.blobs().stream().map(ListedBlob::digest).toList()).isEqualTo(expectedDigests);
        assertThat(page.nextAfterDigest()).isNull();
        assertThat(cluster.getReplica(1).countRequests(BlobRequest.ListBlobs.class))
                .isBetween(8L, 12L);
    }

    @Test
    void listingWaitsAtOverloadedNodesForSixTimeouts() {
        publishNamespace(SHOW);
        Digest digest = cluster.storeBlob(CONTENT, 1, 2, 3);
        cluster.failRequests(BlobRequest.ListBlobs.class, ErrorCode.OVERLOADED, 1, 2, 3);
        assertFailed(listPage(null, 10), ErrorCode.UNAVAILABLE);
        assertThat(cluster.lastLatency).isEqualTo(Duration.ofSeconds(30));

        cluster.scheduler.schedule(
                Duration.ofSeconds(20).toNanos(),
                () -> IntStream.of(1, 2, 3).forEach(nodeId -> cluster.getReplica(nodeId).override = _ -> null));

        assertThat(listPage(digest.findPredecessor(), 1))
                .isEqualTo(new ListResult.Page(List.of(new ListedBlob(digest, CONTENT.length)), digest));
    }

    @Test
    void listsNothingWithoutACover() {
        publishNamespace(SHOW);
        cluster.failRequests(BlobRequest.ListBlobs.class, ErrorCode.UNAVAILABLE, 2, 3);

        assertFailed(listPage(null, 10), ErrorCode.UNAVAILABLE);
    }

    private void publishNamespace(Namespace namespace) {
        cluster.commitNamespace(namespace);
        cluster.publishMap(1, 2, 3, 4, 5);
        client.adoptMap(cluster.getMap());
    }

    private PutResult putBlob() {
        return cluster.await(callback -> client.put(CONTENT, callback));
    }

    private ExistenceResult checkBlob(Evidence evidence) {
        return cluster.await(callback -> client.findMissing(List.of(Digest.compute(CONTENT)), evidence, callback));
    }

    private ListResult listPage(Digest afterDigest, int maxCount) {
        return cluster.await(callback -> client.listBlobs(afterDigest, maxCount, callback));
    }

    private <T> List<T> listRequests(Class<T> type) {
        return cluster.replicas.stream()
                .flatMap(replica -> replica.requests.stream())
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }
}
