package io.epochstore.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds a channel's input until the handlers that follow it have been added. */
final class InputHolder extends ChannelInboundHandlerAdapter {
    private final Queue<Object> messages = new ArrayDeque<>(2);
    private final Consumer<ByteBuf> readListener;
    private @Nullable ChannelHandlerContext context;
    private boolean isInputShutDown;

    /** Creates a holder that shows each buffer to {@code readListener}, after it has stored it. */
    InputHolder(Consumer<ByteBuf> readListener) {
        this.readListener = readListener;
    }

    /** Passes the input to the following handlers, and leaves the pipeline. */
    void replayInput() {
        ChannelHandlerContext holderContext = Objects.requireNonNull(context);
        while (!messages.isEmpty()) {
            holderContext.fireChannelRead(messages.remove());
        }
        holderContext.fireChannelReadComplete();
        if (isInputShutDown) {
            holderContext.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
        }
        if (!holderContext.isRemoved()) {
            holderContext.pipeline().remove(this);
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext addedContext) {
        context = addedContext;
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext removedContext) {
        messages.forEach(ReferenceCountUtil::release);
        messages.clear();
    }

    @Override
    public void channelRead(ChannelHandlerContext readContext, Object message) {
        messages.add(message);
        if (message instanceof ByteBuf bytes) {
            readListener.accept(bytes);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext eventContext, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            isInputShutDown = true;
        } else {
            eventContext.fireUserEventTriggered(event);
        }
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Closing a channel has no failure to handle.
    public void exceptionCaught(ChannelHandlerContext failedContext, Throwable cause) {
        failedContext.close();
    }
}
