package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.SyncRequest.FetchBlobs;
import io.epochstore.core.message.SyncRequest.PullLogs;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Settings;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterShape;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.simulator.driver.Client;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nodes are drained so slowly that the backfill of partition 0 takes minutes. */
class BackfillTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    private final Environment environment = new Environment(1, null);
    private final Simulation simulation = new Simulation(
            environment, new ClusterShape(4, 0, 4, 3, 1, Settings.DEFAULTS.withValue("repair_node_rate", "16KiB")));
    private final Cluster cluster = simulation.cluster;
    private final Client client = new Client(cluster, simulation.checkers, "client");

    @Test
    void joiningMemberFetchesOrReportsTheWritesThatItMisses() {
        List<Endpoint> oldMembers = startDrain();
        environment.addFilter((_, target, message) -> message instanceof BlobRequest && !oldMembers.contains(target));
        List<Digest> digests = saveBlobs(8, 100);
        environment.scheduler.runFor(Duration.ofSeconds(20));

        assertThat(fetchMinLiveCopies()).isLessThanOrEqualTo(countMinCopies(digests));
        simulation.waitUntil("the new blobs have 3 copies", Duration.ofMinutes(2), () -> countMinCopies(digests) == 3);
        environment.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(cluster.getMap().getAssignment(0).isSettled()).isFalse();
        assertThat(fetchMinLiveCopies()).isEqualTo(3);
    }

    @Test
    void joiningMemberIsNoCopyOfMissedWritesAfterItsPeersRestart() {
        List<Endpoint> oldMembers = startDrain();
        assertThat(fetchMinLiveCopies()).isEqualTo(3);

        Runnable removeFilter = environment.addFilter(
                (source, target, message) -> (message instanceof BlobRequest && !oldMembers.contains(target))
                        || (message instanceof PullLogs && !oldMembers.contains(source)));
        List<Digest> digests = saveBlobs(8, 100);
        listMembers().stream()
                .filter(oldMembers::contains)
                .forEach(peer -> cluster.getMachine(peer.name()).restart());
        removeFilter.run();
        // The member continues its tails, and would have these blobs before status is read.
        Runnable removeFetchFilter = environment.addFilter((_, _, message) ->
                message instanceof FetchBlobs fetch && !Collections.disjoint(fetch.digests(), digests));
        environment.scheduler.runFor(Duration.ofSeconds(25));
        environment.scheduler.schedule(Duration.ofSeconds(5).toNanos(), removeFetchFilter);

        assertStatusShowsMissingCopyUntilFetched(digests);
    }

    @Test
    void onlyTheWriteQuorumCountsWhileAllMembersAreJoining() {
        saveOldBlobs();
        List<Endpoint> oldMembers = listMembers();
        List<String> oldNames =
                cluster.listMachines().stream().map(StorageMachine::getName).toList();
        List<String> newNames =
                Stream.generate(() -> cluster.addMachine().getName()).limit(3).toList();
        environment.scheduler.runFor(Duration.ofSeconds(5));
        submitOperation(OperationType.ADD, newNames);
        environment.scheduler.runFor(Duration.ofSeconds(5));
        submitOperation(OperationType.DRAIN, oldNames);
        for (int second = 0; second < 20; second++) {
            saveBlobs(1, 100);
            environment.scheduler.runFor(Duration.ofSeconds(1));
            assertThat(fetchMinLiveCopies()).isGreaterThanOrEqualTo(2);
        }
        assertThat(listMembers()).doesNotContainAnyElementsOf(oldMembers);

        Endpoint member = listMembers().getFirst();
        Runnable removeFilter =
                environment.addFilter((_, target, message) -> message instanceof BlobRequest && target.equals(member));
        List<Digest> digests = saveBlobs(8, 100);
        removeFilter.run();
        environment.scheduler.runFor(Duration.ofSeconds(20));

        assertStatusShowsMissingCopyUntilFetched(digests);
    }

    private void assertStatusShowsMissingCopyUntilFetched(List<Digest> digests) {
        assertThat(countMinCopies(digests)).isEqualTo(2);
        assertThat(fetchMinLiveCopies()).isEqualTo(2);
        for (int count = 0; count < 360 && fetchMinLiveCopies() < 3; count++) {
            environment.scheduler.runFor(Duration.ofSeconds(10));
        }
        assertThat(fetchMinLiveCopies()).isEqualTo(3);
        assertThat(countMinCopies(digests)).isEqualTo(3);
    }

    private void saveOldBlobs() {
        for (int index = 0; index < 20; index++) {
            saveBlobs(100, 4000);
        }
        // A tail omits them only once the members' cursors have passed them.
        environment.scheduler.runFor(Duration.ofSeconds(10));
    }

    private void submitOperation(OperationType type, List<String> nodeNames) {
        simulation.operator.submitOperation(cluster.log.findLeader(), type, nodeNames, _ -> {});
    }

    /** Returns the members before the drain. */
    private List<Endpoint> startDrain() {
        saveOldBlobs();
        List<Endpoint> oldMembers = listMembers();
        submitOperation(OperationType.DRAIN, List.of(oldMembers.getFirst().name()));
        environment.scheduler.runFor(Duration.ofSeconds(40));
        assertThat(listMembers()).isNotEqualTo(oldMembers);
        return oldMembers;
    }

    private int fetchMinLiveCopies() {
        return simulation.operator.fetchClusterStatus().orElseThrow().minLiveCopies();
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
