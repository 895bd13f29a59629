package io.epochstore.reapi;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.function.LongConsumer;

/**
 * Parses a client's message in memory that is proportional to its size. An empty field has 2 bytes and becomes an object, so an
 * unchecked message can grow 50-fold. A first pass therefore estimates the objects without allocating them.
 */
public final class BoundedParser {
    /** A message's objects exceed the limit. */
    public static final class TooManyFieldsException extends InvalidProtocolBufferException {
        private static final long serialVersionUID = 1;

        private TooManyFieldsException(int encodedBytes, long objectBytes, long maxObjectBytes) {
            super("too many fields for size=%d: parsing would take %d bytes, expected at most %d"
                    .formatted(encodedBytes, objectBytes, maxObjectBytes));
        }
    }

    /** A nested message, or a string with its array. */
    private static final int BYTES_PER_OBJECT = 40;

    /** The first unknown field of a message creates a set, a map and a list. */
    private static final int BYTES_PER_UNKNOWN_FIELD = 200;

    /** A listing of files needs 2, and one of symbolic links about 5. */
    private static final int MAX_OBJECT_BYTES_PER_ENCODED_BYTE = 8;

    private static final int BASE_OBJECT_BYTES = 1 << 20;

    private BoundedParser() {}

    /** Returns a message of the type of {@code prototype}. It shares {@code encoded}, which must not be modified. */
    public static <M extends Message> M parseMessage(M prototype, byte[] encoded)
            throws InvalidProtocolBufferException {
        return parseMessage(prototype, encoded, _ -> {});
    }

    /** Also passes the memory that the objects will take to {@code reserveMemory}, which may throw to prevent the parse. */
    @SuppressWarnings("unchecked") // A message's parser returns that message's type.
    public static <M extends Message> M parseMessage(M prototype, byte[] encoded, LongConsumer reserveMemory)
            throws InvalidProtocolBufferException {
        reserveMemory.accept(estimateMemoryBytes(prototype, encoded));
        CodedInputStream input = UnsafeByteOperations.unsafeWrap(encoded).newCodedInput();
        input.enableAliasing(true);
        return (M) prototype.getParserForType().parseFrom(input);
    }

    /** Returns the memory that {@link #parseMessage} needs besides {@code encoded}. */
    public static long estimateMemoryBytes(Message prototype, byte[] encoded) throws InvalidProtocolBufferException {
        long objectBytes;
        try {
            objectBytes = estimateObjectBytes(prototype.getDescriptorForType(), CodedInputStream.newInstance(encoded));
        } catch (IOException e) {
            throw new InvalidProtocolBufferException(e);
        }
        long maxObjectBytes = BASE_OBJECT_BYTES + (long) MAX_OBJECT_BYTES_PER_ENCODED_BYTE * encoded.length;
        if (objectBytes > maxObjectBytes) {
            throw new TooManyFieldsException(encoded.length, objectBytes, maxObjectBytes);
        }
        return objectBytes;
    }

    /** No type of the API contains itself, which bounds the recursion. */
    private static long estimateObjectBytes(Descriptor type, CodedInputStream input) throws IOException {
        long objectBytes = 0;
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            int wireType = WireFormat.getTagWireType(tag);
            if (wireType == WireFormat.WIRETYPE_START_GROUP || wireType == WireFormat.WIRETYPE_END_GROUP) {
                throw new InvalidProtocolBufferException("tag=%d is a group, which proto3 lacks".formatted(tag));
            }
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            if (field == null || field.getLiteType().getWireType() != wireType) {
                objectBytes += BYTES_PER_UNKNOWN_FIELD;
                input.skipField(tag);
            } else if (field.getType() == FieldDescriptor.Type.MESSAGE) {
                int outerLimit = input.pushLimit(input.readRawVarint32());
                objectBytes += BYTES_PER_OBJECT + estimateObjectBytes(field.getMessageType(), input);
                input.popLimit(outerLimit);
            } else {
                objectBytes += wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED ? BYTES_PER_OBJECT : 0;
                input.skipField(tag);
            }
        }
        return objectBytes;
    }
}
