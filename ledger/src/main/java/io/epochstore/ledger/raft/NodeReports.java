package io.epochstore.ledger.raft;

import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.Request;
import io.epochstore.core.runtime.Endpoint;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What storage nodes have told this process in their own requests, whether or not the log knows it. Thread-safe. */
public final class NodeReports {
    private static final int MAX_ENDPOINT_COUNT = 8192;

    private final UUID clusterId;
    private final AtomicLong highestEpoch = new AtomicLong();
    private final SequencedMap<UUID, Endpoint> endpointsByStoreId = new LinkedHashMap<>();

    public NodeReports(UUID clusterId) {
        this.clusterId = clusterId;
    }

    /** Called for every request on the RPC port. */
    public void observeRequest(Request request) {
        if (request instanceof LedgerRequest.Heartbeat heartbeat) {
            highestEpoch.accumulateAndGet(heartbeat.epoch(), Math::max);
        } else if (request instanceof LedgerRequest.Register register
                && register.clusterId().equals(clusterId)) {
            highestEpoch.accumulateAndGet(register.storedEpoch(), Math::max);
            recordEndpoint(register.storeId(), register.profile().endpoint());
        }
    }

    long getHighestEpoch() {
        return highestEpoch.get();
    }

    /** Returns the address from which the data directory {@code storeId} last tried to register with this process. */
    synchronized @Nullable Endpoint findEndpoint(UUID storeId) {
        return endpointsByStoreId.get(storeId);
    }

    private synchronized void recordEndpoint(UUID storeId, Endpoint endpoint) {
        endpointsByStoreId.putLast(storeId, endpoint);
        if (endpointsByStoreId.size() > MAX_ENDPOINT_COUNT) {
            endpointsByStoreId.pollFirstEntry();
        }
    }
}
