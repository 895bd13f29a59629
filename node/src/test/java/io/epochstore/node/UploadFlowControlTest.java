package io.epochstore.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.BlobSource;
import io.epochstore.client.ClientConfig;
import io.epochstore.client.Failed;
import io.epochstore.client.ProtocolClient;
import io.epochstore.client.PutResult;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.BlobRequest.AbortUpload;
import io.epochstore.core.message.BlobRequest.OpenUpload;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.UploadWindow;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.testkit.SimulatedLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real clients upload to real nodes, on simulated time. */
class UploadFlowControlTest extends NodeTestBase {
    private static final int CHUNK_COUNT = 6;
    private static final byte[] BLOB = new byte[CHUNK_COUNT * Limits.CHUNK_BYTES];
    private static final Digest BLOB_DIGEST = Digest.compute(BLOB);

    private final List<PutResult> results = new ArrayList<>();
    private final List<Long> chunkOffsetsAtNode0 = new ArrayList<>();
    private Predicate<StageChunk> isChunkDropped = _ -> false;
    private int clientCount;

    @BeforeEach
    void observeChunks() {
        network.setMessageFilter((_, target, message) -> {
            if (!(message instanceof StageChunk chunk)) {
                return false;
            }
            if (target.equals(getEndpoint(0))) {
                chunkOffsetsAtNode0.add(chunk.offset());
            }
            return isChunkDropped.test(chunk);
        });
    }

