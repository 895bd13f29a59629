package io.epochstore.client;

import static io.epochstore.client.ScriptedCluster.assertFailed;
import static io.epochstore.client.ScriptedCluster.assertFound;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.BlobRequest.Read;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.testkit.SimulatedLoop;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DownloadTest {
    private static final byte[] CONTENT = ScriptedReplica.createContent(1, 20 * Limits.CHUNK_BYTES + 7);

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Digest digest = cluster.storeBlob(CONTENT, 1, 2, 3);

    @Test
    void waitsForTheOnlyHolderOfABlobThatIsBeingWritten() {
        byte[] unsavedContent = ScriptedReplica.createContent(7, 3 * Limits.CHUNK_BYTES);
        Digest unsavedDigest = cluster.storeBlob(unsavedContent, 1);
        cluster.delayResponses(1, request -> Duration.ofMillis(request instanceof BlobRequest.Read ? 400 : 0));

        assertFound(cluster.get(unsavedDigest), unsavedContent);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, Limits.CHUNK_BYTES - 1, 20 * Limits.CHUNK_BYTES, 21 * Limits.CHUNK_BYTES})
    void readsARangeThatIsCutAtTheEnd(int offset) {
        int length = 2 * Limits.CHUNK_BYTES;
        byte[] expected = Arrays.copyOfRange(
                CONTENT, Math.min(offset, CONTENT.length), Math.min(offset + length, CONTENT.length));

        assertFound(cluster.await(callback -> cluster.client.getRange(digest, offset, length, callback)), expected);
    }

    @Test
    void readsARangeOfASmallBlobAndRefusesANegativeOffset() {
        Digest smallDigest = cluster.storeBlob(new byte[] {1, 2, 3, 4}, 1, 2, 3);

        assertFound(cluster.await(callback -> cluster.client.getRange(smallDigest, 1, 2, callback)), new byte[] {2, 3});
        assertFailed(
                cluster.<GetResult>await(callback -> cluster.client.getRange(smallDigest, -1, 2, callback)),
                ErrorCode.INVALID_REQUEST);
    }

    @Test
    void readsTheSizeWithoutContent() {
        GetResult result = cluster.await(callback -> cluster.client.getSize(digest, callback));

        assertFound(result, new byte[0]);
        assertThat(((GetResult.Found) result).size()).isEqualTo(CONTENT.length);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsOverInMidStream(boolean isKilled) {
        for (ScriptedReplica replica : cluster.replicas) {
            replica.override = request -> {
                if (request instanceof Read read && read.offset() == 5L * Limits.CHUNK_BYTES) {
                    cluster.replicas.forEach(other -> other.override = _ -> null);
                    SimulatedLoop loop = cluster.getLoop(replica.nodeId);
                    loop.execute(isKilled ? loop::kill : loop::pause);
                }
                return null;
            };
        }

        assertFound(cluster.get(digest), CONTENT);
        assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(200));
        assertThat(cluster.replicas)
                .filteredOn(replica -> replica.countRequests(Read.class) > 0)
                .hasSizeGreaterThan(1);
    }

    @Test
    void withholdsTheLastChunkOfWrongContent() {
        byte[] damaged = CONTENT.clone();
        damaged[5]++;
        cluster.replicas.forEach(replica -> replica.blobs.put(digest, damaged));
        ByteArrayOutputStream received = new ByteArrayOutputStream();
        BlobSink sink = (bytes, written) -> {
            received.writeBytes(bytes);
            written.accept(null);
        };

        GetResult result =
                cluster.await(callback -> cluster.client.download(digest, 0, Long.MAX_VALUE, sink, callback));

        assertFailed(result, ErrorCode.DAMAGED_COPY);
        assertThat(received.size()).isEqualTo(20 * Limits.CHUNK_BYTES);
        cluster.scheduler.runFor(Duration.ofMillis(10));
        assertThat(cluster.countRequests(BlobRequest.ReportDamage.class)).isOne();
    }

    @Test
    void readsOnlyAWindowAheadOfABlockedSinkAndStopsOnItsError() {
        cluster.warmUpLargeReads();
        List<Consumer<Failed>> writeCallbacks = new ArrayList<>();
        List<GetResult> results = new ArrayList<>();
        cluster.client.download(digest, 0, Long.MAX_VALUE, (_, written) -> writeCallbacks.add(written), results::add);
        cluster.scheduler.runFor(Duration.ofSeconds(30));
        assertThat(writeCallbacks).hasSize(1);
        assertThat(cluster.countRequests(Read.class)).isEqualTo(Limits.UPLOAD_WINDOW_CHUNKS);

        Failed error = new Failed(ErrorCode.UNAVAILABLE, "the receiver has disconnected");
        writeCallbacks.getFirst().accept(error);

        assertThat(results).containsExactly(error);
        assertThat(cluster.client.getOperationCount()).isZero();
    }

    @Test
    void readsOneChunkInOneRequestUntilASmallBlobIsRead() {
        byte[] largeContent = ScriptedReplica.createContent(2, Limits.CHUNK_BYTES);
        Digest largeDigest = cluster.storeBlob(largeContent, 1, 2, 3);
        cluster.warmUpSizePrediction();

        assertFound(cluster.get(largeDigest), largeContent);
        assertThat(cluster.countRequests(BlobRequest.class)).isOne();
        assertThat(cluster.get(new Digest(1, 2, 3, 4))).isInstanceOf(GetResult.NotFound.class);
        assertFound(cluster.get(cluster.storeBlob(new byte[] {1}, 1, 2, 3)), new byte[] {1});
        assertThat(cluster.countRequests(BlobRequest.ReadInline.class)).isZero();

        assertFound(cluster.get(largeDigest), largeContent);
        assertThat(cluster.countRequests(BlobRequest.ReadInline.class)).isOne();
    }

    @Test
    void readsInSmallPiecesOnASlowLink() {
        byte[] content = ScriptedReplica.createContent(2, Limits.CHUNK_BYTES);
        for (int nodeId = 1; nodeId <= 5; nodeId++) {
            cluster.delayResponses(
                    nodeId, request -> Duration.ofMillis(request instanceof Read read ? read.maxLength() / 64 : 0));
        }

        assertFound(cluster.get(cluster.storeBlob(content, 1, 2, 3)), content);
    }

    @Test
    void readsInThePiecesThatTheSinksBudgetPermitsAndReleasesThem() {
        List<Integer> reservations = new ArrayList<>();
        ByteArrayOutputStream received = new ByteArrayOutputStream();
        class BudgetedSink implements ChunkSink, ChunkBudget {
            @Override
            public ChunkBudget findBudget() {
                return this;
            }

            @Override
            public int reserveChunk(int maxLength, boolean isRequired) {
                return reservations.size() < 2 && reservations.add(Math.min(maxLength, 300_000))
                        ? reservations.getLast()
                        : 0;
            }

            @Override
            public void releaseChunk(int length) {
                assertThat(reservations.removeFirst()).isEqualTo(length);
            }

            @Override
            public void writeChunk(Payload content, Consumer<Failed> callback) {
                assertThat(reservations).contains(content.getLength());
                received.writeBytes(content.toArray());
                callback.accept(null);
            }
        }

        GetResult result = cluster.await(
                callback -> cluster.client.stream(digest, 0, Long.MAX_VALUE, new BudgetedSink(), callback));

        assertThat(result).isInstanceOf(GetResult.Found.class);
        assertThat(Digest.compute(received.toByteArray())).isEqualTo(digest);
        assertThat(reservations).isEmpty();
    }

    @Test
    void fillsOneArrayAtATimeIfTwoExceedTheirShareOfTheHeap() {
        var config = new ClientConfig(
                cluster.endpoints, ClientConfig.DEFAULT_TIMEOUT, 100, false, 112, CONTENT.length, null);
        ProtocolClient client = cluster.createClient("limited", config);
        List<GetResult> results = new ArrayList<>();

        client.get(digest, results::add);
        client.get(digest, results::add);
        cluster.scheduler.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(5));

        assertThat(cluster.replicas.stream().flatMap(replica -> replica.requests.stream()))
                .filteredOn(request -> request instanceof Read read && read.offset() == 0)
                .hasSize(1);
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(results).hasSize(2).allSatisfy(result -> assertFound(result, CONTENT));
    }
}
