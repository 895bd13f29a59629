package io.epochstore.core.rpc;

import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import java.util.function.Consumer;

/** The server side of {@link Transport}. */
public interface RequestHandler {
    /** The send time of a connection's first requests, which may have waited in the socket for any time. */
    long UNKNOWN_SEND_NANOS = Long.MIN_VALUE;

    /** Called on the server's loop. The handler calls {@code responder} exactly once, on the loop, now or later. */
    void handleRequest(Request request, Consumer<Response> responder);

    /**
     * A handler that queues work overrides this, to drop that work once it has expired.
     *
     * @param deadlineNanos when the client stops waiting, on the loop's clock, or {@code Deadline.NONE}
     */
    default void handleRequest(Request request, long deadlineNanos, Consumer<Response> responder) {
        handleRequest(request, responder);
    }

    /**
     * The method that servers call. A handler that takes a request as a sign of life overrides it.
     *
     * @param sendNanos for a {@code CONTROL} request, the latest time on the loop's clock at which the client can have sent it, or
     *     {@link #UNKNOWN_SEND_NANOS}
     */
    default void handleRequest(Request request, long sendNanos, long deadlineNanos, Consumer<Response> responder) {
        handleRequest(request, deadlineNanos, responder);
    }
}
