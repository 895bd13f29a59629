package io.epochstore.grpc;

import io.epochstore.net.security.Role;
import io.grpc.MethodDescriptor;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * A method and its handler.
 *
 * @param role what a token needs
 * @param listenerFactory called on the loop for each admitted call
 */
public record GrpcRoute<Q, R>(
        MethodDescriptor<Q, R> method, Role role, Function<GrpcCall<R>, RequestListener<Q>> listenerFactory) {
    /** Returns the route of a method with one request. A {@link io.grpc.StatusRuntimeException} from {@code handler} fails the call. */
    public static <Q, R> GrpcRoute<Q, R> createForSingleRequest(
            MethodDescriptor<Q, R> method, Role role, BiConsumer<Q, GrpcCall<R>> handler) {
        return new GrpcRoute<>(
                method, role, call -> new SingleRequestListener<>(call, request -> handler.accept(request, call)));
    }
}
