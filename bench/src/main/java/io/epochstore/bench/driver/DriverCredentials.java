package io.epochstore.bench.driver;

import io.epochstore.net.security.ClientCredentials;
import java.io.IOException;
import java.nio.file.Path;

/** The credentials for both protocols. RPC presents a value that is derived from the token, and HTTP the token itself. */
public final class DriverCredentials {
    private final ClientCredentials clientCredentials;
    private final String authorizationHeader;

    public DriverCredentials(Path caFile, String token) throws IOException {
        clientCredentials = ClientCredentials.load(caFile, token);
        authorizationHeader = "Bearer " + token.strip();
    }

    public ClientCredentials getClientCredentials() {
        return clientCredentials;
    }

    String getAuthorizationHeader() {
        return authorizationHeader;
    }
}
