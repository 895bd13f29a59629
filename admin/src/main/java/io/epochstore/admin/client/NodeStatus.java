package io.epochstore.admin.client;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeState;
import org.jspecify.annotations.Nullable;

/** The main fields of an element of {@code GET /v1/nodes}. */
public record NodeStatus(
        String name,
        String rack,
        String host,
        String address,
        NodeState state,
        NodeHealth health,
        long incarnation,
        boolean suspected,
        boolean safeToStop,
        @Nullable Long lastHeartbeatEpoch,
        long blobCount,
        long usedBytes) {}
