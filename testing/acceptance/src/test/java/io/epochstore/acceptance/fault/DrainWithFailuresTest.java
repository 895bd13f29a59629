package io.epochstore.acceptance.fault;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fault.CopyTimeline.Audit;
import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.CopyAudit;
import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.acceptance.fixture.SavedBlob;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.OperationType;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** 10 of 40 nodes drain while 2 others, which share partitions, are killed for good. */
class DrainWithFailuresTest {
    /** Enough that any two nodes in different racks share about 8 partitions. */
    private static final int PARTITION_COUNT = 2048;

    private static final int BLOBS_PER_PARTITION = 4;

    /** One partition a second for each node, so that the drain lasts long enough to show the order of repair. */
    private static final String REPAIR_NODE_RATE = "16KiB";

    private static final int BLOB_SIZE = 4096;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void losesNothingAndRepairsSingleCopiesFirst() {
        LoadedCluster cluster = LoadedCluster.start(
                fixture,
                LoadedCluster.createOptions()
                        .setNodeCount(39)
                        .setRackCount(10)
                        .setNodesPerProcess(19)
                        .setHeapSize("1g")
                        .setPartitionCount(PARTITION_COUNT)
                        .putSetting("repair_latency_target", "1m"));
        // Nodes 1 to 38 run in two JVMs, and each of the last two has its own.
        cluster.admin().runOperation(OperationType.ADD, cluster.processes().spawnNodes(1), TIMEOUT);
        List<SavedBlob> blobs = cluster.load().saveBlobs(PARTITION_COUNT * BLOBS_PER_PARTITION, BLOB_SIZE);
        cluster.verifyRecovery();
        String[] killedNames = {"node-39", "node-40"};
        String[] drainedNames = cluster.listNodeNames().subList(0, 10).toArray(String[]::new);
        cluster.load().setAbsentLookupsEnabled(false);
        cluster.admin().updateSettings(Map.of("repair_node_rate", REPAIR_NODE_RATE));

        OperationStatus drain = cluster.submitOperation(OperationType.DRAIN, drainedNames);
        cluster.admin()
                .waitUntil(
                        "the drain to start",
                        TIMEOUT,
                        () -> cluster.admin().getStatus().unsettledPartitions() > 0);
        long killNanos = System.nanoTime();
        Arrays.stream(killedNames).forEach(cluster.processes()::killProcess);

        CopyTimeline timeline = new CopyTimeline(cluster.observer(), blobs);
        List<Audit> audits = timeline.auditUntil(
                "2 copies of every blob",
                audit -> audit.listBlobsBelowTwoCopies().isEmpty());
        System.out.printf(
                "drain with failures: single_copy_blobs=%d seconds_below_two_copies=%.1f repair_node_rate=%s%n",
                audits.getFirst().listBlobsBelowTwoCopies().size(),
                (audits.getLast().nanos() - killNanos) / 1e9,
                REPAIR_NODE_RATE);
        assertSingleCopiesWereFirst(audits, blobs, List.of(killedNames));
        cluster.load().assertAllReadable();

        cluster.admin().updateSettings(Map.of("repair_node_rate", "1GiB"));
        Arrays.stream(killedNames).forEach(name -> cluster.waitForHealth(name, NodeHealth.DOWN));
        cluster.submitOperation(OperationType.DECLARE_LOSS, killedNames);
        timeline.auditUntil(
                "the drain to end",
                _ -> cluster.admin().getOperation(drain.id()).isFinished());
        cluster.waitUntilDone(drain);
        OperationStatus retirement = cluster.submitOperation(OperationType.RETIRE, killedNames);
        timeline.auditUntil(
                "the retirement to end",
                _ -> cluster.admin().getOperation(retirement.id()).isFinished());
        cluster.waitUntilDone(retirement);
        cluster.load().setAbsentLookupsEnabled(true);
        cluster.verifyRecovery();
        System.out.println("drain with failures: " + cluster.load().formatSummary());
    }

    /**
     * For each node that received single-copy blobs: between the order to copy them and their arrival, it completed at most
     * the transfer that was under way, although it had more of the drain's data to copy.
     */
    private static void assertSingleCopiesWereFirst(
            List<Audit> audits, List<SavedBlob> blobs, List<String> killedNames) {
        List<SavedBlob> singleCopyBlobs = audits.getFirst().listBlobsBelowTwoCopies();
        assertThat(singleCopyBlobs).isNotEmpty();
        List<SavedBlob> otherBlobs = blobs.stream()
                .filter(blob -> audits.getFirst().getHolders(blob).size() >= 2)
                .toList();
        for (SavedBlob blob : singleCopyBlobs) {
            List<Audit> urgentAudits = audits.stream()
                    .filter(audit -> audit.getHolders(blob).size() < 2)
                    .filter(audit -> killedNames.stream()
                            .noneMatch(
                                    name -> Objects.requireNonNull(audit.map().findNode(name))
                                            .isLive()))
                    .toList();
            Audit repairedAudit = audits.stream()
                    .filter(audit -> audit.getHolders(blob).size() >= 2)
                    .findFirst()
                    .orElseThrow();
            String target = repairedAudit.getHolders(blob).stream()
                    .filter(name -> !audits.getFirst().getHolders(blob).contains(name))
                    .findFirst()
                    .orElseThrow();
            List<Audit> orderedAudits = urgentAudits.stream()
                    .filter(audit -> isBackfillOrdered(audit.map(), blob, target))
                    .toList();
            if (!orderedAudits.isEmpty()) {
                long overtakingCount = orderedAudits.getLast().countCopies(target, otherBlobs)
                        - orderedAudits.getFirst().countCopies(target, otherBlobs);
                assertThat(overtakingCount)
                        .as("the blobs with 2 or more copies that %s fetched before %s", target, blob)
                        .isLessThanOrEqualTo(3 * BLOBS_PER_PARTITION);
            }
            Audit lastAudit = urgentAudits.isEmpty() ? repairedAudit : urgentAudits.getLast();
            assertThat(otherBlobs)
                    .as("the drain's backlog when %s had one copy", blob)
                    .anyMatch(other -> !lastAudit
                            .getHolders(other)
                            .containsAll(CopyAudit.listReplicaNames(lastAudit.map(), other.digest()).stream()
                                    .filter(name -> isBackfillOrdered(lastAudit.map(), other, name)
                                            && !killedNames.contains(name))
                                    .toList()));
        }
    }

    private static boolean isBackfillOrdered(ClusterMap map, SavedBlob blob, String nodeName) {
        Assignment assignment = map.getAssignment(map.getPartition(blob.digest()));
        int nodeId = Objects.requireNonNull(map.findNode(nodeName)).id();
        return assignment.current().contains(nodeId) && !assignment.isDeferred(nodeId);
    }
}
