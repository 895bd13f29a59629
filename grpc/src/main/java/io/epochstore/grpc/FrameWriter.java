package io.epochstore.grpc;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.ReferenceCountUtil;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Appends HTTP/2 frames (RFC 9113, section 6) to one buffer. Netty's writer would queue a buffer and a promise for each part of each frame. */
final class FrameWriter {
    private static final int MIN_BUFFER_BYTES = 256;

    private final ByteBufAllocator allocator;
    private final DefaultHttp2HeadersEncoder headersEncoder =
            new DefaultHttp2HeadersEncoder(Http2HeadersEncoder.NEVER_SENSITIVE, true);
    private @Nullable ByteBuf buffer;

    FrameWriter(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    int getByteCount() {
        return buffer == null ? 0 : buffer.readableBytes();
    }

    /** Returns the frames so far, which the caller releases, or null if there are none. */
    @Nullable
    ByteBuf takeFrames() {
        ByteBuf frames = buffer;
        buffer = null;
        return frames;
    }

    /** Returns the buffer, with space for {@code byteCount} further bytes. */
    ByteBuf reserveSpace(int byteCount) {
        if (buffer == null) {
            buffer = allocator.ioBuffer(Math.max(byteCount, MIN_BUFFER_BYTES));
        } else if (buffer.writableBytes() < byteCount) {
            // A buffer of the bulk allocator cannot grow.
            ByteBuf smallerBuffer = buffer;
            buffer = allocator.ioBuffer(
                    Math.max(smallerBuffer.readableBytes() + byteCount, 2 * smallerBuffer.readableBytes()));
            buffer.writeBytes(smallerBuffer);
            smallerBuffer.release();
        }
        return buffer;
    }

    /** Applies the client's {@code SETTINGS_HEADER_TABLE_SIZE}. The table never grows. */
    void limitHeaderTable(long byteCount) throws Http2Exception {
        if (byteCount < headersEncoder.maxHeaderTableSize()) {
            headersEncoder.maxHeaderTableSize(byteCount);
        }
    }

    /** Writes a DATA frame's header, and returns the buffer to which the caller appends {@code payloadBytes}. */
    ByteBuf beginData(int streamId, int payloadBytes) {
        return beginFrame(Http2FrameTypes.DATA, 0, streamId, payloadBytes);
    }

    /** {@code headers} must fit one frame. */
    void writeHeaders(int streamId, Http2Headers headers, boolean isEndOfStream) {
        ByteBuf block = ByteBufAllocator.DEFAULT.heapBuffer();
        try {
            headersEncoder.encodeHeaders(streamId, headers, block);
            int flags = Http2Flags.END_HEADERS | (isEndOfStream ? Http2Flags.END_STREAM : 0);
            beginFrame(Http2FrameTypes.HEADERS, flags, streamId, block.readableBytes())
                    .writeBytes(block);
        } catch (Http2Exception e) {
            throw new IllegalStateException("cannot encode the headers of streamId=" + streamId, e);
        } finally {
            block.release();
        }
    }

    void writeReset(int streamId, Http2Error error) {
        beginFrame(Http2FrameTypes.RST_STREAM, 0, streamId, Integer.BYTES).writeInt((int) error.code());
    }

    void writeWindowUpdate(int streamId, int byteCount) {
        beginFrame(Http2FrameTypes.WINDOW_UPDATE, 0, streamId, Integer.BYTES).writeInt(byteCount);
    }

    void writeSettings(Http2Settings settings) {
        ByteBuf output =
                beginFrame(Http2FrameTypes.SETTINGS, 0, 0, settings.size() * (Character.BYTES + Integer.BYTES));
        settings.forEach((key, value) -> output.writeChar(key).writeInt(value.intValue()));
    }

    void writeSettingsAck() {
        beginFrame(Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0, 0);
    }

    void writePing(long data, boolean isAck) {
        beginFrame(Http2FrameTypes.PING, isAck ? Http2Flags.ACK : 0, 0, Long.BYTES)
                .writeLong(data);
    }

    void writeGoAway(int lastStreamId, Http2Error error, String reason) {
        byte[] debugData = "%.200s".formatted(reason).getBytes(StandardCharsets.UTF_8);
        beginFrame(Http2FrameTypes.GO_AWAY, 0, 0, 2 * Integer.BYTES + debugData.length)
                .writeInt(lastStreamId)
                .writeInt((int) error.code())
                .writeBytes(debugData);
    }

    void releaseBuffers() {
        ReferenceCountUtil.release(takeFrames());
        headersEncoder.close();
    }

    private ByteBuf beginFrame(byte type, int flags, int streamId, int payloadBytes) {
        return reserveSpace(FRAME_HEADER_LENGTH + payloadBytes)
                .writeInt(payloadBytes << Byte.SIZE | type)
                .writeByte(flags)
                .writeInt(streamId);
    }
}
