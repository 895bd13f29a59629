package io.epochstore.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.net.security.Role;
import io.epochstore.reapi.proto.ReadRequest;
import io.epochstore.reapi.proto.ReadResponse;
import io.epochstore.reapi.proto.WriteRequest;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** HTTP/2's rules, with a client that writes its frames itself. */
class GrpcConnectionTest {
    private record Frame(byte type, int flags, int streamId, ByteBuf payload) {}

    private static final String READ_PATH = "/" + CacheMethods.READ.getFullMethodName();
    private static final int BUDGET_BYTES = 16 << 20;

    private final List<Throwable> uncaughtExceptions = new CopyOnWriteArrayList<>();
    private final NettyEventLoop loop = new NettyEventLoop("server", uncaughtExceptions::add);
    private final MemoryBudget budget = new MemoryBudget(BUDGET_BYTES);
    private final DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder();
    private final DefaultHttp2HeadersDecoder decoder = new DefaultHttp2HeadersDecoder();
    private final Socket socket = new Socket();
    private GrpcServer server;

    @AfterEach
    void stopServer() throws IOException {
        socket.close();
        encoder.close();
        awaitRelease();
        loop.close();
        assertThat(uncaughtExceptions).isEmpty();
    }

    private void awaitRelease() {
        var isReleased = new CompletableFuture<Boolean>();
        loop.execute(() -> loop.scheduleRepeating(1_000_000, () -> {
            if (budget.getUsedBytes() == 0) {
                isReleased.complete(true);
            }
        }));
        assertThat(isReleased).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void obeysTheWindowsOfTheStreamAndOfTheConnection() throws Exception {
        connect(Duration.ofMinutes(5));
        writeFrame(
                Http2FrameTypes.SETTINGS,
                0,
                0,
                Unpooled.buffer()
                        .writeChar(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE)
                        .writeInt(10));
        sendRead(1, 100_000);
        assertThat(readFrame(Http2FrameTypes.DATA).payload().readableBytes()).isEqualTo(10);

        writeFrame(
                Http2FrameTypes.SETTINGS,
                0,
                0,
                Unpooled.buffer()
                        .writeChar(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE)
                        .writeInt(1 << 20));
        readData(Http2CodecUtil.DEFAULT_WINDOW_SIZE - 10);
        writeFrame(Http2FrameTypes.PING, 0, 0, Unpooled.buffer().writeLong(7));
        assertThat(readFrame().type()).isEqualTo(Http2FrameTypes.PING);

        writeFrame(Http2FrameTypes.WINDOW_UPDATE, 0, 0, Unpooled.buffer().writeInt(1 << 20));
        assertThat(readStatus().get("grpc-status")).hasToString("0");
    }

    @Test
    void smallResponsePassesOneThatFlowControlBlocks() throws Exception {
        connect(Duration.ofMinutes(5));
        writeFrame(Http2FrameTypes.WINDOW_UPDATE, 0, 0, Unpooled.buffer().writeInt(1 << 20));
        sendRead(1, 100_000);
        readData(Http2CodecUtil.DEFAULT_WINDOW_SIZE);

        sendRead(3, 1);

        assertThat(readFrame(Http2FrameTypes.DATA).streamId()).isEqualTo(3);
    }

    @Test
    void assemblesAMessageFromPaddedFramesAndReturnsThePadding() throws Exception {
        connect(Duration.ofMinutes(5));
        writeHeaders(1, createHeaders(READ_PATH));
        ByteBuf request = ResponseEncoder.encodeMessage(
                ReadRequest.newBuilder().setReadLimit(3).build());
        while (request.isReadable()) {
            writeFrame(
                    Http2FrameTypes.DATA,
                    Http2Flags.PADDED,
                    1,
                    Unpooled.buffer().writeByte(4).writeBytes(request, 1).writeZero(4));
        }
        assertThat(readFrame(Http2FrameTypes.WINDOW_UPDATE, 1).payload().readInt())
                .isEqualTo(5);
        writeFrame(Http2FrameTypes.DATA, Http2Flags.END_STREAM, 1, Unpooled.EMPTY_BUFFER);

        assertThat(ByteBufUtil.hexDump(readFrame(Http2FrameTypes.DATA).payload()))
                .isEqualTo("00000000055203000000");
    }

    @ParameterizedTest
    @CsvSource({
        "0100000000, INTERNAL, compression",
        "0000400001, RESOURCE_EXHAUSTED, 4194305 bytes",
        "00ffffffff, RESOURCE_EXHAUSTED, 4294967295 bytes",
        "000000, INTERNAL, within a message",
        "000000000208, INTERNAL, within a message",
        "0000000001ff, INVALID_ARGUMENT, invalid ReadRequest",
        "00000000000000000000, INVALID_ARGUMENT, two request messages"
    })
    void failsOnlyTheCallOfAMalformedMessage(String data, Status.Code expectedCode, String expectedText)
            throws Exception {
        connect(Duration.ofMinutes(5));
        writeHeaders(1, createHeaders(READ_PATH));
        writeFrame(
                Http2FrameTypes.DATA,
                Http2Flags.END_STREAM,
                1,
                Unpooled.wrappedBuffer(HexFormat.of().parseHex(data)));

        assertFailsOnlyItsCall(expectedCode, expectedText);
    }

    @ParameterizedTest
    @CsvSource({
        ":path, /service/%, UNIMPLEMENTED, /service/%25",
        ":method, GET, INTERNAL, expected POST",
        "content-type, text/plain, INTERNAL, text/plain",
        "grpc-encoding, gzip, UNIMPLEMENTED, gzip",
        "grpc-timeout, 123456789S, INVALID_ARGUMENT, grpc-timeout",
        "grpc-timeout, 1x, INVALID_ARGUMENT, grpc-timeout",
        "grpc-timeout, 1m, DEADLINE_EXCEEDED, deadline"
    })
    void endsAndResetsTheStreamOfAFailedCall(String name, String value, Status.Code expectedCode, String expectedText)
            throws Exception {
        connect(Duration.ofMinutes(5));
        writeHeaders(1, createHeaders(READ_PATH).set(name, value));

        assertFailsOnlyItsCall(expectedCode, expectedText);
    }

    @Test
    void refusedCallsKeepNoStream() throws Exception {
        connect(Duration.ofMinutes(5));
        for (int index = 0; index < 3 * GrpcLimits.MAX_CALLS_PER_CONNECTION; index++) {
            writeHeaders(2 * index + 1, createHeaders("/service/" + "m".repeat(3000)));
            assertThat(readStatus().get("grpc-message")).hasSizeLessThan(300);
            assertThat(readFrame().payload().readUnsignedInt()).isEqualTo(Http2Error.NO_ERROR.code());
            writeFrame(Http2FrameTypes.DATA, 0, 2 * index + 1, Unpooled.wrappedBuffer(new byte[100]));
        }

        assertThat(CompletableFuture.supplyAsync(budget::getUsedBytes, loop).join())
                .isZero();
    }

    @Test
    void inputThatWaitsForAStalledBulkLoopStaysWithinTheBudget() throws Exception {
        var messageCount = new AtomicLong();
        var stallEnd = new CompletableFuture<Boolean>().completeOnTimeout(true, 2, TimeUnit.MINUTES);
        try (var bulkLoop = new NettyEventLoop("bulk", uncaughtExceptions::add)) {
            Supplier<List<GrpcRoute<?, ?>>> routes =
                    () -> List.of(new GrpcRoute<>(CacheMethods.WRITE, Role.WRITE, call -> new RequestListener<>() {
                        @Override
                        public void handleMessage(WriteRequest message) {
                            if (!call.moveToBulkLoop()) {
                                messageCount.incrementAndGet();
                                call.requestMessage();
                            }
                        }

                        @Override
                        public void handleEndOfInput() {}
                    }));
            var bulkServer = new GrpcServer(
                    createConfig(bulkLoop, new MemoryBudget(BUDGET_BYTES), Duration.ofMinutes(5)), routes, List.of());
            server = new GrpcServer(createConfig(loop, budget, Duration.ofMinutes(5)), routes, List.of(bulkServer));
            openSocket();
            bulkLoop.execute(stallEnd::join);

            // Five zeros are an empty message.
            for (int streamId = 1; streamId < 40; streamId += 2) {
                writeHeaders(streamId, createHeaders("/" + CacheMethods.WRITE.getFullMethodName()));
                for (int index = 0; index < 10; index++) {
                    writeFrame(Http2FrameTypes.DATA, 0, streamId, Unpooled.wrappedBuffer(new byte[15_000]));
                }
                writeFrame(
                        Http2FrameTypes.RST_STREAM,
                        0,
                        streamId,
                        Unpooled.buffer().writeInt((int) Http2Error.CANCEL.code()));
            }
            writeFrame(Http2FrameTypes.PING, 0, 0, Unpooled.buffer().writeLong(7));
            readFrame(Http2FrameTypes.PING);
            stallEnd.complete(true);

            assertThat(CompletableFuture.supplyAsync(messageCount::get, bulkLoop))
                    .succeedsWithin(Duration.ofMinutes(1), InstanceOfAssertFactories.LONG)
                    .isBetween(1L, (long) BUDGET_BYTES / HandoffMemory.TASK_BYTES);
            awaitRelease();
        }
    }

    @Test
    void refusesAStreamPastTheLimit() throws Exception {
        connect(Duration.ofMinutes(5));
        for (int index = 0; index <= GrpcLimits.MAX_CALLS_PER_CONNECTION; index++) {
            writeHeaders(2 * index + 1, createHeaders(READ_PATH));
        }

        Frame reset = readFrame(Http2FrameTypes.RST_STREAM);
        assertThat(reset.streamId()).isEqualTo(2 * GrpcLimits.MAX_CALLS_PER_CONNECTION + 1);
        assertThat(reset.payload().readUnsignedInt()).isEqualTo(Http2Error.REFUSED_STREAM.code());
    }

    @Test
    void resetsAStreamThatExceedsItsWindow() throws Exception {
        connect(Duration.ofMinutes(5));
        writeHeaders(1, createHeaders("/" + CacheMethods.WRITE.getFullMethodName()));
        for (int index = 0; index <= GrpcLimits.INITIAL_WINDOW_BYTES / 10_000; index++) {
            writeFrame(Http2FrameTypes.DATA, 0, 1, Unpooled.wrappedBuffer(new byte[10_000]));
        }

        assertThat(readFrame(Http2FrameTypes.RST_STREAM).payload().readUnsignedInt())
                .isEqualTo(Http2Error.FLOW_CONTROL_ERROR.code());
    }

    @Test
    void closesAConnectionThatReadsNoAcknowledgments() throws Exception {
        connect(Duration.ofMinutes(5));
        ByteBuf pings = Unpooled.buffer();
        for (int index = 0; index < 10_000; index++) {
            Http2CodecUtil.writeFrameHeader(pings, Long.BYTES, Http2FrameTypes.PING, new Http2Flags(), 0);
            pings.writeLong(index);
        }
        byte[] bytes = ByteBufUtil.getBytes(pings);

        assertThatThrownBy(() -> {
                    for (int index = 0; index < 1000; index++) {
                        socket.getOutputStream().write(bytes);
                    }
                })
                .isInstanceOf(IOException.class);
    }

    @Test
    void closesAfterAFrameOfAStreamThatWasNotOpened() throws Exception {
        connect(Duration.ofMinutes(5));
        writeFrame(Http2FrameTypes.DATA, 0, 5, Unpooled.EMPTY_BUFFER);

        assertThat(readFrame(Http2FrameTypes.GO_AWAY).payload().getUnsignedInt(4))
                .isEqualTo(Http2Error.PROTOCOL_ERROR.code());
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void ignoresTheResetOfAStreamThatWasNotOpened() throws Exception {
        connect(Duration.ofMinutes(5));
        writeFrame(Http2FrameTypes.RST_STREAM, 0, 1, Unpooled.buffer().writeInt((int) Http2Error.CANCEL.code()));

        sendRead(3, 1);

        assertThat(readFrame(Http2FrameTypes.DATA).streamId()).isEqualTo(3);
    }

    @Test
    void gracefulCloseServesACallThatCrossesItsAnnouncement() throws Exception {
        connect(Duration.ofMinutes(5));
        server.closeGracefully();
        assertThat(readFrame(Http2FrameTypes.GO_AWAY).payload().readInt()).isEqualTo(Integer.MAX_VALUE);
        writeHeaders(1, createHeaders(READ_PATH));
        writeFrame(
                Http2FrameTypes.PING,
                Http2Flags.ACK,
                0,
                readFrame(Http2FrameTypes.PING).payload());
        assertThat(readFrame(Http2FrameTypes.GO_AWAY).payload().readInt()).isOne();

        writeFrame(
                Http2FrameTypes.DATA,
                Http2Flags.END_STREAM,
                1,
                ResponseEncoder.encodeMessage(ReadRequest.getDefaultInstance()));

        assertThat(readStatus().get("grpc-status")).hasToString("0");
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void closesAnIdleConnection() throws Exception {
        connect(Duration.ofMillis(100));

        readFrame(Http2FrameTypes.GO_AWAY);
        readFrame(Http2FrameTypes.GO_AWAY);
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    private void assertFailsOnlyItsCall(Status.Code expectedCode, String expectedText) throws Exception {
        Http2Headers trailers = readStatus();
        assertThat(trailers.getInt("grpc-status")).isEqualTo(expectedCode.value());
        assertThat(trailers.get("grpc-message")).contains(expectedText);
        sendRead(3, 1);
        assertThat(readStatus().get("grpc-status")).hasToString("0");
    }

    /** A read returns {@code read_limit} zeros. A write never requests its second message. */
    private void connect(Duration timeout) throws IOException {
        server = new GrpcServer(
                createConfig(loop, budget, timeout),
                () -> List.of(
                        GrpcRoute.createForSingleRequest(
                                CacheMethods.READ,
                                Role.READ,
                                (request, call) -> call.sendResponse(ReadResponse.newBuilder()
                                        .setData(ByteString.copyFrom(new byte[(int) request.getReadLimit()]))
                                        .build())),
                        new GrpcRoute<>(CacheMethods.WRITE, Role.WRITE, _ -> new RequestListener<>() {
                            @Override
                            public void handleMessage(WriteRequest message) {}

                            @Override
                            public void handleEndOfInput() {}
                        })),
                List.of());
        openSocket();
    }

    private static GrpcServer.Config createConfig(NettyEventLoop loop, MemoryBudget budget, Duration timeout) {
        return new GrpcServer.Config(loop, budget, new UUID(0, 1), null, timeout, (_, _) -> {}, (_, _, _, _) -> {});
    }

    private void openSocket() throws IOException {
        socket.setSoTimeout(60_000);
        socket.setTcpNoDelay(true);
        socket.connect(GrpcServerTest.listen(loop, server));
        socket.getOutputStream().write(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()));
        writeFrame(Http2FrameTypes.SETTINGS, 0, 0, Unpooled.EMPTY_BUFFER);
        readFrame(Http2FrameTypes.SETTINGS);
        readFrame(Http2FrameTypes.SETTINGS);
    }

    private static Http2Headers createHeaders(String path) {
        return new DefaultHttp2Headers()
                .method("POST")
                .scheme("http")
                .path(path)
                .add("content-type", "application/grpc+proto");
    }

    private void sendRead(int streamId, int byteCount) throws IOException, Http2Exception {
        writeHeaders(streamId, createHeaders(READ_PATH));
        writeFrame(
                Http2FrameTypes.DATA,
                Http2Flags.END_STREAM,
                streamId,
                ResponseEncoder.encodeMessage(
                        ReadRequest.newBuilder().setReadLimit(byteCount).build()));
    }

    private void writeHeaders(int streamId, Http2Headers headers) throws IOException, Http2Exception {
        ByteBuf block = Unpooled.buffer();
        encoder.encodeHeaders(streamId, headers, block);
        writeFrame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, streamId, block);
    }

    private void writeFrame(byte type, int flags, int streamId, ByteBuf payload) throws IOException {
        ByteBuf frame = Unpooled.buffer();
        Http2CodecUtil.writeFrameHeader(frame, payload.readableBytes(), type, new Http2Flags((short) flags), streamId);
        socket.getOutputStream().write(ByteBufUtil.getBytes(frame.writeBytes(payload)));
    }

    private void readData(int expectedBytes) throws IOException {
        int byteCount = 0;
        while (byteCount < expectedBytes) {
            int frameBytes = readFrame(Http2FrameTypes.DATA).payload().readableBytes();
            assertThat(frameBytes).isLessThanOrEqualTo(Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE);
            byteCount += frameBytes;
        }
        assertThat(byteCount).isEqualTo(expectedBytes);
    }

    /** Returns the next trailers. */
    private Http2Headers readStatus() throws IOException, Http2Exception {
        Frame frame = readFrame(Http2FrameTypes.HEADERS);
        Http2Headers headers = decoder.decodeHeaders(frame.streamId(), frame.payload());
        return (frame.flags() & Http2Flags.END_STREAM) == 0 ? readStatus() : headers;
    }

    private Frame readFrame(byte type, int streamId) throws IOException {
        Frame frame = readFrame(type);
        return frame.streamId() == streamId ? frame : readFrame(type, streamId);
    }

    /** Skips the frames of other types. */
    private Frame readFrame(byte type) throws IOException {
        Frame frame = readFrame();
        return frame.type() == type ? frame : readFrame(type);
    }

    private Frame readFrame() throws IOException {
        var input = new DataInputStream(socket.getInputStream());
        int lengthAndType = input.readInt();
        return new Frame(
                (byte) lengthAndType,
                input.readUnsignedByte(),
                input.readInt(),
                Unpooled.wrappedBuffer(input.readNBytes(lengthAndType >>> Byte.SIZE)));
    }
}
