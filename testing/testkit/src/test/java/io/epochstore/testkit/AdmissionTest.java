package io.epochstore.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.Read;
import io.epochstore.core.message.BlobRequest.ReadInline;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.HighWaterMark;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The RPC server's admission, in simulated time. */
class AdmissionTest {
    private static final Endpoint SERVER = new Endpoint("node-1", "server", 1);
    private static final Digest DIGEST = new Digest(1, 2, 3, 4);
    private static final Request SMALL_READ = new ReadInline(1, DIGEST);
    private static final Request LARGE_READ = new Read(1, DIGEST, 0, Limits.CHUNK_BYTES);
    private static final Request LARGE_PUT = new Put(1, DIGEST, new byte[Limits.CHUNK_BYTES]);
    private static final List<Request> CONTROL_REQUESTS = List.of(
            new Request.Ping(),
            new Request.GetMap(0, 0),
            new Request.RaiseMark(HighWaterMark.NONE),
            new LedgerRequest.ProbeMajority(1));
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration ROUND_TRIP = Duration.ofMillis(50);
    private static final int MEMORY_MIB = 16;

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    private final SimulatedLoop serverLoop = scheduler.createLoop();
    private final List<Request> startedRequests = new ArrayList<>();
    private final List<Long> remainingMillis = new ArrayList<>();
    private final Queue<Consumer<Response>> responders = new ArrayDeque<>();
    private int clientCount;

    @BeforeEach
    void startServer() {
        network.setServerMemoryBytes((long) MEMORY_MIB << 20);
        network.attach(SERVER, serverLoop).setRequestHandler(new RequestHandler() {
            @Override
            public void handleRequest(Request request, Consumer<Response> responder) {
                startedRequests.add(request);
                responders.add(responder);
            }

            @Override
            public void handleRequest(Request request, long deadlineNanos, Consumer<Response> responder) {
                remainingMillis.add((deadlineNanos - serverLoop.readNanos()) / 1_000_000);
                handleRequest(request, responder);
            }
        });
    }

    @Test
    void dropsWhatExpiredInTheSocketAndPassesOnTheRemainingTime() {
        Transport client = connectClient();
        serverLoop.pause();
        sendRequests(client, LARGE_PUT, 1, Duration.ofSeconds(1));
        sendRequests(client, SMALL_READ, 100, Duration.ofSeconds(1));
        sendRequests(client, SMALL_READ, 1, TIMEOUT);
        scheduler.runFor(Duration.ofSeconds(3));

        serverLoop.resume();
        scheduler.runFor(ROUND_TRIP);

        assertThat(startedRequests).containsExactly(SMALL_READ);
        assertThat(remainingMillis.getLast()).isBetween(7000L, 7020L);
    }

    @Test
    void shedsTheLateRequestsOfABusyClientWhileTheLoopIsBehind() {
        Transport busyClient = connectClient();
        Transport quietClient = connectClient();
        List<Response> lateResponses = List.of();
        List<Response> newcomerResponses = List.of();
        List<List<Response>> exemptResponses = new ArrayList<>();
        for (int iteration = 0; iteration < 4; iteration++) {
            serverLoop.pause();
            lateResponses = sendRequests(busyClient, SMALL_READ, 50, TIMEOUT);
            newcomerResponses = sendRequests(createClient(), SMALL_READ, 50, TIMEOUT);
            exemptResponses.add(sendRequests(quietClient, SMALL_READ, 1, TIMEOUT));
            CONTROL_REQUESTS.forEach(request -> exemptResponses.add(sendRequests(busyClient, request, 5, TIMEOUT)));
            scheduler.runFor(Duration.ofMillis(300));
            exemptResponses.add(sendRequests(busyClient, SMALL_READ, 50, TIMEOUT));
            scheduler.runFor(Duration.ofMillis(100));
            serverLoop.resume();
            answerRequests();
        }

        assertThat(listErrorCodes(lateResponses)).hasSize(49).containsOnly(ErrorCode.OVERLOADED);
        assertThat(listErrorCodes(newcomerResponses)).hasSize(49);
        assertThat(exemptResponses)
                .allSatisfy(responses -> assertThat(responses).containsOnly(Response.DONE));
    }

