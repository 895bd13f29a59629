package io.epochstore.testkit;

import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;

/** Sees the requests and responses of a {@link SimulatedNetwork} at the server, whether or not they reach the client. */
public interface NetworkObserver {
    /** Called when {@code source} sends a datagram. */
    default void observeDatagram(Endpoint source, Endpoint target, byte[] payload) {}

    /** Called before the handler of {@code server} receives {@code request}. */
    default void observeRequest(Endpoint client, Endpoint server, Request request) {}

    /** Called when the handler of {@code server} answers. {@code receiveNanos} is the scheduler's time of arrival. */
    default void observeResponse(
            Endpoint client, Endpoint server, Request request, long receiveNanos, Response response) {}
}
