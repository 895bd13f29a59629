package io.epochstore.client;

import static io.epochstore.client.ScriptedCluster.assertFailed;
import static io.epochstore.client.ScriptedCluster.assertFound;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.testkit.SimulatedLoop;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The client's bounds on time, operations and memory, and the independence of its operations. */
class ClientLimitsTest {
    private final ScriptedCluster cluster = new ScriptedCluster();

    @ParameterizedTest
    @ValueSource(ints = {Limits.CHUNK_BYTES, 2 * Limits.CHUNK_BYTES})
    void waitingDownloadsFailOnceNoDownloadMakesProgress(int size) {
        cluster.failRequests(BlobRequest.Read.class, ErrorCode.UNAVAILABLE, 1, 2, 3);

        List<GetResult> results = startDownloads(300, size);
        cluster.scheduler.runFor(ClientConfig.DEFAULT_TIMEOUT.plusSeconds(2));

        assertThat(results).hasSize(300).allSatisfy(result -> assertFailed(result, ErrorCode.UNAVAILABLE));
    }

    @Test
    void waitingDownloadsOutlastTheTimeoutWhileOthersMakeProgress() {
        cluster.limitRequestRate(BlobRequest.Read.class, 4, 1, 2, 3);

        List<GetResult> results = startDownloads(40, 2 * Limits.CHUNK_BYTES);
        cluster.scheduler.runFor(ClientConfig.DEFAULT_TIMEOUT.multipliedBy(2));
        assertThat(results).hasSizeLessThan(40);
        cluster.scheduler.runFor(Duration.ofMinutes(2));

        assertThat(results).hasSize(40).hasOnlyElementsOfType(GetResult.Found.class);
    }

    @Test
    void writeFindsTheOnlyReachableSeedAmongManySilentOnes() {
        List<Endpoint> seeds = new ArrayList<>(List.of(cluster.endpoints.getFirst()));
        for (int index = 1; index < 240; index++) {
            seeds.add(new Endpoint("silent-" + index, "silent", index));
            cluster.network
                    .attach(seeds.getLast(), cluster.scheduler.createLoop())
                    .setRequestHandler((_, _) -> {});
        }

        for (int index = 0; index < 50; index++) {
            ProtocolClient client = cluster.createClient("client-" + index, new ClientConfig(seeds));
            PutResult result = cluster.await(callback -> client.put(new byte[] {1}, callback));

            assertThat(result).isInstanceOf(PutResult.Saved.class);
        }
    }

    @Test
    void operationLimitCountsOnlyTheCallersOperations() {
        ProtocolClient client = cluster.createClient(
                "limited", new ClientConfig(cluster.endpoints, ClientConfig.DEFAULT_TIMEOUT, 2, false));
        byte[] content = ScriptedReplica.createContent(1, 8 * Limits.CHUNK_BYTES);
        Digest digest = cluster.storeBlob(content, 1, 2, 3);
        client.get(digest, _ -> {});
        cluster.scheduler.runUntil(() -> cluster.countRequests(BlobRequest.Read.class) > 0, Duration.ofSeconds(1));

        assertFound(cluster.await(callback -> client.get(digest, callback)), content);
    }

    @Test
    void nullDigestLeavesNoOperationBehind() {
        assertThatThrownBy(() -> cluster.client.getSize(null, _ -> {})).isInstanceOf(NullPointerException.class);
        assertThatThrownBy(() -> cluster.client.put(null, new byte[1], _ -> {}))
                .isInstanceOf(NullPointerException.class);

        assertThat(cluster.client.getOperationCount()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false"})
    void putsInFlightShareOneMemoryLimit(boolean isFile, boolean forwardsWrites, @TempDir Path directory)
            throws IOException {
        SimulatedLoop loop = cluster.scheduler.createLoop();
        Transport transport = cluster.network.attach(new Endpoint("writer", "writer", 1), loop);
        AtomicInteger pendingPutCount = new AtomicInteger();
        Transport countingTransport = (target, lane, request, timeoutNanos, handler) -> {
            int putCount = lane == Lane.BULK ? 1 : 0;
            assertThat(pendingPutCount.addAndGet(putCount)).isLessThanOrEqualTo(32);
            transport.sendRequest(target, lane, request, timeoutNanos, response -> {
                pendingPutCount.addAndGet(-putCount);
                handler.accept(response);
            });
        };
        var client = new ProtocolClient(
                loop,
                countingTransport,
                new ClientConfig(cluster.endpoints).withWriteForwarding(forwardsWrites),
                _ -> false);
        cluster.limitRequestRate(forwardsWrites ? BlobRequest.Forward.class : BlobRequest.Put.class, 200, 1, 2, 3);
        List<PutResult> results = new ArrayList<>();

        for (int index = 0; index < 60; index++) {
            byte[] content = ScriptedReplica.createContent(index, Limits.CHUNK_BYTES);
            BlobSource source = isFile
                    ? new FileSource(
                            loop,
                            FileChannel.open(Files.write(directory.resolve("file-" + index), content)),
                            content.length)
                    : BlobSource.fromBytes(content);
            client.put(Digest.compute(content), source, results::add);
        }
        cluster.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(results).hasSize(60).hasOnlyElementsOfType(PutResult.Saved.class);
        assertThat(client.getOperationCount()).isZero();
    }

    /** Uses a client that fills one array of several chunks at a time. */
    private List<GetResult> startDownloads(int downloadCount, int size) {
        var config = new ClientConfig(
                cluster.endpoints,
                ClientConfig.DEFAULT_TIMEOUT,
                1000,
                false,
                ClientConfig.DEFAULT_MAX_CHUNK_COUNT,
                size,
                null);
        ProtocolClient client = cluster.createClient("reader", config);
        Digest digest = cluster.storeBlob(new byte[size], 1, 2, 3);
        List<GetResult> results = new ArrayList<>();
        for (int index = 0; index < downloadCount; index++) {
            client.get(digest, results::add);
        }
        return results;
    }
}
