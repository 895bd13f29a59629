package io.epochstore.testkit;

import io.epochstore.core.admission.ConnectionAdmission;
import io.epochstore.core.admission.ConnectionAdmission.Verdict;
import io.epochstore.core.admission.RequestClass;
import io.epochstore.core.admission.ServerAdmission;
import io.epochstore.core.codec.Tag;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.PayloadCarrier;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.runtime.Endpoint;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The server's end of one client's lane. It admits requests with the same code as a real server. */
final class SimulatedConnection implements ConnectionAdmission.Connection {
    /** One copy of a request, which arrived at the scheduler's time {@code receiveNanos}. */
    private record Delivery(SimulatedCall call, long receiveNanos) {}

    private final SimulatedNetwork network;
    private final Endpoint server;
    private final SimulatedLoop loop;
    private final Supplier<RequestHandler> handlerSupplier;
    private final ConnectionAdmission admission;
    private final Map<Long, Delivery> unansweredById = new LinkedHashMap<>();
    private final Queue<Long> unreadIds = new ArrayDeque<>();
    private long nextRequestId;

    SimulatedConnection(
            SimulatedNetwork network,
            Endpoint server,
            SimulatedLoop loop,
            ServerAdmission serverAdmission,
            Supplier<RequestHandler> handlerSupplier) {
        this.network = network;
        this.server = server;
        this.loop = loop;
        this.handlerSupplier = handlerSupplier;
        admission = new ConnectionAdmission(serverAdmission, this);
    }

    void receiveCall(SimulatedCall call) {
        Long requestId = nextRequestId++;
        unansweredById.put(requestId, new Delivery(call, network.getScheduler().readNanos()));
        Runnable readTask = () -> {
            unreadIds.add(requestId);
            resumeInput();
        };
        if (loop.isPaused()) {
            loop.execute(readTask);
        } else {
            readTask.run();
        }
    }

    /** Fails the unanswered requests, after the server was killed. */
    void reset() {
        Response failure = new Response.Failure(ErrorCode.UNREACHABLE, "connection reset");
        unansweredById.values().forEach(delivery -> delivery.call.sendResponse(server, failure));
        unansweredById.clear();
    }

    @Override
    public void resumeInput() {
        while (!unreadIds.isEmpty() && !admission.isInputPaused() && !loop.isKilled()) {
            long requestId = unreadIds.element();
            Delivery delivery = getDelivery(requestId);
            Request request = delivery.call.request;
            RequestClass requestClass = RequestClass.forTag(
                    (byte) request.getClass().getAnnotation(Tag.class).value());

            Verdict verdict = admission.offerHeader(
                    requestId,
                    requestClass,
                    countContentBytes(request),
                    delivery.call.timing,
                    loop.getQueueDelayNanos(),
                    loop.readNanos());
            if (verdict != Verdict.DEFERRED) {
                unreadIds.remove();
            }
            if (verdict == Verdict.ADMITTED) {
                admission.startRequest(requestId, request);
            }
        }
    }

    @Override
    public void dispatchRequest(long requestId, Request request, long deadlineNanos, Consumer<Response> responder) {
        Delivery delivery = getDelivery(requestId);
        for (NetworkObserver observer : network.listObservers()) {
            observer.observeRequest(delivery.call.client, server, request);
        }
        handlerSupplier.get().handleRequest(request, admission.getMeasuredSendNanos(), deadlineNanos, response -> {
            if (loop.isKilled()) {
                return;
            }
            if (!unansweredById.containsKey(requestId)) {
                throw new IllegalStateException("%s answered request=%s twice".formatted(server, request));
            }
            for (NetworkObserver observer : network.listObservers()) {
                observer.observeResponse(delivery.call.client, server, request, delivery.receiveNanos, response);
            }
            responder.accept(response);
        });
    }

    @Override
    public void sendResponse(long requestId, Response response) {
        Delivery delivery = unansweredById.remove(requestId);
        // An observer may have killed the server.
        if (delivery != null) {
            delivery.call.sendResponse(server, network.copyMessage(Response.CODEC, response));
        }
    }

    private Delivery getDelivery(long requestId) {
        return Objects.requireNonNull(unansweredById.get(requestId));
    }

    private static int countContentBytes(Request request) {
        int[] byteCount = {0};
        PayloadCarrier.visitPayloads(request, payload -> byteCount[0] += payload.getLength());
        return byteCount[0];
    }
}
