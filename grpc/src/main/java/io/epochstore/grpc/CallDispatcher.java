package io.epochstore.grpc;

import io.epochstore.net.security.Grant;
import io.grpc.HandlerRegistry;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Starts the calls of one loop, and enforces their timeouts. Confined to the loop, once it is created. */
final class CallDispatcher extends HandlerRegistry {
    /** Not a record, since the queue's maps would hash its fields. */
    private static final class QueuedCall implements CallQueue.Call {
        private final GrpcCall<?> call;

        QueuedCall(GrpcCall<?> call) {
            this.call = call;
        }

        @Override
        public long getRemainingNanos() {
            return call.getRemainingNanos(Long.MAX_VALUE);
        }

        @Override
        public void start() {
            call.runGuarded(call::startReceiving);
        }

        @Override
        public void refuse() {
            call.sendStatus(CallAdmission.DELAYED);
        }
    }

    private static final Metadata.Key<String> USER_AGENT =
            Metadata.Key.of("user-agent", Metadata.ASCII_STRING_MARSHALLER);
    private static final long MAX_SWEEP_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    private final GrpcServer.Config config;
    private final CallAdmission admission;
    private final CallQueue queue;
    private final Map<String, ServerMethodDefinition<?, ?>> methodsByName;
    private final Map<GrpcCall<?>, GrpcConnection> openCalls = new HashMap<>();
    private @Nullable GrpcConnection currentConnection;
    private boolean isSweepScheduled;

    CallDispatcher(GrpcServer.Config config, List<GrpcRoute<?, ?>> routes) {
        this.config = config;
        admission = new CallAdmission(config.budget(), config.authorizer());
        queue = new CallQueue(config.loop());
        methodsByName = routes.stream()
                .collect(Collectors.toMap(route -> route.method().getFullMethodName(), this::defineMethod));
    }

    @Override
    public @Nullable ServerMethodDefinition<?, ?> lookupMethod(String methodName, @Nullable String authority) {
        return methodsByName.get(methodName);
    }

    /** Names the connection of the next call. grpc-java does not expose it, but starts a call while it reads the headers. */
    void setCurrentConnection(GrpcConnection connection) {
        currentConnection = connection;
    }

    private <Q, R> ServerMethodDefinition<byte[], R> defineMethod(GrpcRoute<Q, R> route) {
        var parser = new RequestParser<>(route.method());
        return ServerMethodDefinition.create(
                route.method().toBuilder(
                                RequestParser.BYTES_MARSHALLER, route.method().getResponseMarshaller())
                        .build(),
                (call, headers) -> startCall(route, parser, call, headers));
    }

    private <Q, R> ServerCall.Listener<byte[]> startCall(
            GrpcRoute<Q, R> route, RequestParser<Q> parser, ServerCall<byte[], R> serverCall, Metadata headers) {
        String methodName = String.valueOf(route.method().getBareMethodName());
        GrpcConnection connection = Objects.requireNonNull(currentConnection);
        currentConnection = null;
        var meter = new CallMeter(
                config.trafficListener(),
                connection.identifyClient(Objects.requireNonNullElse(headers.get(USER_AGENT), "")));
        Consumer<Status.Code> statusListener = code -> {
            meter.recordEnd();
            config.statusListener().accept(methodName, code.name());
        };
        Grant grant = admission.getGrant(headers);
        Status refusal = connection.isOpen() ? admission.findRefusal(headers, grant, route.role()) : Status.CANCELLED;
        if (refusal != null) {
            statusListener.accept(refusal.getCode());
            serverCall.close(refusal, new Metadata());
            return new ServerCall.Listener<>() {};
        }
        var memory = new CallMemory(config.budget());
        var call = new GrpcCall<>(
                config.loop(), serverCall, connection.createOutput(), grant, memory, meter, statusListener);
        var queuedCall = new QueuedCall(call);
        openCalls.put(call, connection);
        Runnable detachCall = connection.attachCall(call, memory);
        scheduleSweep();
        ServerCall.Listener<byte[]> listener =
                call.createListener(parser, route.listenerFactory().apply(call), () -> {
                    detachCall.run();
                    openCalls.remove(call);
                    queue.removeCall(queuedCall);
                });
        queue.addCall(connection, queuedCall);
        return listener;
    }

    private void scheduleSweep() {
        if (!isSweepScheduled && !openCalls.isEmpty()) {
            isSweepScheduled = true;
            config.loop()
                    .schedule(
                            Math.min(MAX_SWEEP_INTERVAL_NANOS, config.timeout().toNanos() / 8), this::sweepCalls);
        }
    }

    private void sweepCalls() {
        isSweepScheduled = false;
        scheduleSweep();
        Duration shortTimeout = Collections.min(List.of(config.timeout(), GrpcLimits.SHORT_TIMEOUT));
        boolean isOvercommitted = config.budget().isOvercommitted();
        Map.copyOf(openCalls).forEach((call, connection) -> {
            boolean blocksOthers =
                    isOvercommitted || (config.budget().hasBulkWaiters() && call.holdsBulkMemoryForInput());
            if (call.checkTimeout(blocksOthers ? shortTimeout : config.timeout())) {
                connection.close();
            }
        });
    }
}
