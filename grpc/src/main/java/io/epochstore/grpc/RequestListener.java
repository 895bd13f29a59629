package io.epochstore.grpc;

/** Receives the request messages of one call. A {@link io.grpc.StatusRuntimeException} from either method fails the call. */
public interface RequestListener<Q> {
    /** Receives one message. The next one follows after {@link GrpcCall#requestMessage}. */
    void handleMessage(Q message);

    /** Called when the client has ended its side of the call, and all messages have been received. */
    void handleEndOfInput();
}
