package io.epochstore.core.rpc;

import io.epochstore.core.message.ClientIdentity;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Measures the requests that a server passes to its {@link RequestHandler}. Called on the server's loop. */
public interface RequestObserver {
    RequestObserver NONE = (_, _, _, responder) -> responder;

    /**
     * Returns {@code responder}, or one that measures the response and passes it on.
     *
     * @param client null if the sender is a storage node or a ledger member
     * @param sendNanos when the sender sent the request, on the loop's clock, apart from the network's least delay
     */
    Consumer<Response> observeRequest(
            @Nullable ClientIdentity client, Request request, long sendNanos, Consumer<Response> responder);
}
