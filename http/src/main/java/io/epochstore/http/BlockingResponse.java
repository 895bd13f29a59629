package io.epochstore.http;

import io.epochstore.core.Payload;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;

/** Sends a large response from a thread that may block, in memory that the server's budget covers. */
public final class BlockingResponse {
    /** The socket gets a copy of this much at a time, and a slow client's timeout applies to it. */
    private static final int CHUNK_BYTES = 64 << 10;

    private final HttpExchange exchange;
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

    /** Reserves {@code heldBytes}, the most content that the caller holds at once, or throws {@link HttpException}. */
    public BlockingResponse(HttpExchange exchange, int heldBytes) throws IOException, InterruptedException {
        this.exchange = exchange;
        exchange.getEventLoop().execute(() -> exchange.addCompletionListener(() -> completion.complete(false)));
        runOnLoop(onDone -> {
            exchange.reserveMemory((long) heldBytes + CHUNK_BYTES);
            onDone.run();
        });
    }

    /** Begins a 200 response of {@code length} bytes, at least one. Returns false if no content follows, since the method is HEAD. */
    public boolean beginResponse(CharSequence contentType, long length) throws IOException, InterruptedException {
        exchange.setHeader(HttpHeaderNames.CONTENT_TYPE, contentType);
        if (exchange.getMethod().equals(HttpMethod.HEAD)) {
            exchange.sendHead(HttpResponseStatus.OK, length);
            return false;
        }
        runOnLoop(onDone -> {
            exchange.beginResponse(HttpResponseStatus.OK, length);
            onDone.run();
        });
        return true;
    }

    /** Returns once the socket has taken {@code content}. Throws {@link IOException} if the client has left. */
    public void writeContent(byte[] content) throws IOException, InterruptedException {
        for (int offset = 0; offset < content.length; offset += CHUNK_BYTES) {
            Payload chunk = new Payload(content).slice(offset, Math.min(CHUNK_BYTES, content.length - offset));
            runOnLoop(onDone -> exchange.writeContent(chunk, onDone));
        }
    }

    public void endResponse() {
        exchange.getEventLoop().execute(exchange::endResponse);
    }

    /** Waits until {@code step} has run its argument. */
    private void runOnLoop(Consumer<Runnable> step) throws IOException, InterruptedException {
        var result = new CompletableFuture<Boolean>();
        exchange.getEventLoop().execute(() -> {
            try {
                if (!exchange.isComplete()) {
                    step.accept(() -> result.complete(true));
                }
            } catch (RuntimeException e) {
                result.completeExceptionally(e);
            }
        });
        try {
            if (!result.applyToEither(completion, isDone -> isDone).get()) {
                throw new IOException("the connection has closed");
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof HttpException refusal ? refusal : new CompletionException(e.getCause());
        }
    }
}
