package io.epochstore.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives grpc-java each HTTP/2 frame in a buffer of its own, and reports each DATA frame to its call. grpc-java keeps a frame's buffer
 * until its message is delivered, so one byte could otherwise pin a whole receive buffer, unseen by the budget.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel has no failure to handle.
final class FrameSplitter extends ChannelInboundHandlerAdapter {
    /** Called before grpc-java gets the frame. */
    interface DataListener {
        void recordFrame(int dataBytes, int memoryBytes);
    }

    /** The objects with which Netty and grpc-java hold one frame. */
    static final int FRAME_OVERHEAD_BYTES = 256;

    // RFC 9113, sections 3.4, 4 and 6. The server announces no larger frame size than the initial one.
    private static final int PREFACE_BYTES = 24;
    private static final int HEADER_BYTES = 9;
    private static final int TYPE_INDEX = 3;
    private static final int FLAGS_INDEX = 4;
    private static final int STREAM_ID_INDEX = 5;
    private static final int MAX_PAYLOAD_BYTES = 16 << 10;
    private static final int DATA_TYPE = 0;
    private static final int HEADERS_TYPE = 1;
    private static final int CONTINUATION_TYPE = 9;
    private static final int END_HEADERS_FLAG = 4;
    private static final int PADDED_FLAG = 8;

    private final Map<Integer, DataListener> listenersByStreamId = new HashMap<>();
    private final ByteBuf header =
            Unpooled.wrappedBuffer(new byte[HEADER_BYTES]).clear();
    private int missingPrefaceBytes = PREFACE_BYTES;
    private @Nullable ByteBuf frame;
    private int streamId;
    private int headerBlockBytes;

    /** Returns the memory of the incomplete frame and header block. Netty's buffer for the latter grows by doubling. */
    int getIncompleteBytes() {
        return (frame == null ? 0 : frame.capacity()) + 2 * headerBlockBytes;
    }

    /** Adds the listener of the call that the present frame starts, and returns what removes it. */
    Runnable addCurrentListener(DataListener listener) {
        int callStreamId = streamId;
        listenersByStreamId.put(callStreamId, listener);
        return () -> listenersByStreamId.remove(callStreamId);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        try {
            if (missingPrefaceBytes > 0) {
                int byteCount = Math.min(missingPrefaceBytes, input.readableBytes());
                missingPrefaceBytes -= byteCount;
                context.fireChannelRead(input.readBytes(byteCount));
            }
            while (input.isReadable() && context.channel().isOpen()) {
                readFrame(context, input);
            }
        } finally {
            input.release();
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        ReferenceCountUtil.release(frame);
        frame = null;
    }

    private void readFrame(ChannelHandlerContext context, ByteBuf input) {
        if (frame == null) {
            if (!fillBuffer(header, input)) {
                return;
            }
            int payloadBytes = header.getUnsignedMedium(0);
            if (payloadBytes > MAX_PAYLOAD_BYTES) {
                context.pipeline().firstContext().close();
                return;
            }
            frame = context.alloc()
                    .buffer(HEADER_BYTES + payloadBytes, HEADER_BYTES + payloadBytes)
                    .writeBytes(header);
            header.clear();
        }
        if (fillBuffer(frame, input)) {
            ByteBuf completeFrame = frame;
            frame = null;
            reportFrame(completeFrame);
            context.fireChannelRead(completeFrame);
        }
    }

    private void reportFrame(ByteBuf bytes) {
        streamId = bytes.getInt(STREAM_ID_INDEX) & Integer.MAX_VALUE;
        byte type = bytes.getByte(TYPE_INDEX);
        if (type == HEADERS_TYPE || type == CONTINUATION_TYPE) {
            boolean isBlockComplete = (bytes.getByte(FLAGS_INDEX) & END_HEADERS_FLAG) != 0;
            headerBlockBytes = isBlockComplete ? 0 : headerBlockBytes + bytes.readableBytes();
        }
        DataListener listener = listenersByStreamId.get(streamId);
        if (listener != null && type == DATA_TYPE) {
            int payloadBytes = bytes.readableBytes() - HEADER_BYTES;
            boolean isPadded = payloadBytes > 0 && (bytes.getByte(FLAGS_INDEX) & PADDED_FLAG) != 0;
            int paddingBytes = isPadded ? 1 + bytes.getUnsignedByte(HEADER_BYTES) : 0;
            listener.recordFrame(Math.max(0, payloadBytes - paddingBytes), FRAME_OVERHEAD_BYTES + payloadBytes);
        }
    }

    /** Returns whether {@code target} is full. */
    private static boolean fillBuffer(ByteBuf target, ByteBuf input) {
        return !target.writeBytes(input, Math.min(target.writableBytes(), input.readableBytes()))
                .isWritable();
    }
}
