package io.epochstore.grpc;

import static io.epochstore.grpc.GrpcLimits.MESSAGE_PREFIX_BYTES;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Encodes responses as the data of a stream: each with a compression flag and its length. */
final class ResponseEncoder {
    /** Large enough for a low cost per message, and small enough that a client copies it within its CPU cache. */
    static final int MAX_CONTENT_BYTES = 128 << 10;

    private interface Writer {
        void writeBytes(CodedOutputStream output) throws IOException;
    }

    private ResponseEncoder() {}

    static ByteBuf encodeMessage(MessageLite message) {
        return encodePrefixed(message.getSerializedSize(), message.getSerializedSize(), message::writeTo);
    }

    /** Takes over {@code content}, and returns the parts of messages whose only field is {@code fieldNumber}. They share its memory. */
    static List<ByteBuf> encodeContent(int fieldNumber, ByteBuf content) {
        List<ByteBuf> parts = new ArrayList<>();
        while (content.isReadable()) {
            int contentBytes = Math.min(content.readableBytes(), MAX_CONTENT_BYTES);
            int fieldHeaderBytes = CodedOutputStream.computeTagSize(fieldNumber)
                    + CodedOutputStream.computeUInt32SizeNoTag(contentBytes);
            parts.add(encodePrefixed(fieldHeaderBytes + contentBytes, fieldHeaderBytes, output -> {
                output.writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
                output.writeUInt32NoTag(contentBytes);
            }));
            parts.add(content.readRetainedSlice(contentBytes));
        }
        content.release();
        return parts;
    }

    /** Returns the prefix of a message of {@code messageBytes}, and the {@code writtenBytes} of it that {@code writer} supplies. */
    private static ByteBuf encodePrefixed(int messageBytes, int writtenBytes, Writer writer) {
        byte[] encoded = new byte[MESSAGE_PREFIX_BYTES + writtenBytes];
        try {
            writer.writeBytes(CodedOutputStream.newInstance(encoded, MESSAGE_PREFIX_BYTES, writtenBytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Unpooled.wrappedBuffer(encoded).setInt(1, messageBytes);
    }
}
