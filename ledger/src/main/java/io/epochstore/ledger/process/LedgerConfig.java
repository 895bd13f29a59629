package io.epochstore.ledger.process;

import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.net.NettyTransport;
import io.epochstore.net.ServerConfig;
import io.epochstore.net.security.Authorizer;
import io.epochstore.net.security.Credentials;
import io.epochstore.net.security.Role;
import io.epochstore.net.security.TokenAuthorizer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What one ledger process needs to start.
 *
 * @param address this member's name, advertised host and ports
 * @param members for {@link LedgerProcess#formatDirectory}, all founding members. For {@link LedgerProcess#start}, any
 *     members through which an empty directory finds the ledger.
 * @param credentials null for plain text
 * @param adminTokens the admin API's tokens; ignored if there are credentials, which have their own tokens
 * @param isInsecureAllowed permits a {@code listenHost} beyond loopback without credentials
 */
public record LedgerConfig(
        UUID clusterId,
        MemberAddress address,
        String listenHost,
        Path dataDirectory,
        List<MemberAddress> members,
        @Nullable Credentials credentials,
        Map<Role, String> adminTokens,
        boolean isInsecureAllowed) {
    public LedgerConfig {
        if (members.stream().map(MemberAddress::name).distinct().count() < members.size()) {
            throw new IllegalArgumentException("the members %s do not have distinct names".formatted(members));
        }
    }

    Authorizer getAuthorizer() {
        if (credentials != null) {
            return credentials.getAuthorizer();
        }
        if (!adminTokens.containsKey(Role.ADMIN)) {
            throw new IllegalArgumentException("the admin API needs credentials or an admin token");
        }
        return TokenAuthorizer.createForTokens(adminTokens);
    }

    ServerConfig createServerConfig(int port) {
        return new ServerConfig(clusterId, address.name(), listenHost, port, credentials, isInsecureAllowed);
    }

    NettyTransport createTransport(NettyEventLoop loop) {
        return new NettyTransport(loop, clusterId, credentials == null ? null : credentials.getPeerCredentials())
                .markAsServer();
    }

    /** Leaves out the secrets. */
    @Override
    public String toString() {
        return "LedgerConfig[clusterId=%s, address=%s, dataDirectory=%s]".formatted(clusterId, address, dataDirectory);
    }
}
