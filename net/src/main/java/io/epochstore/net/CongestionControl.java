package io.epochstore.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Replaces BBR with Reno on connections within a data center. BBR paces packets with a timer each, which more than doubles the
 * CPU time of a large transfer. Distant peers keep BBR, and any other default of the system stays. Reno is the only algorithm that
 * every process may select, and CUBIC behaves like it at such round-trip times. See {@code journal/large-reads.md}.
 */
final class CongestionControl {
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;
    private static final int NAME_BYTES = 16;
    static final ChannelOption<ByteBuffer> ALGORITHM =
            new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, NAME_BYTES);

    private static final long MAX_LOCAL_ROUND_TRIP_MICROS = 1000;
    private static final String PACED_ALGORITHM = "bbr";

    /** Set the property where the local network loses packets, which slows Reno far more than BBR. */
    static final CongestionControl DEFAULT = new CongestionControl(
            !Boolean.getBoolean("epochstore.tcp.keepBbr") && isBbrDefault(), MAX_LOCAL_ROUND_TRIP_MICROS);

    private final boolean isEnabled;
    private final long maxLocalRoundTripMicros;

    CongestionControl(boolean isEnabled, long maxLocalRoundTripMicros) {
        this.isEnabled = isEnabled;
        this.maxLocalRoundTripMicros = maxLocalRoundTripMicros;
    }

    /** Called before {@code channel} listens or connects, since the kernel goes on pacing a connection that has begun with BBR. */
    void prepareSocket(Channel channel) {
        if (isEnabled) {
            setAlgorithm(channel, "reno");
        }
    }

    /** Restores BBR if the TCP handshake of {@code channel} has shown a distant peer. */
    void adaptToPeer(Channel channel) {
        if (isEnabled
                && channel instanceof EpollSocketChannel socket
                && socket.isOpen()
                && socket.tcpInfo().rtt() > maxLocalRoundTripMicros) {
            setAlgorithm(channel, PACED_ALGORITHM);
        }
    }

    static boolean isBbrDefault() {
        try {
            return Files.readAllLines(Path.of("/proc/sys/net/ipv4/tcp_congestion_control"))
                    .contains(PACED_ALGORITHM);
        } catch (IOException e) {
            return false;
        }
    }

    private static void setAlgorithm(Channel channel, String name) {
        byte[] paddedName = Arrays.copyOf(name.getBytes(StandardCharsets.US_ASCII), NAME_BYTES);
        channel.config().setOption(ALGORITHM, ByteBuffer.wrap(paddedName));
    }
}
