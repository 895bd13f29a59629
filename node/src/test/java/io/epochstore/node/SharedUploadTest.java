package io.epochstore.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.ClientConfig;
import io.epochstore.client.Failed;
import io.epochstore.client.ProtocolClient;
import io.epochstore.client.PutResult;
import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest.OpenUpload;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response.UploadWindow;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.store.index.CopyState;
import io.epochstore.testkit.SimulatedLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Concurrent uploads of one digest. */
class SharedUploadTest extends NodeTestBase {
    private static final int CHUNK_COUNT = 20;
    private static final long STALLED_UPLOAD_ID = 7;

    private final byte[] content = new byte[CHUNK_COUNT * Limits.CHUNK_BYTES];
    private final byte[] wrongContent = new byte[content.length];
    private final List<PutResult> results = new ArrayList<>();
    private Digest digest;
    private int clientCount;
    private int chunkCountAtNode0;
    private int maxFileCountAtNode0;

    @BeforeEach
    void createContent() {
        scheduler.splitRandom().nextBytes(content);
        digest = Digest.compute(content);
        diskLatency = Duration.ofMillis(20);
        network.setMessageFilter((_, target, message) -> {
            chunkCountAtNode0 += message instanceof StageChunk && target.equals(getEndpoint(0)) ? 1 : 0;
            maxFileCountAtNode0 = Math.max(maxFileCountAtNode0, countBlobFiles());
            return false;
        });
    }

    @Test
    void manyUploadsWriteOneFile() {
        int uploadCount = 30;
        for (int index = 0; index < uploadCount; index++) {
            createClient().put(digest, content, results::add);
            scheduler.runFor(Duration.ofMillis(5));
        }
        waitUntil(() -> results.size() == uploadCount);

        assertThat(results).hasOnlyElementsOfType(PutResult.Saved.class);
        assertThat(maxFileCountAtNode0).isOne();
        assertThat(chunkCountAtNode0).isLessThan(uploadCount * CHUNK_COUNT / 2);
        assertStoredIntact();
    }

    @Test
    void continuesAStalledUploadWithoutWaitingForIt() {
        stageAndStall(content, 15);
        long startNanos = scheduler.readNanos();

        createClient().put(digest, content, results::add);
        waitUntil(() -> !results.isEmpty());

        assertThat(results).hasOnlyElementsOfType(PutResult.Saved.class);
        assertThat(Duration.ofNanos(scheduler.readNanos() - startNanos)).isLessThan(Duration.ofMillis(500));
        assertThat(chunkCountAtNode0).isEqualTo(CHUNK_COUNT);
        assertThat(call(0, new OpenUpload(STALLED_UPLOAD_ID, digest, content.length, true, Claim.DEFAULT_NAMESPACE_ID)))
                .isEqualTo(new UploadWindow(content.length, content.length, true));
        assertStoredIntact();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, CHUNK_COUNT - 1})
    void startsAgainAloneAfterWrongChunksOfAnotherUpload(int wrongChunkCount) {
        stageAndStall(wrongContent, wrongChunkCount);

        createClient().put(digest, content, results::add);
        waitUntil(() -> !results.isEmpty());

        assertThat(results).hasOnlyElementsOfType(PutResult.Saved.class);
        assertStoredIntact();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30, 100})
    void savesTheRightUploadBesideWrongOnes(int delayMillis) {
        createClient().put(digest, wrongContent, _ -> {});
        scheduler.runFor(Duration.ofMillis(delayMillis));
        createClient().put(digest, content, results::add);
        while (results.isEmpty()) {
            createClient().put(digest, wrongContent, _ -> {});
            scheduler.runFor(Duration.ofMillis(150));
        }

        assertThat(results).hasOnlyElementsOfType(PutResult.Saved.class);
        assertStoredIntact();
    }

    @Test
    void refusesWrongUploadsThatShareAFile() {
        for (int index = 0; index < 3; index++) {
            createClient().put(digest, wrongContent, results::add);
        }
        waitUntil(() -> results.size() == 3);
        scheduler.runFor(Duration.ofSeconds(2));

        assertThat(results)
                .allMatch(result -> result instanceof Failed failed && failed.code() == ErrorCode.DIGEST_MISMATCH);
        assertThat(countBlobFiles()).isZero();
    }

    @Test
    void refusesAWrongUploadThatCompletesTheRightChunksOfAnother() {
        stageAndStall(content, 1);
        content[0]++;

        createClient().put(digest, content, results::add);
        waitUntil(() -> !results.isEmpty());
        scheduler.runFor(Duration.ofSeconds(2));

        assertThat(results)
                .allMatch(result -> result instanceof Failed failed && failed.code() == ErrorCode.DIGEST_MISMATCH);
        assertThat(stores).allMatch(store -> store.listClaims(digest).isEmpty());
    }

    private void stageAndStall(byte[] source, int chunkCount) {
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            call(nodeId, new OpenUpload(STALLED_UPLOAD_ID, digest, source.length, true, Claim.DEFAULT_NAMESPACE_ID));
            for (int offset = 0; offset < chunkCount * Limits.CHUNK_BYTES; offset += Limits.CHUNK_BYTES) {
                byte[] chunk = Arrays.copyOfRange(source, offset, offset + Limits.CHUNK_BYTES);
                assertThat(call(nodeId, new StageChunk(STALLED_UPLOAD_ID, digest, source.length, offset, chunk)))
                        .isInstanceOf(UploadWindow.class);
            }
        }
    }

    private int countBlobFiles() {
        return (int) disks.getFirst().listFiles().stream()
                .filter(name -> name.endsWith(".staged") || name.endsWith(".blob"))
                .count();
    }

    private void assertStoredIntact() {
        waitUntil(() -> holds(0, digest) && holds(1, digest) && holds(2, digest));
        List<CopyState> states = new ArrayList<>();
        stores.subList(0, 3).forEach(store -> store.verifyBlobByDigest(digest, states::add));
        waitUntil(() -> states.size() == 3);
        assertThat(states).containsOnly(CopyState.DURABLE);
    }

    private ProtocolClient createClient() {
        SimulatedLoop loop = scheduler.createLoop();
        var endpoint = new Endpoint("uploader-" + clientCount++, "uploader", clientCount);
        return new ProtocolClient(
                loop, network.attach(endpoint, loop), new ClientConfig(List.of(getEndpoint(1))), _ -> false);
    }
}
