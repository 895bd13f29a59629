package io.epochstore.client;

import static io.epochstore.client.ScriptedCluster.assertFailed;
import static io.epochstore.client.ScriptedCluster.assertFound;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.routing.Route;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest.ReportDamage;
import io.epochstore.core.message.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Large blobs whose copies have damage that their nodes have not detected. */
class DamagedDownloadTest {
    private static final int LARGE_BYTES = 3 * Limits.CHUNK_BYTES + 7;

    /** What the client has read before, which decides its first requests. */
    enum ClientState {
        NEW,
        OPEN_WINDOW,
        EXPECTS_LARGE_BLOB
    }

    private final ScriptedCluster cluster = new ScriptedCluster();
    private byte[] content;
    private Digest digest;
    private ScriptedReplica primary;

    static Stream<Arguments> listCases() {
        return Stream.of(ClientState.values())
                .flatMap(state -> Stream.of(
                        Arguments.of(state, Limits.CHUNK_BYTES, 500_000),
                        Arguments.of(state, LARGE_BYTES, 500_000),
                        Arguments.of(state, LARGE_BYTES, 2_500_000)));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void readIntoMemoryStartsAgainAtAnotherReplicaAndReportsTheFirst(ClientState state, int size, int flippedOffset) {
        storeBlob(state, size);
        primary.flippedOffset = flippedOffset;

        assertFound(cluster.get(digest), content);

        assertThat(primary.countRequests(ReportDamage.class))
                .isPositive()
                .isEqualTo(cluster.countRequests(ReportDamage.class));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void streamGetsNoWrongByte(ClientState state, int size, int flippedOffset) {
        storeBlob(state, size);
        primary.flippedOffset = flippedOffset;
        ByteArrayOutputStream received = new ByteArrayOutputStream();
        BlobSink sink = (bytes, written) -> {
            received.writeBytes(bytes);
            written.accept(null);
        };

        GetResult result =
                cluster.await(callback -> cluster.client.download(digest, 0, Long.MAX_VALUE, sink, callback));

        assertThat(result).isInstanceOf(GetResult.Found.class);
        assertThat(Digest.compute(received.toByteArray())).isEqualTo(digest);
    }

    @ParameterizedTest
    @CsvSource({"0, 1048576", "0, 3000000", "499999, 2", "100, 3000000"})
    void rangeGetsNoWrongByte(int offset, int length) {
        storeBlob(ClientState.EXPECTS_LARGE_BLOB, LARGE_BYTES);
        primary.flippedOffset = 500_000;

        GetResult result = cluster.await(callback -> cluster.client.getRange(digest, offset, length, callback));

        assertFound(result, Arrays.copyOfRange(content, offset, offset + length));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void findsTheOnlyCopyThatMatchesTheDigestAlthoughAllMatchTheirChecksums(int intactNodeId) {
        storeBlob(ClientState.NEW, LARGE_BYTES);
        IntStream.rangeClosed(1, 3)
                .filter(nodeId -> nodeId != intactNodeId)
                .forEach(nodeId -> cluster.getReplica(nodeId).blobs.put(digest, new byte[LARGE_BYTES]));

        assertFound(cluster.get(digest), content);
    }

    @Test
    void failsIfNoCopyMatchesTheDigest() {
        storeBlob(ClientState.NEW, LARGE_BYTES);
        cluster.replicas.forEach(replica -> replica.blobs.put(digest, new byte[LARGE_BYTES]));

        assertFailed(cluster.get(digest), ErrorCode.DAMAGED_COPY);
    }

    @Test
    void neverAnswersNotFoundIfTheOnlyCopyIsDamaged() {
        storeBlob(ClientState.EXPECTS_LARGE_BLOB, Limits.CHUNK_BYTES);
        cluster.replicas.forEach(replica -> replica.blobs.clear());
        primary.blobs.put(digest, content);
        primary.flippedOffset = 5;

        assertFailed(cluster.get(digest), ErrorCode.UNAVAILABLE);
    }

    private void storeBlob(ClientState state, int size) {
        switch (state) {
            case NEW -> {}
            case OPEN_WINDOW -> cluster.warmUpLargeReads();
            case EXPECTS_LARGE_BLOB -> cluster.warmUpSizePrediction();
        }
        content = ScriptedReplica.createContent(1, size);
        digest = cluster.storeBlob(content, 1, 2, 3);
        primary = cluster.replicas.get(Route.getPrimaryIndex(digest));
    }
}
