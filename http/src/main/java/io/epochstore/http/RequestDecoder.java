package io.epochstore.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.util.List;

/** Decodes requests within the {@link HttpLimits}, and measures the memory of an incomplete head or trailer. */
final class RequestDecoder extends HttpRequestDecoder {
    private int headerCount;
    private int headBytes;

    RequestDecoder() {
        super(new HttpDecoderConfig()
                .setMaxInitialLineLength(HttpLimits.MAX_REQUEST_LINE_BYTES)
                .setMaxHeaderSize(HttpLimits.MAX_HEADER_BYTES)
                .setMaxChunkSize(HttpLimits.MAX_READ_BYTES));
    }

    int getHeldBytes() {
        return internalBuffer().capacity() + headBytes + headerCount * HttpLimits.HEADER_OVERHEAD_BYTES;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws Exception {
        int startIndex = input.readerIndex();
        super.decode(context, input, output);
        if (output.isEmpty()) {
            // Beyond this, the decoder only skips the input that follows an error.
            headBytes = Math.min(
                    headBytes + input.readerIndex() - startIndex,
                    HttpLimits.MAX_REQUEST_LINE_BYTES + HttpLimits.MAX_HEADER_BYTES);
        } else {
            headBytes = 0;
            headerCount = 0;
        }
    }

    @Override
    protected AsciiString splitHeaderName(byte[] line, int startIndex, int length) {
        if (++headerCount > HttpLimits.MAX_HEADER_COUNT) {
            throw new TooLongHttpHeaderException(
                    "the request has more than %d header lines".formatted(HttpLimits.MAX_HEADER_COUNT));
        }
        return super.splitHeaderName(line, startIndex, length);
    }
}
