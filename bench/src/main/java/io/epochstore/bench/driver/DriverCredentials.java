package io.epochstore.bench.driver;

import io.epochstore.bench.BenchException;
import io.epochstore.net.security.ClientCredentials;
import java.io.IOException;
import java.nio.file.Path;

/** The credentials for both protocols. RPC presents a value that is derived from the token, and HTTP the token itself. */
public final class DriverCredentials {
    private final Path caFile;
    private final String token;
    private final ClientCredentials clientCredentials;
    private final String authorizationHeader;

    public DriverCredentials(Path caFile, String token) throws IOException {
        this.caFile = caFile;
        this.token = token;
        clientCredentials = ClientCredentials.load(caFile, token);
        authorizationHeader = "Bearer " + token.strip();
    }

    /** Returns the same credentials with a new TLS context, and so an empty session cache. */
    public DriverCredentials createCopy() {
        try {
            return new DriverCredentials(caFile, token);
        } catch (IOException e) {
            throw new BenchException("cannot load caFile=%s: %s", caFile, e);
        }
    }

    public ClientCredentials getClientCredentials() {
        return clientCredentials;
    }

    Path getCaFile() {
        return caFile;
    }

    String getAuthorizationHeader() {
        return authorizationHeader;
    }
}
