package io.epochstore.acceptance.fault;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.BackgroundLoad;
import io.epochstore.acceptance.fixture.CopyAudit;
import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.acceptance.fixture.SavedBlob;
import io.epochstore.admin.api.HistoryEntry;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.bench.blob.BlobContent;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.common.Polling;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Epochs form one history, and a client with an old map can neither misplace a write nor miss a saved blob. */
class EpochTest extends SharedClusterTestBase {
    private static final int PLACEMENT_CHANGE_COUNT = 20;

    @BeforeAll
    void startCluster() {
        cluster = LoadedCluster.start(
                fixture, LoadedCluster.createOptions().setNodeCount(6).setRackCount(3));
    }

    @Test
    void replicasRefuseAStaleEpochAndStoreNothing() {
        ClusterMap oldMap = cluster.observer().getCurrentMap();
        cluster.admin().updateSettings(Map.of("repair_delay", "11m"));
        BlobContent content = new BlobContent(1, 512);
        var blob = new SavedBlob(content.computeDigest(), content, oldMap.epoch());

        for (String name : CopyAudit.listReplicaNames(oldMap, blob.digest())) {
            Polling.waitUntil(
                    name + " to adopt the epoch",
                    TIMEOUT,
                    () -> cluster.observer().getReportedEpoch(name) > oldMap.epoch());
            assertThat(cluster.observer()
                            .sendRequest(
                                    name, new BlobRequest.Put(oldMap.epoch(), blob.digest(), blob.generateBytes())))
                    .isInstanceOfSatisfying(Response.Failure.class, failure -> {
                        assertThat(failure.code()).isEqualTo(ErrorCode.STALE_EPOCH);
                        assertThat(failure.epoch()).isGreaterThan(oldMap.epoch());
                    });
        }

        assertThat(CopyAudit.findHolders(cluster.observer(), oldMap, List.of(blob)))
                .containsEntry(blob, Set.of());
    }

    /** Some partitions have no replica in common between the clients' map and the present one. */
    @Test
    void idleClientReadsWhatWasJustAcknowledgedOnOtherReplicas() {
        String[] drainedNames = {"node-1", "node-2", "node-3"};
        ClusterMap oldMap = cluster.observer().getCurrentMap();
        List<EpochstoreClient> idleClients =
                Stream.generate(this::createConnectedClient).limit(4).toList();
        cluster.runOperation(OperationType.DRAIN, drainedNames);

        for (EpochstoreClient idleClient : idleClients) {
            SavedBlob movedBlob = Stream.generate(
                            () -> cluster.load().saveBlobs(1, 512).getFirst())
                    .limit(2_000)
                    .filter(blob ->
                            List.of(drainedNames).containsAll(CopyAudit.listReplicaNames(oldMap, blob.digest())))
                    .findFirst()
                    .orElseThrow();
            BackgroundLoad.assertReadable(idleClient, List.of(movedBlob));
        }

        cluster.runOperation(OperationType.RESUME, drainedNames);
    }

    /** The writers get a new map after every operation, after every third one, and never. */
    @Test
    void writersOnOldMapsSaveOnlyOnTheReplicasOfTheirEpoch() {
        ClusterMap firstMap = cluster.observer().getCurrentMap();
        EpochstoreClient idleClient = createConnectedClient();
        List<HeldMapWriter> writers = Stream.generate(() -> new HeldMapWriter(cluster, firstMap))
                .limit(3)
                .toList();
        try {
            for (int step = 0; step % 2 == 1 || countPlacementChanges(firstMap) < PLACEMENT_CHANGE_COUNT; step++) {
                OperationType leavingType = step % 4 == 0 ? OperationType.DRAIN : OperationType.MAINTENANCE;
                cluster.runOperation(step % 2 == 0 ? leavingType : OperationType.RESUME, "node-" + (step / 2 % 6 + 1));
                ClusterMap map = cluster.observer().getCurrentMap();
                writers.get(0).setMap(map);
                if (step % 3 == 0) {
                    writers.get(1).setMap(map);
                }
                cluster.load().waitForWrites(20);
            }
        } finally {
            writers.forEach(HeldMapWriter::stop);
        }

        System.out.printf(
                "held maps: placement_changes=%d epochs=%d saved=%s refused=%s%n",
                countPlacementChanges(firstMap),
                cluster.observer().getLatestMap().epoch() - firstMap.epoch(),
                writers.stream().map(HeldMapWriter::getSavedCount).toList(),
                writers.stream().map(HeldMapWriter::getStaleCount).toList());
        assertThat(writers.getFirst().getSavedCount()).isPositive();
        assertThat(writers).allMatch(writer -> writer.getStaleCount() > 0);
        CopyAudit.assertWriteQuorums(
                cluster.observer(),
                List.of(cluster.load().saveBlob(idleClient, 512).join()));
    }

    /** The observer checks each node's epochs, and that all nodes have the same map for an epoch. */
    @Test
    void membersAgreeOnOneHistoryThroughLeaderAndNodeCrashes() {
        long firstEpoch = cluster.observer().getCurrentMap().epoch();
        for (String nodeName : List.of("node-4", "node-5")) {
            OperationStatus drain = cluster.submitOperation(OperationType.DRAIN, nodeName);
            List<String> crashedNames = List.of(cluster.processes().waitForLeader(), "node-6");
            crashedNames.forEach(cluster.processes()::killProcess);
            cluster.processes().startAll();
            cluster.waitUntilDone(drain);
            cluster.runOperation(OperationType.RESUME, nodeName);
        }

        List<HistoryEntry> history = cluster.admin().listHistory(firstEpoch, 10_000);
        assertThat(history)
                .extracting(HistoryEntry::epoch)
                .isEqualTo(
                        LongStream.rangeClosed(firstEpoch + 1, history.getLast().epoch())
                                .boxed()
                                .toList());
        assertThat(history)
                .extracting(HistoryEntry::type)
                .containsSubsequence("drain", "register", "resume", "drain", "register", "resume");
        for (String memberName : cluster.admin().listMemberNames()) {
            try (AdminClient member = cluster.processes().createMemberClient(memberName)) {
                member.waitUntil(
                        memberName + " to catch up",
                        TIMEOUT,
                        () -> !member.getStatus().stale());
                assertThat(member.listHistory(firstEpoch, history.size())).isEqualTo(history);
            }
        }
    }

    private EpochstoreClient createConnectedClient() {
        EpochstoreClient client = fixture.createClient(builder -> builder.timeout(TIMEOUT));
        cluster.load().saveBlob(client, 512).join();
        return client;
    }

    /** Counts the epochs after {@code firstMap} that gave some partition other replicas. */
    private long countPlacementChanges(ClusterMap firstMap) {
        return cluster.observer().listMaps(firstMap.epoch()).stream()
                .map(map -> map.assignments().stream()
                        .map(assignment -> assignment.current().listNodeIds())
                        .toList())
                .gather(Gatherers.windowSliding(2))
                .filter(pair -> !pair.getFirst().equals(pair.getLast()))
                .count();
    }
}
