package io.epochstore.cli.common;

import io.epochstore.admin.api.AdminRoute;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.admin.client.AdminResponse;
import io.epochstore.common.Tokens;
import io.epochstore.common.ToolException;
import io.epochstore.common.TrustedCertificates;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.launcher.ClusterManifest;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** Selects the cluster that a command talks to, and the credentials. A token is never an argument, which any user could read. */
public final class Connection {
    private static final int MAX_CA_FILE_BYTES = 1 << 20;

    @Mixin
    final DirectoryOption directoryOption = new DirectoryOption();

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = Parsers.COMMA,
            splitSynopsisLabel = ",",
            scope = ScopeType.INHERIT,
            description = "The admin URLs of ledger members. Default: $EPOCHSTORE_URL.")
    @Nullable
    List<String> urls;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            scope = ScopeType.INHERIT,
            description = "A file with the token. Default: the token in $EPOCHSTORE_TOKEN.")
    @Nullable
    Path tokenFile;

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            scope = ScopeType.INHERIT,
            description = "The cluster's ca.pem. Default: $EPOCHSTORE_CA_FILE.")
    @Nullable
    Path caFile;

    @Option(
            names = "--allow-http",
            scope = ScopeType.INHERIT,
            description = "Send the token unencrypted to an http:// URL beyond loopback.")
    boolean isHttpAllowed;

    private boolean ignoresVariables;

    /** The token's file may be a pipe, which can be read only once. */
    private @Nullable String cachedToken;

    private @Nullable Path caFileCopy;

    /**
     * Where a cluster is, and how to authenticate.
     *
     * @param nodeEndpoints empty if only the ledger knows them
     */
    public record Target(
            @Nullable UUID clusterId,
            List<URI> adminUrls,
            List<Endpoint> nodeEndpoints,
            String token,
            @Nullable Path caFile) {
        public AdminClient createAdminClient() {
            return createAdminClient(adminUrls);
        }

        public AdminClient createAdminClient(List<URI> memberUrls) {
            if (token.isEmpty()) {
                throw new CommandException(
                        ExitCode.USAGE, "the admin API needs a token; pass --token-file or set EPOCHSTORE_TOKEN");
            }
            return new AdminClient(
                    memberUrls, token, caFile == null ? null : TrustedCertificates.createAdminSslContext(caFile));
        }

        @Override
        public String toString() {
            return adminUrls.toString(); // The default would print the token.
        }
    }

    /** Returns the connection to a command's second cluster. It ignores the environment, whose token is for the first. */
    public Connection selectOtherCluster(
            @Nullable Path directory,
            @Nullable List<String> otherUrls,
            @Nullable Path otherTokenFile,
            @Nullable Path otherCaFile) {
        Connection other = new Connection();
        other.directoryOption.directory = directory;
        other.urls = otherUrls;
        other.tokenFile = otherTokenFile;
        other.caFile = otherCaFile;
        other.isHttpAllowed = isHttpAllowed;
        other.ignoresVariables = true;
        return other;
    }

    /** Returns the cluster of {@code --dir} or {@code --url}, else that of the environment, else the default local one. */
    public Target resolveTarget() {
        if (directoryOption.isGiven() && urls != null) {
            throw new CommandException(ExitCode.USAGE, "--dir and --url exclude each other");
        }
        List<String> urlTexts = urls != null
                ? urls
                : findVariable("EPOCHSTORE_URL")
                        .map(text -> List.of(text.split(Parsers.COMMA, -1)))
                        .orElse(List.of());
        if (!directoryOption.isGiven() && !urlTexts.isEmpty()) {
            return createRemoteTarget(
                    urlTexts.stream().map(Connection::parseUrl).toList(), List.of());
        }
        ClusterManifest manifest = ClusterManifest.readFrom(directoryOption.getDirectory());
        return new Target(
                manifest.clusterId(),
                manifest.listAdminUrls(),
                manifest.listNodeEndpoints(),
                tokenFile == null ? manifest.adminToken() : readToken(),
                manifest.caFile() == null ? null : Path.of(manifest.caFile()));
    }

    /** Returns a target with these addresses, and the credentials of the options or the environment. */
    public Target createRemoteTarget(List<URI> adminUrls, List<Endpoint> nodeEndpoints) {
        Path resolvedCaFile = caFile != null
                ? caFile
                : findVariable("EPOCHSTORE_CA_FILE")
                        .map(PathArguments::parsePath)
                        .orElse(null);
        for (URI url : adminUrls) {
            // A mistyped scheme would otherwise disclose the token of a cluster that uses TLS.
            if (url.getScheme().equals("http") && !isHttpAllowed && (resolvedCaFile != null || !isLoopback(url))) {
                throw new CommandException(
                        ExitCode.USAGE,
                        "refusing to send the token unencrypted to %s; use https://, or pass --allow-http"
                                .formatted(url));
            }
        }
        return new Target(null, adminUrls, nodeEndpoints, readToken(), copyIfPipe(resolvedCaFile));
    }

    /** Runs {@code action} with a client of the admin API. */
    public <T> T callAdmin(Function<AdminClient, T> action) {
        try (AdminClient client = resolveTarget().createAdminClient()) {
            return action.apply(client);
        }
    }

    public <T extends Record> AdminResponse<T> sendRequest(AdminRoute<T> route) {
        return callAdmin(client -> client.sendRequest(route));
    }

    private String readToken() {
        if (cachedToken == null) {
            cachedToken = tokenFile != null
                    ? Tokens.readFile(tokenFile)
                    : Tokens.parseToken(findVariable("EPOCHSTORE_TOKEN").orElse(""), "EPOCHSTORE_TOKEN");
        }
        return cachedToken;
    }

    /** Each client reads the CA's file, and a pipe can be read only once. */
    private @Nullable Path copyIfPipe(@Nullable Path file) {
        if (caFileCopy != null || file == null || !Files.exists(file) || Files.isRegularFile(file)) {
            return caFileCopy != null ? caFileCopy : file;
        }
        try (InputStream input = Files.newInputStream(file)) {
            Path copy = Files.createTempFile("epochstore-ca-", ".pem");
            copy.toFile().deleteOnExit();
            caFileCopy = Files.write(copy, input.readNBytes(MAX_CA_FILE_BYTES));
            return caFileCopy;
        } catch (IOException e) {
            throw new ToolException("cannot read the CA certificate " + file, e);
        }
    }

    private static URI parseUrl(String text) {
        URI url = text.matches("https?://.+") ? URI.create(text) : null;
        if (url == null || url.getHost() == null) {
            throw new CommandException(
                    ExitCode.USAGE, "invalid URL '%s', expected http[s]://HOST:PORT".formatted(text));
        }
        return url;
    }

    private static boolean isLoopback(URI url) {
        return url.getHost().matches("(?i)localhost|127(\\.\\d+){3}|\\[::1]");
    }

    private Optional<String> findVariable(String name) {
        return Optional.ofNullable(ignoresVariables ? null : System.getenv(name))
                .map(String::strip)
                .filter(value -> !value.isEmpty());
    }
}
