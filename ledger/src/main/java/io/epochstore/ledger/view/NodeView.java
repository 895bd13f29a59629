package io.epochstore.ledger.view;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One storage node.
 *
 * @param suspectedBy the nodes whose gossip suspects this one
 * @param safeToStop whether the process may be stopped now (P8); withdrawn if that stops being true
 * @param lastHeartbeatEpoch null, as is the age, if this member has had no heartbeat from the node
 * @param partitionCount the partitions whose current set contains the node
 * @param targetPartitionCount its share by weight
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
        boolean suspected,
        List<String> suspectedBy,
        boolean safeToStop,
        boolean diskHealthy,
        @Nullable Long lastHeartbeatEpoch,
        @Nullable Long heartbeatAgeMillis,
        int partitionCount,
        int targetPartitionCount,
        int backfillPartitionCount,
        long blobCount,
        long damagedBlobCount,
        long usedBytes,
        long freeBytes,
        long capacityBytes,
        Traffic traffic) {}
