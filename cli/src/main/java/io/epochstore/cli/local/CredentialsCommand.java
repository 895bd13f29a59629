package io.epochstore.cli.local;

import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Output;
import io.epochstore.cli.common.Parsers;
import io.epochstore.credentials.CredentialsDirectory;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.net.security.Role;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Generates and rotates a cluster's secrets. It prints their paths, never their content. */
@Command(name = "credentials", description = "Generate a cluster's certificates and tokens, and rotate tokens.")
public final class CredentialsCommand {
    private static final String ROLE_DESCRIPTION = "read, write, admin-read or admin.";

    @Mixin
    final Output output = new Output();

    static final class HostOption {
        @Option(
                names = "--host",
                paramLabel = "HOST",
                required = true,
                split = Parsers.COMMA,
                splitSynopsisLabel = ",",
                description = "The names and addresses that HTTPS clients use; *.DOMAIN is permitted.")
        List<String> hosts = new ArrayList<>();
    }

    @Command(
            name = "create",
            description = "Create the CA, a server certificate, the gossip key and a token for each role.")
    void createCredentials(@Parameters(paramLabel = "DIR") Path directory, @Mixin HostOption hostOption) {
        CredentialsDirectory credentials = new CredentialsDirectory(directory);
        credentials.createCertificates(hostOption.hosts);
        credentials.createTokens();
        printPath(
                "server_dir",
                credentials.getServerDirectory(),
                "Copy %s to every storage node and ledger member. Give clients ca.pem and a token, and keep ca-key.pem to yourself.");
    }

    @Command(name = "issue", description = "Write another server directory, with its own key and certificate.")
    void issueCertificate(
            @Parameters(paramLabel = "DIR") Path directory,
            @Mixin HostOption hostOption,
            @Option(
                            names = {"-o", "--output"},
                            paramLabel = "OUTPUT_DIR",
                            required = true,
                            description = "The new directory.")
                    Path outputDirectory) {
        new CredentialsDirectory(directory).issueServerDirectory(hostOption.hosts, outputDirectory);
        printPath("server_dir", outputDirectory, "Copy %s to those hosts.");
    }

    @Command(name = "rotate", description = "Add a new token for a role. The old ones stay valid until `revoke-old`.")
    void rotateToken(
            @Parameters(paramLabel = "DIR") Path directory,
            @Parameters(paramLabel = "ROLE", description = ROLE_DESCRIPTION) String roleKey) {
        CredentialsDirectory credentials = new CredentialsDirectory(directory);
        credentials.rotateToken(parseRole(roleKey));
        LocalCluster.refreshAdminToken(credentials);
        printPath(
                "token_file",
                credentials.getTokenFile(parseRole(roleKey)),
                "Copy server/tokens to every server, then give clients %s.");
    }

    @Command(name = "revoke-old", description = "Remove all but the newest token of a role.")
    void revokeOldTokens(
            @Parameters(paramLabel = "DIR") Path directory,
            @Parameters(paramLabel = "ROLE", description = ROLE_DESCRIPTION) String roleKey) {
        CredentialsDirectory credentials = new CredentialsDirectory(directory);
        credentials.revokeOldTokens(parseRole(roleKey));
        printPath(
                "server_token_file",
                credentials.getServerTokenFile(),
                "Copy %s to every server. Each reloads it within a second.");
    }

    private void printPath(String field, Path path, String messageFormat) {
        output.printResult(Map.of(field, path.toString()), () -> messageFormat.formatted(path));
    }

    private static Role parseRole(String key) {
        return CredentialsDirectory.TOKEN_ROLES.stream()
                .filter(role -> role.getKey().equalsIgnoreCase(key))
                .findFirst()
                .orElseThrow(() -> new CommandException(
                        ExitCode.USAGE, "unknown role '%s', expected read, write, admin-read or admin".formatted(key)));
    }
}
