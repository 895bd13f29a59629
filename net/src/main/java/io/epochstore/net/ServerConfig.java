package io.epochstore.net;

import io.epochstore.net.security.Credentials;
import java.net.InetSocketAddress;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Who a server process is and where it listens.
 *
 * @param name the name of the storage node or ledger member
 * @param port 0 selects a free port
 * @param credentials null for plain text without authentication
 * @param isInsecureAllowed permits an address beyond loopback without credentials
 */
public record ServerConfig(
        UUID clusterId,
        String name,
        String host,
        int port,
        @Nullable Credentials credentials,
        boolean isInsecureAllowed) {

    InetSocketAddress resolveAddress() {
        return ListenPolicy.resolveAddress(host, port, credentials, isInsecureAllowed);
    }
}
