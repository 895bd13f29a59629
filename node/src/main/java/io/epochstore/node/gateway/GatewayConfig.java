package io.epochstore.node.gateway;

import io.epochstore.core.runtime.Endpoint;
import io.epochstore.http.AccessPolicy;
import io.epochstore.http.HttpExchange;
import io.epochstore.net.security.Credentials;
import io.epochstore.net.security.Role;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link Gateway}.
 *
 * @param nodeEndpoint the RPC endpoint of the gateway's own node, which is its seed
 * @param heapBytes the node's share of the JVM's heap limit
 * @param credentials null for plain HTTP without tokens
 */
public record GatewayConfig(
        UUID clusterId,
        Endpoint nodeEndpoint,
        InetSocketAddress listenAddress,
        Path spoolDirectory,
        int threadCount,
        long heapBytes,
        @Nullable Credentials credentials) {
    String getScheme() {
        return credentials == null ? "http" : "https";
    }

    /** Returns the policy of a request that no namespace limits, such as the read of a blob. */
    AccessPolicy createAccessPolicy(Role role) {
        return createPolicy(role, _ -> null);
    }

    /** Returns the policy of a request that uses the namespace of its path. */
    AccessPolicy createNamespacePolicy(Role role) {
        return createPolicy(role, NamespacePath::getName);
    }

    private AccessPolicy createPolicy(Role role, Function<HttpExchange, @Nullable String> namespaceNames) {
        return new ClusterPolicy(
                clusterId,
                credentials == null
                        ? AccessPolicy.PUBLIC_EXCEPT_WEB_PAGES
                        : AccessPolicy.requireDataAccess(credentials.getAuthorizer(), role, namespaceNames));
    }
}
