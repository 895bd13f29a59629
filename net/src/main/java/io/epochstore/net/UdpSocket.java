package io.epochstore.net;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandle;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.nio.NioIoOps;
import io.netty.channel.nio.NioSelectableChannelIoHandle;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import org.jspecify.annotations.Nullable;

/**
 * A non-blocking UDP socket on a Netty loop, without a channel. A channel's pipeline, buffers and queue cost a small datagram as much
 * as the kernel does. Confined to the loop once it is bound. See {@code journal/probe-costs.md}.
 */
abstract class UdpSocket {
    private @Nullable IoRegistration registration;

    /** {@code reader} runs on the loop in each iteration in which a datagram is waiting. */
    static UdpSocket open(Runnable reader) throws IOException {
        return Epoll.isAvailable() ? new EpollSocket(reader) : new NioSocket(reader);
    }

    /** Returns the port. */
    abstract int bind(InetSocketAddress address, int receiveBufferBytes) throws IOException;

    /** Sends the remaining bytes of a direct buffer, or drops them if the socket's buffer is full. */
    abstract void sendDatagram(ByteBuffer datagram, InetAddress address, int port) throws IOException;

    /** Reads the next datagram to the start of a direct buffer, and sets the limit. Returns false if there is none. */
    abstract boolean receiveDatagram(ByteBuffer buffer) throws IOException;

    abstract boolean isOpen();

    abstract void closeDescriptor() throws IOException;

    abstract IoHandle getHandle();

    abstract IoOps getReadOperation();

    /** Starts the reads, and waits for that, so it must be called off the loop. The loop closes the socket when it ends. */
    final void register(IoEventLoop loop) {
        IoRegistration newRegistration =
                loop.register(getHandle()).syncUninterruptibly().getNow();
        loop.execute(() -> {
            registration = newRegistration;
            newRegistration.submit(getReadOperation());
        });
    }

    final void close() throws IOException {
        if (registration != null) {
            registration.cancel();
        }
        closeDescriptor();
    }

    private static final class EpollSocket extends UdpSocket {
        private final Socket socket = Socket.newSocketDgram();
        private final EpollIoHandle handle;

        EpollSocket(Runnable reader) {
            handle = new EpollIoHandle() {
                @Override
                public FileDescriptor fd() {
                    return socket;
                }

                @Override
                public void handle(IoRegistration registration, IoEvent event) {
                    reader.run();
                }

                @Override
                public void close() throws IOException {
                    socket.close();
                }
            };
        }

        @Override
        int bind(InetSocketAddress address, int receiveBufferBytes) throws IOException {
            socket.setReceiveBufferSize(receiveBufferBytes);
            // As with the JDK and Netty's channels, the wildcard address of IPv4 also accepts IPv6.
            boolean isDualStack = address.getAddress().isAnyLocalAddress() && Socket.isIPv6Preferred();
            socket.bind(isDualStack ? new InetSocketAddress("::", address.getPort()) : address);
            return socket.localAddress().getPort();
        }

        @Override
        void sendDatagram(ByteBuffer datagram, InetAddress address, int port) throws IOException {
            socket.sendTo(datagram, datagram.position(), datagram.limit(), address, port);
        }

        @Override
        boolean receiveDatagram(ByteBuffer buffer) throws IOException {
            // Netty returns 0 if the call would block, and -1 for an empty datagram.
            int result = socket.recv(buffer, 0, buffer.capacity());
            buffer.position(0).limit(Math.max(0, result));
            return result != 0;
        }

        @Override
        boolean isOpen() {
            return socket.isOpen();
        }

        @Override
        void closeDescriptor() throws IOException {
            socket.close();
        }

        @Override
        IoHandle getHandle() {
            return handle;
        }

        @Override
        IoOps getReadOperation() {
            return EpollIoOps.EPOLLIN;
        }
    }

    private static final class NioSocket extends UdpSocket {
        private final DatagramChannel channel = DatagramChannel.open();
        private final IoHandle handle;

        NioSocket(Runnable reader) throws IOException {
            channel.configureBlocking(false);
            handle = new NioSelectableChannelIoHandle<>(channel) {
                @Override
                protected void handle(DatagramChannel readyChannel, SelectionKey key) {
                    reader.run();
                }
            };
        }

        @Override
        int bind(InetSocketAddress address, int receiveBufferBytes) throws IOException {
            channel.socket().setReceiveBufferSize(receiveBufferBytes);
            return channel.bind(address).socket().getLocalPort();
        }

        @Override
        void sendDatagram(ByteBuffer datagram, InetAddress address, int port) throws IOException {
            channel.send(datagram, new InetSocketAddress(address, port));
        }

        @Override
        boolean receiveDatagram(ByteBuffer buffer) throws IOException {
            boolean hasDatagram = channel.receive(buffer.clear()) != null;
            buffer.flip();
            return hasDatagram;
        }

        @Override
        boolean isOpen() {
            return channel.isOpen();
        }

        @Override
        void closeDescriptor() throws IOException {
            channel.close();
        }

        @Override
        IoHandle getHandle() {
            return handle;
        }

        @Override
        IoOps getReadOperation() {
            return NioIoOps.READ;
        }
    }
}
