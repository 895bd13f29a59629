package io.epochstore.grpc;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.util.ReferenceCountUtil;
import org.jspecify.annotations.Nullable;

/** Divides a connection's input into whole HTTP/2 frames. It copies only a frame that spans two reads, and retains no receive buffer. */
final class FrameSplitter {
    private static final byte[] PREFACE = ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf());

    // RFC 9113, section 4.1.
    private static final int TYPE_INDEX = 3;
    private static final int FLAGS_INDEX = 4;

    private int prefaceIndex;
    private @Nullable ByteBuf partialFrame;
    private int headerBlockBytes;

    /** Returns the memory of the incomplete frame and header block. Netty's buffer for the latter grows by doubling. */
    int getIncompleteBytes() {
        return (partialFrame == null ? 0 : partialFrame.capacity()) + 2 * headerBlockBytes;
    }

    /** Returns the next frame, which the caller releases, or null once {@code input} is used up. */
    @Nullable
    ByteBuf readFrame(ByteBuf input) throws Http2Exception {
        while (prefaceIndex < PREFACE.length && input.isReadable()) {
            if (input.readByte() != PREFACE[prefaceIndex++]) {
                throw Http2Exception.connectionError(Http2Error.PROTOCOL_ERROR, "expected the HTTP/2 preface");
            }
        }
        while (input.isReadable()) {
            ByteBuf frame = partialFrame;
            if (frame == null) {
                int frameBytes = measureFrame(input);
                if (frameBytes <= input.readableBytes()) {
                    return recordFrame(input.readRetainedSlice(frameBytes));
                }
                frame = ByteBufAllocator.DEFAULT.buffer(frameBytes);
                partialFrame = frame;
            }
            frame.writeBytes(input, Math.min(measureFrame(frame) - frame.readableBytes(), input.readableBytes()));
            if (frame.readableBytes() == measureFrame(frame)) {
                partialFrame = null;
                return recordFrame(frame);
            }
        }
        return null;
    }

    void releaseBuffer() {
        ReferenceCountUtil.release(partialFrame);
        partialFrame = null;
    }

    private ByteBuf recordFrame(ByteBuf frame) {
        byte type = frame.getByte(TYPE_INDEX);
        if (type == Http2FrameTypes.HEADERS || type == Http2FrameTypes.CONTINUATION) {
            boolean isBlockComplete = (frame.getByte(FLAGS_INDEX) & Http2Flags.END_HEADERS) != 0;
            headerBlockBytes = isBlockComplete ? 0 : headerBlockBytes + frame.readableBytes();
        }
        return frame;
    }

    /** Returns the size of the frame with which {@code bytes} begin, or of a header while that is incomplete. */
    private static int measureFrame(ByteBuf bytes) throws Http2Exception {
        if (bytes.readableBytes() < FRAME_HEADER_LENGTH) {
            return FRAME_HEADER_LENGTH;
        }
        int payloadBytes = bytes.getUnsignedMedium(bytes.readerIndex());
        if (payloadBytes > Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE) {
            throw Http2Exception.connectionError(
                    Http2Error.FRAME_SIZE_ERROR,
                    "a frame has %d bytes, expected at most %d",
                    payloadBytes,
                    Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE);
        }
        return FRAME_HEADER_LENGTH + payloadBytes;
    }
}
