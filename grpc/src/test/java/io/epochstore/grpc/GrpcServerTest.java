package io.epochstore.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochstore.core.Payload;
import io.epochstore.core.admission.MemoryAccount;
import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.core.admission.Priority;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.net.ServerSockets;
import io.epochstore.net.security.Role;
import io.epochstore.reapi.proto.ReadRequest;
import io.epochstore.reapi.proto.ReadResponse;
import io.epochstore.reapi.proto.WriteRequest;
import io.epochstore.reapi.proto.WriteResponse;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Timeouts and memory limits, with grpc-java's client on a real socket. */
class GrpcServerTest {
    enum HeldInput {
        INCOMPLETE_FRAME,
        INCOMPLETE_HEADER_BLOCK
    }

    private static final int BUDGET_BYTES = 16 << 20;
    private static final int RESPONSE_BYTES = 3 << 20;
    private static final int WINDOW_BYTES = 1 << 20;
    private static final int CONTENT_BYTES = 8 << 20;
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);

    private final List<Throwable> uncaughtExceptions = new CopyOnWriteArrayList<>();
    private final NettyEventLoop loop = new NettyEventLoop("server", uncaughtExceptions::add);
    private final MemoryBudget budget = new MemoryBudget(BUDGET_BYTES);
    private final AtomicInteger routeLoadCount = new AtomicInteger();
    private final ByteBuf content = createContent();
    private final AtomicInteger writtenContentCount = new AtomicInteger();
    private final List<String> statusNames = new CopyOnWriteArrayList<>();
    private GrpcServer server;
    private InetSocketAddress address;
    private ManagedChannel channel;

    @AfterEach
    void stopServer() {
        channel.shutdownNow();
        waitUntil(() -> budget.getUsedBytes() == 0 && server.getConnectionCount() == 0 && content.refCnt() == 1);
        content.release();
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

    /** The lengths are at the limits of the length's encoding, and of one message. */
    @ParameterizedTest
    @ValueSource(
            ints = {
                1,
                127,
                128,
                16_384,
                ResponseEncoder.MAX_CONTENT_BYTES,
                ResponseEncoder.MAX_CONTENT_BYTES + 1,
                CONTENT_BYTES
            })
    void sendsContentAsMessages(int byteCount) {
        startServer(LONG_TIMEOUT);
        List<ByteString> parts = new ArrayList<>();

        ClientCall<ReadRequest, ReadResponse> call = channel.newCall(CacheMethods.READ, CallOptions.DEFAULT);
        CompletableFuture<Status> status = startCall(call, response -> parts.add(response.getData()));
        call.sendMessage(ReadRequest.newBuilder().setReadLimit(byteCount).build());
        call.halfClose();
        call.request(Integer.MAX_VALUE);

        assertThat(status.join()).matches(Status::isOk);
        assertThat(ByteString.copyFrom(parts).toByteArray()).isEqualTo(ByteBufUtil.getBytes(content, 0, byteCount));
        assertThat(parts).hasSize(Math.ceilDiv(byteCount, ResponseEncoder.MAX_CONTENT_BYTES));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void releasesUnreadContentAtTimeoutOrCancellation(boolean isCancelled) {
        startServer(isCancelled ? LONG_TIMEOUT : Duration.ofSeconds(3));
        ClientCall<ReadRequest, ReadResponse> call = channel.newCall(CacheMethods.READ, CallOptions.DEFAULT);
        CompletableFuture<Status> status = startCall(call);
        call.sendMessage(ReadRequest.newBuilder().setReadLimit(CONTENT_BYTES).build());
        call.halfClose();
        waitUntil(() -> content.refCnt() > 1);

        if (isCancelled) {
            call.cancel("cancelled by the test", null);
        }

        waitUntil(() -> content.refCnt() == 1 && budget.getUsedBytes() == 0);
        assertThat(writtenContentCount).hasValue(0);
        waitUntil(() -> server.getConnectionCount() == (isCancelled ? 1 : 0));
        call.request(Integer.MAX_VALUE);
        assertThat(status.join().isOk()).isFalse();
    }

    /** The sizes are at the limits of an announcement, of the two windows, and of a small call. */
    @ParameterizedTest
    @CsvSource({
        "1, false",
        "1, true",
        "81900, true",
        "81920, false",
        "163840, true",
        "262200, false",
        "524288, true",
        "3000000, false"
    })
    void passesEveryMessageToTheLoopOfItsCall(int messageBytes, boolean shouldMove) {
        int messageCount = 5;
        var bulkBudget = new MemoryBudget(BUDGET_BYTES);
        List<ByteString> parts = new CopyOnWriteArrayList<>();
        try (var bulkLoop = new NettyEventLoop("bulk", uncaughtExceptions::add)) {
            Supplier<List<GrpcRoute<?, ?>>> routes =
                    () -> List.of(new GrpcRoute<>(CacheMethods.WRITE, Role.WRITE, call -> new RequestListener<>() {
                        @Override
                        public void handleMessage(WriteRequest message) {
                            if (!(shouldMove && call.moveToBulkLoop())) {
                                parts.add(message.getData());
                                call.reserveInputWindow(shouldMove ? Long.MAX_VALUE : 0);
                                call.requestMessage();
                            }
                        }

                        @Override
                        public void handleEndOfInput() {
                            call.sendResponse(WriteResponse.newBuilder()
                                    .setCommittedSize(bulkLoop.isInLoop() ? 1 : 0)
                                    .build());
                        }
                    }));
            var bulkServer = new GrpcServer(createConfig(bulkLoop, bulkBudget, LONG_TIMEOUT), routes, List.of());
            connect(new GrpcServer(createConfig(loop, budget, LONG_TIMEOUT), routes, List.of(bulkServer)));
            List<ByteString> expectedParts = IntStream.range(0, messageCount)
                    .mapToObj(index -> ByteString.copyFrom(content.nioBuffer(index, messageBytes)))
                    .toList();
            List<WriteResponse> responses = new CopyOnWriteArrayList<>();

            ClientCall<WriteRequest, WriteResponse> upload = channel.newCall(CacheMethods.WRITE, CallOptions.DEFAULT);
            CompletableFuture<Status> status = startCall(upload, responses::add);
            expectedParts.forEach(part ->
                    upload.sendMessage(WriteRequest.newBuilder().setData(part).build()));
            upload.halfClose();
            upload.request(1);

            assertThat(status.join()).matches(Status::isOk);
            assertThat(parts).isEqualTo(expectedParts);
            assertThat(responses.getFirst().getCommittedSize() == 1)
                    .as("on the bulk loop")
                    .isEqualTo(shouldMove || messageBytes > GrpcLimits.MAX_SMALL_CALL_BYTES);
            assertThat(statusNames).containsExactly("OK");
            waitUntil(bulkLoop, () -> bulkBudget.getUsedBytes() == 0);
        }
    }

    @Test
    void queuesResponsesThatExceedBudget() {
        startServer(LONG_TIMEOUT);

        List<CompletableFuture<Status>> statuses =
                Stream.generate(() -> startRead()).limit(20).toList();

        assertThat(statuses).extracting(CompletableFuture::join).allMatch(Status::isOk);
    }

    @Test
    void endsIdleUploadsWhoseMemoryAnotherCallAwaits() {
        startServer(LONG_TIMEOUT);
        long uploadCount = 8;
        for (long index = 0; index < uploadCount; index++) {
            ClientCall<WriteRequest, WriteResponse> upload = channel.newCall(CacheMethods.WRITE, CallOptions.DEFAULT);
            var _ = startCall(upload);
            upload.sendMessage(WriteRequest.getDefaultInstance());
        }
        waitUntil(() -> budget.getUsedBytes() >= uploadCount * WINDOW_BYTES);

        assertThat(startRead().join()).matches(Status::isOk);
    }

    @Test
    void excludesTheWaitForMemoryFromTheInputTimeout() throws InterruptedException {
        Duration timeout = Duration.ofSeconds(3);
        startServer(timeout);
        MemoryAccount account = budget.openAccount(Priority.BULK);
        runOnLoop(() -> account.charge(BUDGET_BYTES / 8 * 5));
        ClientCall<WriteRequest, WriteResponse> upload = channel.newCall(CacheMethods.WRITE, CallOptions.DEFAULT);
        CompletableFuture<Status> status = startCall(upload);
        upload.sendMessage(WriteRequest.getDefaultInstance());
        waitUntil(budget::hasBulkWaiters);
        Thread.sleep(timeout);

        long releaseNanos = System.nanoTime();
        runOnLoop(account::close);

        assertThat(status.join().getCode()).isEqualTo(Status.Code.DEADLINE_EXCEEDED);
        assertThat(Duration.ofNanos(System.nanoTime() - releaseNanos)).isGreaterThanOrEqualTo(timeout);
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

    /** Each case makes the server hold more than a third of its budget. */
    @ParameterizedTest
    @CsvSource({"INCOMPLETE_FRAME, 400", "INCOMPLETE_HEADER_BLOCK, 400"})
    void closesConnectionsThatHoldTooMuchOutsideCalls(HeldInput input, int connectionCount) throws IOException {
        startServer(LONG_TIMEOUT);
        assertThat(startRead().join()).matches(Status::isOk);
        byte[] request = encodeRequest(input);
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int index = 0; index < connectionCount; index++) {
                sockets.add(new Socket(address.getAddress(), address.getPort()));
            }
            waitUntil(() -> server.getConnectionCount() == connectionCount + 1);
            for (Socket socket : sockets) {
                socket.getOutputStream().write(request);
            }

            waitUntil(() -> server.getConnectionCount() <= connectionCount);
            assertThat(startRead().join()).matches(Status::isOk);
            assertThat(server.getConnectionCount())
                    .as("the client and the connections within the limit")
                    .isGreaterThan(1);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private static byte[] encodeRequest(HeldInput input) {
        ByteBuf output = Unpooled.buffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
        Http2CodecUtil.writeFrameHeader(output, 0, Http2FrameTypes.SETTINGS, new Http2Flags(), 0);
        switch (input) {
            case INCOMPLETE_FRAME ->
                Http2CodecUtil.writeFrameHeader(output, 16 << 10, Http2FrameTypes.HEADERS, new Http2Flags(), 1);
            case INCOMPLETE_HEADER_BLOCK -> {
                Http2CodecUtil.writeFrameHeader(output, 8 << 10, Http2FrameTypes.HEADERS, new Http2Flags(), 1);
                output.writeZero(8 << 10);
            }
        }
        byte[] request = ByteBufUtil.getBytes(output);
        output.release();
        return request;
    }

    static InetSocketAddress listen(NettyEventLoop loop, GrpcServer server) {
        Channel listener = ServerSockets.bindChannel(
                ServerSockets.createBootstrap(
                        loop.getNettyLoop(),
                        connection -> loop.getNettyLoop()
                                .register(connection)
                                .addListener(_ -> server.acceptConnection(connection))),
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        return (InetSocketAddress) listener.localAddress();
    }

    private void startServer(Duration timeout) {
        connect(new GrpcServer(
                createConfig(loop, budget, timeout),
                () -> {
                    routeLoadCount.incrementAndGet();
                    return List.of(
                            GrpcRoute.createForSingleRequest(CacheMethods.READ, Role.READ, this::answerRead),
                            new GrpcRoute<>(CacheMethods.WRITE, Role.WRITE, GrpcServerTest::createUploadListener));
                },
                List.of()));
    }

    private GrpcServer.Config createConfig(NettyEventLoop serverLoop, MemoryBudget serverBudget, Duration timeout) {
        return new GrpcServer.Config(
                serverLoop,
                serverBudget,
                new UUID(0, 1),
                null,
                timeout,
                (_, status) -> statusNames.add(status),
                (_, _, _, _) -> {});
    }

    private void connect(GrpcServer newServer) {
        server = newServer;
        address = listen(loop, server);
        channel = Grpc.newChannelBuilderForAddress(
                        address.getHostString(), address.getPort(), InsecureChannelCredentials.create())
                .disableRetry()
                .build();
    }

    /** Holds memory while it waits for a second message, as the decoder of a compressed upload does. */
    private static RequestListener<WriteRequest> createUploadListener(GrpcCall<WriteResponse> call) {
        return new RequestListener<>() {
            @Override
            public void handleMessage(WriteRequest message) {
                call.reserveMemory(WINDOW_BYTES, call::requestMessage);
            }

            @Override
            public void handleEndOfInput() {
                call.sendResponse(WriteResponse.getDefaultInstance());
            }
        };
    }

    private static ByteBuf createContent() {
        byte[] bytes = new byte[CONTENT_BYTES];
        new SplittableRandom(1).nextBytes(bytes);
        return Unpooled.directBuffer(CONTENT_BYTES).writeBytes(bytes);
    }

    /** Sends {@code read_limit} bytes of {@link #content}, or without a limit, one large message. */
    private void answerRead(ReadRequest request, GrpcCall<ReadResponse> call) {
        if (request.getReadLimit() == 0) {
            sendLargeResponse(call);
            return;
        }
        var payload = new Payload(List.of(content.slice(0, (int) request.getReadLimit())));
        call.sendContent(ReadResponse.DATA_FIELD_NUMBER, payload, () -> {
            writtenContentCount.incrementAndGet();
            call.sendStatus(Status.OK);
        });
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

    private static <R> CompletableFuture<Status> startCall(ClientCall<?, R> call) {
        return startCall(call, _ -> {});
    }

    private static <R> CompletableFuture<Status> startCall(ClientCall<?, R> call, Consumer<R> responseHandler) {
        var status = new CompletableFuture<Status>();
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onMessage(R response) {
                        responseHandler.accept(response);
                    }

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

    private void waitUntil(BooleanSupplier condition) {
        waitUntil(loop, condition);
    }

    /** Evaluates {@code condition} on {@code loop}, until it holds. */
    private static void waitUntil(NettyEventLoop loop, BooleanSupplier condition) {
        var result = new CompletableFuture<Boolean>();
        loop.scheduleRepeating(TimeUnit.MILLISECONDS.toNanos(5), () -> {
            if (condition.getAsBoolean()) {
                result.complete(true);
            }
        });
        assertThat(result).succeedsWithin(Duration.ofMinutes(1));
    }
}