    /** All uploads have one content, so that the disks stay small. Each begins before any is saved, and so sends it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void savesABurstThatLastsForSeveralTimeoutsAndSendsNoChunkTwice(boolean sharesClient) {
        int uploadCount = 60;
        diskLatency = Duration.ofMillis(800);
        ProtocolClient sharedClient = createClient(false);
        long startNanos = scheduler.readNanos();

        for (int index = 0; index < uploadCount; index++) {
            (sharesClient ? sharedClient : createClient(false)).put(BLOB_DIGEST, BLOB, results::add);
        }
        scheduler.runFor(Duration.ofMillis(700));
        assertThat(chunkOffsetsAtNode0).as("chunks before the first write ends").hasSizeLessThanOrEqualTo(60);
        scheduler.runUntil(() -> results.size() == uploadCount, Duration.ofMinutes(5));

        assertThat(results).hasSize(uploadCount).hasOnlyElementsOfType(PutResult.Saved.class);
        assertThat(Duration.ofNanos(scheduler.readNanos() - startNanos))
                .isGreaterThan(ClientConfig.DEFAULT_TIMEOUT.multipliedBy(3));
        assertThat(chunkOffsetsAtNode0).hasSizeLessThanOrEqualTo(uploadCount * CHUNK_COUNT);
    }

    @Test
    void resumesAtTheFirstLostChunk() {
        long endNanos = scheduler.readNanos() + Duration.ofSeconds(1).toNanos();
        isChunkDropped = chunk -> chunk.offset() == 4L * Limits.CHUNK_BYTES && scheduler.readNanos() < endNanos;

        createClient(false).put(BLOB_DIGEST, BLOB, results::add);
        waitUntil(() -> !results.isEmpty());

        assertThat(results).hasOnlyElementsOfType(PutResult.Saved.class);
        assertThat(chunkOffsetsAtNode0).containsOnlyOnce(0L, 3L * Limits.CHUNK_BYTES);
    }

    @Test
    void failsAllQueuedUploadsWithinOneTimeoutIfNoneProgresses() {
        isChunkDropped = _ -> true;

        ProtocolClient sharedClient = createClient(false);

        for (int index = 0; index < 100; index++) {
            sharedClient.put(BLOB_DIGEST, BLOB, results::add);
        }
        scheduler.runFor(Duration.ofSeconds(7));

        assertThat(results).hasSize(100).hasOnlyElementsOfType(Failed.class);
        assertThat(sharedClient.getOperationCount()).isZero();
    }

    @Test
    void freesTheStagedSpaceOfAFailedUpload() {
        isChunkDropped = chunk -> chunk.offset() > 0;
        long expectedFreeBytes = stores.getFirst().getStatus().freeBytes();

        createClient(false).put(BLOB_DIGEST, BLOB, results::add);
        waitUntil(() -> !results.isEmpty());
        scheduler.runFor(Duration.ofSeconds(2));

        assertThat(results).hasOnlyElementsOfType(Failed.class);
        assertThat(stores.getFirst().getStatus().freeBytes()).isGreaterThan(expectedFreeBytes - Limits.CHUNK_BYTES);
    }

    @Test
    void clientsThatNeverUseTheirGrantsDoNotBlockOthers() {
        for (long uploadId = 1; uploadId <= 12; uploadId++) {
            var request = new OpenUpload(uploadId, DIGEST, BLOB.length);
            sendRequest(0, request);
            loops.getLast().scheduleRepeating(Duration.ofSeconds(1).toNanos(), () -> sendRequest(0, request));
        }
        scheduler.runFor(Duration.ofSeconds(5));

        assertThat(call(0, new OpenUpload(100, BLOB_DIGEST, BLOB.length))).isEqualTo(new UploadWindow(0, BLOB.length));
    }

    @Test
    void grantsTheMemoryOfAnAbortedUploadToTheNextOne() {
        List<Response> responses;
        long uploadId = 0;
        do {
            responses = sendRequest(0, new OpenUpload(++uploadId, BLOB_DIGEST, BLOB.length));
            scheduler.runFor(Duration.ofMillis(5));
        } while (!responses.isEmpty());

        assertThat(call(0, new AbortUpload(1, BLOB_DIGEST))).isEqualTo(Response.DONE);

        assertThat(awaitResponse(responses)).isEqualTo(new UploadWindow(0, BLOB.length));
    }

    @Test
    void requestsThatArriveAfterTheAbortStageNothing() {
        long expectedFreeBytes = stores.getFirst().getStatus().freeBytes();
        call(0, new AbortUpload(1, BLOB_DIGEST));

        assertFailure(call(0, new OpenUpload(1, BLOB_DIGEST, BLOB.length)), ErrorCode.CONTENT_NEEDED);
        assertFailure(
                call(0, new StageChunk(1, BLOB_DIGEST, BLOB.length, 0, new byte[Limits.CHUNK_BYTES])),
                ErrorCode.CONTENT_NEEDED);

        assertThat(stores.getFirst().getStatus().freeBytes()).isGreaterThan(expectedFreeBytes - Limits.CHUNK_BYTES);
    }

    @Test
    void refusesToOpenAnUploadWithAnInvalidSize() {
        call(0, new OpenUpload(1, BLOB_DIGEST, BLOB.length));

        assertFailure(call(0, new OpenUpload(1, BLOB_DIGEST, BLOB.length + 1)), ErrorCode.INVALID_REQUEST);
        assertFailure(call(0, new OpenUpload(2, BLOB_DIGEST, -1)), ErrorCode.INVALID_REQUEST);
        assertFailure(call(0, new OpenUpload(3, BLOB_DIGEST, Limits.MAX_BLOB_BYTES + 1)), ErrorCode.TOO_LARGE);
    }

    @Test
    void forwardsAnUploadWithoutFallingBack() {
        ProtocolClient forwardingClient = createClient(true);

        forwardingClient.put(BlobSource.fromBytes(new byte[2 * BLOB.length]), results::add);
        waitUntil(() -> !results.isEmpty());

        assertThat(results).hasOnlyElementsOfType(PutResult.Saved.class);
        assertThat(forwardingClient.getCounters()).containsEntry("write_retries", 0L);
    }

    @Test
    void queuedUploadsLeaveAPausedForwarderTogether() {
        ProtocolClient forwardingClient = createClient(true);
        forwardingClient.adoptMap(nodes.getFirst().findMap());
        network.setMessageFilter((_, _, message) ->
                message instanceof BlobRequest.Forward forward && forward.write() instanceof OpenUpload);

        for (int index = 0; index < 100; index++) {
            forwardingClient.put(BLOB_DIGEST, BLOB, results::add);
        }
        scheduler.runFor(Duration.ofSeconds(7));

        assertThat(results).hasSize(100).hasOnlyElementsOfType(PutResult.Saved.class);
    }

    @Test
    void uploadOutlastsItsTimeoutWhileTheNodesWriteTheChunksOfOthers() {
        long endNanos = scheduler.readNanos() + Duration.ofSeconds(12).toNanos();
        isChunkDropped = chunk -> chunk.digest().equals(BLOB_DIGEST) && scheduler.readNanos() < endNanos;
        byte[] otherChunk = new byte[Limits.CHUNK_BYTES];

        createClient(false).put(BLOB_DIGEST, BLOB, results::add);
        for (long index = 0; index < 12; index++) {
            sendRequest(0, new StageChunk(1, DIGEST, 20L * otherChunk.length, index * otherChunk.length, otherChunk));
            scheduler.runFor(Duration.ofSeconds(1));
        }
        waitUntil(() -> !results.isEmpty());

        assertThat(results).hasOnlyElementsOfType(PutResult.Saved.class);
    }

    private ProtocolClient createClient(boolean forwardsWrites) {
        SimulatedLoop loop = scheduler.createLoop();
        var endpoint = new Endpoint("uploader-" + ++clientCount, "uploader", clientCount);
        var config = new ClientConfig(List.of(getEndpoint(0))).withWriteForwarding(forwardsWrites);
        Transport transport = network.attach(endpoint, loop);
        // Uploads of one content stand for those of different blobs here.
        Transport unsharedTransport = (target, lane, request, timeoutNanos, handler) -> transport.sendRequest(
                target,
                lane,
                request instanceof OpenUpload open
                        ? new OpenUpload(open.uploadId(), open.digest(), open.size())
                        : request,
                timeoutNanos,
                handler);
        return new ProtocolClient(loop, unsharedTransport, config, _ -> false);
    }
}
