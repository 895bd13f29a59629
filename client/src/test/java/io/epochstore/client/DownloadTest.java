package io.epochstore.client;

import static io.epochstore.client.ScriptedCluster.assertFailed;
import static io.epochstore.client.ScriptedCluster.assertFound;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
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
    }

    @Test
    void readsOnlyAWindowAheadOfABlockedSinkAndStopsOnItsError() {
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
}
