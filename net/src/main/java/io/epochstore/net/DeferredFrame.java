package io.epochstore.net;

import io.epochstore.core.codec.Codec;
import io.epochstore.core.message.DeferredRead;
import io.epochstore.core.message.Response;
import io.netty.util.AbstractReferenceCounted;
import io.netty.util.ReferenceCounted;
import java.util.function.Consumer;

/** The response to a {@link DeferredRead}, on its way to the socket's thread, which completes and encodes it. */
final class DeferredFrame extends AbstractReferenceCounted {
    private final long requestId;
    private final Codec<Response> codec;
    private final DeferredRead read;
    private final Runnable fallback;

    /** {@code fallback} runs on the socket's thread, and has the request answered in another frame. */
    DeferredFrame(long requestId, Codec<Response> codec, DeferredRead read, Runnable fallback) {
        this.requestId = requestId;
        this.codec = codec;
        this.read = read;
        this.fallback = fallback;
        read.getReferences().retain();
    }

    int getContentBytes() {
        return read.getLength();
    }

    /** Passes the buffers of the frame to {@code writer}, which releases them, or else runs the fallback. */
    void writeBuffers(Consumer<ReferenceCounted> writer) {
        Response.Content content = read.tryComplete();
        if (content == null) {
            fallback.run();
            return;
        }
        var frame = new FrameQueue();
        try {
            frame.addFrame(requestId, 0, codec, content, Integer.MAX_VALUE);
        } finally {
            content.payload().release();
        }
        while (!frame.isEmpty()) {
            writer.accept(frame.removePart());
        }
    }

    @Override
    public ReferenceCounted touch(Object hint) {
        return this;
    }

    @Override
    protected void deallocate() {
        read.getReferences().release();
    }
}
