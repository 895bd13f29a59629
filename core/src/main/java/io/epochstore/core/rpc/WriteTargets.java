package io.epochstore.core.rpc;

import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import java.util.List;

/**
 * The replicas to which a node sends a write. No budget covers a copy that is still queued when the write is answered, so a
 * {@linkplain Transport#isBacklogged backlogged} replica is omitted if a quorum is left, and is otherwise awaited.
 *
 * @param awaitsAll whether the write may be answered only once all {@code endpoints} have answered or failed
 */
public record WriteTargets(List<Endpoint> endpoints, boolean awaitsAll) {
    public static WriteTargets selectTargets(Transport transport, List<Endpoint> replicas, Lane lane) {
        List<Endpoint> available = replicas.stream()
                .filter(replica -> !transport.isBacklogged(replica, lane))
                .toList();
        return available.size() >= Math.min(replicas.size(), ReplicaSet.WRITE_QUORUM)
                ? new WriteTargets(available, false)
                : new WriteTargets(replicas, true);
    }
}
