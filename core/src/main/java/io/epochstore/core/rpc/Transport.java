package io.epochstore.core.rpc;

import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import java.util.function.Consumer;

/**
 * Sends requests to other processes. Confined to one {@code EventLoop}.
 *
 * <p>A request may be lost, repeated or reordered, so every request is idempotent.
 */
public interface Transport {
    /**
     * Sends {@code request}, and calls {@code handler} exactly once, on the loop, after this method has returned. A
     * transport error arrives as a {@link Response.Failure} with {@code UNREACHABLE}, {@code TIMEOUT} or {@code
     * OVERLOADED}. The timeout may be detected up to 50 ms late.
     */
    void sendRequest(Endpoint target, Lane lane, Request request, long timeoutNanos, Consumer<Response> handler);
}
