package io.epochstore.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;

/**
 * Keeps one socket's {@code SO_RCVLOWAT} just below what a large frame still lacks. The kernel then wakes the loop a few
 * times for the frame, and not for each packet. See {@code journal/large-blobs.md}.
 */
public final class ReceiveThreshold {
    private static final ChannelOption<Integer> SO_RCVLOWAT = new IntegerUnixChannelOption("SO_RCVLOWAT", 1, 18);

    /** Small enough that a slow link still shows progress several times a second. */
    private static final int MAX_BYTES = 512 << 10;

    /** More than the TLS handler can hold back of bytes that have already left the socket. */
    private static final int MARGIN_BYTES = 32 << 10;

    private int thresholdBytes = 1;

    /** Called after each round of reads, since a threshold above the missing bytes would never be reached. */
    public void setMissingBytes(Channel channel, int missingBytes) {
        awaitAllBytes(channel, Math.min(missingBytes, MAX_BYTES + MARGIN_BYTES));
    }

    /** As {@link #setMissingBytes}, for a single wake-up. The kernel enlarges the socket's buffer to hold that much. */
    void awaitAllBytes(Channel channel, int missingBytes) {
        int newBytes = Math.max(missingBytes - MARGIN_BYTES, 1);
        if (newBytes != thresholdBytes && channel instanceof EpollSocketChannel && channel.isActive()) {
            channel.config().setOption(SO_RCVLOWAT, newBytes);
            thresholdBytes = newBytes;
        }
    }
}
