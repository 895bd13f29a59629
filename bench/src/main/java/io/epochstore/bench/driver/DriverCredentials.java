package io.epochstore.bench.driver;

import io.epochstore.bench.BenchException;
import io.epochstore.net.security.ClientCredentials;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The credentials for both protocols. RPC presents a value that is derived from the token, and HTTP the token itself. */
public final class DriverCredentials {
    private final Path caFile;
    private final String token;
    private final ClientCredentials clientCredentials;
    private final @Nullable String httpToken;

    public DriverCredentials(Path caFile, String token) throws IOException {
        this(caFile, token, token);
    }

    /** {@code httpToken} is null if only RPC may be used, since {@code token} is the admin token. */
    public DriverCredentials(Path caFile, String token, @Nullable String httpToken) throws IOException {
        this.caFile = caFile;
        this.token = token;
        clientCredentials = ClientCredentials.load(caFile, token);
        this.httpToken = httpToken;
    }

    /** Returns the same credentials with a new TLS context, and so an empty session cache. */
    public DriverCredentials createCopy() {
        try {
            return new DriverCredentials(caFile, token, httpToken);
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
        if (httpToken == null) {
            throw new BenchException(
                    "HTTP and gRPC need --data-token-file, since a storage node must not get the admin token");
        }
        return "Bearer " + httpToken.strip();
    }
}
