package io.epochstore.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochstore.core.admission.MemoryAccount;
import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.core.admission.Priority;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.net.ServerSockets;
import io.epochstore.net.security.Role;
import io.epochstore.reapi.proto.ReadRequest;
import io.epochstore.reapi.proto.ReadResponse;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Timeouts and memory limits, with grpc-java's client on a real socket. */
class GrpcServerTest {
    private static final int BUDGET_BYTES = 16 << 20;
    private static final int RESPONSE_BYTES = 3 << 20;
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);

    private final List<Throwable> uncaughtExceptions = new CopyOnWriteArrayList<>();
    private final NettyEventLoop loop = new NettyEventLoop("server", uncaughtExceptions::add);
    private final MemoryBudget budget = new MemoryBudget(BUDGET_BYTES);
    private final AtomicInteger routeLoadCount = new AtomicInteger();
    private GrpcServer server;
    private ManagedChannel channel;

    @AfterEach
    void stopServer() {
        channel.shutdownNow();
        waitUntil(() -> budget.getUsedBytes() == 0 && server.getConnectionCount() == 0);
        loop.close();
        assertThat(uncaughtExceptions).isEmpty();
    }

    @Test
    void loadsRoutesWithFirstConnection() {
        startServer(LONG_TIMEOUT);
        assertThat(routeLoadCount).hasValue(0);

        assertThat(startRead().join()).matches(Status::isOk);
        assertThat(routeLoadCount).hasValue(1);
    }

    @Test
    void failsCallWhoseRequestDoesNotArrive() {
        startServer(Duration.ofSeconds(3));

        Status status = startCall(channel.newCall(CacheMethods.READ, CallOptions.DEFAULT))
                .join();

        assertThat(status.getCode()).isEqualTo(Status.Code.DEADLINE_EXCEEDED);
        assertThat(status.getDescription()).contains("3000 ms");
    }

    @Test
    void closesConnectionWhoseResponseIsNotRead() {
        startServer(Duration.ofSeconds(3));

        ClientCall<ReadRequest, ReadResponse> call = channel.newCall(CacheMethods.READ, CallOptions.DEFAULT);
        CompletableFuture<Status> status = startCall(call);
        call.sendMessage(ReadRequest.getDefaultInstance());
        call.halfClose();

        waitUntil(() -> budget.getUsedBytes() >= RESPONSE_BYTES);
        waitUntil(() -> budget.getUsedBytes() == 0 && server.getConnectionCount() == 0);
        call.request(1);
        assertThat(status.join().isOk()).isFalse();
    }

    @Test
    void queuesResponsesThatExceedBudget() {
        startServer(LONG_TIMEOUT);

        List<CompletableFuture<Status>> statuses =
                Stream.generate(() -> startRead()).limit(20).toList();

        assertThat(statuses).extracting(CompletableFuture::join).allMatch(Status::isOk);
    }

    @Test
    void refusesCallsAndLargeMessagesWhileMemoryIsInUse() {
        startServer(LONG_TIMEOUT);
        MemoryAccount account = budget.openAccount(Priority.INTERACTIVE);

        runOnLoop(() -> account.charge(BUDGET_BYTES - (3 << 20)));
        ClientCall<ReadRequest, ReadResponse> largeCall = channel.newCall(CacheMethods.READ, CallOptions.DEFAULT);
        CompletableFuture<Status> largeCallStatus = startCall(largeCall);
        largeCall.sendMessage(
                ReadRequest.newBuilder().setResourceName("x".repeat(3 << 20)).build());
        largeCall.halfClose();
        assertThat(largeCallStatus.join()).hasToString(CallAdmission.OUT_OF_MEMORY.toString());

        runOnLoop(() -> account.charge(3 << 20));
        assertThat(startRead().join()).hasToString(CallAdmission.OUT_OF_MEMORY.toString());

        runOnLoop(account::close);
        assertThat(startRead().join()).matches(Status::isOk);
    }

    private void startServer(Duration timeout) {
        server = new GrpcServer(
                new GrpcServer.Config(loop, budget, null, timeout, (_, _) -> {}, (_, _, _, _) -> {}), () -> {
                    routeLoadCount.incrementAndGet();
                    return List.of(GrpcRoute.createForSingleRequest(
                            CacheMethods.READ, Role.READ, (_, call) -> sendLargeResponse(call)));
                });
        Channel listener = ServerSockets.bindChannel(
                ServerSockets.createBootstrap(
                        loop.getNettyLoop(),
                        connection -> loop.getNettyLoop()
                                .register(connection)
                                .addListener(_ -> server.acceptConnection(connection))),
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        var address = (InetSocketAddress) listener.localAddress();
        channel = Grpc.newChannelBuilderForAddress(
                        address.getHostString(), address.getPort(), InsecureChannelCredentials.create())
                .disableRetry()
                .build();
    }

    private void sendLargeResponse(GrpcCall<ReadResponse> call) {
        call.reserveMemory(RESPONSE_BYTES, () -> {
            assertThat(budget.getUsedBytes()).isLessThan(BUDGET_BYTES);
            call.sendResponse(ReadResponse.newBuilder()
                    .setData(ByteString.copyFrom(new byte[RESPONSE_BYTES]))
                    .build());
        });
    }

    private CompletableFuture<Status> startRead() {
        ClientCall<ReadRequest, ReadResponse> call = channel.newCall(CacheMethods.READ, CallOptions.DEFAULT);
        CompletableFuture<Status> status = startCall(call);
        call.sendMessage(ReadRequest.getDefaultInstance());
        call.halfClose();
        call.request(1);
        return status;
    }

    private static CompletableFuture<Status> startCall(ClientCall<ReadRequest, ReadResponse> call) {
        var status = new CompletableFuture<Status>();
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onClose(Status finalStatus, Metadata trailers) {
                        status.complete(finalStatus);
                    }
                },
                new Metadata());
        return status.orTimeout(1, TimeUnit.MINUTES);
    }

    /** Waits for {@code task}, since the loop may otherwise read a later call first. */
    private void runOnLoop(Runnable task) {
        CompletableFuture.runAsync(task, loop).join();
    }

    /** Evaluates {@code condition} on the loop, until it holds. */
    private void waitUntil(BooleanSupplier condition) {
        var result = new CompletableFuture<Boolean>();
        loop.scheduleRepeating(TimeUnit.MILLISECONDS.toNanos(5), () -> {
            if (condition.getAsBoolean()) {
                result.complete(true);
            }
        });
        assertThat(result).succeedsWithin(Duration.ofMinutes(1));
    }
}
