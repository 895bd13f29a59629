package io.epochstore.core.runtime;

import java.util.function.Consumer;

/** Sends and receives unreliable datagrams. Confined to one {@link EventLoop}. */
public interface DatagramTransport {
    /** Leaves room in a 1,500-byte MTU for the IP and UDP headers and an authentication tag. */
    int MAX_PAYLOAD_BYTES = 1350;

    void sendDatagram(Endpoint target, byte[] payload);

    /** Resolves the host name of {@code target} ahead of its first use, which may fall into a DNS outage. */
    default void prefetchAddress(Endpoint target) {}

    void setReceiver(Consumer<byte[]> receiver);
}
