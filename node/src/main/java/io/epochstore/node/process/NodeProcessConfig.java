package io.epochstore.node.process;

import io.epochstore.core.Names;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.net.security.Credentials;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one storage process.
 *
 * @param host the machine, which several nodes may share; placement keeps a blob's copies on distinct hosts
 * @param ledgerSeeds the RPC endpoints of some ledger members
 * @param advertisedHost the address at which other processes and clients reach this one
 * @param rpcPort the TCP port for RPC and the UDP port for gossip; 0 selects a free port
 * @param httpPort 0 selects a free port
 * @param capacityBytes the most bytes to store; 0 for the size of the file system
 * @param gatewayThreadCount the event loops that serve HTTP, besides the replica's own loop
 * @param credentials null for plain text without authentication; the caller closes them
 * @param isInsecureAllowed permits a {@code listenHost} beyond loopback without credentials
 */
public record NodeProcessConfig(
        UUID clusterId,
        String name,
        String rack,
        String host,
        Path dataDirectory,
        List<Endpoint> ledgerSeeds,
        String listenHost,
        String advertisedHost,
        int rpcPort,
        int httpPort,
        long capacityBytes,
        int gatewayThreadCount,
        @Nullable Credentials credentials,
        boolean isInsecureAllowed) {
    private static final int MAX_GATEWAY_THREAD_COUNT = 256;

    public NodeProcessConfig {
        if (name.isBlank() || rack.isBlank() || host.isBlank()) {
            throw new IllegalArgumentException(
                    "name='%s', rack='%s' and host='%s' must not be blank".formatted(name, rack, host));
        }
        String nameError = Names.findNodeError(name, rack, host);
        if (nameError != null) {
            throw new IllegalArgumentException(nameError);
        }
        if (ledgerSeeds.isEmpty()) {
            throw new IllegalArgumentException(
                    "ledgerSeeds is empty, expected the address of at least one ledger member");
        }
        if (capacityBytes < 0) {
            throw new IllegalArgumentException("capacityBytes=%d is negative".formatted(capacityBytes));
        }
        if (gatewayThreadCount < 1 || gatewayThreadCount > MAX_GATEWAY_THREAD_COUNT) {
            throw new IllegalArgumentException(
                    "gatewayThreadCount=%d, expected 1 to %d".formatted(gatewayThreadCount, MAX_GATEWAY_THREAD_COUNT));
        }
        ledgerSeeds = List.copyOf(ledgerSeeds);
    }
}
