package io.epochstore.node.grpc;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * Finds the largest window of the zstd frames in a stream, before they are decoded. Data that only resembles a frame's header can raise
 * the result, which is harmless.
 */
final class ZstdWindowScanner {
    /** The windows of zstd's default level, and of its level 19. */
    private static final int MIN_WINDOW_LOG = 21;

    static final int MAX_WINDOW_LOG = 23;

    // The frame header of RFC 8878, section 3.1.1.1: the magic number, the header descriptor and the window descriptor.
    private static final int MAGIC_NUMBER = 0x28b52ffd;
    private static final int SINGLE_SEGMENT_FLAG = 0x2000;
    private static final int WINDOW_DESCRIPTOR_MASK = 0xff;

    private long lastBytes;
    private int windowLog = MIN_WINDOW_LOG;

    /** Takes the next bytes, and returns the base-2 logarithm of the window that the stream needs so far. */
    int scanData(ByteString data) {
        ByteBuffer bytes = data.asReadOnlyByteBuffer();
        while (bytes.hasRemaining() && windowLog < MAX_WINDOW_LOG) {
            lastBytes = lastBytes << Byte.SIZE | Byte.toUnsignedLong(bytes.get());
            if ((int) (lastBytes >>> Short.SIZE) == MAGIC_NUMBER) {
                // Five bits of exponent above 2^10, and three of mantissa, which round up.
                int frameLog = (lastBytes & SINGLE_SEGMENT_FLAG) != 0
                        ? MAX_WINDOW_LOG
                        : 10 + Math.ceilDiv((int) lastBytes & WINDOW_DESCRIPTOR_MASK, 8);
                windowLog = Math.clamp(frameLog, windowLog, MAX_WINDOW_LOG);
            }
        }
        return windowLog;
    }
}
