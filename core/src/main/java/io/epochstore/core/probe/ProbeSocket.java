package io.epochstore.core.probe;

import io.epochstore.core.codec.DecodeException;
import io.epochstore.core.codec.VersionedCodec;
import io.epochstore.core.runtime.DatagramTransport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.version.ProcessVersion;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends and receives {@link ProbeMessage}s on a UDP socket, and is the transport for that socket's other datagrams. A probe
 * message has a prefix of one zero byte, which is no version and so starts no gossip datagram.
 */
public final class ProbeSocket implements DatagramTransport {
    private static final Logger LOG = LoggerFactory.getLogger(ProbeSocket.class);
    private static final VersionedCodec<ProbeMessage> CODEC = new VersionedCodec<>("probe", ProbeMessage.class);

    private final DatagramTransport socket;
    private Consumer<ProbeMessage> probeReceiver = _ -> {};
    private Consumer<byte[]> otherReceiver = _ -> {};

    public ProbeSocket(DatagramTransport socket) {
        this.socket = socket;
        socket.setReceiver(this::receiveDatagram);
    }

    public static byte[] encodeMessage(ProbeMessage message, int clusterVersion) {
        byte[] body = CODEC.encode(message, Math.min(clusterVersion, ProcessVersion.CURRENT.maxVersion()));
        byte[] payload = new byte[1 + body.length];
        System.arraycopy(body, 0, payload, 1, body.length);
        return payload;
    }

    /** Returns null if {@code payload} is not a valid probe message. */
    public static @Nullable ProbeMessage decodeMessage(byte[] payload) {
        if (payload.length == 0 || payload[0] != 0) {
            return null;
        }
        try {
            return CODEC.decode(Arrays.copyOfRange(payload, 1, payload.length));
        } catch (DecodeException e) {
            LOG.debug("dropped a probe datagram of {} bytes: {}", payload.length, e.getMessage());
            return null;
        }
    }

    /** Drops a message that exceeds a datagram, such as the answers of dozens of members. Its probe then times out. */
    public void sendMessage(Endpoint target, ProbeMessage message, int clusterVersion) {
        byte[] payload = encodeMessage(message, clusterVersion);
        if (payload.length <= MAX_PAYLOAD_BYTES) {
            socket.sendDatagram(target, payload);
        }
    }

    public void setProbeReceiver(Consumer<ProbeMessage> receiver) {
        probeReceiver = receiver;
    }

    @Override
    public void sendDatagram(Endpoint target, byte[] payload) {
        socket.sendDatagram(target, payload);
    }

    @Override
    public void prefetchAddress(Endpoint target) {
        socket.prefetchAddress(target);
    }

    @Override
    public void setReceiver(Consumer<byte[]> receiver) {
        otherReceiver = receiver;
    }

    private void receiveDatagram(byte[] payload) {
        ProbeMessage message = decodeMessage(payload);
        if (message == null) {
            otherReceiver.accept(payload);
        } else {
            probeReceiver.accept(message);
        }
    }
}
