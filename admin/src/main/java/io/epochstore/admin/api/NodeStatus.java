package io.epochstore.admin.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeLabels;
import io.epochstore.core.map.NodeState;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One storage node.
 *
 * @param unapprovedLabels the rack and host with which it last started; null unless they differ from {@code rack} and {@code host}
 * @param bootId changes when its machine reboots; null if unknown
 * @param version the release with which it last registered, which supports the cluster versions {@code minVersion} to {@code maxVersion}
 * @param suspectedBy the nodes whose gossip suspects this one
 * @param safeToStop whether the process may be stopped now (P8); withdrawn if that stops being true
 * @param retiring whether an active operation retires it
 * @param maintenanceLimitSeconds how long its maintenance may last before its data is copied again; null outside a maintenance
 * @param verificationMaxAge how old its peers' verifications may be, such as {@code 14d}; null outside a maintenance
 * @param reachable false while all recent pings of its RPC port have failed
 * @param lastHeartbeatEpoch null, as is the age, if this member has had no heartbeat from the node
 * @param partitionCount the partitions whose current set contains the node
 * @param targetPartitionCount its share by weight
 * @param laggingPartitionCount the partitions in which it has for several seconds lacked blobs
 */
public record NodeStatus(
        int id,
        String name,
        String rack,
        String host,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable NodeLabels unapprovedLabels,
        String address,
        String httpUrl,
        @JsonProperty("state") String stateName,
        @JsonProperty("health") String healthName,
        long incarnation,
        @Nullable UUID bootId,
        String version,
        int minVersion,
        int maxVersion,
        boolean suspected,
        List<String> suspectedBy,
        boolean safeToStop,
        boolean retiring,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long maintenanceLimitSeconds,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String verificationMaxAge,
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
        Traffic traffic) {

    public @Nullable NodeState state() {
        return EnumNames.findConstant(NodeState.class, stateName);
    }

    @JsonIgnore
    public NodeLabels getApprovedLabels() {
        return new NodeLabels(rack, host);
    }

    /** Returns the rack and host with which it last started. */
    @JsonIgnore
    public NodeLabels getRegisteredLabels() {
        return unapprovedLabels != null ? unapprovedLabels : getApprovedLabels();
    }

    public @Nullable NodeHealth health() {
        return EnumNames.findConstant(NodeHealth.class, healthName);
    }
}
