package io.epochstore.core.message;

import io.epochstore.core.ClaimUsage;
import io.epochstore.core.Digest;
import io.epochstore.core.PartitionUsage;
import io.epochstore.core.codec.Since;
import io.epochstore.core.codec.Tag;
import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.map.UsageWeight;
import io.epochstore.core.version.ProcessVersion;
import java.util.List;
import java.util.NavigableMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A request of a storage node, or of another member, to a ledger member. */
public sealed interface LedgerRequest extends Request {
    /**
     * P1. Answered by the leader with {@link Response.Registered}. A repeat with the same {@code startId} gets the same
     * incarnation, if that is still the node's latest.
     *
     * @param storedEpoch the highest epoch that the data directory knows of, or 0
     * @param lostPartitions those in which recovery lacks records that were durable
     */
    @Tag(30)
    record Register(
            UUID clusterId,
            NodeProfile profile,
            UUID storeId,
            UUID startId,
            long storedEpoch,
            @Since(2) @Nullable ProcessVersion version,
            @Since(2) List<Integer> lostPartitions)
            implements LedgerRequest {
        /** Creates the request of a process of this build whose store lacks nothing. */
        public Register(UUID clusterId, NodeProfile profile, UUID storeId, UUID startId, long storedEpoch) {
            this(clusterId, profile, storeId, startId, storedEpoch, ProcessVersion.CURRENT, List.of());
        }
    }

    /**
     * Sent by a registered node to every member twice a second, and sooner when it has a change to report. Answered by {@link
     * Response.HeartbeatAck}.
     *
     * @param isDiskHealthy false while the disk is stalled or has failed
     * @param suspectedNodeIds the peers that gossip suspects on this node
     * @param reports repeated until the map reflects them or makes them void
     * @param partitionUsage every partition that the node holds; null in most heartbeats
     * @param unavailableDigests some blobs that sync needs and of which every reachable copy is damaged or missing
     * @param holderReports repeated until the map reflects them
     * @param damagedPartitions those with a copy that is known to be damaged or unreadable
     * @param laggingPartitions the node's current partitions in which sync has been behind for several seconds
     * @param credentials null without TLS
     * @param bootId of the node's machine, or null if that has none
     * @param unverifiedPartitions those that it has yet to verify, so that a peer is safe to stop, by the map of {@code epoch}
     * @param damagedDigests all of its damaged copies, or none if there are more than {@link #MAX_DAMAGED_DIGESTS}
     * @param claimUsage its live claims, or those of one part of a report; otherwise empty
     * @param appliedEpoch the epoch of a map from the ledger whose namespaces it acts on, and whose cutoffs and purges are durable in its store
     * @param spacelessPartitions those in which sync lacks the space for a blob, even if the node is not full; ascending
     * @param usagePart null unless the heartbeat has a usage report, or a part of one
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
            List<Digest> unavailableDigests,
            List<HolderReport> holderReports,
            List<Integer> damagedPartitions,
            List<Integer> laggingPartitions,
            @Nullable CredentialStatus credentials,
            @Since(3) @Nullable UUID bootId,
            @Since(3) List<Integer> unverifiedPartitions,
            @Since(3) List<Digest> damagedDigests,
            @Since(4) List<ClaimUsage> claimUsage,
            @Since(4) long appliedEpoch,
            @Since(4) List<Integer> spacelessPartitions,
            @Since(5) @Nullable UsagePart usagePart)
            implements LedgerRequest {
        public static final int MAX_UNAVAILABLE_DIGESTS = 64;
        public static final int MAX_DAMAGED_DIGESTS = 256;

        /** Creates the heartbeat of a node without credentials. */
        public Heartbeat(
                int nodeId,
                long incarnation,
                long epoch,
                boolean isDiskHealthy,
                List<Integer> suspectedNodeIds,
                List<SyncReport> reports,
                NodeStatistics statistics,
                @Nullable List<PartitionUsage> partitionUsage,
                List<Digest> unavailableDigests,
                List<HolderReport> holderReports,
                List<Integer> damagedPartitions,
                List<Integer> laggingPartitions) {
            this(
                    nodeId,
                    incarnation,
                    epoch,
                    isDiskHealthy,
                    suspectedNodeIds,
                    reports,
                    statistics,
                    partitionUsage,
                    unavailableDigests,
                    holderReports,
                    damagedPartitions,
                    laggingPartitions,
                    null,
                    null,
                    List.of(),
                    List.of(),
                    List.of(),
                    epoch,
                    List.of(),
                    null);
        }
    }

    /**
     * A usage report that is too large for one heartbeat takes several, whose lists are concatenated. The last has the {@code partitionUsage}.
     *
     * @param weightsByPartition for the report's partitions, each {@link UsageWeight} that is not the default
     * @param weightedClaimUsage the claims, each multiplied by its partition's weight; empty if all weights are the default
     */
    record UsagePart(
            long reportNumber,
            int index,
            NavigableMap<Integer, Integer> weightsByPartition,
            List<ClaimUsage> weightedClaimUsage) {}

    /** Whether the sender held blobs of {@code partition} at {@code epoch}, in which it was not assigned to the sender. */
    record HolderReport(int partition, long epoch, boolean isHeld) {}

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

    /**
     * P9. Any member answers at once with {@link Response.ProbeAck}, with no consensus and no disk access.
     *
     * @param nodeId the sender, or 0 if it is not a registered node
     */
    @Tag(32)
    record ProbeMajority(int nodeId) implements LedgerRequest {}

    /** Sent by a registered node to every member each {@link NodeDiagnostics#INTERVAL_NANOS}. Answered by {@link Response.Done}. */
    @Tag(39)
    @Since(2)
    record ReportDiagnostics(int nodeId, long incarnation, NodeDiagnostics diagnostics) implements LedgerRequest {}

    /** Sent by each member to the others twice a second. Answered by {@link Response.MemberView}. */
    @Tag(38)
    @Since(3)
    record GetMemberView() implements LedgerRequest {}
}
