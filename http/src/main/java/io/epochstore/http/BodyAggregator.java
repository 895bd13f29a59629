package io.epochstore.http;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Collects a request body in memory and then calls the handler. Memory is reserved as the bytes arrive. */
final class BodyAggregator implements BodyConsumer {
    private final HttpExchange exchange;
    private final int maxBodyBytes;
    private final MemoryBudget budget;
    private final HttpHandler handler;
    private byte[] buffer = new byte[0];
    private int length;

    private BodyAggregator(HttpExchange exchange, int maxBodyBytes, MemoryBudget budget, HttpHandler handler) {
        this.exchange = exchange;
        this.maxBodyBytes = maxBodyBytes;
        this.budget = budget;
        this.handler = handler;
    }

    static void aggregateBody(HttpExchange exchange, int maxBodyBytes, MemoryBudget budget, HttpHandler handler) {
        if (exchange.getContentLength() == 0) {
            handler.handleExchange(exchange);
            return;
        }
        checkSize(exchange.getContentLength(), maxBodyBytes);
        exchange.readBody(new BodyAggregator(exchange, maxBodyBytes, budget, handler));
    }

    private static void checkSize(long size, int maxBodyBytes) {
        if (size > maxBodyBytes) {
            throw HttpException.createTooLarge("request body exceeds the limit of %d bytes".formatted(maxBodyBytes));
        }
    }

    @Override
    public void acceptContent(ByteBuf content) {
        int newLength = length + content.readableBytes();
        checkSize(newLength, maxBodyBytes);
        if (newLength > buffer.length) {
            int capacity = Math.clamp(2L * buffer.length, newLength, maxBodyBytes);
            int addedBytes = capacity - Math.max(buffer.length, HttpLimits.UNRESERVED_BODY_BYTES);
            if (addedBytes > 0 && !budget.tryReserve(exchange, addedBytes)) {
                throw HttpException.createOverloaded("the memory for request bodies is in use; retry");
            }
            buffer = Arrays.copyOf(buffer, capacity);
        }
        content.readBytes(buffer, length, newLength - length);
        length = newLength;
    }

    @Override
    public void endBody() {
        exchange.setBody(Arrays.copyOf(buffer, length));
        buffer = new byte[0];
        handler.handleExchange(exchange);
    }
}
