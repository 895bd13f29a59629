package io.epochstore.grpc;

import io.epochstore.core.message.ClientIdentity;
import io.epochstore.net.RemoteAddresses;
import io.epochstore.net.security.Grant;
import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Grpc;
import io.grpc.HandlerRegistry;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Starts the calls of one loop, and enforces their timeouts. Confined to the loop, once it is created. */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel has no failure to handle.
final class CallDispatcher extends HandlerRegistry {
    /** Identifies a connection, since grpc-java does not expose a call's channel. */
    private record AddressPair(
            @Nullable SocketAddress localAddress, @Nullable SocketAddress remoteAddress) {}

    private record QueuedCall(GrpcCall<?> call, @Nullable Deadline deadline) implements CallQueue.Call {
        @Override
        public long getRemainingNanos() {
            return deadline == null ? Long.MAX_VALUE : deadline.timeRemaining(TimeUnit.NANOSECONDS);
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
    private final Map<AddressPair, Channel> connections = new HashMap<>();
    private final Map<GrpcCall<?>, AddressPair> openCalls = new HashMap<>();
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

    void addConnection(Channel channel) {
        var addresses = new AddressPair(channel.localAddress(), channel.remoteAddress());
        connections.put(addresses, channel);
        channel.closeFuture().addListener(_ -> connections.remove(addresses, channel));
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
        Attributes attributes = serverCall.getAttributes();
        SocketAddress remoteAddress = attributes.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
        String userAgent = Objects.requireNonNullElse(headers.get(USER_AGENT), "");
        var meter = new CallMeter(
                config.trafficListener(),
                new ClientIdentity("grpc", RemoteAddresses.formatHost(remoteAddress), userAgent));
        Consumer<Status.Code> statusListener = code -> {
            meter.recordEnd();
            config.statusListener().accept(methodName, code.name());
        };
        var addresses = new AddressPair(attributes.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR), remoteAddress);
        Channel channel = connections.get(addresses);
        Grant grant = admission.getGrant(headers);
        Status refusal = channel == null ? Status.CANCELLED : admission.findRefusal(headers, grant, route.role());
        if (refusal != null) {
            statusListener.accept(refusal.getCode());
            serverCall.close(refusal, new Metadata());
            return new ServerCall.Listener<>() {};
        }
        var memory = new CallMemory(config.budget());
        ChannelPipeline pipeline = Objects.requireNonNull(channel).pipeline();
        ConnectionMemory connectionMemory = pipeline.get(ConnectionMemory.class);
        var output =
                new StreamOutput(pipeline.context(Http2ConnectionHandler.class), connectionMemory.getCurrentStreamId());
        var call = new GrpcCall<>(config.loop(), serverCall, output, grant, memory, meter, statusListener);
        var queuedCall = new QueuedCall(call, Context.current().getDeadline());
        openCalls.put(call, addresses);
        Runnable removeListener = pipeline.get(FrameSplitter.class).addCurrentListener(call::recordInput);
        Runnable returnStream = connectionMemory.transferCurrentStream(memory);
        scheduleSweep();
        ServerCall.Listener<byte[]> listener =
                call.createListener(parser, route.listenerFactory().apply(call), () -> {
                    removeListener.run();
                    returnStream.run();
                    openCalls.remove(call);
                    queue.removeCall(queuedCall);
                });
        queue.addCall(addresses, queuedCall);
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
        Map.copyOf(openCalls).forEach((call, addresses) -> {
            Channel channel = connections.get(addresses);
            boolean blocksOthers =
                    isOvercommitted || (config.budget().hasBulkWaiters() && call.holdsBulkMemoryForInput());
            if (call.checkTimeout(blocksOthers ? shortTimeout : config.timeout()) && channel != null) {
                // Past the HTTP/2 handler, which would wait for the calls to end.
                channel.pipeline().firstContext().close();
            }
        });
    }
}
