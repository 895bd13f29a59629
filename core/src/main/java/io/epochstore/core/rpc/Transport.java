package io.epochstore.core.rpc;

import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Sends requests to other processes. Confined to one {@code EventLoop}.
 *
 * <p>A request may be lost, repeated or reordered, so every request is idempotent.
 */
public interface Transport {
    /** The most time that progress adds to a request's timeout. */
    long MAX_EXTENSION_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** A request is overtaken once the connection has answered one that was sent this much later. It then does not wait for the link. */
    long OVERTAKING_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /**
     * Sends {@code request}, and calls {@code handler} exactly once, on the loop, after this method has returned. A
     * transport error arrives as a {@link Response.Failure} with {@code UNREACHABLE}, {@code TIMEOUT} or {@code
     * OVERLOADED}. The timeout may be detected up to 50 ms late. For a request about blobs, cache entries or maps, it counts from the
     * last {@link #getProgressNanos progress}, since a repetition would only queue behind the bytes that are on their way.
     */
    void sendRequest(Endpoint target, Lane lane, Request request, long timeoutNanos, Consumer<Response> handler);

    /**
     * Returns when the connection last moved bytes that a request sent at {@code sendNanos} may be waiting for. Returns {@code
     * sendNanos} if it has moved none since, if the request is overtaken, or if that is unknown.
     */
    default long getProgressNanos(Endpoint target, Lane lane, long sendNanos) {
        return sendNanos;
    }

    /**
     * Whether the network, as opposed to either process, has delayed the connection's last response, which took {@code latencyNanos}: packets were lost, or they
     * queue. Takes a system call.
     */
    default boolean checkLinkCongestion(Endpoint target, Lane lane, long latencyNanos) {
        return false;
    }

    /**
     * Whether the target's kernel has acknowledged all that was sent on the connection, so that an unanswered request waits for the target's
     * process and not for the network. False if that is unknown. Takes a system call.
     */
    default boolean checkDelivery(Endpoint target, Lane lane) {
        return false;
    }

    /** Returns {@code OPEN} for any endpoint if a new connection costs little, as it does without TLS. */
    default ConnectionState getConnectionState(Endpoint target, Lane lane) {
        return ConnectionState.OPEN;
    }

    /**
     * Whether the connection's unsent bytes exceed its share of the process's memory for them. See {@link WriteTargets}.
     */
    default boolean isBacklogged(Endpoint target, Lane lane) {
        return false;
    }
}
