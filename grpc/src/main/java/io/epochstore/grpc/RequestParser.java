package io.epochstore.grpc;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.epochstore.reapi.BoundedParser;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;

/** Parses one method's requests. grpc-java delivers them as bytes, so that a call's memory covers a request before it is parsed. */
final class RequestParser<Q> {
    static final MethodDescriptor.Marshaller<byte[]> BYTES_MARSHALLER = new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] message) {
            return new ByteArrayInputStream(message);
        }

        // No message is compressed, so all of its bytes are available.
        @Override
        public byte[] parse(InputStream input) {
            try {
                byte[] message = new byte[input.available()];
                input.readNBytes(message, 0, message.length);
                return message;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    };

    private final Class<Q> type;
    private final Message prototype;

    RequestParser(MethodDescriptor<Q, ?> method) {
        var marshaller = (MethodDescriptor.PrototypeMarshaller<Q>) method.getRequestMarshaller();
        type = marshaller.getMessageClass();
        prototype = (Message) Objects.requireNonNull(marshaller.getMessagePrototype());
    }

    /** Throws {@link StatusRuntimeException} if the request is invalid, or its objects exceed the share of {@code memory}. */
    Q parseRequest(byte[] encoded, CallMemory memory) {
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
