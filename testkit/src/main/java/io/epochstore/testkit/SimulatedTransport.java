package io.epochstore.testkit;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.DatagramTransport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The sockets of one simulated process. {@link SimulatedNetwork#attach} creates it. */
public final class SimulatedTransport implements Transport, DatagramTransport {
    private final SimulatedNetwork network;
    private final Endpoint endpoint;
    private final SimulatedLoop loop;

    /** The requests that have reached this process and have no answer. They fail when it is killed. */
    private final Set<Delivery> openDeliveries = new LinkedHashSet<>();

    private @Nullable RequestHandler requestHandler;
    private Consumer<byte[]> datagramReceiver = payload -> {};

    SimulatedTransport(SimulatedNetwork network, Endpoint endpoint, SimulatedLoop loop) {
        this.network = network;
        this.endpoint = endpoint;
        this.loop = loop;
        loop.addKillListener(this::resetConnections);
    }

    public Endpoint getEndpoint() {
        return endpoint;
    }

    /** Starts to listen. Until then, requests to this process fail with {@code UNREACHABLE}. */
    public void setRequestHandler(RequestHandler handler) {
        requestHandler = handler;
    }

    @Override
    public void setReceiver(Consumer<byte[]> receiver) {
        datagramReceiver = receiver;
    }

    @Override
    public void sendDatagram(Endpoint target, byte[] payload) {
        if (payload.length > MAX_PAYLOAD_BYTES) {
            throw new IllegalArgumentException(
                    "payload has %d bytes, expected at most %d".formatted(payload.length, MAX_PAYLOAD_BYTES));
        }
        SimulatedTransport peer = network.findTransport(target);
        if (peer != null && !loop.isKilled()) {
            network.transmit(endpoint, peer.endpoint, payload, peer.loop, () -> peer.datagramReceiver.accept(payload));
        }
    }

    @Override
    public void sendRequest(
            Endpoint target, Lane lane, Request request, long timeoutNanos, Consumer<Response> handler) {
        if (loop.isKilled()) {
            return;
        }
        Call call = new Call(this, network.copyMessage(Request.CODEC, request), timeoutNanos, handler);
        SimulatedTransport server = network.findTransport(target);
        if (server == null) {
            call.sendResponse(target, new Response.Failure(ErrorCode.UNREACHABLE, "connection refused"));
        } else {
            network.transmit(endpoint, server.endpoint, request, null, () -> server.acceptCall(target, call));
        }
    }

    private void acceptCall(Endpoint target, Call call) {
        RequestHandler handler = requestHandler;
        if (loop.isKilled() || handler == null) {
            call.sendResponse(endpoint, new Response.Failure(ErrorCode.UNREACHABLE, "connection refused"));
        } else if (!target.name().equals(Endpoint.ANY_NAME) && !target.name().equals(endpoint.name())) {
            String message = "request for name=%s reached name=%s".formatted(target.name(), endpoint.name());
            call.sendResponse(endpoint, new Response.Failure(ErrorCode.WRONG_TARGET, message));
        } else {
            Delivery delivery = new Delivery(call);
            openDeliveries.add(delivery);
            if (loop.isPaused()) {
                loop.execute(() -> delivery.callHandler(handler));
            } else {
                delivery.callHandler(handler);
            }
        }
    }

    private void resetConnections() {
        Response reset = new Response.Failure(ErrorCode.UNREACHABLE, "connection reset");
        openDeliveries.forEach(delivery -> delivery.call.sendResponse(endpoint, reset));
        openDeliveries.clear();
    }

    /** The client's side of a request. The first response or the timeout completes it. */
    private static final class Call {
        private final SimulatedTransport client;
        private final Request request;
        private final Consumer<Response> handler;
        private final EventLoop.Timer timer;
        private boolean isComplete;

        Call(SimulatedTransport client, Request request, long timeoutNanos, Consumer<Response> handler) {
            this.client = client;
            this.request = request;
            this.handler = handler;
            this.timer = client.loop.schedule(
                    timeoutNanos, () -> complete(new Response.Failure(ErrorCode.TIMEOUT, "request timed out")));
        }

        void sendResponse(Endpoint server, Response response) {
            client.network.transmit(server, client.endpoint, response, client.loop, () -> complete(response));
        }

        private void complete(Response response) {
            if (!isComplete) {
                isComplete = true;
                timer.cancel();
                handler.accept(response);
            }
        }
    }

    /** The server's side of one copy of a request. */
    private final class Delivery {
        private final Call call;
        private final long receiveNanos = network.getScheduler().readNanos();

        Delivery(Call call) {
            this.call = call;
        }

        void callHandler(RequestHandler handler) {
            for (NetworkObserver observer : network.listObservers()) {
                observer.observeRequest(call.client.endpoint, endpoint, call.request);
            }
            handler.handleRequest(call.request, this::respond);
        }

        private void respond(Response response) {
            if (loop.isKilled()) {
                return;
            }
            if (!openDeliveries.remove(this)) {
                throw new IllegalStateException("%s answered request=%s twice".formatted(endpoint, call.request));
            }
            for (NetworkObserver observer : network.listObservers()) {
                observer.observeResponse(call.client.endpoint, endpoint, call.request, receiveNanos, response);
            }
            call.sendResponse(endpoint, network.copyMessage(Response.CODEC, response));
        }
    }
}
