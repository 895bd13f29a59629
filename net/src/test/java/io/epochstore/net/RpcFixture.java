package io.epochstore.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Request.Ping;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Content;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.net.security.Credentials;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** A server loop and a client loop on loopback. Closing it fails the test if either had an uncaught exception. */
final class RpcFixture implements AutoCloseable {
    static final UUID CLUSTER_ID = new UUID(1, 2);
    static final String HOST = "127.0.0.1";
    static final Duration TIMEOUT = Duration.ofSeconds(30);
    static final Digest DIGEST = new Digest(1, 2, 3, 4);

    /** Returns the content of a {@link Put}, and answers anything else with {@link Done}. */
    static final RequestHandler ECHO_HANDLER = (request, responder) -> responder.accept(
            request instanceof Put put
                    ? new Content(put.epoch(), 0, put.payload().toArray())
                    : Response.DONE);

    final List<Throwable> uncaughtExceptions = new CopyOnWriteArrayList<>();
    final NettyEventLoop serverLoop = new NettyEventLoop("server", uncaughtExceptions::add);
    final NettyEventLoop clientLoop;
    final NettyTransport transport;

    RpcFixture() {
        this(HostResolver.SHARED);
    }

    RpcFixture(HostResolver resolver) {
        clientLoop = new NettyEventLoop("client", uncaughtExceptions::add, resolver);
        transport = new NettyTransport(clientLoop, CLUSTER_ID, null);
    }

    static ServerConfig createConfig(UUID clusterId, int port, Credentials credentials) {
        return new ServerConfig(clusterId, "node-1", HOST, port, credentials, false);
    }

    Endpoint startServer(RequestHandler handler) {
        return startServer(createConfig(CLUSTER_ID, 0, null), handler);
    }

    Endpoint startServer(ServerConfig config, RequestHandler handler) {
        return new Endpoint(
                config.name(),
                HOST,
                RpcServer.start(serverLoop, config, handler).getPort());
    }

    CompletableFuture<Response> sendRequest(Transport sender, Endpoint target, Request request, Duration timeout) {
        CompletableFuture<Response> future = new CompletableFuture<>();
        Lane lane = request instanceof StageChunk ? Lane.STREAM : Lane.INTERACTIVE;
        clientLoop.execute(() -> sender.sendRequest(target, lane, request, timeout.toNanos(), response -> {
            // The response only lends its content.
            if (!future.complete(Response.CODEC.decode(Response.CODEC.encode(response)))) {
                throw new IllegalStateException("the handler was called twice");
            }
        }));
        return future;
    }

    Response callServer(Transport sender, Endpoint target, Request request) {
        return sendRequest(sender, target, request, TIMEOUT).join();
    }

    Response pingServer(Endpoint target) {
        return callServer(transport, target, new Ping());
    }

    static void assertFailure(Response response, ErrorCode expectedCode, String expectedText) {
        assertThat(response).isInstanceOfSatisfying(Failure.class, failure -> {
            assertThat(failure.message()).contains(expectedText);
            assertThat(failure.code()).isEqualTo(expectedCode);
        });
    }

    static void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(deadlineNanos - System.nanoTime()).as("remaining time").isPositive();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
    }

    @Override
    public void close() {
        clientLoop.close();
        serverLoop.close();
        assertThat(uncaughtExceptions).isEmpty();
    }
}
