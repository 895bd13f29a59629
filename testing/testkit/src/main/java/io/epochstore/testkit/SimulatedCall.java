package io.epochstore.testkit;

import io.epochstore.core.admission.RequestTiming;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import java.util.function.Consumer;

/** The client's side of a request. The first response or the timeout completes it. */
final class SimulatedCall {
    private static final Response TIMEOUT = new Response.Failure(ErrorCode.TIMEOUT, "request timed out");

    final Endpoint client;
    final Request request;
    final long timing;

    private final SimulatedNetwork network;
    private final SimulatedLoop loop;
    private final Consumer<Response> handler;
    private final EventLoop.Timer timer;
    private boolean isComplete;

    SimulatedCall(
            SimulatedNetwork network,
            Endpoint client,
            SimulatedLoop loop,
            Request request,
            long timeoutNanos,
            Consumer<Response> handler) {
        this.network = network;
        this.client = client;
        this.loop = loop;
        this.request = network.copyMessage(Request.CODEC, request);
        this.handler = handler;
        timing = RequestTiming.encodeTiming(loop.readNanos(), timeoutNanos);
        timer = loop.schedule(timeoutNanos, () -> complete(TIMEOUT));
    }

    void sendResponse(Endpoint server, Response response) {
        network.transmit(server, client, response, loop, () -> complete(response));
    }

    private void complete(Response response) {
        if (!isComplete) {
            isComplete = true;
            timer.cancel();
            handler.accept(
                    response instanceof Response.Failure failure && failure.code() == ErrorCode.EXPIRED
                            ? TIMEOUT
                            : response);
        }
    }
}
