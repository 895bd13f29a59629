package io.epochstore.net;

import static io.epochstore.net.RawConnection.encodeRequest;
import static io.epochstore.net.RpcFixture.CLUSTER_ID;
import static io.epochstore.net.RpcFixture.DIGEST;
import static io.epochstore.net.RpcFixture.ECHO_HANDLER;
import static io.epochstore.net.RpcFixture.TIMEOUT;
import static io.epochstore.net.RpcFixture.assertFailure;
import static io.epochstore.net.RpcFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Limits;
import io.epochstore.core.admission.RequestTiming;
import io.epochstore.core.admission.ServerAdmission;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.Read;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Deadlines, flow control and slow clients on real sockets. */
class RpcOverloadTest {
    private static final Request LARGE_READ = new Read(1, DIGEST, 0, Limits.CHUNK_BYTES);
    private static final Request CHUNK = new StageChunk(1, DIGEST, 0, 0, new byte[Limits.CHUNK_BYTES]);
    private static final byte[] PING_BODY = Request.CODEC.encode(new Request.Ping());
    private static final int BUDGET_CHUNK_COUNT = (int) (ServerAdmission.DEFAULT_MEMORY_BYTES / Limits.CHUNK_BYTES);

    private final RpcFixture fixture = new RpcFixture();
    private final List<RawConnection> connections = new ArrayList<>();
    private final Queue<Consumer<Response>> heldResponders = new ConcurrentLinkedQueue<>();

