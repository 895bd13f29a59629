package io.epochstore.net;

import static io.epochstore.net.RpcFixture.CLUSTER_ID;
import static io.epochstore.net.RpcFixture.DIGEST;
import static io.epochstore.net.RpcFixture.ECHO_HANDLER;
import static io.epochstore.net.RpcFixture.HOST;
import static io.epochstore.net.RpcFixture.TIMEOUT;
import static io.epochstore.net.RpcFixture.assertFailure;
import static io.epochstore.net.RpcFixture.createConfig;
import static io.epochstore.net.RpcFixture.waitUntil;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochstore.core.Digest;
import io.epochstore.core.FileRange;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.admission.ServerAdmission;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.Read;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Request.Ping;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Absent;
import io.epochstore.core.message.Response.Content;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RpcTest {
    private final RpcFixture fixture = new RpcFixture();
    private final Queue<Consumer<Response>> heldResponders = new ConcurrentLinkedQueue<>();
    private final RequestHandler holdingHandler = (_, responder) -> heldResponders.add(responder);

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @Test
    void matchesReorderedResponsesOfAllSizesToTheirRequests() {
        Endpoint server = fixture.startServer((request, responder) -> fixture.serverLoop.schedule(
                fixture.serverLoop.getRandom().nextLong(2_000_000), prepareEcho(request, responder)));
        SplittableRandom random = new SplittableRandom(1);
        List<byte[]> contents = new ArrayList<>();
        List<CompletableFuture<Response>> responses = new ArrayList<>();
        for (int index = 0; index < 5000; index++) {
            contents.add(new byte[index % 500 == 0 ? Limits.CHUNK_BYTES : random.nextInt(3000)]);
            random.nextBytes(contents.getLast());
            responses.add(
                    fixture.sendRequest(fixture.transport, server, new Put(1, DIGEST, contents.getLast()), TIMEOUT));
        }

        for (int index = 0; index < contents.size(); index++) {
            assertThat(((Content) responses.get(index).join()).bytes()).isEqualTo(contents.get(index));
        }
    }

    @Test
    void resolvesHostNames() {
        int port = fixture.startServer(
                        new ServerConfig(CLUSTER_ID, "node-1", "localhost", 0, null, false), ECHO_HANDLER)
                .port();

        assertThat(fixture.pingServer(new Endpoint(Endpoint.ANY_NAME, "localhost", port)))
                .isEqualTo(Response.DONE);
    }

    @Test
    void ignoresTheLateResponseToATimedOutRequest() {
        Endpoint server = fixture.startServer(holdingHandler);
        assertFailure(
                fixture.sendRequest(fixture.transport, server, new Ping(), Duration.ofMillis(1))
                        .join(),
                ErrorCode.TIMEOUT,
                "node-1");
        CompletableFuture<Response> second = fixture.sendRequest(fixture.transport, server, new Ping(), TIMEOUT);
        waitUntil(() -> heldResponders.size() == 2);

        fixture.serverLoop.execute(() -> {
            heldResponders.remove().accept(new Absent(1, true));
            heldResponders.remove().accept(new Absent(2, true));
        });

        assertThat(second.join()).isEqualTo(new Absent(2, true));
    }

    @Test
    void failsPendingRequestsOnDisconnectAndReconnects() {
        RpcServer first = RpcServer.start(fixture.serverLoop, createConfig(CLUSTER_ID, 0, null), holdingHandler);
        Endpoint server = new Endpoint("node-1", HOST, first.getPort());
        CompletableFuture<Response> pending = fixture.sendRequest(fixture.transport, server, new Ping(), TIMEOUT);
        waitUntil(() -> !heldResponders.isEmpty());

        first.close();
        assertFailure(pending.join(), ErrorCode.UNREACHABLE, "node-1");
        // During the backoff, requests fail as the pending one did.
        waitUntil(() -> !fixture.pingServer(server).equals(pending.join()));
        assertFailure(fixture.pingServer(server), ErrorCode.UNREACHABLE, "refused");

        fixture.startServer(createConfig(CLUSTER_ID, server.port(), null), ECHO_HANDLER);
        waitUntil(() -> fixture.pingServer(server).equals(Response.DONE));
    }

    @Test
    void failsTheRequestsOfASilentConnection() throws IOException {
        try (ServerSocket neverReads = new ServerSocket(0, 1, InetAddress.ofLiteral(HOST))) {
            Endpoint server = new Endpoint("node-1", HOST, neverReads.getLocalPort());
            CompletableFuture<Response> longRequest =
                    fixture.sendRequest(fixture.transport, server, new Ping(), TIMEOUT);

            fixture.sendRequest(fixture.transport, server, new Ping(), Duration.ofMillis(1))
                    .join();

            assertFailure(longRequest.join(), ErrorCode.UNREACHABLE, "silent");
        }
    }

    @Test
    void keepsTheConnectionToASlowServerUntilTheMaxSilenceTimeout() throws IOException {
        assumeTrue(Epoll.isAvailable());
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.ofLiteral(HOST))) {
            Endpoint server = new Endpoint("node-1", HOST, listener.getLocalPort());
            CompletableFuture<Response> longRequest =
                    fixture.sendRequest(fixture.transport, server, new Ping(), TIMEOUT);
            try (Socket socket = listener.accept()) {
                fixture.sendRequest(fixture.transport, server, new Ping(), Duration.ofMillis(1))
                        .join();
                assertFailure(longRequest.join(), ErrorCode.UNREACHABLE, "silent");

                socket.setSoTimeout(300);
                assertThatThrownBy(socket.getInputStream()::readAllBytes).isInstanceOf(SocketTimeoutException.class);

                socket.setSoTimeout(
                        (int) TIMEOUT.plusNanos(SilenceTimeout.MAX_NANOS).toMillis());
                socket.getInputStream().readAllBytes();
            }
        }
    }

    @Test
    void refusesAnotherClusterOrName() {
        Endpoint server = fixture.startServer(holdingHandler);
        Transport foreign = new NettyTransport(fixture.clientLoop, new UUID(9, 9), null);

        assertFailure(fixture.callServer(foreign, server, new Ping()), ErrorCode.WRONG_TARGET, CLUSTER_ID.toString());
        assertFailure(
                fixture.pingServer(new Endpoint("node-2", HOST, server.port())), ErrorCode.WRONG_TARGET, "name=node-1");
        assertThat(heldResponders).isEmpty();
    }

    @Test
    void pinsTheFirstClusterThatAnswers() {
        Endpoint server = fixture.startServer(ECHO_HANDLER);
        Endpoint foreignServer = fixture.startServer(createConfig(new UUID(9, 9), 0, null), ECHO_HANDLER);
        Transport transport = new NettyTransport(fixture.clientLoop, null, null);

        assertThat(fixture.callServer(transport, server, new Ping())).isEqualTo(Response.DONE);
        assertFailure(fixture.callServer(transport, foreignServer, new Ping()), ErrorCode.WRONG_TARGET, "clusterId");
    }

    @Test
    void refusesAnOversizedRequestAndKeepsTheConnection() {
        Endpoint server = fixture.startServer(ECHO_HANDLER);
        Request oversized = new Put(1, DIGEST, new byte[Limits.MAX_REQUEST_FRAME_BYTES]);

        assertFailure(fixture.callServer(fixture.transport, server, oversized), ErrorCode.TOO_LARGE, "exceeds");
        assertThat(fixture.pingServer(server)).isEqualTo(Response.DONE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, Limits.CHUNK_BYTES})
    void reportsOverloadWhenTheQueueIsFull(int contentBytes) {
        Endpoint server = fixture.startServer(holdingHandler);
        int expectedLimit = contentBytes == 0
                ? PendingRequests.MAX_COUNT
                : (int) (ClientConnection.MAX_UNSENT_BYTES / contentBytes);
        Request request = new Put(1, DIGEST, new byte[contentBytes]);
        CompletableFuture<Response> firstResponse = new CompletableFuture<>();

        fixture.clientLoop.execute(() -> IntStream.rangeClosed(0, expectedLimit)
                .forEach(_ -> fixture.transport.sendRequest(
                        server, Lane.BULK, request, TIMEOUT.toNanos(), firstResponse::complete)));

        assertFailure(firstResponse.join(), ErrorCode.OVERLOADED, "pendingRequestCount=" + expectedLimit);
    }

    @Test
    void keepsThePayloadsOfUnansweredRequestsWhileLaterFramesArrive() {
        List<Runnable> answers = new ArrayList<>();
        List<byte[]> contents = new Random(1)
                .ints(20, Limits.MAX_INLINE_BYTES, Limits.CHUNK_BYTES / 2)
                .mapToObj(size -> {
                    byte[] content = new byte[size];
                    new Random(size).nextBytes(content);
                    return content;
                })
                .toList();
        Endpoint server = fixture.startServer((request, responder) -> {
            answers.add(prepareEcho(request, responder));
            if (answers.size() == contents.size()) {
                answers.forEach(Runnable::run);
            }
        });

        List<CompletableFuture<Response>> responses = contents.stream()
                .map(content -> fixture.sendRequest(fixture.transport, server, new Put(1, DIGEST, content), TIMEOUT))
                .toList();

        assertThat(responses.stream().map(response -> Digest.compute(((Content) response.join()).bytes())))
                .containsExactlyElementsOf(
                        contents.stream().map(Digest::compute).toList());
    }

    @Test
    void streamsChunksInOrderFromASocketThreadAndReportsItsFailure() {
        List<Digest> receivedDigests = new CopyOnWriteArrayList<>();
        Endpoint server = fixture.startServer((request, responder) -> {
            receivedDigests.add(Digest.compute(((StageChunk) request).payload()));
            responder.accept(Response.DONE);
        });
        List<StageChunk> chunks = IntStream.range(0, 20)
                .mapToObj(index -> new StageChunk(1, DIGEST, 0, 0, new byte[Limits.CHUNK_BYTES - index]))
                .toList();

        List<CompletableFuture<Response>> responses = chunks.stream()
                .map(chunk -> fixture.sendRequest(fixture.transport, server, chunk, TIMEOUT))
                .toList();

        assertThat(responses).allMatch(response -> response.join().equals(Response.DONE));
        assertThat(receivedDigests)
                .isEqualTo(chunks.stream()
                        .map(chunk -> Digest.compute(chunk.payload().toArray()))
                        .toList());
        fixture.serverLoop.close();
        assertFailure(
                fixture.callServer(fixture.transport, server, chunks.getFirst()), ErrorCode.UNREACHABLE, "node-1");
    }

    @Test
    void sendsAFileRangeAndRefusesOneThatChangedAfterItsChecksum(@TempDir Path directory) throws IOException {
        byte[] content = new byte[Limits.CHUNK_BYTES];
        new Random(1).nextBytes(content);
        int position = 100;
        try (FileChannel channel = FileChannel.open(directory.resolve("file"), CREATE, READ, WRITE)) {
            channel.write(ByteBuffer.wrap(content), position);
            ByteBuf references = Unpooled.buffer();
            FileRange range = new FileRange(
                    channel, references, position, content.length, new Payload(content).computeChecksum());
            Endpoint server = fixture.startServer((_, responder) -> {
                responder.accept(new Content(1, content.length, new Payload(range)));
            });
            assertThat(((Content) fixture.pingServer(server)).bytes()).isEqualTo(content);

            channel.write(ByteBuffer.allocate(4096), position + 8192);

            assertFailure(fixture.pingServer(server), ErrorCode.UNREACHABLE, "does not match its checksum");
            fixture.serverLoop.close();
            assertThat(references.refCnt()).isOne();
        }
    }

    @Test
    void releasesTheUnsentFileRangesOfAClientThatDisconnects(@TempDir Path directory) throws IOException {
        int requestCount = 32;
        try (FileChannel channel = FileChannel.open(directory.resolve("file"), CREATE, READ, WRITE)) {
            channel.write(ByteBuffer.allocate(Limits.CHUNK_BYTES));
            ByteBuf references = Unpooled.buffer();
            FileRange range = new FileRange(channel, references, 0, Limits.CHUNK_BYTES, 0);
            Endpoint server = fixture.startServer(holdingHandler);
            for (int index = 0; index < requestCount; index++) {
                var _ = fixture.sendRequest(fixture.transport, server, new Ping(), TIMEOUT);
            }
            waitUntil(() -> heldResponders.size() == requestCount);

            // The wrong checksum makes the client disconnect at the first response.
            Response response = new Content(1, Limits.CHUNK_BYTES, new Payload(range));
            CompletableFuture.runAsync(
                            () -> heldResponders.forEach(responder -> responder.accept(response)), fixture.serverLoop)
                    .join();

            waitUntil(() -> references.refCnt() == 1);
        }
    }

    @Test
    void startsOnlyAConnectionsShareOfItsLargeReads() {
        Endpoint server = fixture.startServer((request, responder) ->
                (request instanceof Read ? holdingHandler : ECHO_HANDLER).handleRequest(request, responder));
        Request read = new Read(1, DIGEST, 0, Limits.CHUNK_BYTES);
        int limit = (int) (ServerAdmission.DEFAULT_MEMORY_BYTES * 5 / 8 / 3 / Limits.CHUNK_BYTES);
        List<CompletableFuture<Response>> responses = Stream.generate(
                        () -> fixture.sendRequest(fixture.transport, server, read, TIMEOUT))
                .limit(3L * limit)
                .toList();
        waitUntil(() -> heldResponders.size() >= limit);

        Transport other = new NettyTransport(fixture.clientLoop, CLUSTER_ID, null);
        assertThat(fixture.callServer(other, server, new Ping())).isEqualTo(Response.DONE);
        assertThat(heldResponders).hasSize(limit);

        fixture.serverLoop.scheduleRepeating(1_000_000, () -> {
            if (!heldResponders.isEmpty()) {
                heldResponders.remove().accept(Response.DONE);
            }
        });
        assertThat(responses).allMatch(response -> response.join().equals(Response.DONE));
    }

    @Test
    void shedsLargeReadsThatFindNoMemoryInHalfOfTheirTimeout() {
        Endpoint server = fixture.startServer(holdingHandler);
        Request read = new Read(1, DIGEST, 0, Limits.CHUNK_BYTES);
        CompletableFuture<?>[] responses = Stream.generate(
                        () -> new NettyTransport(fixture.clientLoop, CLUSTER_ID, null))
                .limit(97)
                .map(transport -> fixture.sendRequest(transport, server, read, Duration.ofSeconds(4)))
                .toArray(CompletableFuture[]::new);

        assertFailure((Response) CompletableFuture.anyOf(responses).join(), ErrorCode.OVERLOADED, "too many requests");
        assertThat(heldResponders).hasSize(78);
    }

    @Test
    void shedsSmallWritesThatPileUpAndAnswersTheReadsBehindThem() {
        Endpoint server = fixture.startServer((request, responder) ->
                (request instanceof Put ? holdingHandler : ECHO_HANDLER).handleRequest(request, responder));
        Request put = new Put(1, DIGEST, new byte[Limits.MAX_INLINE_BYTES]);
        int maxCount = (int) (ServerAdmission.DEFAULT_MEMORY_BYTES / 3 / Limits.MAX_INLINE_BYTES);

        for (int count = 0; count < maxCount; count++) {
            var _ = fixture.sendRequest(fixture.transport, server, put, TIMEOUT);
            assertThat(fixture.pingServer(server)).isEqualTo(Response.DONE);
        }

        assertFailure(fixture.callServer(fixture.transport, server, put), ErrorCode.OVERLOADED, "too many requests");
        assertThat(heldResponders).hasSizeBetween(maxCount * 9 / 10, maxCount);
        int heldCount = heldResponders.size();
        fixture.serverLoop.execute(() -> heldResponders.remove().accept(Response.DONE));
        waitUntil(() -> heldResponders.size() < heldCount);
        var _ = fixture.sendRequest(fixture.transport, server, put, TIMEOUT);
        waitUntil(() -> heldResponders.size() == heldCount);
    }

    @Test
    void reportsUncaughtExceptionsOfHandlersTasksAndOffloadedWork() {
        Runnable failingTask = () -> {
            throw new IllegalStateException("programmer error");
        };

        fixture.pingServer(fixture.startServer((_, _) -> failingTask.run()));
        fixture.serverLoop.execute(failingTask);
        fixture.serverLoop.schedule(1, failingTask);
        fixture.serverLoop.offload(() -> Integer.parseInt("programmer error"), _ -> {});

        waitUntil(() -> fixture.uncaughtExceptions.size() == 4);
        assertThat(fixture.uncaughtExceptions)
                .allMatch(exception -> exception.getMessage().contains("programmer error"));
        fixture.uncaughtExceptions.clear();
    }

    @Test
    void namesThePortThatIsInUse() {
        int port = fixture.startServer(ECHO_HANDLER).port();

        assertThatThrownBy(() -> fixture.startServer(createConfig(CLUSTER_ID, port, null), ECHO_HANDLER))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining(HOST + ":" + port);
    }

    /** Returns a task that answers {@code request}, whose payload is retained until then. */
    private static Runnable prepareEcho(Request request, Consumer<Response> responder) {
        Consumer<Response> releasingResponder = ((Put) request).payload().retainUntil(responder);
        return () -> ECHO_HANDLER.handleRequest(request, releasingResponder);
    }
}
