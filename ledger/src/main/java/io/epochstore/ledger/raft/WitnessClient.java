package io.epochstore.ledger.raft;

import io.epochstore.core.message.HighWaterMark;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.ledger.raft.quorum.Confirmation;
import io.epochstore.ledger.raft.quorum.Decision;
import io.epochstore.ledger.raft.rpc.LogSummary;
import io.epochstore.ledger.raft.rpc.LogSummary.Witness;
import io.epochstore.ledger.raft.rpc.MemberClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A member's access to the marks and epochs of the storage nodes. Thread-safe; its calls block. */
public final class WitnessClient {
    private interface MarkCollector {
        /** Returns whether the answers suffice. */
        boolean addAnswer(Response.Mark answer) throws IOException;
    }

    private static final Duration READ_TIMEOUT = Duration.ofSeconds(1);

    /** Covers an fsync on a busy disk. */
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(3);

    /** A mark goes to this many write quorums, and to the other nodes only if those have not stored it in time. */
    private static final int FIRST_ROUND_QUORUM_COUNT = 2;

    private static final Duration FIRST_ROUND_TIMEOUT = Duration.ofMillis(250);

    private final MemberClient client;
    private final NodeReports reports;

    public WitnessClient(MemberClient client, NodeReports reports) {
        this.client = client;
        this.reports = reports;
    }

    NodeReports getNodeReports() {
        return reports;
    }

    /** Returns the answers of those {@code witnesses} that respond. */
    List<Response.Mark> readMarks(List<Witness> witnesses) {
        return client
                .askNodes(listEndpoints(witnesses), new Request.RaiseMark(HighWaterMark.NONE), READ_TIMEOUT)
                .stream()
                .filter(Response.Mark.class::isInstance)
                .map(Response.Mark.class::cast)
                .toList();
    }

    /** Returns the answers of {@code witnesses} up to the first that are {@code isSufficient}. Asks few if {@code count} are. */
    List<Response.Mark> readFirstMarks(
            List<Witness> witnesses, int count, Predicate<Collection<Response.Mark>> isSufficient) {
        Map<UUID, Response.Mark> answers = new HashMap<>();
        try {
            collectMarks(listEndpoints(witnesses), HighWaterMark.NONE, count, answer -> {
                answers.put(answer.storeId(), answer);
                return isSufficient.test(answers.values());
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return List.copyOf(answers.values());
    }

    /** Returns once a write quorum has stored the mark of {@code decision}, or throws {@link IOException}. */
    Confirmation raiseMarks(Decision decision, LogSummary log) throws IOException, InterruptedException {
        Confirmation confirmation = new Confirmation(decision, log);
        if (!confirmation.hasWriteQuorum()) {
            collectMarks(
                    listEndpoints(log.witnesses()),
                    decision.mark(),
                    log.witnessSets().getLast().getWriteQuorum(),
                    answer -> {
                        confirmation.recordMark(answer);
                        return confirmation.hasWriteQuorum();
                    });
        }
        confirmation.checkWriteQuorum();
        return confirmation;
    }

    private void collectMarks(List<Endpoint> endpoints, HighWaterMark mark, int quorum, MarkCollector collector)
            throws IOException, InterruptedException {
        Request request = new Request.RaiseMark(mark);
        int sentCount = Math.min(FIRST_ROUND_QUORUM_COUNT * quorum, endpoints.size());
        BlockingQueue<Response> responses = new LinkedBlockingQueue<>();
        sendRequests(endpoints.subList(0, sentCount), request, responses);
        for (int receivedCount = 0; receivedCount < endpoints.size(); ) {
            Response response = receivedCount < sentCount
                    ? responses.poll(FIRST_ROUND_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                    : null;
            if (response == null) {
                sendRequests(endpoints.subList(sentCount, endpoints.size()), request, responses);
                sentCount = endpoints.size();
                continue;
            }
            receivedCount++;
            if (response instanceof Response.Mark answer && collector.addAnswer(answer)) {
                return;
            }
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failure arrives as a response.
    private void sendRequests(List<Endpoint> endpoints, Request request, BlockingQueue<Response> responses) {
        for (Endpoint endpoint : endpoints) {
            client.sendRequest(endpoint, Lane.INTERACTIVE, request, WRITE_TIMEOUT)
                    .thenAccept(responses::add);
        }
    }

    /** Includes the address of a node that has moved, since the log can learn it only once the ledger decides again. */
    private List<Endpoint> listEndpoints(List<Witness> witnesses) {
        return witnesses.stream()
                .flatMap(witness -> Stream.concat(
                        Stream.of(witness.endpoint()), Stream.ofNullable(reports.findEndpoint(witness.storeId()))))
                .distinct()
                .toList();
    }
}
