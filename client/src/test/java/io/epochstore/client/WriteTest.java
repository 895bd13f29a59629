package io.epochstore.client;

import static io.epochstore.client.ScriptedCluster.assertFailed;
import static io.epochstore.client.ScriptedReplica.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request.GetMap;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.testkit.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WriteTest {
    private static final int LARGE_BYTES = 20 * Limits.CHUNK_BYTES + 5;

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final byte[] content = createContent(1, 1000);
    private final Digest digest = Digest.compute(content);

    @AfterEach
    void checkNoOperationLeaks() {
        cluster.waitUntilIdle();
    }

    /** A put; a commit and a put; a commit, the opening of the upload, 21 chunks and a commit. A duplicate is one request. */
    @ParameterizedTest
    @CsvSource({"1, 1", "1048576, 2", LARGE_BYTES + ", 24"})
    void sendsEveryRequestThroughTheForwarder(int size, int expectedRequestCount) {
        byte[] blob = createContent(size, size);
        ProtocolClient client =
                cluster.createClient("forwarding", new ClientConfig(cluster.endpoints).withWriteForwarding(true));

        PutResult first = cluster.await(callback -> client.put(blob, callback));
        PutResult duplicate = cluster.await(callback -> client.put(blob, callback));

        assertThat(first).isEqualTo(new PutResult.Saved(Digest.compute(blob), size, 1, false));
        assertThat(duplicate).isEqualTo(new PutResult.Saved(Digest.compute(blob), size, 1, true));
        assertThat(cluster.countRequests(BlobRequest.Forward.class)).isEqualTo(expectedRequestCount + 1);
        assertThat(cluster.countRequests(BlobRequest.Write.class)).isZero();
    }

    @Test
    void sendsContentWithoutAskingUntilItMeetsADuplicate() {
        ProtocolClient client = cluster.createClient("writer", new ClientConfig(cluster.endpoints));
        for (int seed = 0; seed < DuplicatePredictor.MIN_NEW_BLOB_COUNT + 5; seed++) {
            byte[] blob = createContent(seed, 100_000);
            cluster.<PutResult>await(callback -> client.put(blob, callback));
        }
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        int askedCount = 3 * DuplicatePredictor.MIN_NEW_BLOB_COUNT;
        assertThat(cluster.countRequests(BlobRequest.Commit.class)).isEqualTo(askedCount);

        byte[] duplicate = createContent(0, 100_000);
        for (int count = 0; count < 2; count++) {
            PutResult result = cluster.await(callback -> client.put(duplicate, callback));
            assertThat(((PutResult.Saved) result).wasAlreadySaved()).isTrue();
        }
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(cluster.countRequests(BlobRequest.Commit.class)).isEqualTo(askedCount + 3);
        assertThat(cluster.countRequests(BlobRequest.Put.class)).isEqualTo(askedCount + 3 * 6);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForASlowForwarderOnlyWhileItAnswersOtherWrites(boolean isAnswering) {
        ProtocolClient client =
                cluster.createClient("forwarding", new ClientConfig(cluster.endpoints).withWriteForwarding(true));
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            // As on a slow link, each write waits for those before it.
            AtomicInteger queueLength = new AtomicInteger(isAnswering ? 0 : 15);
            cluster.delayResponses(
                    nodeId,
                    request -> Duration.ofMillis(
                            request instanceof BlobRequest.Forward ? 100L * queueLength.incrementAndGet() : 0));
        }
        List<PutResult> results = new ArrayList<>();

        cluster.<List<PutResult>>await(callback -> IntStream.range(0, 24)
                .forEach(seed -> client.put(createContent(seed, 1000), result -> {
                    results.add(result);
                    if (results.size() == 24) {
                        callback.accept(results);
                    }
                })));

        assertThat(results).allMatch(PutResult.Saved.class::isInstance);
        assertThat(cluster.countRequests(BlobRequest.Put.class) == 0).isEqualTo(isAnswering);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1 << 20, LARGE_BYTES})
    void writesDirectlyWhenForwardingFails(int size) {
        byte[] blob = createContent(size, size);
        cluster.failRequests(BlobRequest.Forward.class, ErrorCode.UNAVAILABLE, 1, 2, 3);
        ProtocolClient client =
                cluster.createClient("forwarding", new ClientConfig(cluster.endpoints).withWriteForwarding(true));

        PutResult result = cluster.await(callback -> client.put(blob, callback));

        assertThat(result).isEqualTo(new PutResult.Saved(Digest.compute(blob), size, 1, false));
        assertThat(cluster.countRequests(BlobRequest.Forward.class)).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsANewBlobAsNewAfterAFailedAttemptHasStoredIt(boolean isForwarding) {
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            ScriptedReplica replica = cluster.getReplica(nodeId);
            replica.override = request -> {
                boolean isWrite = request instanceof BlobRequest.Put || request instanceof BlobRequest.Forward;
                if (!isWrite || replica.blobs.containsKey(digest)) {
                    return null;
                }
                cluster.storeBlob(content, isForwarding ? new int[] {1, 2, 3} : new int[] {replica.nodeId});
                return new Response.Failure(ErrorCode.NO_QUORUM, 1, "scripted");
            };
        }
        ProtocolClient client =
                cluster.createClient("writer", new ClientConfig(cluster.endpoints).withWriteForwarding(isForwarding));

        PutResult result = cluster.await(callback -> client.put(content, callback));

        assertThat(result).isEqualTo(new PutResult.Saved(digest, content.length, 1, false));
    }

    /** Replicas deny a synced copy themselves, but only for 2 s. */
    @ParameterizedTest
    @CsvSource({"false, 1100", "true, 1100"})
    void reportsANewBlobAsNewIfSyncSpreadsItsFirstCopyBeforeARetry(boolean isFirstAnswerPending, int delayMillis) {
        cluster.commitEpoch(1, 2, 3, true);
        cluster.publishMap(2, 3);
        List.of(2, 3).forEach(nodeId -> cluster.delayResponses(nodeId, _ -> Duration.ofMillis(delayMillis)));
        cluster.storeBlob(content, 2, 3); // As sync would, from the copy that node 1 accepts in epoch 1.
        if (isFirstAnswerPending) {
            cluster.getLoop(1).pause();
        }

        assertThat(cluster.put(content)).isEqualTo(new PutResult.Saved(digest, content.length, 2, false));
    }

    @Test
    void reportsADuplicateAsSavedIfOnlyANewMemberLacksItAndTheThirdIsSlow() {
        cluster.storeBlob(content, 1, 2, 3);
        cluster.commitEpoch(4, 2, 3, false);
        cluster.publishMap(1, 2, 3, 4);
        cluster.delayResponses(3, _ -> Duration.ofSeconds(3));
        byte[] newContent = createContent(2, 100);

        assertThat(cluster.put(newContent))
                .isEqualTo(new PutResult.Saved(Digest.compute(newContent), newContent.length, 2, false));
        assertThat(cluster.put(content)).isEqualTo(new PutResult.Saved(digest, content.length, 2, true));
        assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(110));
    }

    @Test
    void reportsADuplicateAsSavedIfOnlyANewMemberLacksItAndTheThirdFails() {
        cluster.storeBlob(content, 1, 2, 3);
        cluster.commitEpoch(4, 2, 3, false);
        cluster.publishMap(1, 2, 3, 4);
        cluster.failRequests(Put.class, ErrorCode.UNAVAILABLE, 3);
        byte[] newContent = createContent(2, 100);

        assertThat(cluster.put(newContent))
                .isEqualTo(new PutResult.Saved(Digest.compute(newContent), newContent.length, 2, false));
        assertThat(cluster.put(content)).isEqualTo(new PutResult.Saved(digest, content.length, 2, true));
    }

    @Test
    void reportsADuplicateAsSavedAfterAStaleEpochDespiteANewMember() {
        cluster.storeBlob(content, 1, 2, 3);
        cluster.commitEpoch(4, 2, 3, false);
        cluster.publishMap(1, 2, 3, 4);
        cluster.delayResponses(3, _ -> Duration.ofMillis(300));

        assertThat(cluster.put(content)).isEqualTo(new PutResult.Saved(digest, content.length, 2, true));
    }

    @Test
    void reportsTheOnlyCopyOfAFailedWriteAsNewDespiteANewMember() {
        cluster.storeBlob(content, 2);
        cluster.commitEpoch(4, 2, 3, false);
        cluster.publishMap(1, 2, 3, 4);
        cluster.put(createContent(2, 100)); // The client learns the epoch, so that the next write is no retry.
        cluster.delayResponses(3, _ -> Duration.ofMillis(50));

        assertThat(cluster.put(content)).isEqualTo(new PutResult.Saved(digest, content.length, 2, false));
    }

    /** Node 1 has not synced its third copy yet, and node 3 answers last. */
    @ParameterizedTest
    @CsvSource({"50, true", "3000, false"})
    void thirdMemberDecidesWhetherTheBlobWasSavedIfItAnswersSoon(int delayMillis, boolean expectedAlreadySaved) {
        byte[] duplicate = createContent(1, 100);
        cluster.storeBlob(duplicate, 2, 3);
        cluster.delayResponses(3, _ -> Duration.ofMillis(delayMillis));

        assertThat(cluster.put(duplicate))
                .isInstanceOfSatisfying(
                        PutResult.Saved.class,
                        saved -> assertThat(saved.wasAlreadySaved()).isEqualTo(expectedAlreadySaved));
        assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(110));
    }

    @Test
    void sendsEachChunkOnceToReplicasThatTakeFourSecondsForAWindow() {
        int chunkCount = Limits.UPLOAD_WINDOW_CHUNKS;
        cluster.limitRequestRate(StageChunk.class, 2, 1, 2, 3);

        assertThat(cluster.put(createContent(1, chunkCount * Limits.CHUNK_BYTES)))
                .isInstanceOf(PutResult.Saved.class);

        assertThat(cluster.countRequests(StageChunk.class)).isEqualTo(3L * chunkCount);
    }

    @Test
    void reportsADuplicateAsSavedAfterARetryForAStaleEpoch() {
        cluster.storeBlob(content, 1, 2, 3);
        cluster.commitEpoch(1, 2, 3, true);
        cluster.publishMap(1, 2, 3);

        assertThat(cluster.put(content)).isEqualTo(new PutResult.Saved(digest, content.length, 2, true));
    }

    @Test
    void reportsALargeBlobAsNewIfSyncOvertakesItsContent() {
        byte[] blob = createContent(1, 100_000);
        for (ScriptedReplica replica : cluster.replicas) {
            replica.override = request -> {
                if (request instanceof BlobRequest.Put) {
                    cluster.storeBlob(blob, replica.nodeId);
                }
                return null;
            };
        }

        assertThat(cluster.put(blob)).isEqualTo(new PutResult.Saved(Digest.compute(blob), blob.length, 1, false));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 65_536, 65_537, 1 << 20, (1 << 20) + 1, LARGE_BYTES})
    void storesThreeCopiesAndReportsDuplicates(int size) {
        byte[] blob = createContent(size, size);
        Digest expectedDigest = Digest.compute(blob);

        assertThat(cluster.put(blob)).isEqualTo(new PutResult.Saved(expectedDigest, size, 1, false));
        cluster.waitUntilIdle();

        assertThat(cluster.listHolders(expectedDigest)).containsExactly(1, 2, 3);
        assertThat(cluster.put(blob)).isEqualTo(new PutResult.Saved(expectedDigest, size, 1, true));
    }

    @Test
    void sendsLargeContentOnlyToReplicasThatLackIt() {
        byte[] blob = createContent(2, 100_000);
        cluster.storeBlob(blob, 1, 2);

        cluster.put(blob);
        cluster.waitUntilIdle();

        assertThat(cluster.countRequests(Put.class)).isEqualTo(1);
        assertThat(cluster.getReplica(3).countRequests(Put.class)).isEqualTo(1);
    }

    @Test
    void neverCombinesAcknowledgmentsOfDifferentEpochs() {
        cluster.commitEpoch(1, 2, 3, true);
        cluster.publishMap(2);
        cluster.getLoop(3).kill();
        cluster.getReplica(1).override = request -> switch (request) {
            case Put put when put.epoch() == 1 -> null;
            default -> new Failure(ErrorCode.UNAVAILABLE, "behind");
        };

        assertFailed(cluster.put(content), ErrorCode.UNAVAILABLE);
        assertThat(cluster.listHolders(digest)).containsExactly(1, 2);
    }

    @Test
    void fetchesTheMapOnceForManyStaleWrites() {
        cluster.commitEpoch(1, 2, 4, false);
        cluster.publishMap(1, 2, 3, 4);
        List<PutResult> results = new ArrayList<>();

        IntStream.range(0, 200).forEach(seed -> cluster.client.put(createContent(seed, 10), results::add));
        cluster.waitUntilIdle();

        assertThat(results)
                .hasSize(200)
                .allMatch(result -> result instanceof PutResult.Saved saved && saved.epoch() == 2);
        assertThat(cluster.countRequests(GetMap.class)).isEqualTo(1);
        assertThat(cluster.getReplica(4).blobs).hasSize(200);
    }

    @Test
    void fetchesTheMapElsewhereIfItsSourceDoesNotAnswer() {
        cluster.commitEpoch(1, 2, 3, true);
        cluster.publishMap(1, 2, 3, 4, 5);
        List<Object> dropped = new ArrayList<>();
        cluster.network.setMessageFilter(
                (_, _, message) -> message instanceof GetMap && dropped.isEmpty() && dropped.add(message));

        assertThat(cluster.put(content)).isInstanceOf(PutResult.Saved.class);
        assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(25));
    }

    @Test
    void resendsTheThirdCopyAfterAStaleEpoch() {
        cluster.commitEpoch(1, 2, 3, true);
        cluster.publishMap(3);
        cluster.getLoop(3).pause();

        assertThat(cluster.put(content)).isEqualTo(new PutResult.Saved(digest, content.length, 1, false));
        cluster.getLoop(3).resume();
        cluster.waitUntilIdle();

        assertThat(cluster.listHolders(digest)).containsExactly(1, 2, 3);
    }

    @Test
    void pausedReplicaNeitherDelaysWritesNorFillsMemory() {
        cluster.getLoop(3).pause();

        for (int seed = 0; seed < 600; seed++) {
            assertThat(cluster.put(createContent(seed, Limits.MAX_INLINE_BYTES)))
                    .isInstanceOf(PutResult.Saved.class);
            assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(2));
        }

        assertThat(cluster.client.getOperationCount()).isEqualTo((16 << 20) / Limits.MAX_INLINE_BYTES);
    }

    @Test
    void commitsAStagedUploadInANewEpochWithoutResendingIt() {
        cluster.getReplica(1).override = request -> {
            if (request instanceof StageChunk chunk && chunk.offset() == 10L * Limits.CHUNK_BYTES) {
                cluster.commitEpoch(1, 2, 3, true);
                cluster.publishMap(1, 2, 3);
            }
            return null;
        };

        assertThat(((PutResult.Saved) cluster.put(createContent(3, LARGE_BYTES))).epoch())
                .isEqualTo(2);
        cluster.waitUntilIdle();

        assertThat(cluster.countRequests(StageChunk.class)).isEqualTo(3 * 21);
    }

    @Test
    void restartsAnUploadThatTheNodeHasDropped() {
        cluster.getLoop(3).kill();
        ScriptedReplica replica = cluster.getReplica(1);
        replica.override = request -> {
            if (request instanceof StageChunk chunk && chunk.offset() == 18L * Limits.CHUNK_BYTES) {
                replica.uploads.clear();
                replica.override = _ -> null;
            }
            return null;
        };
        byte[] blob = createContent(4, LARGE_BYTES);

        assertThat(cluster.put(blob)).isInstanceOf(PutResult.Saved.class);
        assertThat(cluster.listHolders(Digest.compute(blob))).containsExactly(1, 2);
    }

    @Test
    void succeedsOnALossyNetwork() {
        cluster.network.setConditions(NetworkConditions.RELIABLE.withLoss(0.02).withDuplication(0.05));

        for (int seed = 0; seed < 200; seed++) {
            byte[] blob = createContent(seed, seed % 50 == 0 ? 3 * Limits.CHUNK_BYTES : 100);
            assertThat(cluster.put(blob)).isInstanceOf(PutResult.Saved.class);
            ScriptedCluster.assertFound(cluster.get(Digest.compute(blob)), blob);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"NO_QUORUM", "NO_SPACE", "UNAUTHORIZED"})
    void reportsTheMostSpecificErrorAtTheDeadline(ErrorCode code) {
        // One full member beside a silent one is an outage, which a substitute will end.
        cluster.failRequests(Put.class, code, code == ErrorCode.NO_SPACE ? new int[] {1, 3} : new int[] {1});
        cluster.getLoop(2).kill();

        assertFailed(cluster.put(content), code);
        assertThat(cluster.lastLatency).isEqualTo(Duration.ofSeconds(5).plusNanos(250L * content.length));
    }

    @ParameterizedTest(name = "isThirdReplicaSilent={0}")
    @ValueSource(booleans = {false, true})
    void commitsNoUploadWithoutASecondReplicaThatHasSpace(boolean isThirdReplicaSilent) {
        byte[] blob = createContent(1, LARGE_BYTES);
        cluster.failRequests(BlobRequest.OpenUpload.class, ErrorCode.NO_SPACE, 2, 3);
        if (isThirdReplicaSilent) {
            cluster.getLoop(3).kill();
        }

        assertFailed(cluster.put(blob), isThirdReplicaSilent ? ErrorCode.UNAVAILABLE : ErrorCode.NO_SPACE);

        assertThat(cluster.getReplica(1).blobs).isEmpty();
    }

    @Test
    void commitsAStagedUploadOnceASecondReplicaHasSpace() {
        cluster.failRequests(BlobRequest.OpenUpload.class, ErrorCode.NO_SPACE, 2, 3);
        cluster.scheduler.schedule(TimeUnit.SECONDS.toNanos(2), () -> cluster.getReplica(2).override = _ -> null);

        assertThat(cluster.put(createContent(1, LARGE_BYTES))).isInstanceOf(PutResult.Saved.class);
    }

    @Test
    void retriesUntilTheReplicasRecover() {
        cluster.failRequests(Put.class, ErrorCode.NO_QUORUM, 1, 2, 3);
        cluster.scheduler.schedule(
                TimeUnit.SECONDS.toNanos(2), () -> cluster.replicas.forEach(replica -> replica.override = _ -> null));

        assertThat(cluster.put(content)).isInstanceOf(PutResult.Saved.class);
        assertThat(cluster.lastLatency).isBetween(Duration.ofMillis(2000), Duration.ofMillis(2210));
    }

    @Test
    void reportsADigestMismatchAtOnce() {
        PutResult result = cluster.await(callback -> cluster.client.put(digest, new byte[1], callback));

        assertFailed(result, ErrorCode.DIGEST_MISMATCH);
        assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(2));
    }

    @Test
    void doesNotRetryAWriteWithAFixedEpoch() {
        cluster.commitEpoch(1, 2, 3, true);
        cluster.publishMap(1, 2, 3);

        assertFailed(putAtEpoch(1), ErrorCode.STALE_EPOCH);
        assertThat(cluster.listHolders(digest)).isEmpty();
        assertThat(putAtEpoch(2)).isEqualTo(new PutResult.Saved(digest, content.length, 2, false));

        cluster.failRequests(Put.class, ErrorCode.NO_QUORUM, 1, 2, 3);
        assertFailed(putAtEpoch(2), ErrorCode.NO_QUORUM);
        assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(2));
    }

    @Test
    void reportsASourceErrorAndClosesTheSourceOnce() {
        List<String> events = new ArrayList<>();
        BlobSource source = new BlobSource() {
            @Override
            public long getSize() {
                return LARGE_BYTES;
            }

            @Override
            public void readChunk(long offset, int length, Consumer<ChunkResult> callback) {
                callback.accept(new Failed(ErrorCode.INVALID_REQUEST, "truncated"));
            }

            @Override
            public void close() {
                events.add("closed");
            }
        };

        assertFailed(
                cluster.<PutResult>await(callback -> cluster.client.put(digest, source, callback)),
                ErrorCode.INVALID_REQUEST);
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(events).containsExactly("closed");
    }

    @Test
    void refusesOperationsPastTheLimit() {
        ProtocolClient client =
                cluster.createClient("limited", new ClientConfig(cluster.endpoints, Duration.ofSeconds(5), 1, false));
        client.put(content, _ -> {});

        assertFailed(cluster.<PutResult>await(callback -> client.put(content, callback)), ErrorCode.OVERLOADED);
    }

    @Test
    void sendsEveryThirdCopyOfABurstOfUploadsToASomewhatSlowerReplica() {
        cluster.limitRequestRate(StageChunk.class, 100, 1, 2);
        cluster.limitRequestRate(StageChunk.class, 60, 3);

        saveBurstOfUploads(50);
        cluster.waitUntilIdle();

        assertThat(cluster.getReplica(3).countRequests(StageChunk.class)).isEqualTo(50 * 6);
    }

    @Test
    void burstOfUploadsWaitsOnlyOnceForAMuchSlowerReplica() {
        cluster.limitRequestRate(StageChunk.class, 100, 1, 2);
        cluster.limitRequestRate(StageChunk.class, 10, 3);
        long startNanos = cluster.scheduler.readNanos();

        saveBurstOfUploads(50);

        assertThat(Duration.ofNanos(cluster.scheduler.readNanos() - startNanos)).isLessThan(Duration.ofMillis(4200));
    }

    /** The replicas keep nothing, so that every upload sends its 6 chunks and the heap stays small. */
    private void saveBurstOfUploads(int uploadCount) {
        byte[] blob = new byte[6 * Limits.CHUNK_BYTES];
        Digest blobDigest = Digest.compute(blob);
        cluster.replicas.forEach(replica -> replica.override = request ->
                request instanceof BlobRequest.Commit commit && replica.uploads.remove(commit.uploadId()) != null
                        ? new Response.Stored(1, false)
                        : null);
        List<PutResult> results = new ArrayList<>();
        IntStream.range(0, uploadCount).forEach(_ -> cluster.client.put(blobDigest, blob, results::add));
        cluster.scheduler.runUntil(() -> results.size() == uploadCount, Duration.ofMinutes(1));
        assertThat(results).hasSize(uploadCount).hasOnlyElementsOfType(PutResult.Saved.class);
    }

    private PutResult putAtEpoch(long epoch) {
        return cluster.await(
                callback -> cluster.client.putAtEpoch(epoch, digest, BlobSource.fromBytes(content), callback));
    }
}
