package io.epochstore.testkit;

import io.epochstore.core.admission.ServerAdmission;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.DatagramTransport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The sockets of one simulated process. {@link SimulatedNetwork#attach} creates it. */
public final class SimulatedTransport implements Transport, DatagramTransport {
    private record Source(int processId, Lane lane) {}

    private final SimulatedNetwork network;
    private final Endpoint endpoint;
    private final SimulatedLoop loop;

    private final Map<Source, SimulatedConnection> connectionsBySource = new LinkedHashMap<>();
    private final ServerAdmission admission;

    /** Tells this process from its predecessors at the same endpoint. */
    private final int processId;

    private @Nullable RequestHandler requestHandler;
    private Set<Endpoint> backloggedTargets = Set.of();
    private Consumer<byte[]> datagramReceiver = payload -> {};

    SimulatedTransport(
            SimulatedNetwork network, Endpoint endpoint, SimulatedLoop loop, int processId, long memoryBytes) {
        this.processId = processId;
        admission = new ServerAdmission(loop, endpoint.name(), memoryBytes);
        this.network = network;
        this.endpoint = endpoint;
        this.loop = loop;
        loop.addKillListener(() -> connectionsBySource.values().forEach(SimulatedConnection::reset));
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
        network.listObservers().forEach(observer -> observer.observeDatagram(endpoint, target, payload));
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
        var call = new SimulatedCall(network, endpoint, loop, request, timeoutNanos, handler);
        SimulatedTransport server = network.findTransport(target);
        if (server == null) {
            call.sendResponse(target, new Response.Failure(ErrorCode.UNREACHABLE, "connection refused"));
        } else {
            network.transmit(
                    endpoint,
                    server.endpoint,
                    request,
                    null,
                    () -> server.acceptCall(new Source(processId, lane), target, call));
        }
    }

    /** A message that a filter or the conditions drop counts as delivered, as it would behind a proxy. */
    @Override
    public boolean checkDelivery(Endpoint target, Lane lane) {
        SimulatedTransport server = network.findTransport(target);
        return server != null
                && !server.loop.isKilled()
                && network.isLinkOpen(endpoint, server.endpoint)
                && network.isLinkOpen(server.endpoint, endpoint);
    }

    /** Sets the targets for which {@link #isBacklogged} holds. The simulated network has no send queues. */
    public void setBackloggedTargets(Set<Endpoint> targets) {
        backloggedTargets = targets;
    }

    @Override
    public boolean isBacklogged(Endpoint target, Lane lane) {
        return backloggedTargets.contains(target);
    }

    void injectDatagram(byte[] payload) {
        loop.execute(() -> datagramReceiver.accept(payload));
    }

    private void acceptCall(Source source, Endpoint target, SimulatedCall call) {
        if (loop.isKilled() || requestHandler == null) {
            call.sendResponse(endpoint, new Response.Failure(ErrorCode.UNREACHABLE, "connection refused"));
        } else if (!target.name().equals(Endpoint.ANY_NAME) && !target.name().equals(endpoint.name())) {
            String message = "request for name=%s reached name=%s".formatted(target.name(), endpoint.name());
            call.sendResponse(endpoint, new Response.Failure(ErrorCode.WRONG_TARGET, message));
        } else {
            connectionsBySource
                    .computeIfAbsent(
                            source,
                            _ -> new SimulatedConnection(
                                    network, endpoint, loop, admission, () -> Objects.requireNonNull(requestHandler)))
                    .receiveCall(call);
        }
    }
}
