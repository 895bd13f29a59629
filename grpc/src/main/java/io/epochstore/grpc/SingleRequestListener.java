package io.epochstore.grpc;

import io.grpc.Status;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Receives the request of a method that takes exactly one. */
final class SingleRequestListener<Q> implements RequestListener<Q> {
    private final GrpcCall<?> call;
    private final Consumer<Q> handler;
    private @Nullable Q request;

    SingleRequestListener(GrpcCall<?> call, Consumer<Q> handler) {
        this.call = call;
        this.handler = handler;
    }

    @Override
    public void handleMessage(Q message) {
        if (request != null) {
            throw Status.INVALID_ARGUMENT
                    .withDescription("the call has two request messages, expected one")
                    .asRuntimeException();
        }
        request = message;
        call.requestAdditionalMessage();
    }

    @Override
    public void handleEndOfInput() {
        Q message = request;
        request = null;
        if (message == null) {
            throw Status.INVALID_ARGUMENT
                    .withDescription("the call has no request message")
                    .asRuntimeException();
        }
        handler.accept(message);
    }
}
