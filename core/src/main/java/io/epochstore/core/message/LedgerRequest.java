package io.epochstore.core.message;

import io.epochstore.core.Digest;
import io.epochstore.core.PartitionUsage;
import io.epochstore.core.codec.Tag;
import io.epochstore.core.map.NodeProfile;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A request of a storage node to a ledger member. */
public sealed interface LedgerRequest extends Request {
    /**
     * P1. Answered by the leader with {@link Response.Registered}. A repeat with the same {@code startId} gets the same
     * incarnation, if that is still the node's latest.
     *
     * @param storedEpoch the highest epoch that the data directory knows of, or 0
     */
    @Tag(30)
    record Register(UUID clusterId, NodeProfile profile, UUID storeId, UUID startId, long storedEpoch)
            implements LedgerRequest {}

    /**
     * Sent by a registered node to every member twice a second, and sooner when it has news. Answered by {@link
     * Response.HeartbeatAck}.
     *
     * @param isDiskHealthy false while the disk is stalled or has failed
     * @param suspectedNodeIds the peers that gossip suspects on this node
     * @param reports repeated until the map reflects them or makes them void
     * @param partitionUsage every partition that the node holds; null in most heartbeats
     * @param unavailableDigests some blobs that sync needs and of which every reachable copy is damaged or missing
     */
    @Tag(31)
    record Heartbeat(
            int nodeId,
            long incarnation,
            long epoch,
            boolean isDiskHealthy,
            List<Integer> suspectedNodeIds,
            List<SyncReport> reports,
            NodeStatistics statistics,
            @Nullable List<PartitionUsage> partitionUsage,
            List<Digest> unavailableDigests)
            implements LedgerRequest {}

    /**
     * The sender claims {@code epoch} as its synced epoch of {@code partition} (P7).
     *
     * @param hasCover false if it claims only that, at {@code epoch}, it has pulled all that a full holder had
     */
    record SyncReport(int partition, long epoch, boolean hasCover) {
        public SyncReport(int partition, long epoch) {
            this(partition, epoch, true);
        }
    }

    /** P9. Any member answers at once with {@link Response.ProbeAck}, with no consensus and no disk access. */
    @Tag(32)
    record ProbeMajority() implements LedgerRequest {}
}