    @Test
    void shedsTheFirstCopyOfAQuietClientAndServesItsRetry() {
        Transport quietClient = connectClient();
        List<Response> responses = new ArrayList<>();
        for (int iteration = 0; iteration < 5; iteration++) {
            serverLoop.pause();
            List<Response> attempt = sendRequests(quietClient, new Put(1, DIGEST, new byte[1]), 1, TIMEOUT);
            scheduler.runFor(Duration.ofMillis(400));
            serverLoop.resume();
            answerRequests();
            responses.addAll(attempt);
        }

        assertThat(listErrorCodes(responses)).containsExactly(ErrorCode.OVERLOADED);
        assertThat(responses).startsWith(Response.DONE).endsWith(Response.DONE);
    }

    @Test
    void startsControlRequestsWhenTheBudgetIsExhausted() {
        Transport client = connectClient();
        List<Response> responses = sendRequests(client, SMALL_READ, 1000, TIMEOUT);
        IntStream.range(0, 1000).forEach(_ -> sendRequests(createClient(), new Request.Ping(), 10, TIMEOUT));
        scheduler.runFor(ROUND_TRIP);
        assertThat(listErrorCodes(responses)).containsOnly(ErrorCode.OVERLOADED);
        startedRequests.clear();

        sendRequests(client, SMALL_READ, 1, TIMEOUT);
        CONTROL_REQUESTS.forEach(request -> sendRequests(client, request, 1, TIMEOUT));
        scheduler.runFor(ROUND_TRIP);

        assertThat(startedRequests).containsExactlyInAnyOrderElementsOf(CONTROL_REQUESTS);
    }

    @Test
    void transfersWaitForMemoryWhileSmallRequestsPass() {
        List<List<Response>> responses = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            responses.add(sendRequests(createClient(), index % 2 == 0 ? LARGE_PUT : LARGE_READ, 3, TIMEOUT));
        }
        scheduler.runFor(ROUND_TRIP);
        sendRequests(createClient(), SMALL_READ, 1, TIMEOUT);
        scheduler.runFor(ROUND_TRIP);
        assertThat(startedRequests).hasSizeLessThan(MEMORY_MIB).contains(SMALL_READ);

        answerRequests();

        assertThat(responses.stream().flatMap(List::stream)).hasSize(60).containsOnly(Response.DONE);
    }

    @Test
    void waitingTransfersEndInTimeAndLeaveNoMemoryReserved() {
        Transport reader = createClient();
        List<Response> readResponses = sendRequests(reader, LARGE_READ, 20, TIMEOUT);
        scheduler.runFor(ROUND_TRIP);
        int shareCount = startedRequests.size();
        sendRequests(createClient(), LARGE_PUT, 20, TIMEOUT);
        scheduler.runFor(ROUND_TRIP);
        int startedCount = startedRequests.size();

        scheduler.runFor(TIMEOUT.dividedBy(2));
        assertThat(listErrorCodes(readResponses)).hasSize(20 - shareCount).containsOnly(ErrorCode.OVERLOADED);
        scheduler.runFor(TIMEOUT);
        answerRequests();
        assertThat(startedRequests).hasSize(startedCount);

        sendRequests(reader, LARGE_READ, 20, TIMEOUT);
        scheduler.runFor(ROUND_TRIP);
        assertThat(responders).hasSize(shareCount);
    }

    private Transport createClient() {
        return network.attach(new Endpoint("client", "client", ++clientCount), scheduler.createLoop());
    }

    /** Returns a client whose clock the server has seen. */
    private Transport connectClient() {
        Transport client = createClient();
        sendRequests(client, new Request.Ping(), 1, TIMEOUT);
        answerRequests();
        startedRequests.clear();
        return client;
    }

    private void answerRequests() {
        for (scheduler.runFor(ROUND_TRIP); !responders.isEmpty(); scheduler.runFor(ROUND_TRIP)) {
            while (!responders.isEmpty()) {
                responders.remove().accept(Response.DONE);
            }
        }
    }

    /** Returns the list to which the responses are added. */
    private static List<Response> sendRequests(Transport client, Request request, int requestCount, Duration timeout) {
        List<Response> responses = new ArrayList<>();
        for (int index = 0; index < requestCount; index++) {
            client.sendRequest(SERVER, Lane.INTERACTIVE, request, timeout.toNanos(), responses::add);
        }
        return responses;
    }

    private static List<ErrorCode> listErrorCodes(List<Response> responses) {
        return responses.stream()
                .filter(Response.Failure.class::isInstance)
                .map(response -> ((Response.Failure) response).code())
                .toList();
    }
}
