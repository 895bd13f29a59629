package io.epochstore.net;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/** The text form of a connection's other end. */
public final class RemoteAddresses {
    private RemoteAddresses() {}

    /** Returns the IP address without the port, or an empty string if the connection has none. */
    public static String formatHost(@Nullable SocketAddress address) {
        return address instanceof InetSocketAddress socket ? NetUtil.toAddressString(socket.getAddress()) : "";
    }
}
