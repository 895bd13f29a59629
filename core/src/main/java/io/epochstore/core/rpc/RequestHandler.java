package io.epochstore.core.rpc;

import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import java.util.function.Consumer;

/** The server side of {@link Transport}. */
public interface RequestHandler {
    /** Called on the server's loop. The handler calls {@code responder} exactly once, on the loop, now or later. */
    void handleRequest(Request request, Consumer<Response> responder);

    /**
     * The method that servers call. A handler that queues work overrides it, to drop that work once it has expired.
     *
     * @param deadlineNanos when the client stops waiting, on the loop's clock, or {@code Deadline.NONE}
     */
    default void handleRequest(Request request, long deadlineNanos, Consumer<Response> responder) {
        handleRequest(request, responder);
    }
}
