package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The requests that a client with few operations adds to an overload. A fleet has thousands of such clients. */
class AmplificationTest {
    private static final int OPERATION_COUNT = 1000;
    private static final Duration OPERATION_INTERVAL = Duration.ofMillis(25);
    private static final Duration OVERLOAD_DELAY = Duration.ofMillis(1500);

    private final ScriptedCluster cluster = new ScriptedCluster();
    private int blobCount;

    @Test
    void slowNodeGetsFewerRequestsThanAHealthyOne() {
        runOperations(this::startRead);
        int healthyRequestCount = cluster.getReplica(1).requests.size();
        cluster.delayResponses(1, _ -> Duration.ofMillis(50));

        runOperations(this::startRead);

        assertThat(cluster.getReplica(1).requests.size()).isLessThan(healthyRequestCount / 5);
    }

    @Test
    void readsReturnToARecoveredNode() {
        cluster.delayResponses(1, _ -> OVERLOAD_DELAY);
        runOperations(this::startRead);
        cluster.delayResponses(1, _ -> Duration.ZERO);

        runOperations(this::startRead);

        assertThat(cluster.getReplica(1).countRequests(BlobRequest.ReadInline.class))
                .isGreaterThan(OPERATION_COUNT / 4);
    }

    @Test
    void slowClusterGetsFewPingsAndMapPolls() {
        cluster.replicas.forEach(replica -> cluster.delayResponses(replica.nodeId, _ -> OVERLOAD_DELAY));

        runOperations(this::startRead);

        assertThat(cluster.countRequests(Request.GetMap.class)).isLessThan(OPERATION_COUNT / 8);
        assertThat(cluster.countRequests(Request.Ping.class) + cluster.countRequests(BlobRequest.Relay.class))
                .isLessThan(OPERATION_COUNT / 4);
    }

    /** A write has up to 10 attempts in its first second, and then one a second. The budget adds under one. */
    @Test
    void refusedWritesRetryWithinTheBudget() {
        cluster.failRequests(BlobRequest.Put.class, ErrorCode.NO_QUORUM, 1, 2);
        runOperations(this::startWrite);

        runOperations(this::startWrite);

        assertThat(cluster.getReplica(1).countRequests(BlobRequest.Put.class)).isLessThan(15L * OPERATION_COUNT);
    }

    private void startRead(byte[] content) {
        cluster.client.get(cluster.storeBlob(content, 1, 2, 3), _ -> {});
    }

    private void startWrite(byte[] content) {
        cluster.client.put(content, _ -> {});
    }

    /** Clears the recorded requests, and starts operations on new blobs at a fixed rate. */
    private void runOperations(Consumer<byte[]> starter) {
        cluster.replicas.forEach(replica -> replica.requests.clear());
        for (int index = 0; index < OPERATION_COUNT; index++) {
            starter.accept(ScriptedReplica.createContent(blobCount++, 100));
            cluster.scheduler.runFor(OPERATION_INTERVAL);
        }
    }
}
