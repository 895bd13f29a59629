package io.epochstore.grpc;

import io.epochstore.core.Digest;
import io.epochstore.core.message.ClientIdentity;
import org.jspecify.annotations.Nullable;

/** Attributes the traffic of one call to its client. A call is one request for each blob that it moves, and at least one. */
public final class CallMeter {
    /** Where the traffic of all calls goes. Called on the calls' loops. */
    public interface Listener {
        void recordTraffic(ClientIdentity client, @Nullable Digest digest, int requestCount, long byteCount);
    }

    private final Listener listener;
    private final ClientIdentity client;
    private boolean hasRequest;

    CallMeter(Listener listener, ClientIdentity client) {
        this.listener = listener;
        this.client = client;
    }

    public void recordRequest(Digest digest) {
        hasRequest = true;
        listener.recordTraffic(client, digest, 1, 0);
    }

    public void recordContent(Digest digest, int byteCount) {
        listener.recordTraffic(client, digest, 0, byteCount);
    }

    void recordEnd() {
        if (!hasRequest) {
            listener.recordTraffic(client, null, 1, 0);
        }
    }
}
