package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Settings;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterShape;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.driver.Client;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One of 4 nodes is drained so slowly that the backfill of partition 0 takes minutes. */
class BackfillTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    private final Environment environment = new Environment(1, null);
    private final Simulation simulation = new Simulation(
            environment, new ClusterShape(4, 0, 4, 3, 1, Settings.DEFAULTS.withValue("repair_node_rate", "16KiB")));
    private final Cluster cluster = simulation.cluster;
    private final Client client = new Client(cluster, simulation.checkers, "client");

    @Test
    void joiningMemberFetchesOrReportsTheWritesThatItMisses() {
        for (int index = 0; index < 20; index++) {
            saveBlobs(100, 4000);
        }
        List<Endpoint> oldMembers = listMembers();
        simulation.operator.submitOperation(
                cluster.log.findLeader(),
                OperationType.DRAIN,
                List.of(oldMembers.getFirst().name()),
                _ -> {});
        environment.scheduler.runFor(Duration.ofSeconds(40));
        assertThat(listMembers()).isNotEqualTo(oldMembers);

        environment.addFilter((_, target, message) -> message instanceof BlobRequest && !oldMembers.contains(target));
        List<Digest> digests = saveBlobs(8, 100);
        environment.scheduler.runFor(Duration.ofSeconds(20));

        assertThat(simulation.operator.fetchClusterStatus().orElseThrow().minLiveCopies())
                .isLessThanOrEqualTo(countMinCopies(digests));
        simulation.waitUntil("the new blobs have 3 copies", Duration.ofMinutes(2), () -> countMinCopies(digests) == 3);
        environment.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(cluster.getMap().getAssignment(0).isSettled()).isFalse();
        assertThat(simulation.operator.fetchClusterStatus().orElseThrow().minLiveCopies())
                .isEqualTo(3);
    }

    private int countMinCopies(List<Digest> digests) {
        return digests.stream()
                .mapToInt(digest -> cluster.listIntactHolders(digest).size())
                .min()
                .orElseThrow();
    }

    private List<Endpoint> listMembers() {
        return cluster.getMap().getAssignment(0).current().listNodeIds().stream()
                .map(nodeId -> cluster.getMachine(nodeId).getEndpoint())
                .toList();
    }

    private List<Digest> saveBlobs(int count, int size) {
        List<Digest> digests = Stream.generate(() ->
                        environment.createBlob(size, digest -> cluster.getMap().getPartition(digest) == 0))
                .limit(count)
                .toList();
        digests.forEach(digest -> client.putBlob(digest, _ -> {}));
        simulation.waitUntil("the writes have ended", TIMEOUT, client::isIdle);
        return digests;
    }
}
