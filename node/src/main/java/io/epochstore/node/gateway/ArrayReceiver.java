package io.epochstore.node.gateway;

import io.epochstore.client.BlobSource;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.http.BodyConsumer;
import io.netty.buffer.ByteBuf;
import java.util.function.BiConsumer;

/** Receives a body of known size into one array. Hashes it off the loop unless it is small. */
final class ArrayReceiver implements BodyConsumer {
    private final EventLoop loop;
    private final byte[] content;
    private final BiConsumer<Digest, BlobSource> onReceived;
    private int length;

    ArrayReceiver(EventLoop loop, int size, BiConsumer<Digest, BlobSource> onReceived) {
        this.loop = loop;
        this.onReceived = onReceived;
        content = new byte[size];
    }

    @Override
    public void acceptContent(ByteBuf bytes) {
        int count = bytes.readableBytes();
        bytes.readBytes(content, length, count);
        length += count;
    }

    @Override
    public void endBody() {
        BlobSource source = BlobSource.fromBytes(content);
        if (content.length <= Limits.MAX_INLINE_BYTES) {
            onReceived.accept(Digest.compute(content), source);
        } else {
            loop.offload(() -> Digest.compute(content), digest -> onReceived.accept(digest, source));
        }
    }
}
