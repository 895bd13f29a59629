package io.epochstore.client;

import static io.epochstore.client.ScriptedCluster.assertFound;
import static io.epochstore.client.ScriptedReplica.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.Read;
import io.epochstore.core.message.BlobRequest.ReadInline;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client with more work than the nodes can do at once, on simulated time. */
class OverloadTest {
    private static final int REQUESTS_PER_SECOND = 2000;

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final List<Object> results = new ArrayList<>();
    private int writeCount;

    @AfterEach
    void checkNoOperationLeaks() {
        cluster.waitUntilIdle();
    }

    @Test
    void sendsEachCopyOnceFromABacklogThatOutlastsTheRequestTimeout() {
        cluster.limitRequestRate(REQUESTS_PER_SECOND, 1, 2, 3);

        startWrites(4 * REQUESTS_PER_SECOND);
        cluster.waitUntilIdle();

        assertAllSaved();
        assertThat(cluster.countRequests(Put.class)).isEqualTo(3L * writeCount);
    }

    @Test
    void savesAtTheNodesRateUnderTwiceThatLoadAndThenRecovers() {
        cluster.limitRequestRate(REQUESTS_PER_SECOND, 1, 2, 3);
        offerLoad(2 * REQUESTS_PER_SECOND, 12, _ -> startWrites(1));

        offerLoad(2 * REQUESTS_PER_SECOND, 5, _ -> startWrites(1));
        assertThat(countResults(PutResult.Saved.class)).isGreaterThan(5L * REQUESTS_PER_SECOND * 85 / 100);

        offerLoad(REQUESTS_PER_SECOND / 2, 6, _ -> startWrites(1));
        offerLoad(REQUESTS_PER_SECOND / 2, 5, _ -> startWrites(1));
        assertThat(results).hasOnlyElementsOfType(PutResult.Saved.class);
        assertThat(cluster.client.getOperationCount()).isLessThan(10);
    }

    @Test
    void hasNoBacklogTwoSecondsAfterALastingOverload() {
        cluster.limitRequestRate(REQUESTS_PER_SECOND, 1, 2, 3);
        offerLoad(3 * REQUESTS_PER_SECOND, 10, _ -> startWrites(1));

        offerLoad(REQUESTS_PER_SECOND / 2, 2, _ -> startWrites(1));

        assertThat(cluster.client.getOperationCount()).isLessThan(10);
        cluster.waitUntilIdle();
        results.clear();
        writeCount = 0;
        startWrites(3 * REQUESTS_PER_SECOND);
        cluster.waitUntilIdle();
        assertAllSaved();
    }

    @Test
    void shedsABacklogThatTheOperationLimitKeepsBelowTheTimeout() {
        ProtocolClient client = cluster.createClient(
                "limited",
                new ClientConfig(cluster.endpoints, ClientConfig.DEFAULT_TIMEOUT, 3 * REQUESTS_PER_SECOND, false));
        IntConsumer startWrite = _ -> client.put(createContent(writeCount++, 16), results::add);
        cluster.limitRequestRate(REQUESTS_PER_SECOND, 1, 2, 3);
        offerLoad(3 * REQUESTS_PER_SECOND, 10, startWrite);

        offerLoad(REQUESTS_PER_SECOND / 2, 2, startWrite);

        assertThat(client.getOperationCount()).isLessThan(10);
    }

    @Test
    void shedsNothingOfACallerThatKeepsAFixedBacklog() {
        cluster.limitRequestRate(REQUESTS_PER_SECOND, 1, 2, 3);

        for (int count = 0; count < 150; count++) {
            startWrites(2 * REQUESTS_PER_SECOND - (writeCount - results.size()));
            cluster.scheduler.runFor(Duration.ofMillis(100));
        }
        cluster.waitUntilIdle();

        assertAllSaved();
    }

