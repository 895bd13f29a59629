package io.epochstore.acceptance.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochstore.acceptance.fixture.BackgroundLoad;
import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.acceptance.fixture.SavedBlob;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.ExistenceResult;
import io.epochstore.core.Digest;
import io.epochstore.launcher.NetworkPartition;
import io.epochstore.launcher.ProcessEntry;
import java.net.InetAddress;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Links that fail while the machines at both ends reach everything else. With three nodes, every write needs one of the two
 * affected nodes, and no substitute can replace them.
 */
class PartialPartitionTest extends SharedClusterTestBase {
    private static final List<String> CUT_NODES = List.of("node-1", "node-2");
    private static final InetAddress CLIENT_ADDRESS = NetworkPartition.getClientAddress(0);

    @BeforeAll
    void startCluster() {
        assumeTrue(NetworkPartition.isSupported(), "network partitions need root, nftables, ss and setpriv");
        cluster = LoadedCluster.start(
                fixture, LoadedCluster.createOptions().setNodeCount(3).setPartitionable(true));
    }

    @Test
    void nodesThatReachOnlyTheirPeersAcceptWritesAndFollowTheEpochs() {
        List<String> members = cluster.processes().getManifest().ledger().stream()
                .map(ProcessEntry::name)
                .toList();
        try (var _ = cluster.processes().cutLinks(CUT_NODES, members, List.of())) {
            cluster.waitForHealthCheck("NODE_SILENT");
            cluster.load().waitForWrites(100);

            // The restart makes an epoch, which the other two nodes can learn only from their peer.
            long oldEpoch = cluster.observer().getCurrentMap().epoch();
            cluster.processes().restartProcesses("node-3");
            cluster.load().waitForWrites(100);
            assertThat(cluster.load().listSavedBlobs().getLast().epoch()).isGreaterThan(oldEpoch);
        }
    }

    @Test
    void clientReachesTwoNodesThroughTheThird() {
        EpochstoreClient client = fixture.createClient(
                builder -> builder.localAddress(CLIENT_ADDRESS).timeout(BackgroundLoad.OPERATION_TIMEOUT));
        cluster.load().saveBlob(client, 100).join();
        try (var _ = cluster.processes().cutLinks(CUT_NODES, List.of(), List.of(CLIENT_ADDRESS))) {
            List<SavedBlob> blobs = Stream.of(100, 100_000, 3_000_000)
                    .map(size -> cluster.load().saveBlob(client, size).join())
                    .toList();
            BackgroundLoad.assertReadable(client, blobs);

            Digest absentDigest = Digest.compute(new byte[] {1});
            ExistenceResult.Checked result = client.findMissingAsync(
                            List.of(blobs.getFirst().digest(), absentDigest))
                    .join();
            assertThat(result.missing()).containsExactly(absentDigest);
            assertThat(result.undecided()).isEmpty();
        }
    }
}
