package io.epochstore.net;

import static io.epochstore.net.RpcFixture.DIGEST;
import static io.epochstore.net.RpcFixture.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A request does not time out while its bytes move. The link needs 2 s for each MiB. */
class SlowLinkTest {
    private static final int PIECE_BYTES = 16 << 10;
    private static final Duration PIECE_INTERVAL = Duration.ofMillis(32);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final byte[] CHUNK = new byte[Limits.CHUNK_BYTES];
    private static final Request READ = new BlobRequest.Read(1, DIGEST, 0, CHUNK.length);
    private static final RequestHandler HANDLER = (request, responder) -> responder.accept(
            request instanceof BlobRequest.Read ? new Response.Content(1, CHUNK.length, CHUNK) : Response.DONE);

    private final RpcFixture fixture = new RpcFixture();

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @Test
    void acceptsResponsesThatArriveForLongerThanTheTimeout() throws IOException {
        assertThat(sendRequests(startLink(Long.MAX_VALUE), READ)).hasOnlyElementsOfType(Response.Content.class);
    }

    @Test
    void serverAcceptsContentThatArrivesForLongerThanTheTimeout() throws IOException {
        var chunk = new BlobRequest.StageChunk(1, DIGEST, CHUNK.length, 0, new Payload(CHUNK));

        assertThat(sendRequests(startLink(Long.MAX_VALUE), chunk)).containsOnly(Response.DONE);
    }

    @Test
    void failsAResponseThatStopsHalfway() throws IOException {
        assertFailure(sendRequest(startLink(CHUNK.length / 2), READ).join(), ErrorCode.TIMEOUT, "no response");
    }

    @Test
    void failsARequestThatLaterOnesOvertake() {
        Endpoint server = fixture.startServer((request, responder) -> {
            if (request instanceof Request.Ping) {
                responder.accept(Response.DONE);
            }
        });
        long startNanos = System.nanoTime();

        CompletableFuture<Response> stalled = sendRequest(server, READ);
        while (!stalled.isDone()) {
            fixture.pingServer(server);
            LockSupport.parkNanos(PIECE_INTERVAL.toNanos());
        }

        assertFailure(stalled.join(), ErrorCode.TIMEOUT, "no response");
        assertThat(System.nanoTime() - startNanos).isLessThan(Transport.MAX_EXTENSION_NANOS / 2);
    }

    private List<Response> sendRequests(Endpoint target, Request request) {
        return Stream.generate(() -> sendRequest(target, request)).limit(3).toList().stream()
                .map(CompletableFuture::join)
                .toList();
    }

    private CompletableFuture<Response> sendRequest(Endpoint target, Request request) {
        return fixture.sendRequest(fixture.transport, target, request, TIMEOUT);
    }

    /** Starts a server behind a link for one connection, which drops all after {@code maxResponseBytes}. */
    private Endpoint startLink(long maxResponseBytes) throws IOException {
        Endpoint server = fixture.startServer(HANDLER);
        var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        listener.setReceiveBufferSize(4 * PIECE_BYTES);
        Thread.startVirtualThread(() -> {
            try (listener;
                    Socket clientSide = listener.accept();
                    var serverSide = new Socket(server.host(), server.port())) {
                Thread.startVirtualThread(() -> copySlowly(serverSide, clientSide, maxResponseBytes));
                copySlowly(clientSide, serverSide, Long.MAX_VALUE);
            } catch (IOException e) {
                fixture.uncaughtExceptions.add(e);
            }
        });
        return new Endpoint(server.name(), server.host(), listener.getLocalPort());
    }

    private static void copySlowly(Socket source, Socket target, long maxBytes) {
        byte[] piece = new byte[PIECE_BYTES];
        try {
            for (long copiedBytes = 0; copiedBytes < maxBytes; ) {
                int length = source.getInputStream().read(piece);
                if (length < 0) {
                    return;
                }
                target.getOutputStream().write(piece, 0, length);
                copiedBytes += length;
                Thread.sleep(PIECE_INTERVAL.multipliedBy(length).dividedBy(PIECE_BYTES));
            }
        } catch (IOException | InterruptedException _) {
            // The test has closed its connection.
        }
    }
}
