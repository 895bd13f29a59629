package io.epochstore.core.message;

import io.epochstore.core.Payload;
import java.util.function.Consumer;

/** A message with blob content. Transports, handlers and responders all borrow it, by the rule of {@link Payload}. */
public interface PayloadCarrier {
    void forEachPayload(Consumer<Payload> action);

    /** Applies {@code action} to the payloads of {@code message}, if it has any. */
    static void visitPayloads(Object message, Consumer<Payload> action) {
        if (message instanceof PayloadCarrier carrier) {
            carrier.forEachPayload(action);
        }
    }
}
