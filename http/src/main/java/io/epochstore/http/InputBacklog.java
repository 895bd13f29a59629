package io.epochstore.http;

import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Deque;

/** The decoded messages of a connection that cannot be processed yet. */
final class InputBacklog {
    /** Charged for every message, since one read can hold thousands of pipelined requests. */
    private static final int MESSAGE_OVERHEAD_BYTES = 512;

    private static final int MAX_SHORT_MESSAGE_COUNT = 64;

    private final Deque<HttpObject> messages = new ArrayDeque<>(2);
    private long byteCount;

    boolean isEmpty() {
        return messages.isEmpty();
    }

    /** Whether the client sends many pipelined requests, or a body in tiny chunks. */
    boolean isLong() {
        return messages.size() > MAX_SHORT_MESSAGE_COUNT;
    }

    long getByteCount() {
        return byteCount;
    }

    /** Whether the socket may be read. A small body that waits does not stop that, which would cost two system calls. */
    boolean permitsReading() {
        return messages.isEmpty() || (messages.size() == 1 && messages.getFirst() instanceof LastHttpContent);
    }

    HttpObject getFirst() {
        return messages.getFirst();
    }

    void addLast(HttpObject message) {
        messages.addLast(message);
        byteCount += computeSize(message);
    }

    /** Returns the first message, which the caller releases. */
    HttpObject removeFirst() {
        HttpObject message = messages.removeFirst();
        byteCount -= computeSize(message);
        return message;
    }

    void discardMessages() {
        while (!isEmpty()) {
            ReferenceCountUtil.release(removeFirst());
        }
    }

    private static int computeSize(HttpObject message) {
        int byteCount = MESSAGE_OVERHEAD_BYTES;
        if (message instanceof HttpRequest request) {
            byteCount += request.uri().length() + computeHeaderSize(request.headers());
        }
        if (message instanceof HttpContent content) {
            byteCount += content.content().readableBytes();
        }
        return byteCount + (message instanceof LastHttpContent last ? computeHeaderSize(last.trailingHeaders()) : 0);
    }

    private static int computeHeaderSize(HttpHeaders headers) {
        int byteCount = 0;
        for (var iterator = headers.iteratorCharSequence(); iterator.hasNext(); ) {
            var header = iterator.next();
            byteCount += HttpLimits.HEADER_OVERHEAD_BYTES
                    + header.getKey().length()
                    + header.getValue().length();
        }
        return byteCount;
    }
}
