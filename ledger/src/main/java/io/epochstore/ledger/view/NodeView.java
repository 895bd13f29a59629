package io.epochstore.ledger.view;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One storage node.
 *
 * @param version the release with which it last registered, which supports the cluster versions {@code minVersion} to {@code maxVersion}
 * @param suspectedBy the nodes whose gossip suspects this one
 * @param safeToStop whether the process may be stopped now (P8); withdrawn if that stops being true
 * @param reachable false while all recent pings of its RPC port have failed
 * @param lastHeartbeatEpoch null, as is the age, if this member has had no heartbeat from the node
 * @param partitionCount the partitions whose current set contains the node
 * @param targetPartitionCount its share by weight
 * @param laggingPartitionCount the partitions in which it has for several seconds lacked blobs
 */
public record NodeView(
        int id,
        String name,
        String rack,
        String host,
        String address,
        String httpUrl,
        NodeState state,
        NodeHealth health,
        long incarnation,
        String version,
        int minVersion,
        int maxVersion,
        boolean suspected,
        List<String> suspectedBy,
        boolean safeToStop,
        boolean diskHealthy,
        boolean reachable,
        boolean full,
        @Nullable Long lastHeartbeatEpoch,
        @Nullable Long heartbeatAgeMillis,
        int partitionCount,
        int targetPartitionCount,
        int backfillPartitionCount,
        int laggingPartitionCount,
        long blobCount,
        long damagedBlobCount,
        long usedBytes,
        long freeBytes,
        long capacityBytes,
        Traffic traffic) {}
