package io.epochstore.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class PortAllocatorTest {
    @Test
    void automaticPortIsAvailableToItsServerButNotToOutgoingConnections() throws IOException {
        int port;
        try (var allocator = new PortAllocator(0)) {
            port = allocator.allocatePorts(1).getFirst();

            assertThatThrownBy(() -> bindClientSocket(port)).isInstanceOf(BindException.class);
            assertThat(PortAllocator.isFree(port)).isTrue();
        }
        bindClientSocket(port);
    }

    private static void bindClientSocket(int port) throws IOException {
        try (var socket = new Socket()) {
            socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        }
    }
}
