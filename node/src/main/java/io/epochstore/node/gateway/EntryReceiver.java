package io.epochstore.node.gateway;

import io.epochstore.core.message.EntryHeader;
import io.epochstore.http.BodyConsumer;
import io.epochstore.http.HttpExchange;
import io.epochstore.node.cache.EntryWriter;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Cuts a request body into the chunks of an {@link EntryWriter}, and pauses the body while one is in flight. The last chunk is
 * sent only after the end of the body, so a truncated request stores nothing.
 */
final class EntryReceiver implements BodyConsumer {
    private final HttpExchange exchange;
    private final EntryWriter writer;

    /** The chunks that are known not to be the last. */
    private final Deque<byte[]> fullChunks = new ArrayDeque<>();

    private byte[] buffer = new byte[0];

    private int length;
    private boolean isWriting;
    private boolean hasBodyEnded;

    EntryReceiver(HttpExchange exchange, EntryWriter writer) {
        this.exchange = exchange;
        this.writer = writer;
    }

    @Override
    public void acceptContent(ByteBuf content) {
        while (content.isReadable()) {
            if (length == EntryHeader.CHUNK_BYTES) {
                fullChunks.add(buffer);
                // The body now pauses, so a second whole buffer would only double the transfer's memory.
                buffer = new byte[Math.min(content.readableBytes(), EntryHeader.CHUNK_BYTES)];
                length = 0;
            } else if (length == buffer.length) {
                buffer = Arrays.copyOf(buffer, EntryHeader.CHUNK_BYTES);
            }
            int byteCount = Math.min(content.readableBytes(), buffer.length - length);
            content.readBytes(buffer, length, byteCount);
            length += byteCount;
        }
        writeNextChunk();
    }

    @Override
    public void endBody() {
        hasBodyEnded = true;
        writeNextChunk();
    }

    private void writeNextChunk() {
        if (isWriting || exchange.isComplete()) {
            return;
        }
        if (!fullChunks.isEmpty()) {
            isWriting = true;
            exchange.setBodyPaused(true);
            writer.writeChunk(fullChunks.removeFirst(), false, failure -> {
                if (failure != null) {
                    exchange.sendFailure(ApiErrors.convertFailure(failure));
                    return;
                }
                isWriting = false;
                writeNextChunk();
                if (!isWriting) {
                    exchange.setBodyPaused(false);
                }
            });
        } else if (hasBodyEnded) {
            isWriting = true;
            writer.writeChunk(
                    Arrays.copyOf(buffer, length),
                    true,
                    EntryHandler.createResponder(exchange, HttpResponseStatus.CREATED));
        }
    }
}
