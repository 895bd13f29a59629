package io.epochstore.grpc;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Stream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/**
 * Writes a call's responses to the HTTP/2 encoder of grpc-java's connection, whose own framer takes only arrays. Flow control, and
 * the order of the trailers, remain the encoder's. Confined to the loop. See {@code journal/grpc-data-path.md}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write ends the stream, and so fails the later ones.
final class StreamOutput {
    /** Large enough for a low cost per message, and small enough that a client copies it within its CPU cache. */
    static final int MAX_CONTENT_BYTES = 128 << 10;

    /** The compression flag, the message's length, a tag and the field's length. */
    private static final int MAX_PREFIX_BYTES = 15;

    private final ChannelHandlerContext context;
    private final int streamId;

    /** {@code context} is that of the connection's {@link Http2ConnectionHandler}. */
    StreamOutput(ChannelHandlerContext context, int streamId) {
        this.context = context;
        this.streamId = streamId;
    }

    /**
     * Writes and releases {@code content}, which is not empty, in messages whose only field is {@code fieldNumber}. Runs {@code
     * onWritten} once the socket has taken all of it, and never if the stream ends first.
     */
    void writeContent(int fieldNumber, ByteBuf content, Runnable onWritten) {
        var handler = (Http2ConnectionHandler) context.handler();
        Http2Stream stream = handler.connection().stream(streamId);
        if (stream == null || !stream.state().localSideOpen() || stream.isTrailersSent() || stream.isResetSent()) {
            content.release();
            return;
        }
        if (!stream.isHeadersSent()) {
            // grpc-java writes the headers in a task of its own.
            context.executor().execute(() -> writeContent(fieldNumber, content, onWritten));
            return;
        }
        ChannelFuture write;
        do {
            ByteBuf part = content.readRetainedSlice(Math.min(content.readableBytes(), MAX_CONTENT_BYTES));
            writeData(handler, encodePrefix(fieldNumber, part.readableBytes()));
            write = writeData(handler, part);
        } while (content.isReadable());
        content.release();
        write.addListener(future -> {
            if (future.isSuccess()) {
                onWritten.run();
            }
        });
        context.channel().flush();
    }

    private ChannelFuture writeData(Http2ConnectionHandler handler, ByteBuf data) {
        return handler.encoder().writeData(context, streamId, data, 0, false, context.newPromise());
    }

    private ByteBuf encodePrefix(int fieldNumber, int contentBytes) {
        int messageBytes = CodedOutputStream.computeTagSize(fieldNumber)
                + CodedOutputStream.computeUInt32SizeNoTag(contentBytes)
                + contentBytes;
        ByteBuffer prefix = ByteBuffer.allocate(MAX_PREFIX_BYTES).put((byte) 0).putInt(messageBytes);
        try {
            CodedOutputStream output = CodedOutputStream.newInstance(prefix);
            output.writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(contentBytes);
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return context.alloc().ioBuffer(MAX_PREFIX_BYTES).writeBytes(prefix.flip());
    }
}
