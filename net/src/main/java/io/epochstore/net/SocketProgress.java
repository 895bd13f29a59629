package io.epochstore.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * When one socket last received data, or sent a part of a backlog. It asks the kernel, since socket buffers, TLS records and
 * {@link ReceiveThreshold} hide seconds of a slow transfer from the loop. The kernel of a paused peer acknowledges small
 * requests at once and then nothing, so neither counts.
 */
final class SocketProgress {
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_INFO = 11;

    // Offsets in Linux's struct tcp_info. Netty's EpollTcpInfo lacks some of them.
    private static final int UNACKED_SEGMENTS_OFFSET = 24;
    private static final int LAST_DATA_SENT_OFFSET = 44;
    private static final int LAST_DATA_RECEIVED_OFFSET = 52;
    private static final int LAST_ACK_RECEIVED_OFFSET = 56;
    private static final int ROUND_TRIP_MICROS_OFFSET = 68;
    private static final int RETRANSMISSIONS_OFFSET = 100;
    private static final int UNSENT_BYTES_OFFSET = 144;
    private static final int MIN_ROUND_TRIP_MICROS_OFFSET = 148;
    private static final int OUT_OF_ORDER_PACKETS_OFFSET = 224;
    private static final ChannelOption<ByteBuffer> INFO =
            new RawUnixChannelOption("TCP_INFO", IPPROTO_TCP, TCP_INFO, OUT_OF_ORDER_PACKETS_OFFSET + Integer.BYTES);

    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Above the 40 ms for which the kernel of a slow server delays its acknowledgment. */
    private static final int MAX_QUEUEING_MICROS = 60_000;

    private int gapCount;
    private int retransmissionCount;
    private long progressNanos;
    private long sampleNanos;

    SocketProgress(long nowNanos) {
        progressNanos = nowNanos;
        sampleNanos = nowNanos;
    }

    /** Returns whether the peer has acknowledged all data. A segment that the local firewall drops counts as unsent. */
    static boolean checkDelivery(@Nullable Channel channel) {
        if (!(channel instanceof EpollSocketChannel) || !channel.isActive()) {
            return false;
        }
        try {
            ByteBuffer info = channel.config().getOption(INFO).order(ByteOrder.nativeOrder());
            return info.getInt(UNACKED_SEGMENTS_OFFSET) == 0 && info.getInt(UNSENT_BYTES_OFFSET) == 0;
        } catch (ChannelException _) {
            return false; // The socket's thread has closed it.
        }
    }

    /** Returns the time of the last progress, or that of the constructor's call. {@code channel} is null until it has connected. */
    long getProgressNanos(@Nullable Channel channel, long nowNanos) {
        if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS && channel instanceof EpollSocketChannel) {
            sampleNanos = nowNanos;
            try {
                long idleNanos = computeIdleNanos(channel.config().getOption(INFO));
                progressNanos += Math.max(0, nowNanos - idleNanos - progressNanos);
            } catch (ChannelException _) {
                // The socket's thread has closed it.
            }
        }
        return progressNanos;
    }

    /** Returns whether a lost packet or a queue has delayed the response that has just arrived after {@code latencyNanos}. */
    boolean checkCongestion(@Nullable Channel channel, long latencyNanos) {
        if (!(channel instanceof EpollSocketChannel)) {
            return false;
        }
        try {
            return checkCongestion(channel.config().getOption(INFO).order(ByteOrder.nativeOrder()), latencyNanos);
        } catch (ChannelException _) {
            // The socket's thread has closed it.
            return false;
        }
    }

    /** {@code info} is a {@code struct tcp_info}, taken just after the loop has read the response. */
    boolean checkCongestion(ByteBuffer info, long latencyNanos) {
        int lastGapCount = gapCount;
        int lastRetransmissionCount = retransmissionCount;
        gapCount = info.getInt(OUT_OF_ORDER_PACKETS_OFFSET);
        retransmissionCount = info.getInt(RETRANSMISSIONS_OFFSET);
        if (TimeUnit.MILLISECONDS.toMicros(info.getInt(LAST_DATA_RECEIVED_OFFSET)) > MAX_QUEUEING_MICROS) {
            return false; // The response has waited for this process, which fewer reads in flight would only slow
            // further.
        }
        // A response that is lost as a whole leaves no gap, but takes the request's acknowledgment with it. If nothing
        // was sent after
        // the request, the retransmission was an earlier one's.
        long lastSendMicros = TimeUnit.NANOSECONDS.toMicros(latencyNanos)
                - TimeUnit.MILLISECONDS.toMicros(info.getInt(LAST_DATA_SENT_OFFSET));
        return gapCount != lastGapCount
                || (retransmissionCount != lastRetransmissionCount && lastSendMicros > MAX_QUEUEING_MICROS)
                || info.getInt(ROUND_TRIP_MICROS_OFFSET) - info.getInt(MIN_ROUND_TRIP_MICROS_OFFSET)
                        > MAX_QUEUEING_MICROS;
    }

    private static long computeIdleNanos(ByteBuffer info) {
        info.order(ByteOrder.nativeOrder());
        int idleMillis = info.getInt(LAST_DATA_RECEIVED_OFFSET);
        // A delayed acknowledgment explains one segment.
        if (info.getInt(UNSENT_BYTES_OFFSET) > 0 || info.getInt(UNACKED_SEGMENTS_OFFSET) > 1) {
            idleMillis = Math.min(
                    idleMillis, Math.max(info.getInt(LAST_DATA_SENT_OFFSET), info.getInt(LAST_ACK_RECEIVED_OFFSET)));
        }
        return TimeUnit.MILLISECONDS.toNanos(Integer.toUnsignedLong(idleMillis));
    }
}
