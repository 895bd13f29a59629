package io.epochstore.node.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.Failed;
import io.epochstore.client.PutResult;
import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.message.BlobRequest.OpenUpload;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.store.index.CopyState;
import io.epochstore.testkit.NetworkConditions;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UploadTest extends ServiceTestBase {
    private static final int BLOB_BYTES = 6 << 20;
    private static final Duration FAST_INTERVAL = Duration.ofMillis(1);
    private static final Duration SLOW_INTERVAL = Duration.ofMillis(250);

    /** Sends one piece in each {@code interval}, up to {@code endOffset}, unless the upload is paused. */
    private final class TestWriter implements Upload.Listener {
        private final byte[] content;
        private final Upload upload;
        private Duration interval = FAST_INTERVAL;
        private int offset;
        private int endOffset;
        private boolean isPaused;
        private @Nullable PutResult result;

        TestWriter(UploadRequest request, byte[] content) {
            this.content = content;
            endOffset = content.length;
            upload = service.createUpload(request, this);
        }

        @Override
        public void beginContent() {
            loop.schedule(interval.toNanos(), this::sendPiece);
        }

        @Override
        public void setPaused(boolean isNowPaused) {
            isPaused = isNowPaused;
        }

        @Override
        public void handleResult(PutResult newResult) {
            assertThat(result).isNull();
            result = newResult;
        }

        private void sendPiece() {
            if (!isPaused && offset < endOffset) {
                // Not a divisor of the block size, so that pieces span blocks.
                int length = Math.min(Upload.MAX_PIECE_BYTES - 100, endOffset - offset);
                offset += length;
                upload.writeContent(new Payload(content).slice(offset - length, length));
                assertThat(service.getBudget().getUsedBytes()).isLessThan(MEMORY_BYTES);
            }
            if (offset == content.length) {
                upload.endContent();
            } else {
                beginContent();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5, 65_536, 65_537, 1 << 20, (2 << 20) + 1, 8 << 20, (8 << 20) + 1, 20_000_000})
    void savesContentWithAndWithoutDeclaredDigestAndSize(int size) {
        assertSaves(startPut(createContent(size)));
        assertSaves(startUpload(new UploadRequest(null, UploadRequest.UNKNOWN_SIZE, null), createContent(size)));
    }

    @Test
    void savesADetachedUploadAndAsksOthersToWaitMeanwhile() {
        diskLatency = Duration.ofMillis(800);
        TestWriter writer = startPut(createContent(80 << 20));
        writer.upload.makeDetachable();
        List<Digest> digests = List.of(Digest.compute(writer.content));
        waitUntil(() -> writer.offset == writer.content.length);
        scheduler.runFor(Duration.ofSeconds(4));
        assertThat(service.findRetryDelay(digests)).isNull();
        scheduler.runFor(Duration.ofSeconds(2));
        assertThat(service.findRetryDelay(digests)).isBetween(Duration.ofMillis(5500), Duration.ofSeconds(6));

        writer.upload.detach();

        assertThat(service.findRetryDelay(List.of(DIGEST))).isNull();
        assertThat(scheduler.runUntil(() -> service.findRetryDelay(digests) == null, Duration.ofMinutes(2)))
                .isTrue();
        assertThat(IntStream.range(0, nodes.size()).filter(nodeId -> holds(nodeId, digests.getFirst())))
                .hasSizeGreaterThanOrEqualTo(2);
        assertThat(writer.result).isNull();
    }

    @Test
    void reportsALongWriteToOtherNodesUntilItEnds() {
        diskLatency = Duration.ofMillis(800);
        TestWriter writer = startPut(createContent(80 << 20));
        writer.upload.makeDetachable();
        Digest digest = Digest.compute(writer.content);
        waitUntil(() -> writer.offset == writer.content.length);
        assertThat(queryRetryDelay(digest)).isEmpty();

        scheduler.runFor(Duration.ofSeconds(13));
        assertThat(queryRetryDelay(digest).orElseThrow()).isBetween(Duration.ofSeconds(11), Duration.ofSeconds(13));
        assertThat(queryRetryDelay(DIGEST)).isEmpty();

        writer.upload.cancel();
        scheduler.runFor(Duration.ofSeconds(11));
        assertThat(queryRetryDelay(digest)).isEmpty();
    }

    @Test
    void cancelsADetachedUploadWhoseContentIsIncomplete() {
        TestWriter writer = startPut(createContent(BLOB_BYTES));
        writer.upload.makeDetachable();
        writer.interval = SLOW_INTERVAL;
        scheduler.runFor(Duration.ofSeconds(6));

        writer.upload.detach();

        Digest digest = Digest.compute(writer.content);
        assertThat(service.findRetryDelay(List.of(digest))).isNull();
        waitUntil(() -> service.getBudget().getUsedBytes() == 0);
        // The writer goes on, so an upload that was not cancelled would save the blob.
        scheduler.runFor(Duration.ofMinutes(1));
        assertThat(IntStream.range(0, nodes.size()).filter(nodeId -> holds(nodeId, digest)))
                .isEmpty();
    }

    @Test
    void savesOtherUploadsWhileSlowClientsHoldLittleMemory() {
        byte[] content = createContent(BLOB_BYTES);
        List<TestWriter> slowWriters = Stream.generate(
                        () -> startUpload(new UploadRequest(null, BLOB_BYTES, null), content))
                .limit(200)
                .toList();
        slowWriters.forEach(writer -> writer.interval = SLOW_INTERVAL);
        scheduler.runFor(Duration.ofSeconds(3));

        assertSaves(startPut(createContent(100 << 10)));
        assertSaves(startPut(createContent(BLOB_BYTES)));

        assertThat(slowWriters).allMatch(writer -> writer.offset > 500_000 && writer.result == null);
        slowWriters.forEach(writer -> writer.upload.cancel());
    }

    @Test
    void savesBurstThatExceedsTheBudget() {
        List<TestWriter> writers = Stream.generate(() -> startPut(createContent(3 << 20)))
                .limit(24)
                .toList();

        writers.forEach(this::assertSaves);
    }

    @Test
    void streamsFastUploadToReplicasBeforeItEnds() {
        TestWriter writer = startPut(createContent(BLOB_BYTES));
        waitUntil(() -> !listSentRequests(StageChunk.class).isEmpty());
        assertThat(writer.offset).isLessThan(BLOB_BYTES);

        assertSaves(writer);
        assertThat(listSentRequests(StageChunk.class)).hasSizeLessThanOrEqualTo(3 * BLOB_BYTES / Limits.CHUNK_BYTES);
    }

    @Test
    void stopsStreamingWhenClientStallsAndSavesLaterOnNewReplicas() {
        TestWriter writer = startPut(createContent(BLOB_BYTES));
        writer.endOffset = BLOB_BYTES / 2;
        waitUntil(() -> !listSentRequests(StageChunk.class).isEmpty());
        scheduler.runFor(Duration.ofNanos(2 * Upload.TICK_NANOS));
        assertThat(service.client.getOperationCount()).isZero();
        assertThat(service.getBudget().getUsedBytes()).isEqualTo(TransferMemory.BASE_BYTES);

        replaceNode0WithNode3(List.of());
        stopNode(2);
        writer.endOffset = BLOB_BYTES;

        assertSaves(writer);
    }

    @Test
    void withholdsLastChunkOfWrongContentThatItSpools() {
        int size = 2 * BLOB_BYTES;
        Digest digest = Digest.compute(createContent(size));

        assertFails(startUpload(new UploadRequest(digest, size, null), createContent(size)), ErrorCode.DIGEST_MISMATCH);

        assertThat(listSentRequests(StageChunk.class))
                .isNotEmpty()
                .allMatch(chunk -> chunk.offset() + Limits.CHUNK_BYTES < size);
    }

    @ParameterizedTest
    @ValueSource(ints = {100_000, 1 << 20, 2 << 20, BLOB_BYTES})
    void namesTheDigestOfWrongContentAndStoresNothing(int size) {
        Digest digest = Digest.compute(createContent(size));
        TestWriter writer = startUpload(new UploadRequest(digest, size, null), createContent(size));

        assertFails(writer, ErrorCode.DIGEST_MISMATCH);

        assertThat(((Failed) writer.result).message())
                .contains(Digest.compute(writer.content).toString());
        scheduler.runFor(Duration.ofSeconds(5));
        assertThat(stores).allMatch(store -> store.getCopyState(digest) == CopyState.ABSENT);
    }

    @ParameterizedTest
    @ValueSource(ints = {100_000, 1 << 20, 2 << 20, BLOB_BYTES})
    void verifiesContentOfSavedDigest(int size) {
        byte[] content = createContent(size);
        Digest digest = saveBlob(content).digest();

        assertFails(startUpload(new UploadRequest(digest, size, null), createContent(size)), ErrorCode.DIGEST_MISMATCH);
        assertSaves(startPut(content));
    }

    /** No replica reads the wrong bytes, since another client has staged that chunk. */
    @Test
    void verifiesContentThatSharesAnotherUpload() {
        byte[] content = createContent(BLOB_BYTES);
        Digest digest = Digest.compute(content);
        stageFirstChunk(digest, content);
        content[0]++;

        assertFails(startUpload(new UploadRequest(digest, BLOB_BYTES, null), content), ErrorCode.DIGEST_MISMATCH);
    }

    @Test
    void wrongContentGainsNoClaimFromAnotherNamespacesUpload() {
        byte[] content = createContent(BLOB_BYTES);
        Digest digest = Digest.compute(content);
        stageFirstChunk(digest, content);
        content[0]++;
        Namespace namespace = switchToNewNamespace();

        assertFails(startUpload(new UploadRequest(digest, BLOB_BYTES, null), content), ErrorCode.DIGEST_MISMATCH);

        assertThat(stores).allMatch(store -> store.findClaim(digest, namespace.id()) == null);
    }

    /** The stalled upload has the right first chunk, and the other one all later chunks. */
    @ParameterizedTest
    @ValueSource(ints = {2 << 20, BLOB_BYTES})
    void wrongContentStoresNothingWithTheChunksOfAnotherUpload(int size) {
        byte[] content = createContent(size);
        Digest digest = Digest.compute(content);
        stageFirstChunk(digest, content);
        content[0]++;

        assertFails(startUpload(new UploadRequest(digest, size, null), content), ErrorCode.DIGEST_MISMATCH);
        scheduler.runFor(Duration.ofSeconds(2));
        assertThat(stores).allMatch(store -> store.listClaims(digest).isEmpty());

        content[0]--;
        assertSaves(startPut(content));
    }

    @ParameterizedTest
    @ValueSource(ints = {100_000, 2 << 20, BLOB_BYTES, 2 * BLOB_BYTES})
    void onlyRightContentRenewsAClaim(int size) {
        byte[] content = createContent(size);
        Digest digest = saveUnscrubbedBlob(content);
        Namespace renewedNamespace = Namespace.INITIAL_DEFAULT.withOpenGeneration(ledger.getEpoch() + 1);
        ledger.publishNamespace(renewedNamespace);
        scheduler.runFor(Duration.ofSeconds(3));
        sentRequests.clear();

        assertFails(startUpload(new UploadRequest(digest, size, null), createContent(size)), ErrorCode.DIGEST_MISMATCH);
        assertThat(stores).noneMatch(store -> store.listClaims(digest).contains(renewedNamespace.getOpenClaim()));

        TestWriter writer = startPut(content);
        assertSaves(writer);
        assertThat(((PutResult.Saved) writer.result).wasAlreadySaved()).isTrue();
        assertThat(stores)
                .filteredOn(store -> store.listClaims(digest).contains(renewedNamespace.getOpenClaim()))
                .hasSizeGreaterThanOrEqualTo(2);
        assertThat(sentRequests).noneMatch(request -> request instanceof Put || request instanceof StageChunk);
    }

    /** The largest size is spooled, and so streams while it is hashed. */
    @ParameterizedTest
    @ValueSource(ints = {100_000, 2 << 20, BLOB_BYTES, 2 * BLOB_BYTES})
    void onlyRightContentClaimsAnotherNamespacesBlob(int size) {
        byte[] content = createContent(size);
        Digest digest = saveBlob(content).digest();
        Namespace namespace = switchToNewNamespace();

        assertFails(startUpload(new UploadRequest(digest, size, null), createContent(size)), ErrorCode.DIGEST_MISMATCH);
        assertThat(stores).allMatch(store -> store.findClaim(digest, namespace.id()) == null);

        assertSaves(startPut(content));
        assertThat(stores)
                .filteredOn(store -> store.findClaim(digest, namespace.id()) != null)
                .hasSizeGreaterThanOrEqualTo(2);
    }

    @Test
    void takesTheLargeBlockFromAClientThatStalls() {
        TestWriter writer = startPut(createContent(1 << 20));
        writer.endOffset = 1000;
        waitUntil(() -> service.getBudget().getUsedBytes() >= Limits.CHUNK_BYTES);

        scheduler.runFor(Duration.ofNanos(Upload.TICK_NANOS * 3 / 2));

        assertThat(service.getBudget().getUsedBytes()).isEqualTo(TransferMemory.BASE_BYTES);
        writer.endOffset = writer.content.length;
        assertSaves(writer);
    }

    @Test
    void refusesContentOfAnotherSize() {
        assertFails(startUpload(new UploadRequest(null, 99, null), createContent(100)), ErrorCode.INVALID_REQUEST);
        assertFails(startUpload(new UploadRequest(null, 101, null), createContent(100)), ErrorCode.INVALID_REQUEST);
        assertFails(
                startUpload(new UploadRequest(null, Limits.MAX_BLOB_BYTES + 1, null), CONTENT), ErrorCode.TOO_LARGE);
    }

    @Test
    void failsUploadThatCannotBeSpooled() throws IOException {
        Files.delete(service.spool.path());

        assertFails(
                startUpload(new UploadRequest(null, UploadRequest.UNKNOWN_SIZE, null), createContent(9 << 20)),
                ErrorCode.UNAVAILABLE);
        assertSaves(startPut(createContent(BLOB_BYTES)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slowDuplicateIsRetainedFromItsLastByte(boolean hasClaimEnded) {
        Namespace namespace = switchToNewNamespace();
        byte[] content = createContent(BLOB_BYTES);
        assertSaves(startPut(content));
        TestWriter writer = startPut(content);
        writer.endOffset = BLOB_BYTES / 2;
        scheduler.runFor(Duration.ofSeconds(2));
        long generation = ledger.getEpoch() + 1;
        Namespace laterNamespace = namespace.withOpenGeneration(generation);
        ledger.publishNamespace(hasClaimEnded ? laterNamespace.withCutoff(generation) : laterNamespace);
        scheduler.runFor(Duration.ofSeconds(2));
        sentRequests.clear();

        writer.endOffset = BLOB_BYTES;
        assertSaves(writer);

        assertThat(sentRequests.stream().anyMatch(OpenUpload.class::isInstance))
                .as("a second write")
                .isEqualTo(hasClaimEnded);
        ledger.publishNamespace(laterNamespace.withCutoff(generation));
        scheduler.runFor(Duration.ofSeconds(2));
        assertSaves(writer);
    }

    @Test
    void smallUploadReservesOnlyItsSize() {
        TestWriter writer = startPut(createContent(1000));
        writer.endOffset = 1;
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(service.getBudget().getUsedBytes()).isLessThan(4096);
        writer.endOffset = 1000;
        assertSaves(writer);
    }

    @Test
    void reportsDuplicateAlsoIfTheReplicasAreSlow() {
        assertThat(saveBlob(CONTENT).wasAlreadySaved()).isFalse();
        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(saveBlob(CONTENT).wasAlreadySaved()).isTrue();

        network.setConditions(NetworkConditions.RELIABLE.withLatency(Duration.ofMillis(100), Duration.ofMillis(110)));
        assertThat(saveBlob(CONTENT).wasAlreadySaved()).isTrue();
    }

    /** The replicas see what they would if sync had overtaken the write's requests to two of them. */
    @Test
    void reportsNewBlobIfSyncHasJustSpreadItsOnlyCopy() {
        call(0, new Put(firstEpoch, DIGEST, CONTENT));
        waitUntil(() -> holds(1, DIGEST) && holds(2, DIGEST));

        assertThat(saveBlob(CONTENT).wasAlreadySaved()).isFalse();
        scheduler.runFor(Duration.ofSeconds(2));
        assertThat(saveBlob(CONTENT).wasAlreadySaved()).isTrue();
    }

    /** Asks only the replicas, as a node without the write does. */
    private Optional<Duration> queryRetryDelay(Digest digest) {
        List<Optional<Duration>> delays = new ArrayList<>();
        service.queryRetryDelay(List.of(digest), delay -> delays.add(Optional.ofNullable(delay)));
        waitUntil(() -> !delays.isEmpty());
        return delays.getFirst();
    }

    private Namespace switchToNewNamespace() {
        var namespace = Namespace.createPermanent(ledger.getEpoch() + 1, "show");
        ledger.publishNamespace(namespace);
        namespaces = ledger.getMap().namespaces();
        scheduler.runFor(Duration.ofSeconds(1));
        service = service.withNamespace(namespace.name());
        return namespace;
    }

    /** Begins a shared upload in {@code default} on each replica. */
    private void stageFirstChunk(Digest digest, byte[] content) {
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            call(nodeId, new OpenUpload(7, digest, content.length, true, Claim.DEFAULT_NAMESPACE_ID));
            call(nodeId, new StageChunk(7, digest, content.length, 0, Arrays.copyOf(content, Limits.CHUNK_BYTES)));
        }
    }

    private TestWriter startPut(byte[] content) {
        return startUpload(new UploadRequest(Digest.compute(content), content.length, null), content);
    }

    private TestWriter startUpload(UploadRequest request, byte[] content) {
        var writer = new TestWriter(request, content);
        writer.upload.start();
        return writer;
    }

    private void assertSaves(TestWriter writer) {
        waitUntil(() -> writer.result != null);
        Digest digest = Digest.compute(writer.content);
        assertThat(writer.result)
                .isInstanceOfSatisfying(
                        PutResult.Saved.class,
                        saved -> assertThat(saved.digest()).isEqualTo(digest));
        assertThat(IntStream.range(0, nodes.size()).filter(nodeId -> holds(nodeId, digest)))
                .hasSizeGreaterThanOrEqualTo(2);
    }

    private void assertFails(TestWriter writer, ErrorCode expectedCode) {
        waitUntil(() -> writer.result != null);
        assertThat(writer.result)
                .isInstanceOfSatisfying(
                        Failed.class, failure -> assertThat(failure.code()).isEqualTo(expectedCode));
    }
}