    @Test
    void readsAtTheNodesRateUnderTwiceThatLoad() {
        int capacity = 3 * REQUESTS_PER_SECOND;
        List<Digest> digests = IntStream.range(0, 30_000)
                .mapToObj(seed -> cluster.storeBlob(createContent(seed, 16), 1, 2, 3))
                .toList();
        IntConsumer startRead = index -> cluster.client.get(digests.get(index % digests.size()), results::add);
        cluster.limitRequestRate(REQUESTS_PER_SECOND, 1, 2, 3);
        offerLoad(2 * capacity, 12, startRead);

        offerLoad(2 * capacity, 5, startRead);

        assertThat(countResults(GetResult.Found.class)).isGreaterThan(5L * capacity * 85 / 100);
        assertThat(countResults(GetResult.NotFound.class)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void keepsTheMixOfReadsAndWritesUnderThreeTimesTheNodesRate(int passCountPerWrite) {
        int capacity = 3 * REQUESTS_PER_SECOND * 9 / (8 + 3);
        IntConsumer startOperation = createMixedLoad();
        cluster.limitRequestRate(Request.class, REQUESTS_PER_SECOND, passCountPerWrite, List.of(1, 2, 3));
        offerLoad(3 * capacity, 10, startOperation);
        long initialPutCount = cluster.countRequests(Put.class);

        offerLoad(3 * capacity, 5, startOperation);

        long savedCount = countResults(PutResult.Saved.class);
        assertThat(savedCount).isGreaterThan(5L * capacity / 9 * 90 / 100);
        assertThat(countResults(GetResult.Found.class)).isGreaterThan(5L * capacity * 8 / 9 * 90 / 100);
        assertThat(cluster.countRequests(Put.class) - initialPutCount).isLessThan(3 * savedCount * 105 / 100);
    }

    @Test
    void sendsTheSameWritesToMembersOfDifferentSpeeds() {
        cluster.limitRequestRate(REQUESTS_PER_SECOND - 70, 1);
        cluster.limitRequestRate(REQUESTS_PER_SECOND, 2);
        cluster.limitRequestRate(REQUESTS_PER_SECOND + 130, 3);
        offerLoad(3 * REQUESTS_PER_SECOND, 10, _ -> startWrites(1));

        offerLoad(3 * REQUESTS_PER_SECOND, 5, _ -> startWrites(1));

        assertThat(countResults(PutResult.Saved.class)).isGreaterThan(5L * REQUESTS_PER_SECOND * 95 / 100);
        offerLoad(REQUESTS_PER_SECOND / 2, 3, _ -> startWrites(1));
        assertThat(cluster.client.getOperationCount()).isLessThan(10);
    }

    @Test
    void servesEveryReadWhileSlowDisksLimitTheWrites() {
        IntConsumer startOperation = createMixedLoad();
        cluster.limitRequestRate(Put.class, 200, 1, 2, 3);
        offerLoad(9000, 8, startOperation);

        offerLoad(9000, 2, startOperation);

        assertThat(countResults(GetResult.Found.class)).isGreaterThan(2 * 8000 - 50);
    }

    @Test
    void fetchesLittleTwiceFromABacklogOfLargeReads() {
        byte[] content = createContent(1, Limits.CHUNK_BYTES / 4);
        Digest digest = cluster.storeBlob(content, 1, 2, 3);
        int readCount = 1500;
        cluster.limitRequestRate(150, 1, 2, 3);

        for (int index = 0; index < readCount; index++) {
            cluster.client.getRange(digest, 0, content.length - 1, result -> results.add(result.getClass()));
        }
        cluster.waitUntilIdle();

        assertThat(results).hasSize(readCount).containsOnly(GetResult.Found.class);
        assertThat(cluster.countRequests(Read.class)).isLessThan(readCount * 5L / 4);
    }

    @Test
    void checksExistenceWithoutRewritingBlobsThatSlowNodesHold() {
        Digest digest = cluster.storeBlob(createContent(-1, 16), 1, 2, 3);
        cluster.limitRequestRate(REQUESTS_PER_SECOND, 2, 3);
        startWrites(REQUESTS_PER_SECOND / 2);
        cluster.scheduler.runFor(Duration.ofMillis(10));

        assertThat(cluster.findMissing(List.of(digest))).isEqualTo(new ExistenceResult.Checked(List.of(), List.of()));

        assertThat(cluster.lastLatency).isGreaterThan(Duration.ofMillis(400));
        assertThat(cluster.countRequests(ReadInline.class)).isZero();
    }

    @Test
    void pacesRefusedWritesAndServesReadsMeanwhile() {
        byte[] content = createContent(-1, 16);
        Digest digest = cluster.storeBlob(content, 1, 2, 3);
        cluster.failRequests(Put.class, ErrorCode.NO_QUORUM, 1, 2, 3);
        startWrites(20_000);
        cluster.scheduler.runFor(Duration.ofSeconds(3));

        assertFound(cluster.get(digest), content);
        assertThat(cluster.lastLatency).isLessThan(Duration.ofMillis(10));
        assertThat(cluster.countRequests(Put.class)).isLessThan(writeCount);

        cluster.replicas.forEach(replica -> replica.override = _ -> null);
        cluster.waitUntilIdle();
        assertAllSaved();
    }

    @Test
    void savesABacklogThroughFrequentEpochs() {
        cluster.limitRequestRate(REQUESTS_PER_SECOND, 1, 2, 3);
        startWrites(2 * REQUESTS_PER_SECOND);

        for (int count = 0; count < 6; count++) {
            cluster.scheduler.runFor(Duration.ofMillis(800));
            cluster.commitEpoch(1, 2, 3, true);
            cluster.publishMap(1, 2, 3);
        }
        cluster.waitUntilIdle();

        assertAllSaved();
    }

    @Test
    void movesWaitingWritesToTheMembersOfANewMap() {
        IntStream.of(1, 2).forEach(nodeId -> cluster.getLoop(nodeId).pause());
        startWrites(5000);
        cluster.scheduler.runFor(Duration.ofMillis(500));

        cluster.commitEpoch(3, 4, 5, false);
        cluster.publishMap(3, 4, 5);
        cluster.waitUntilIdle();

        assertAllSaved();
    }

    @Test
    void readsOnlyTheSourcesThatItCanSend() {
        List<Consumer<ChunkResult>> pendingReads = new ArrayList<>();
        byte[] content = createContent(1, Limits.MAX_INLINE_BYTES);
        BlobSource source = new BlobSource() {
            @Override
            public long getSize() {
                return content.length;
            }

            @Override
            public void readChunk(long offset, int length, Consumer<ChunkResult> callback) {
                pendingReads.add(callback);
            }
        };
        Digest digest = Digest.compute(content);

        for (writeCount = 0; writeCount < 1000; writeCount++) {
            cluster.client.put(digest, source, results::add);
        }

        assertThat((long) pendingReads.size() * content.length).isLessThanOrEqualTo(3 * (16L << 20));
        while (!pendingReads.isEmpty()) {
            List<Consumer<ChunkResult>> dueReads = List.copyOf(pendingReads);
            pendingReads.clear();
            dueReads.forEach(callback -> callback.accept(new ChunkResult.Chunk(content)));
            cluster.scheduler.runFor(Duration.ofMillis(10));
        }
        assertAllSaved();
    }

    /** Returns a load with 1 write to 8 reads. */
    private IntConsumer createMixedLoad() {
        List<Digest> digests = IntStream.rangeClosed(1, 100_000)
                .mapToObj(seed -> cluster.storeBlob(createContent(-seed, 16), 1, 2, 3))
                .toList();
        return index -> {
            if (index % 9 == 0) {
                startWrites(1);
            } else {
                cluster.client.get(digests.get(index % digests.size()), results::add);
            }
        };
    }

    private void startWrites(int count) {
        for (int index = 0; index < count; index++) {
            cluster.client.put(createContent(writeCount++, 16), results::add);
        }
    }

    /** Starts operations on schedule, and leaves in {@code results} those of that period. */
    private void offerLoad(int operationsPerSecond, int seconds, IntConsumer startOperation) {
        results.clear();
        for (int index = 0; index < operationsPerSecond * seconds; index++) {
            startOperation.accept(index);
            cluster.scheduler.runFor(Duration.ofSeconds(1).dividedBy(operationsPerSecond));
        }
    }

    private long countResults(Class<?> type) {
        return results.stream().filter(type::isInstance).count();
    }

    private void assertAllSaved() {
        assertThat(countResults(PutResult.Saved.class)).isEqualTo(writeCount);
    }
}
