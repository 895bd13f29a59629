package io.epochstore.node.grpc;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.google.protobuf.ByteString;
import io.epochstore.node.service.Upload;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** Decompresses zstd frames whose bytes arrive in any pieces. It holds native memory until it is closed. */
final class ZstdDecoder implements ContentDecoder {
    /** The windows of zstd's default level, and of its level 19. */
    private static final int MIN_WINDOW_LOG = 21;

    private static final int MAX_WINDOW_LOG = 23;

    /** The decompressor's tables and block buffers. */
    private static final int CONTEXT_BYTES = 512 << 10;

    // The frame header of RFC 8878, section 3.1.1.1.
    private static final ByteString MAGIC_NUMBER = ByteString.fromHex("28b52ffd");
    private static final int HEADER_DESCRIPTOR_INDEX = 4;
    private static final int WINDOW_DESCRIPTOR_INDEX = 5;
    private static final int SINGLE_SEGMENT_FLAG = 0x20;

    private final ZstdInputStreamNoFinalizer decompressor;
    private final byte[] output;
    private InputStream input = InputStream.nullInputStream();

    /** Creates a decoder for a blob of {@code blobSize} bytes that refuses a frame with a window above 2^{@code windowLog} bytes. */
    ZstdDecoder(int windowLog, long blobSize) {
        output = new byte[Math.clamp(blobSize, 1, Upload.MAX_PIECE_BYTES)];
        try {
            decompressor = new ZstdInputStreamNoFinalizer(new MessageInput(), RecyclingBufferPool.INSTANCE)
                    .setContinuous(true)
                    .setLongMax(windowLog);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the window to allow for a stream that begins with {@code data}: that of its first frame, if it is stated there. */
    static int selectWindowLog(ByteString data) {
        if (data.size() <= WINDOW_DESCRIPTOR_INDEX
                || !data.startsWith(MAGIC_NUMBER)
                || (data.byteAt(HEADER_DESCRIPTOR_INDEX) & SINGLE_SEGMENT_FLAG) != 0) {
            return MAX_WINDOW_LOG;
        }
        // Five bits of exponent above 2^10, and three of mantissa, which round up.
        int windowLog = 10 + Math.ceilDiv(Byte.toUnsignedInt(data.byteAt(WINDOW_DESCRIPTOR_INDEX)), 8);
        return Math.clamp(windowLog, MIN_WINDOW_LOG, MAX_WINDOW_LOG);
    }

    static long computeMemoryBytes(int windowLog, long blobSize) {
        return CONTEXT_BYTES + Math.min(blobSize, 1L << windowLog);
    }

    @Override
    public void setInput(ByteString data) {
        input = data.newInput();
    }

    @Override
    public ByteString readContent() {
        try {
            return ByteString.copyFrom(output, 0, Math.max(0, decompressor.read(output, 0, output.length)));
        } catch (IOException e) {
            throw ApiStatuses.createInvalidArgument("invalid zstd data: %s; a window may have up to %d bytes"
                    .formatted(e.getMessage(), 1 << MAX_WINDOW_LOG));
        }
    }

    @Override
    public void close() {
        try {
            decompressor.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Ends with each message, and continues with the next one. */
    private final class MessageInput extends InputStream {
        @Override
        public int read() throws IOException {
            return input.read();
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            return input.read(target, offset, length);
        }
    }
}
