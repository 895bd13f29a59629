package io.epochstore.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CongestionControlTest {
    @ParameterizedTest
    @CsvSource({"true, 60000000, reno", "true, -1, bbr", "false, 60000000, bbr"})
    void selectsTheAlgorithmByRoundTripTime(boolean isEnabled, long maxLocalRoundTripMicros, String expectedAlgorithm)
            throws Exception {
        assumeTrue(Epoll.isAvailable() && CongestionControl.isBbrDefault());
        var control = new CongestionControl(isEnabled, maxLocalRoundTripMicros);
        try (var loop = new NettyEventLoop("client", _ -> {});
                var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Channel channel = new EpollSocketChannel();
            control.prepareSocket(channel);
            loop.getNettyLoop().register(channel).get();
            channel.connect(listener.getLocalSocketAddress()).get();

            control.adaptToPeer(channel);

            ByteBuffer name = channel.config().getOption(CongestionControl.ALGORITHM);
            assertEquals(
                    expectedAlgorithm,
                    StandardCharsets.US_ASCII.decode(name).toString().trim());
        }
    }
}
