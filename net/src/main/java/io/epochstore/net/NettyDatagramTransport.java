package io.epochstore.net;

import io.epochstore.core.runtime.DatagramTransport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.net.security.Credentials;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link DatagramTransport} on a UDP socket. Datagrams of other clusters and forged ones are dropped. */
@SuppressWarnings("FutureReturnValueIgnored") // Datagrams are unreliable by contract.
public final class NettyDatagramTransport implements DatagramTransport, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NettyDatagramTransport.class);

    /** Bounds the datagrams that wait for the first lookup of a host name. */
    private static final int MAX_UNRESOLVED_DATAGRAMS = 1024;

    /**
     * Empties the socket's buffer in each iteration of the loop. With Netty's 16, a loop that also reads a thousand TCP sockets falls
     * many iterations behind, and the kernel drops the answers to majority probes.
     */
    private static final int MAX_DATAGRAMS_PER_READ = 1024;

    private static final int READ_BUFFER_BYTES = 2048;

    /** The kernel limits this to {@code net.core.rmem_max}. */
    private static final int SOCKET_BUFFER_BYTES = 512 << 10;

    private final NettyEventLoop loop;
    private final DatagramEnvelope envelope;
    private final Channel channel;
    private Consumer<byte[]> receiver = _ -> {};
    private int unresolvedDatagramCount;

    private NettyDatagramTransport(NettyEventLoop loop, ServerConfig config) {
        this.loop = loop;
        Credentials credentials = config.credentials();
        envelope =
                new DatagramEnvelope(config.clusterId(), credentials == null ? List::of : credentials::getDatagramKeys);
        Bootstrap bootstrap = new Bootstrap()
                .group(loop.getNettyLoop())
                .channel(NettyEventLoop.getDatagramChannelType())
                .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new FixedRecvByteBufAllocator(READ_BUFFER_BYTES).maxMessagesPerRead(MAX_DATAGRAMS_PER_READ))
                .handler(new PacketHandler());
        channel = ServerSockets.bindChannel(bootstrap, config.resolveAddress());
    }

    /** Binds the UDP port, with the same conditions as {@link RpcServer#start}. */
    public static NettyDatagramTransport start(NettyEventLoop loop, ServerConfig config) {
        return new NettyDatagramTransport(loop, config);
    }

    public int getPort() {
        return ((InetSocketAddress) channel.localAddress()).getPort();
    }

    @Override
    public void sendDatagram(Endpoint target, byte[] payload) {
        if (payload.length > MAX_PAYLOAD_BYTES) {
            throw new IllegalArgumentException(
                    "payload has %d bytes, limit is %d".formatted(payload.length, MAX_PAYLOAD_BYTES));
        }
        if (!target.hasValidPort()) {
            return;
        }
        byte[] datagram = envelope.wrapPayload(payload);
        // A datagram that went to a previous address is sent again.
        InetAddress knownAddress = loop.getResolver()
                .findAddress(
                        target.host(),
                        newAddress -> loop.execute(() -> writeDatagram(datagram, newAddress, target.port())));
        if (knownAddress != null) {
            writeDatagram(datagram, knownAddress, target.port());
        } else if (unresolvedDatagramCount < MAX_UNRESOLVED_DATAGRAMS) {
            unresolvedDatagramCount++;
            loop.getResolver()
                    .awaitLookup(
                            target.host(),
                            address -> loop.execute(() -> {
                                unresolvedDatagramCount--;
                                writeDatagram(datagram, address, target.port());
                            }));
        }
    }

    @Override
    public void prefetchAddress(Endpoint target) {
        loop.getResolver().prefetchHost(target.host());
    }

    @Override
    public void setReceiver(Consumer<byte[]> receiver) {
        this.receiver = receiver;
    }

    @Override
    public void close() {
        if (channel.isOpen()) {
            channel.close();
        }
    }

    private void writeDatagram(byte[] datagram, @Nullable InetAddress address, int port) {
        if (address != null && channel.isWritable()) {
            channel.writeAndFlush(
                    new DatagramPacket(Unpooled.wrappedBuffer(datagram), new InetSocketAddress(address, port)));
        }
    }

    private final class PacketHandler extends SimpleChannelInboundHandler<DatagramPacket> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
            byte[] payload = envelope.unwrapPayload(ByteBufUtil.getBytes(packet.content()));
            if (payload != null) {
                loop.runGuarded(() -> receiver.accept(payload));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.debug("the datagram socket reported an error", cause);
        }
    }
}
