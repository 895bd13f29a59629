package io.epochstore.node.gateway;

import io.epochstore.core.Payload;
import io.epochstore.http.HttpExchange;
import io.epochstore.node.cache.EntryReader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Streams a value that is not empty, at the client's speed. The head follows the first chunk, so that its loss is a miss. */
record EntryResponse(HttpExchange exchange, EntryReader reader) {
    void start() {
        readChunk(0);
    }

    private void readChunk(long offset) {
        reader.readChunk(offset, chunk -> exchange.runGuarded(() -> sendChunk(offset, chunk)));
    }

    private void sendChunk(long offset, @Nullable Payload chunk) {
        if (chunk == null) {
            // After the head, this aborts the connection.
            EntryHandler.sendMiss(exchange);
            return;
        }
        if (offset == 0) {
            EntryHandler.setValueHeaders(exchange)
                    .beginResponse(HttpResponseStatus.OK, reader.getHeader().size());
        }
        long nextOffset = offset + chunk.getLength();
        // A slow client must not pin the receive buffers, which hold other chunks too.
        ByteBuf copy = ByteBufAllocator.DEFAULT.directBuffer(chunk.getLength());
        try {
            Arrays.stream(chunk.toByteBuffers()).forEach(copy::writeBytes);
            exchange.writeContent(
                    new Payload(List.of(copy)),
                    reader.getHeader().isLastChunk(offset) ? exchange::endResponse : () -> readChunk(nextOffset));
        } finally {
            copy.release();
        }
    }
}
