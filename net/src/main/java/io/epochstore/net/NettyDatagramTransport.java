package io.epochstore.net;

import io.epochstore.core.runtime.DatagramTransport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.net.security.Credentials;
import io.netty.channel.IoEventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link DatagramTransport} on a UDP socket. Datagrams of other clusters and forged ones are dropped. */
public final class NettyDatagramTransport implements DatagramTransport, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NettyDatagramTransport.class);

    /** Bounds the datagrams that wait for the first lookup of a host name. */
    private static final int MAX_UNRESOLVED_DATAGRAMS = 1024;

    /**
     * Empties the socket's buffer in each iteration of the loop. With 16, a loop that also reads a thousand TCP sockets falls many
     * iterations behind, and the kernel drops the answers to majority probes.
     */
    private static final int MAX_DATAGRAMS_PER_READ = 1024;

    private static final int BUFFER_BYTES = 2048;

    /** The kernel limits this to {@code net.core.rmem_max}. */
    private static final int SOCKET_BUFFER_BYTES = 512 << 10;

    private final NettyEventLoop loop;
    private final DatagramEnvelope envelope;
    private final ByteBuffer input = ByteBuffer.allocateDirect(BUFFER_BYTES);
    private final ByteBuffer output = ByteBuffer.allocateDirect(BUFFER_BYTES);
    private final UdpSocket socket;
    private final int port;
    private Consumer<byte[]> receiver = _ -> {};
    private int unresolvedDatagramCount;

    private NettyDatagramTransport(NettyEventLoop loop, ServerConfig config, InetSocketAddress address)
            throws IOException {
        this.loop = loop;
        Credentials credentials = config.credentials();
        envelope =
                new DatagramEnvelope(config.clusterId(), credentials == null ? List::of : credentials::getDatagramKeys);
        socket = UdpSocket.open(this::receiveDatagrams);
        try {
            port = socket.bind(address, SOCKET_BUFFER_BYTES);
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    /** Binds the UDP port, with the same conditions as {@link RpcServer#start}. */
    public static NettyDatagramTransport start(NettyEventLoop loop, ServerConfig config) {
        InetSocketAddress address = config.resolveAddress();
        try {
            var transport = new NettyDatagramTransport(loop, config, address);
            transport.socket.register((IoEventLoop) loop.getNettyLoop());
            return transport;
        } catch (IOException e) {
            throw ServerSockets.createBindException(address, e);
        }
    }

    public int getPort() {
        return port;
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
        loop.execute(() -> {
            try {
                socket.close();
            } catch (IOException e) {
                LOG.debug("cannot close the datagram socket", e);
            }
        });
    }

    private void writeDatagram(byte[] datagram, @Nullable InetAddress address, int targetPort) {
        if (address != null && socket.isOpen()) {
            try {
                socket.sendDatagram(output.clear().put(datagram).flip(), address, targetPort);
            } catch (IOException e) {
                LOG.debug("cannot send a datagram", e);
            }
        }
    }

    private void receiveDatagrams() {
        try {
            for (int count = 0; count < MAX_DATAGRAMS_PER_READ && socket.receiveDatagram(input); count++) {
                byte[] datagram = new byte[input.remaining()];
                input.get(datagram);
                byte[] payload = envelope.unwrapPayload(datagram);
                if (payload != null) {
                    receiver.accept(payload);
                }
            }
        } catch (IOException e) {
            LOG.debug("the datagram socket reported an error", e);
        } catch (RuntimeException | Error e) {
            loop.reportUncaughtException(e);
        }
    }
}
