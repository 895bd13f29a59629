package io.epochstore.net;

import io.epochstore.core.Payload;
import io.epochstore.core.message.DeferredRead;
import io.epochstore.core.message.Response;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A read of {@code content}. Its answer has epoch 1 if {@code isCached}, and otherwise comes from a repetition, with epoch 2. */
record FakeDeferredRead(byte[] content, boolean isCached, ByteBuf getReferences) implements DeferredRead {
    @Override
    public int getLength() {
        return content.length;
    }

    @Override
    public Response.@Nullable Content tryComplete() {
        return isCached
                ? new Response.Content(
                        1,
                        content.length,
                        new Payload(List.of(Unpooled.directBuffer().writeBytes(content))))
                : null;
    }

    @Override
    public void repeatRead(Consumer<Response> responder) {
        responder.accept(new Response.Content(2, content.length, content));
    }
}
