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
    /** The decompressor's tables and block buffers. */
    private static final int CONTEXT_BYTES = 512 << 10;

    private final ZstdInputStreamNoFinalizer decompressor;
    private final byte[] output;
    private InputStream input = InputStream.nullInputStream();

    /** Creates a decoder for a blob of {@code blobSize} bytes that refuses a frame with a window above 8 MiB. */
    ZstdDecoder(long blobSize) {
        output = new byte[Math.clamp(blobSize, 1, Upload.MAX_PIECE_BYTES)];
        try {
            decompressor = new ZstdInputStreamNoFinalizer(new MessageInput(), RecyclingBufferPool.INSTANCE)
                    .setContinuous(true)
                    .setLongMax(ZstdWindowScanner.MAX_WINDOW_LOG);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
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
                    .formatted(e.getMessage(), 1 << ZstdWindowScanner.MAX_WINDOW_LOG));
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
