package io.epochstore.net;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;

/** Moves an open channel to another thread without losing input. */
@SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel.
public final class ChannelHandoff {
    private ChannelHandoff() {}

    /**
     * Registers {@code channel} with {@code target}, and runs {@code onMoved} there. Input that reaches the end of the pipeline
     * meanwhile is passed to the handlers that {@code onMoved} appends. If the channel closes first, only its close future
     * reports that. Called on the channel's present thread.
     */
    public static void moveChannel(Channel channel, EventLoop target, Runnable onMoved) {
        var holder = new InputHolder(_ -> {});
        channel.pipeline().addLast(holder);
        channel.deregister().addListener(_ -> {
            if (!channel.isOpen()) {
                return;
            }
            TaskHandoff.submitTask(
                    target, () -> registerChannel(channel, target, holder, onMoved), () -> discardChannel(channel));
        });
    }

    /** Holds the input that reaches the end of the pipeline. The result passes it to the handlers that were appended since. */
    public static Runnable holdInput(Channel channel) {
        var holder = new InputHolder(_ -> {});
        channel.pipeline().addLast(holder);
        return holder::replayInput;
    }

    private static void registerChannel(Channel channel, EventLoop target, InputHolder holder, Runnable onMoved) {
        target.register(channel).addListener(registration -> {
            if (registration.isSuccess() && !target.isShuttingDown()) {
                onMoved.run();
                holder.replayInput();
            } else {
                discardChannel(channel);
            }
        });
    }

    /** Netty does not remove the handlers of an unregistered channel that closes, and only that releases their buffers. */
    private static void discardChannel(Channel channel) {
        channel.close();
        while (channel.pipeline().first() != null) {
            channel.pipeline().removeFirst();
        }
    }
}
