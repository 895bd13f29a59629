package io.epochstore.core.message;

import io.epochstore.core.Payload;
import java.util.function.Consumer;

/**
 * A message with blob content. The payloads of a request are valid until it is answered. A responder takes over one
 * reference to each payload of the response, and a requester receives them on the heap.
 */
public interface PayloadCarrier {
    void forEachPayload(Consumer<Payload> action);

    /** Applies {@code action} to the payloads of {@code message}, if it has any. */
    static void visitPayloads(Object message, Consumer<Payload> action) {
        if (message instanceof PayloadCarrier carrier) {
            carrier.forEachPayload(action);
        }
    }
}
