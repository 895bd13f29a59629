package io.epochstore.http;

import io.netty.buffer.ByteBuf;

/**
 * Receives a request body on the connection's loop. If the body is truncated, malformed or too slow, the exchange completes
 * and {@link #endBody} is never called. Either method may throw {@link HttpException}.
 */
public interface BodyConsumer {
    /** {@code content} is valid only during the call. */
    void acceptContent(ByteBuf content);

    void endBody();
}
