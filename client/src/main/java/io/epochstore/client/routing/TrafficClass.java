package io.epochstore.client.routing;

import io.epochstore.core.runtime.Lane;

/** The requests that share a {@link RequestWindow}. A backlog of one class does not make another wait. */
public enum TrafficClass {
    SMALL_READ,
    SMALL_WRITE,
    BULK_READ,
    /** Blobs of up to one chunk. The chunks of a larger upload follow the node's grants instead. */
    BULK_WRITE;

    public Lane getLane() {
        return this == SMALL_READ || this == SMALL_WRITE ? Lane.INTERACTIVE : Lane.BULK;
    }
}