    @AfterEach
    void closeFixture() throws IOException {
        for (RawConnection connection : connections) {
            connection.close();
        }
        fixture.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"INTERACTIVE", "BULK"})
    void skipsExpiredFramesWithoutDecodingThem(Lane lane) throws IOException {
        RawConnection connection = connect(fixture.startServer(ECHO_HANDLER), lane);
        connection.writeBytes(encodeRequest(1, PING_BODY));
        assertThat(connection.readResponse(1)).isEqualTo(Response.DONE);
        long expiredTiming = RequestTiming.encodeTiming(System.nanoTime() - TIMEOUT.toNanos(), TIMEOUT.toNanos() / 2);

        for (int bodyBytes : new int[] {1, 50_000, Limits.CHUNK_BYTES, 200_000}) {
            // No request has the tag 0.
            connection.writeBytes(encodeRequest(2, expiredTiming, new byte[bodyBytes]));
            connection.writeBytes(encodeRequest(3, PING_BODY));

            assertFailure(connection.readResponse(2), ErrorCode.EXPIRED, "expired");
            assertThat(connection.readResponse(3)).isEqualTo(Response.DONE);
        }
    }

    @Test
    void replacesAConnectionWhoseRequestExpiredTooEarly() {
        Endpoint server = fixture.startServer((request, responder) -> responder.accept(
                request instanceof Read ? new Response.Failure(ErrorCode.EXPIRED, "expired") : Response.DONE));

        assertFailure(fixture.callServer(fixture.transport, server, LARGE_READ), ErrorCode.UNREACHABLE, "clock");

        waitUntil(() -> fixture.pingServer(server).equals(Response.DONE));
    }

    @Test
    void receivesMoreChunksThanFitIntoMemoryWithoutRefusingAny() {
        Endpoint server = fixture.startServer((request, responder) -> {
            if (request instanceof StageChunk) {
                assertThat(heldResponders).hasSizeLessThan(BUDGET_CHUNK_COUNT);
                heldResponders.add(responder);
            } else {
                ECHO_HANDLER.handleRequest(request, responder);
            }
        });
        List<CompletableFuture<Response>> responses = new ArrayList<>();
        for (int index = 0; index < BUDGET_CHUNK_COUNT; index++) {
            Transport client = new NettyTransport(fixture.clientLoop, CLUSTER_ID, null);
            IntStream.range(0, 3).forEach(_ -> responses.add(fixture.sendRequest(client, server, CHUNK, TIMEOUT)));
        }
        waitUntil(() -> heldResponders.size() > BUDGET_CHUNK_COUNT / 2);
        assertThat(fixture.callServer(fixture.transport, server, new Put(1, DIGEST, new byte[100 << 10])))
                .isInstanceOf(Response.Content.class);

        fixture.serverLoop.scheduleRepeating(1_000_000, () -> {
            if (!heldResponders.isEmpty()) {
                heldResponders.remove().accept(Response.DONE);
            }
        });

        assertThat(responses).allMatch(response -> response.join().equals(Response.DONE));
    }

    @Test
    void slowWritersHoldUpNoOtherUploadAndCanFinishTheirs() throws IOException {
        Endpoint server = fixture.startServer(ECHO_HANDLER);
        byte[] frame = encodeRequest(1, Request.CODEC.encode(CHUNK));
        int sentBytes = 1000;
        for (int index = 0; index < 1000; index++) {
            connect(server, Lane.STREAM).writeBytes(Arrays.copyOf(frame, sentBytes));
        }

        assertThat(fixture.callServer(fixture.transport, server, CHUNK)).isEqualTo(Response.DONE);

        connections.getLast().writeBytes(Arrays.copyOfRange(frame, sentBytes, frame.length));
        assertThat(connections.getLast().readResponse(1)).isEqualTo(Response.DONE);
    }

    @Test
    void clientsThatReadNothingHoldUpNoOtherDownload() throws IOException {
        Response content = new Response.Content(1, Limits.CHUNK_BYTES, new byte[Limits.CHUNK_BYTES]);
        AtomicInteger servedCount = new AtomicInteger();
        Endpoint server = fixture.startServer((_, responder) -> {
            servedCount.incrementAndGet();
            responder.accept(content);
        });
        for (int index = 0; index < 100; index++) {
            RawConnection connection = connect(server, Lane.BULK);
            for (int requestId = 1; requestId <= 16; requestId++) {
                connection.writeBytes(encodeRequest(requestId, Request.CODEC.encode(LARGE_READ)));
            }
        }
        waitUntil(() -> servedCount.get() > BUDGET_CHUNK_COUNT / 2);

        for (int round = 0; round < 100; round++) {
            assertThat(fixture.callServer(fixture.transport, server, LARGE_READ))
                    .isInstanceOf(Response.Content.class);
        }
    }

    @Test
    void sendsABulkResponseWhileTheLoopIsBlocked() throws IOException {
        CompletableFuture<Boolean> isReceived = new CompletableFuture<>();
        Endpoint server = fixture.startServer((_, responder) -> {
            // More than the kernel accepts at once.
            responder.accept(new Response.Content(1, 0, new byte[24 << 20]));
            fixture.serverLoop.execute(isReceived::join);
        });
        RawConnection connection = connect(server, Lane.BULK);
        connection.writeBytes(encodeRequest(1, PING_BODY));

        try {
            assertThat(connection.readResponse(1)).isInstanceOf(Response.Content.class);
        } finally {
            isReceived.complete(true);
        }
    }

    @Test
    void backoffIsRandomAndGrowsFurtherAfterFailedTlsHandshakes() {
        var backoff = new ReconnectBackoff(false);
        var random = new SplittableRandom(1);

        assertThat(LongStream.generate(() -> backoff.drawDelayNanos(random, false))
                        .skip(5)
                        .limit(20))
                .doesNotHaveDuplicates()
                .allSatisfy(nanos -> assertThat(nanos).isBetween(100_000_000L, 200_000_000L));
        assertThat(LongStream.generate(() -> backoff.drawDelayNanos(random, true))
                        .skip(5)
                        .limit(20))
                .allSatisfy(nanos -> assertThat(nanos).isBetween(1_000_000_000L, 2_000_000_000L));
        backoff.reset();
        assertThat(backoff.drawDelayNanos(random, false)).isLessThanOrEqualTo(10_000_000L);
    }

    @Test
    void clientBackoffStaysNearATenthOfTheOutage() {
        var backoff = new ReconnectBackoff(true);
        var random = new SplittableRandom(1);
        long outageNanos = 0;
        int attemptCount = 0;

        for (; outageNanos < 60_000_000_000L; attemptCount++) {
            long delayNanos = backoff.drawDelayNanos(random, false);
            assertThat(delayNanos).isLessThanOrEqualTo(Math.min(220_000_000L + outageNanos / 8, 2_000_000_000L));
            outageNanos += delayNanos;
        }

        assertThat(attemptCount).isLessThan(80);
    }

    private RawConnection connect(Endpoint server, Lane lane) throws IOException {
        connections.add(new RawConnection(server));
        connections.getLast().completeHandshake(lane);
        return connections.getLast();
    }
}
