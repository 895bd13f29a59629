package io.epochstore.ledger.raft.rpc;

import io.epochstore.core.codec.NestedValue;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Calls other members and storage nodes from any thread but the loop. A failed call throws {@link IOException}. */
public final class MemberClient {
    private static final Duration STATUS_TIMEOUT = Duration.ofMillis(500);

    /** Ends a call whose loop has stopped, and so will never report the timeout. */
    private static final Duration STOPPED_LOOP_TIMEOUT = Duration.ofSeconds(2);

    private final EventLoop loop;
    private final Transport transport;
    private final RoundTripEstimator roundTrips;

    public MemberClient(EventLoop loop, Transport transport) {
        this(loop, transport, new RoundTripEstimator());
    }

    private MemberClient(EventLoop loop, Transport transport, RoundTripEstimator roundTrips) {
        this.roundTrips = roundTrips;
        this.loop = loop;
        this.transport = transport;
    }

    /** Returns a client on another loop that shares this one's round trip. */
    public MemberClient withTransport(EventLoop otherLoop, Transport otherTransport) {
        return new MemberClient(otherLoop, otherTransport, roundTrips);
    }

    /** Every call of a member waits twice this long beyond its timeout. */
    public Duration getRoundTrip() {
        return roundTrips.getRoundTrip();
    }

    /** Takes one sample for {@link #getRoundTrip}. */
    public void measureRoundTrip(Collection<MemberAddress> targets) {
        long startNanos = System.nanoTime();
        List<CompletableFuture<Long>> calls = targets.stream()
                .map(target -> startStatusCall(target, RoundTripEstimator.MAX_ROUND_TRIP)
                        .handle((status, _) -> status == null ? 0 : System.nanoTime() - startNanos))
                .toList();
        roundTrips.recordSample(
                calls.stream().mapToLong(CompletableFuture::join).max().orElse(0));
    }

    public static <T> T awaitResult(Future<T> future) throws IOException {
        try {
            return future.get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for a ledger member");
        } catch (ExecutionException e) {
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            throw new IOException(Objects.requireNonNullElse(cause.getMessage(), cause.toString()), e);
        }
    }

    /** Any failure completes the result with a {@link Response.Failure}. */
    public CompletableFuture<Response> sendRequest(Endpoint target, Lane lane, Request request, Duration timeout) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        loop.execute(() -> transport.sendRequest(target, lane, request, timeout.toNanos(), response::complete));
        return response.completeOnTimeout(
                new Response.Failure(ErrorCode.TIMEOUT, "no answer from " + target),
                timeout.plus(STOPPED_LOOP_TIMEOUT).toNanos(),
                TimeUnit.NANOSECONDS);
    }

    /** Sends {@code request} to all {@code nodes} in parallel, and returns their responses in the same order. */
    public List<Response> askNodes(List<Endpoint> nodes, Request request, Duration timeout) {
        List<CompletableFuture<Response>> calls = nodes.stream()
                .map(node -> sendRequest(node, Lane.INTERACTIVE, request, timeout))
                .toList();
        return calls.stream().map(CompletableFuture::join).toList();
    }

    public <R extends MemberReply> CompletableFuture<R> startCall(
            MemberAddress target, Lane lane, MemberRequest request, Class<R> replyType, Duration timeout) {
        Request call = new Request.MemberCall(MemberRequest.CODEC.encode(request));
        return sendRequest(
                        target.getRaftEndpoint(),
                        lane,
                        call,
                        timeout.plus(getRoundTrip().multipliedBy(2)))
                .thenApply(response -> {
                    Object reply = response instanceof Response.MemberResult(NestedValue payload)
                            ? MemberReply.CODEC.decode(payload)
                            : response;
                    if (replyType.isInstance(reply)) {
                        return replyType.cast(reply);
                    }
                    String cause = switch (reply) {
                        case Response.Failure failure -> failure.code() + ": " + failure.message();
                        case MemberReply.Failure failure -> failure.message();
                        default -> "unexpected reply " + reply;
                    };
                    throw new CompletionException(new IOException("member %s: %s".formatted(target.name(), cause)));
                });
    }

    public <R extends MemberReply> R callMember(
            MemberAddress target, MemberRequest request, Class<R> replyType, Duration timeout) throws IOException {
        return awaitResult(startCall(target, Lane.INTERACTIVE, request, replyType, timeout));
    }

    /** Asks all {@code targets} in parallel, and returns the answers of those that respond. */
    public List<MemberStatus> collectStatuses(Collection<MemberAddress> targets) {
        return collectStatuses(targets, STATUS_TIMEOUT);
    }

    public List<MemberStatus> collectStatuses(Collection<MemberAddress> targets, Duration timeout) {
        List<CompletableFuture<Stream<MemberStatus>>> calls = targets.stream()
                .map(target ->
                        startStatusCall(target, timeout).thenApply(Stream::of).exceptionally(failure -> Stream.empty()))
                .toList();
        return calls.stream().flatMap(CompletableFuture::join).toList();
    }

    private CompletableFuture<MemberStatus> startStatusCall(MemberAddress target, Duration timeout) {
        return startCall(target, Lane.INTERACTIVE, new MemberRequest.GetStatus(), MemberStatus.class, timeout);
    }
}
