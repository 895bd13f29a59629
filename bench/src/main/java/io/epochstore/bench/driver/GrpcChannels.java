package io.epochstore.bench.driver;

import io.epochstore.net.NettyEventLoop;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One client instance's gRPC connection to each node. Like a load balancer, it takes the nodes in turn. Confined to its loop. */
final class GrpcChannels implements AutoCloseable {
    private final NettyEventLoop loop;
    private final Supplier<List<String>> urls;
    private final @Nullable DriverCredentials credentials;
    private final Map<String, ManagedChannel> channelsByUrl = new ConcurrentHashMap<>();
    private int nextIndex;

    GrpcChannels(NettyEventLoop loop, Supplier<List<String>> urls, @Nullable DriverCredentials credentials) {
        this.loop = loop;
        this.urls = urls;
        this.credentials = credentials;
    }

    /** Starts a call at the next node. It requests all responses, and calls {@code listener} on the loop. */
    <Q, R> ClientCall<Q, R> startCall(
            MethodDescriptor<Q, R> method, long timeoutNanos, ClientCall.Listener<R> listener) {
        List<String> presentUrls = urls.get();
        String url = presentUrls.get(Math.floorMod(nextIndex++, presentUrls.size()));
        ClientCall<Q, R> call = channelsByUrl
                .computeIfAbsent(url, this::openChannel)
                .newCall(method, CallOptions.DEFAULT.withDeadlineAfter(timeoutNanos, TimeUnit.NANOSECONDS));
        var headers = new Metadata();
        if (credentials != null) {
            headers.put(
                    Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER),
                    credentials.getAuthorizationHeader());
        }
        call.start(listener, headers);
        call.request(Integer.MAX_VALUE);
        return call;
    }

    /** Makes a call with one request, and passes each response to {@code responseHandler}. */
    <Q, R> void sendRequest(
            MethodDescriptor<Q, R> method,
            Q request,
            long timeoutNanos,
            Consumer<R> responseHandler,
            Consumer<Status> statusHandler) {
        ClientCall<Q, R> call = startCall(method, timeoutNanos, new ClientCall.Listener<>() {
            @Override
            public void onMessage(R response) {
                loop.runGuarded(() -> responseHandler.accept(response));
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
                loop.runGuarded(() -> statusHandler.accept(status));
            }
        });
        call.sendMessage(request);
        call.halfClose();
    }

    /** May be called from any thread. */
    @Override
    public void close() {
        channelsByUrl.values().forEach(ManagedChannel::shutdownNow);
    }

    private ManagedChannel openChannel(String url) {
        URI address = URI.create(url);
        return NettyChannelBuilder.forAddress(address.getHost(), address.getPort(), createChannelCredentials())
                .eventLoopGroup(loop.getNettyLoop())
                .channelType(NettyEventLoop.getSocketChannelType())
                .executor(loop)
                .disableRetry()
                .build();
    }

    private ChannelCredentials createChannelCredentials() {
        try {
            return credentials == null
                    ? InsecureChannelCredentials.create()
                    : TlsChannelCredentials.newBuilder()
                            .trustManager(credentials.getCaFile().toFile())
                            .build();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
