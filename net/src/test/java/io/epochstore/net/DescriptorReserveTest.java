package io.epochstore.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

class DescriptorReserveTest {
    @Test
    void leavesTheHighestDescriptorsToFiles() {
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        assertThat(List.of(
                        system.getMaxFileDescriptorCount() / 2,
                        DescriptorReserve.HTTP.firstReservedNumber(),
                        DescriptorReserve.RPC.firstReservedNumber(),
                        DescriptorReserve.OUTGOING.firstReservedNumber(),
                        system.getMaxFileDescriptorCount()))
                .isSorted()
                .doesNotHaveDuplicates();

        Epoll.ensureAvailability();
        var socket = new EpollSocketChannel();
        assertThat(new DescriptorReserve(socket.fd().intValue()).isUsedBy(socket))
                .isTrue();
        assertThat(new DescriptorReserve(socket.fd().intValue() + 1L).isUsedBy(socket))
                .isFalse();
        socket.unsafe().closeForcibly();
    }
}
