package io.epochstore.acceptance.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.CopyAudit;
import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.acceptance.fixture.SavedBlob;
import io.epochstore.bench.blob.BlobContent;
import io.epochstore.common.Polling;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Writes to the replicas of the map that it was given, with that map's epoch, and never fetches a newer one. */
final class HeldMapWriter {
    private static final int BLOB_SIZE = 512;

    private final LoadedCluster cluster;
    private volatile ClusterMap map;
    private volatile boolean isStopped;
    private final AtomicInteger savedCount = new AtomicInteger();
    private final AtomicInteger staleCount = new AtomicInteger();
    private final CompletableFuture<Void> completion;

    HeldMapWriter(LoadedCluster cluster, ClusterMap map) {
        this.cluster = cluster;
        this.map = map;
        completion = CompletableFuture.runAsync(this::writeUntilStopped, Thread::startVirtualThread);
    }

    void setMap(ClusterMap newMap) {
        map = newMap;
    }

    int getSavedCount() {
        return savedCount.get();
    }

    /** Returns how many writes a replica refused with {@code STALE_EPOCH}. */
    int getStaleCount() {
        return staleCount.get();
    }

    /** Stops writing, and throws the first failed assertion. */
    void stop() {
        isStopped = true;
        completion.join();
    }

    private void writeUntilStopped() {
        while (!isStopped) {
            writeBlob(map);
            Polling.sleep(Duration.ofMillis(10));
        }
    }

    private void writeBlob(ClusterMap heldMap) {
        BlobContent content = new BlobContent(ThreadLocalRandom.current().nextLong(), BLOB_SIZE);
        var blob = new SavedBlob(content.computeDigest(), content, heldMap.epoch());
        Request request = new BlobRequest.Put(blob.epoch(), blob.digest(), blob.generateBytes());
        List<CompletableFuture<Response>> pendingResponses =
                heldMap.getAssignment(heldMap.getPartition(blob.digest())).current().listNodeIds().stream()
                        .map(nodeId -> sendWrite(heldMap.getNode(nodeId), request, blob.epoch()))
                        .toList();
        List<Response> responses =
                pendingResponses.stream().map(CompletableFuture::join).toList();
        if (responses.stream().filter(Response.Stored.class::isInstance).count() >= ReplicaSet.WRITE_QUORUM) {
            CopyAudit.assertWriteQuorums(cluster.observer(), List.of(blob));
            cluster.load().recordBlob(blob);
            cluster.load().assertReadable(List.of(blob));
            savedCount.incrementAndGet();
        }
        if (responses.stream().anyMatch(HeldMapWriter::isStaleEpoch)) {
            staleCount.incrementAndGet();
        }
    }

    private CompletableFuture<Response> sendWrite(NodeInfo replica, Request request, long epoch) {
        long replicaEpoch = cluster.observer().getReportedEpoch(replica.name());
        return cluster.observer().sendRequestAsync(replica.endpoint(), request).thenApply(response -> {
            if (response instanceof Response.Stored stored) {
                assertThat(stored.epoch()).isEqualTo(epoch);
                assertThat(replicaEpoch)
                        .as("the epoch of %s before the write", replica.name())
                        .isLessThanOrEqualTo(epoch);
            }
            return response;
        });
    }

    private static boolean isStaleEpoch(Response response) {
        return response instanceof Response.Failure failure && failure.code() == ErrorCode.STALE_EPOCH;
    }
}
