package io.epochstore.client;

import static io.epochstore.client.ScriptedReplica.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.message.BlobRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client whose round trip is so long that it counts as congested, and whose burst of reads uses up its budget for duplicates. */
class DistantReadTest {
    private static final int BURST_READ_COUNT = 300;

    private final ScriptedCluster cluster = new ScriptedCluster();

    @ParameterizedTest
    @CsvSource({"300, 1", "300, 2", "60, 1", "60, 2"})
    void readsReachARunningReplica(int roundTripMillis, int pausedNodeCount) {
        warmUpClient(Duration.ofMillis(roundTripMillis));
        for (int nodeId = 1; nodeId <= pausedNodeCount; nodeId++) {
            cluster.getLoop(nodeId).pause();
        }

        assertBurstSucceeds();
    }

    @ParameterizedTest
    @CsvSource({"300, 1", "300, 2", "60, 1", "60, 2"})
    void readsLeaveReplicasThatAnswerOnlyPings(int roundTripMillis, int stalledNodeCount) {
        Duration roundTrip = Duration.ofMillis(roundTripMillis);
        warmUpClient(roundTrip);
        for (int nodeId = 1; nodeId <= stalledNodeCount; nodeId++) {
            cluster.delayResponses(
                    nodeId, request -> request instanceof BlobRequest.ReadInline ? Duration.ofMinutes(1) : roundTrip);
        }

        assertBurstSucceeds();
    }

    private void warmUpClient(Duration roundTrip) {
        cluster.replicas.forEach(replica -> cluster.delayResponses(replica.nodeId, _ -> roundTrip));
        for (int seed = 1; seed <= 30; seed++) {
            assertThat(cluster.get(cluster.storeBlob(createContent(-seed, 100), 1, 2, 3)))
                    .isInstanceOf(GetResult.Found.class);
        }
    }

    private void assertBurstSucceeds() {
        List<GetResult> results = new ArrayList<>();
        for (int seed = 0; seed < BURST_READ_COUNT; seed++) {
            cluster.client.get(cluster.storeBlob(createContent(seed, 100), 1, 2, 3), results::add);
        }
        cluster.waitUntilIdle();

        assertThat(results).hasSize(BURST_READ_COUNT);
        assertThat(results.stream().filter(GetResult.Found.class::isInstance).count())
                .isEqualTo(BURST_READ_COUNT);
    }
}
