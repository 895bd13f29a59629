package io.epochstore.grpc;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.epochstore.reapi.BoundedParser;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.Objects;

/** Parses one method's requests, once a call's memory covers their objects. */
final class RequestParser<Q> {
    private final Class<Q> type;
    private final Message prototype;

    RequestParser(MethodDescriptor<Q, ?> method) {
        var marshaller = (MethodDescriptor.PrototypeMarshaller<Q>) method.getRequestMarshaller();
        type = marshaller.getMessageClass();
        prototype = (Message) Objects.requireNonNull(marshaller.getMessagePrototype());
    }

    /** Returns a listener that passes the parsed requests to {@code listener}. */
    RequestListener<byte[]> createListener(RequestListener<Q> listener, CallMemory memory) {
        return new RequestListener<>() {
            @Override
            public void handleMessage(byte[] message) {
                listener.handleMessage(parseRequest(message, memory));
            }

            @Override
            public void handleEndOfInput() {
                listener.handleEndOfInput();
            }
        };
    }

    /** Throws {@link StatusRuntimeException} if the request is invalid, or its objects exceed the share of {@code memory}. */
    private Q parseRequest(byte[] encoded, CallMemory memory) {
        try {
            return type.cast(BoundedParser.parseMessage(prototype, encoded, objectBytes -> {
                if (!memory.addMessageBytes(objectBytes)) {
                    throw CallAdmission.OUT_OF_MEMORY.asRuntimeException();
                }
            }));
        } catch (InvalidProtocolBufferException e) {
            throw Status.INVALID_ARGUMENT
                    .withDescription("invalid %s: %s".formatted(type.getSimpleName(), e.getMessage()))
                    .asRuntimeException();
        }
    }
}
