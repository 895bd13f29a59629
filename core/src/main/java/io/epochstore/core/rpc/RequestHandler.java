package io.epochstore.core.rpc;

import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import java.util.function.Consumer;

/** The server side of {@link Transport}. */
public interface RequestHandler {
    /** Called on the server's loop. The handler calls {@code responder} exactly once, on the loop, now or later. */
    void handleRequest(Request request, Consumer<Response> responder);
}
