package io.epochstore.acceptance.soak;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.acceptance.fixture.SavedBlob;
import io.epochstore.admin.api.NodeStatus;
import io.epochstore.core.Limits;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.settings.Unit;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Verified load and expiry under continuous churn, in which no resource may grow without bound. {@code bin/soak} runs it. */
@EnabledIfSystemProperty(named = SoakTest.DURATION_PROPERTY, matches = ".+")
class SoakTest {
    static final String DURATION_PROPERTY = "epochstore.soak.duration";

    /** {@link Series} needs a sample in each third of the run. */
    private static final int MIN_ROUND_COUNT = 3;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    @Timeout(value = 30, unit = TimeUnit.DAYS)
    void keepsResourcesBoundedUnderChurn() throws IOException, InterruptedException {
        long durationNanos = Unit.DURATION.parseValue(System.getProperty(DURATION_PROPERTY));
        // The heap is resident from the start, so that growth of the resident size is growth of native memory.
        LoadedCluster cluster = LoadedCluster.start(
                fixture,
                LoadedCluster.createOptions()
                        .setNodeCount(8)
                        .putSetting("retention_tick", ExpiringLoad.RETENTION_TICK)
                        .addJvmOption("-Xms256m")
                        .addJvmOption("-XX:+AlwaysPreTouch"));
        var churn = new Churn(cluster);
        var sampler = new ResourceSampler(fixture, cluster);

        String heapSampledNode = churn.listPermanentNodes().getFirst();
        fillHotBlobCache(cluster, heapSampledNode);
        ExpiringLoad expiringLoad = ExpiringLoad.start(fixture, cluster);
        long startNanos = System.nanoTime();
        for (int round = 1; round <= MIN_ROUND_COUNT || System.nanoTime() - startNanos < durationNanos; round++) {
            churn.runRound();
            System.out.printf(
                    "round=%d elapsed_s=%d epoch=%d %s; expiry: %s%n",
                    round,
                    TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos),
                    cluster.observer().getLatestMap().epoch(),
                    cluster.load().formatSummary(),
                    expiringLoad.formatSummary());
            expiringLoad.assertNoErrors();
            sampler.sampleCluster(expiringLoad.countOwnBlobs());
            sampler.sampleProcess(churn.getPermanentMember(), 0);
            for (String name : churn.listPermanentNodes()) {
                sampler.sampleNode(name);
            }
            // The other permanent nodes are never collected on request, as in production.
            sampler.sampleLiveHeap(churn.getPermanentMember());
            sampler.sampleLiveHeap(heapSampledNode);
        }

        sampler.listSeries().forEach(System.out::println);
        expiringLoad.stop();
        cluster.load().stop();
        cluster.verifyRecovery();
        expiringLoad.verifyExpiry();
        System.out.printf("end %s; expiry: %s%n", cluster.load().formatSummary(), expiringLoad.formatSummary());
        waitUntilOnlyPermanentBlobsRemain(cluster);
        assertThat(sampler.listSeries())
                .filteredOn(series -> !series.isBounded())
                .as("the gauges that exceeded their limit, or grew from the second third of the run to the last")
                .isEmpty();
    }

    private static void waitUntilOnlyPermanentBlobsRemain(LoadedCluster cluster) {
        List<SavedBlob> blobs = cluster.load().listSavedBlobs();
        long expectedCopyCount = 3L * blobs.size();
        long expectedBytes =
                3 * blobs.stream().mapToLong(blob -> blob.content().size()).sum();
        String description = "the nodes to store %d copies with %d bytes".formatted(expectedCopyCount, expectedBytes);
        cluster.admin().waitUntil(description, ClusterFixture.TIMEOUT, () -> {
            List<NodeStatus> nodes = cluster.admin().listNodes().stream()
                    .filter(node -> node.state() != NodeState.RETIRED)
                    .toList();
            return nodes.stream().mapToLong(NodeStatus::blobCount).sum() == expectedCopyCount
                    && nodes.stream().mapToLong(NodeStatus::usedBytes).sum() == expectedBytes;
        });
    }

    /** The cache allocates its 32 MiB as it fills, which under the load alone would look like a leak for half an hour. */
    private static void fillHotBlobCache(LoadedCluster cluster, String nodeName) {
        for (SavedBlob blob : cluster.load().saveBlobs(1400, Limits.MAX_INLINE_BYTES)) {
            // The second read is the one that is cached.
            for (int readCount = 0; readCount < 2; readCount++) {
                cluster.observer().sendRequest(nodeName, new BlobRequest.ReadInline(0, blob.digest()));
            }
        }
    }
}
