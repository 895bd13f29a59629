package io.epochstore.net;

import io.epochstore.net.security.Credentials;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import org.jspecify.annotations.Nullable;

/** The check that every listening socket passes: nothing is exposed beyond loopback without credentials. */
public final class ListenPolicy {
    private ListenPolicy() {}

    /** Returns the address to bind, or throws {@link IllegalArgumentException}. May block on a host name lookup. */
    public static InetSocketAddress resolveAddress(
            String host, int port, @Nullable Credentials credentials, boolean isInsecureAllowed) {
        InetSocketAddress address = new InetSocketAddress(host, port);
        if (address.isUnresolved()) {
            throw new IllegalArgumentException(
                    "cannot resolve the listen address host=" + host, new UnknownHostException(host));
        }
        if (!address.getAddress().isLoopbackAddress() && credentials == null && !isInsecureAllowed) {
            throw new IllegalArgumentException(
                    "refusing to listen on host=%s without credentials; configure credentials, listen on a loopback address, or set the insecure flag"
                            .formatted(host));
        }
        return address;
    }
}
