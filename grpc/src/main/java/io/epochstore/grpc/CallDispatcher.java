package io.epochstore.grpc;

import io.epochstore.core.process.StarvationGuard;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.net.security.Grant;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.Http2Headers;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Starts the calls of one loop, and enforces their timeouts. Confined to the loop once it is created, unless a method states otherwise. */
final class CallDispatcher {
    private record Method<Q, R>(GrpcRoute<Q, R> route, RequestParser<Q> parser, String name) {
        Method(GrpcRoute<Q, R> route) {
            this(
                    route,
                    new RequestParser<>(route.method()),
                    String.valueOf(route.method().getBareMethodName()));
        }
    }

    /** A call that has not started. It is not a record, since the queue's maps would hash its fields. */
    private static final class PendingCall<Q, R> implements CallQueue.Call {
        private final Method<Q, R> method;
        private final GrpcCall<R> call;
        private final CallMemory memory;

        PendingCall(Method<Q, R> method, GrpcCall<R> call, CallMemory memory) {
            this.method = method;
            this.call = call;
            this.memory = memory;
        }

        @Override
        public long getRemainingNanos() {
            return call.getRemainingNanos(Long.MAX_VALUE);
        }

        @Override
        public void start() {
            call.runGuarded(() -> call.startReceiving(method.parser()
                    .createListener(method.route().listenerFactory().apply(call), memory)));
        }

        @Override
        public void refuse() {
            call.sendStatus(CallAdmission.DELAYED);
        }
    }

    private static final long MAX_SWEEP_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    private final GrpcServer.Config config;
    private final List<CallDispatcher> bulkDispatchers;
    private final CallAdmission admission;
    private final CallQueue queue;
    private final Map<String, Method<?, ?>> methodsByPath;
    private final Set<GrpcCall<?>> openCalls = new HashSet<>();

    /** Includes the calls that are moving here. */
    private final AtomicInteger callCount = new AtomicInteger();

    private boolean isSweepScheduled;

    /** {@code bulkDispatchers} have the same methods. */
    CallDispatcher(GrpcServer.Config config, List<GrpcRoute<?, ?>> routes, List<CallDispatcher> bulkDispatchers) {
        this.config = config;
        this.bulkDispatchers = bulkDispatchers;
        admission = new CallAdmission(config.budget(), config.authorizer());
        queue = new CallQueue(config.loop());
        methodsByPath = routes.stream()
                .collect(Collectors.toMap(
                        route -> "/" + route.method().getFullMethodName(), route -> new Method<>(route)));
    }

    EventLoop getLoop() {
        return config.loop();
    }

    /** Returns OK if {@code stream} now has a call, and otherwise why it is refused. */
    Status startCall(ServerStream stream, Http2Headers headers) {
        String path = String.valueOf(headers.path());
        Method<?, ?> method = methodsByPath.get(path);
        if (method == null) {
            return Status.UNIMPLEMENTED.withDescription("unknown method '%.200s'".formatted(path));
        }
        String userAgent = Objects.requireNonNullElse(GrpcHeaders.findValue(headers, HttpHeaderNames.USER_AGENT), "");
        var meter =
                new CallMeter(config.trafficListener(), stream.getConnection().identifyClient(userAgent));
        GrpcCall.Context context;
        try {
            GrpcHeaders.checkCluster(headers, config.clusterId());
            Grant grant = admission.admitCall(
                    GrpcHeaders.findValue(headers, HttpHeaderNames.AUTHORIZATION),
                    method.route().role());
            GrpcHeaders.checkEncoding(headers);
            context = new GrpcCall.Context(
                    path,
                    stream,
                    new CallInput(),
                    grant,
                    meter,
                    config.loop().readNanos(),
                    GrpcHeaders.parseTimeoutNanos(headers));
        } catch (StatusRuntimeException e) {
            recordEnd(method.name(), meter, e.getStatus().getCode());
            return e.getStatus();
        }
        callCount.incrementAndGet();
        CallQueue.Call pendingCall = createCall(method, context);
        stream.setCloseListener(() -> queue.removeCall(pendingCall));
        queue.addCall(stream.getConnection(), pendingCall);
        return Status.OK;
    }

    /** Returns the bulk loop's dispatcher with the fewest calls, or null if this loop has to serve large calls itself. */
    @Nullable
    CallDispatcher findBulkDispatcher() {
        return bulkDispatchers.isEmpty()
                ? null
                : Collections.min(bulkDispatchers, Comparator.comparingInt(dispatcher -> dispatcher.callCount.get()));
    }

    /** Starts a call again on this loop. Called on its connection's loop, in whose queue it keeps its slot. */
    void adoptCall(GrpcCall.Context context) {
        StarvationGuard.SHARED.recordTransfer();
        callCount.incrementAndGet();
        context.stream().moveCall(config.loop(), () -> {
            PendingCall<?, ?> pendingCall =
                    createCall(Objects.requireNonNull(methodsByPath.get(context.path())), context);
            if (config.budget().isOvercommitted()) {
                pendingCall.call.sendStatus(CallAdmission.OUT_OF_MEMORY);
            } else {
                pendingCall.start();
            }
        });
    }

    void recordEnd(String methodName, CallMeter meter, Status.Code code) {
        meter.recordEnd();
        config.statusListener().accept(methodName, code.name());
    }

    void removeCall(GrpcCall<?> call) {
        openCalls.remove(call);
        callCount.decrementAndGet();
    }

    private <Q, R> PendingCall<Q, R> createCall(Method<Q, R> method, GrpcCall.Context context) {
        var memory = new CallMemory(config.budget(), !bulkDispatchers.isEmpty());
        var call = new GrpcCall<R>(this, context, memory, method.name());
        context.stream().setCall(call);
        openCalls.add(call);
        scheduleSweep();
        return new PendingCall<>(method, call, memory);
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
        for (GrpcCall<?> call : List.copyOf(openCalls)) {
            boolean blocksOthers =
                    isOvercommitted || (config.budget().hasBulkWaiters() && call.holdsBulkMemoryForInput());
            call.checkTimeout(blocksOthers ? shortTimeout : config.timeout());
        }
    }
}
