package io.epochstore.acceptance.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** A gRPC call that a test drives message by message. */
final class TestCall<Q, R> extends ClientCall.Listener<R> {
    private final ClientCall<Q, R> call;
    private final List<R> responses = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Status> status = new CompletableFuture<>();

    TestCall(ClientCall<Q, R> call, Metadata headers) {
        this.call = call;
        call.start(this, headers);
    }

    TestCall<Q, R> requestResponses() {
        call.request(Integer.MAX_VALUE);
        return this;
    }

    TestCall<Q, R> sendMessage(Q message) {
        call.sendMessage(message);
        return this;
    }

    TestCall<Q, R> endInput() {
        call.halfClose();
        return this;
    }

    Status awaitStatus() {
        return status.orTimeout(ClusterFixture.TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join();
    }

    List<R> awaitResponses() {
        assertThat(awaitStatus()).matches(Status::isOk);
        return responses;
    }

    R awaitResponse() {
        assertThat(awaitResponses()).hasSize(1);
        return responses.getFirst();
    }

    void assertFailure(Status.Code expectedCode, String expectedText) {
        assertThat(awaitStatus().getCode()).as("code of %s", awaitStatus()).isEqualTo(expectedCode);
        assertThat(awaitStatus().getDescription()).contains(expectedText);
    }

    @Override
    public void onMessage(R message) {
        responses.add(message);
    }

    @Override
    public void onClose(Status finalStatus, Metadata trailers) {
        status.complete(finalStatus);
    }
}
