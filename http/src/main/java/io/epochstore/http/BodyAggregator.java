package io.epochstore.http;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Collects a request body in memory and then calls the handler. Memory is reserved as the bytes arrive. */
final class BodyAggregator implements BodyConsumer {
    private final HttpExchange exchange;
    private final int maxBodyBytes;
    private final HttpHandler handler;
    private byte[] buffer = new byte[0];
    private int length;

    /** Throws {@link HttpException} if the declared size exceeds {@code maxBodyBytes}. */
    BodyAggregator(HttpExchange exchange, int maxBodyBytes, HttpHandler handler) {
        this.exchange = exchange;
        this.maxBodyBytes = maxBodyBytes;
        this.handler = handler;
        checkSize(exchange.getContentLength());
    }

    @Override
    public void acceptContent(ByteBuf content) {
        int newLength = length + content.readableBytes();
        checkSize(newLength);
        if (newLength > buffer.length) {
            int maxCapacity = exchange.getContentLength() < 0 ? maxBodyBytes : (int) exchange.getContentLength();
            int capacity = Math.clamp(2L * buffer.length, newLength, maxCapacity);
            exchange.reserveMemory(capacity - buffer.length);
            buffer = Arrays.copyOf(buffer, capacity);
        }
        content.readBytes(buffer, length, newLength - length);
        length = newLength;
    }

    @Override
    public void endBody() {
        if (length < buffer.length) {
            buffer = Arrays.copyOf(buffer, length);
        }
        exchange.setBody(buffer);
        handler.handleExchange(exchange);
    }

    private void checkSize(long size) {
        if (size > maxBodyBytes) {
            throw HttpException.createTooLarge("request body exceeds the limit of %d bytes".formatted(maxBodyBytes));
        }
    }
}
