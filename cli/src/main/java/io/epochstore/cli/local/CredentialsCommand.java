package io.epochstore.cli.local;

import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Output;
import io.epochstore.cli.common.Parsers;
import io.epochstore.cli.common.Table;
import io.epochstore.common.PrivateFiles;
import io.epochstore.credentials.CredentialsDirectory;
import io.epochstore.credentials.HostNames;
import io.epochstore.credentials.Machine;
import io.epochstore.credentials.Rotation;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.net.security.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Generates, rotates and revokes a cluster's secrets. It prints their paths, never their content. */
@Command(
        name = "credentials",
        description = "Generate, rotate and revoke a cluster's certificates, keys and tokens.",
        subcommands = {TokenCommand.class, ConvertCommand.class})
public final class CredentialsCommand {
    private static final String SECRET_DESCRIPTION =
            "ca, gossip-key, or the role of a token: read, write, admin-read or admin.";
    private static final String CA = "ca";
    private static final String GOSSIP_KEY = "gossip-key";

    @Mixin
    final Output output = new Output();

    static final class SharedHostOption {
        @Option(
                names = "--host",
                paramLabel = "HOST",
                split = Parsers.COMMA,
                splitSynopsisLabel = ",",
                description =
                        "The names under which HTTPS clients reach any storage machine, such as a load balancer's.")
        List<String> hosts = new ArrayList<>();
    }

    static final class ValidityOption {
        @Option(
                names = "--validity",
                paramLabel = "DURATION",
                description = "The lifetime of a machine's certificate. Default: the rest of the CA's.")
        Duration validity = CredentialsDirectory.DEFAULT_VALIDITY;
    }

    static final class MachineOptions {
        @Option(
                names = "--host",
                paramLabel = "HOST",
                required = true,
                split = Parsers.COMMA,
                splitSynopsisLabel = ",",
                description =
                        "The names and addresses that HTTPS clients use. The first is the name of a storage machine.")
        List<String> hosts = new ArrayList<>();

        @Option(
                names = "--node",
                paramLabel = "NAME",
                split = Parsers.COMMA,
                splitSynopsisLabel = ",",
                description =
                        "Its storage nodes, as NAME or PREFIX*. Default: LABEL and LABEL-*, with the first label of its name.")
        List<String> nodePatterns = new ArrayList<>();

        @Option(names = "--ledger", paramLabel = "NAME", description = "Issue it to this ledger member instead.")
        @Nullable
        String memberName;

        @Option(
                names = {"-o", "--output"},
                paramLabel = "OUTPUT_DIR",
                description = "Also copy the machine's directory here.")
        @Nullable
        Path outputDirectory;
    }

    /** A row of {@code credentials list}. */
    record CertificateSummary(String name, String kind, List<String> processes, List<String> hosts, String expires) {}

    @Command(name = "create", description = "Create the CA, the gossip key and a token for each role.")
    void createCredentials(@Parameters(paramLabel = "DIR") Path directory, @Mixin SharedHostOption option) {
        CredentialsDirectory credentials = new CredentialsDirectory(directory);
        credentials.createAuthority(option.hosts);
        credentials.createTokens();
        output.printResult(
                Map.of("ca_file", credentials.getCaFile().toString()),
                () ->
                        "Run `epochstore credentials issue` for each machine. Give clients %s and a token, and keep the rest to yourself."
                                .formatted(credentials.getCaFile()));
    }

    @Command(name = "issue", description = "Write the directory of one storage machine or ledger member.")
    void issueCertificate(
            @Parameters(paramLabel = "DIR") Path directory, @Mixin MachineOptions machine, @Mixin ValidityOption option)
            throws IOException {
        String memberName = machine.memberName;
        String name = memberName != null
                ? memberName
                : machine.hosts.stream().findFirst().orElse("");
        List<String> patterns = machine.nodePatterns;
        if (memberName != null && !patterns.isEmpty()) {
            throw new CommandException(ExitCode.USAGE, "--ledger and --node exclude each other; issue two directories");
        }
        if (patterns.isEmpty()) {
            patterns = memberName != null ? List.of(name) : HostNames.deriveNodePatterns(name);
        }
        if (patterns.isEmpty()) {
            throw new CommandException(
                    ExitCode.USAGE, "the address %s implies no node names; pass --node".formatted(name));
        }
        CredentialsDirectory credentials = new CredentialsDirectory(directory);
        Path machineDirectory;
        try (var _ = credentials.lockDirectory()) {
            machineDirectory =
                    credentials.issueCertificate(name, memberName != null, patterns, machine.hosts, option.validity);
            Path outputDirectory = machine.outputDirectory;
            if (outputDirectory != null) {
                try (Stream<Path> files = Files.list(machineDirectory)) {
                    files.forEach(
                            file -> PrivateFiles.copyIfChanged(file, outputDirectory.resolve(file.getFileName())));
                }
            }
        }
        String message =
                "Copy %s to that machine only. It permits the processes %s.".formatted(machineDirectory, patterns);
        output.printResult(Map.of("server_dir", machineDirectory.toString()), () -> message);
    }

    @Command(name = "list", description = "List the CAs and the machines' certificates, with their expiry.")
    void listCertificates(@Parameters(paramLabel = "DIR") Path directory) {
        CredentialsDirectory credentials = new CredentialsDirectory(directory);
        List<CertificateSummary> summaries = new ArrayList<>();
        for (X509Certificate authority : credentials.listAuthorities()) {
            summaries.add(new CertificateSummary("ca.pem", CA, List.of(), List.of(), formatExpiry(authority)));
        }
        for (Machine machine : credentials.listMachines()) {
            summaries.add(new CertificateSummary(
                    machine.name(),
                    machine.identity().isMember() ? "ledger" : "storage",
                    machine.identity().namePatterns(),
                    machine.hosts(),
                    formatExpiry(machine.certificate())));
        }
        Table table = new Table("NAME", "KIND", "EXPIRES", "PROCESSES", "HOSTS");
        summaries.forEach(row -> table.addRow(
                row.name, row.kind, row.expires, String.join(",", row.processes), String.join(",", row.hosts)));
        output.printResult(Map.of("certificates", summaries), table::formatRows);
    }

    @Command(name = "renew", description = "Give machines new keys and certificates.")
    void renewCertificates(
            @Parameters(paramLabel = "DIR", index = "0") Path directory,
            @Parameters(paramLabel = "MACHINE", index = "1..*", arity = "0..*", description = "Default: all.") @Nullable
                    List<String> names,
            @Mixin ValidityOption option) {
        CredentialsDirectory credentials = new CredentialsDirectory(directory);
        new Rotation(credentials).renewCertificates(names == null ? List.of() : names, option.validity);
        printNextStep(credentials, "");
    }

    @Command(name = "revoke", description = "Revoke every certificate that machines have had.")
    void revokeMachines(
            @Parameters(paramLabel = "DIR", index = "0") Path directory,
            @Parameters(paramLabel = "MACHINE", index = "1..*", arity = "1..*") List<String> names) {
        CredentialsDirectory credentials = new CredentialsDirectory(directory);
        new Rotation(credentials).revokeMachines(names);
        printNextStep(credentials, "Then rotate the gossip key, which the revoked machines still have.");
    }

    @Command(
            name = "rotate",
            description = "Add a new CA, gossip key or token. The old ones stay valid until `revoke-old`.")
    void addSecret(
            @Parameters(paramLabel = "DIR") Path directory,
            @Parameters(paramLabel = "SECRET", description = SECRET_DESCRIPTION) String secret) {
        CredentialsDirectory credentials = new CredentialsDirectory(directory);
        Rotation rotation = new Rotation(credentials);
        switch (secret.toLowerCase(Locale.ROOT)) {
            case CA -> {
                rotation.addAuthority();
                printNextStep(
                        credentials,
                        "Give every client %s, and then run `credentials activate`."
                                .formatted(credentials.getCaFile()));
            }
            case GOSSIP_KEY -> {
                rotation.addGossipKey();
                printNextStep(credentials, "Then run `credentials activate`.");
            }
            default -> {
                Role role = parseRole(secret);
                try (var _ = credentials.lockDirectory()) {
                    rotation.addToken(role);
                    LocalCluster.refreshAdminToken(credentials);
                }
                Path tokenFile = credentials.getTokenFile(role);
                output.printResult(
                        Map.of("token_file", tokenFile.toString()),
                        () -> formatNextStep(
                                credentials,
                                "Then give clients %s, and run `credentials revoke-old`.".formatted(tokenFile)));
            }
        }
    }

    @Command(name = "activate", description = "Start to use the CA or gossip key that `rotate` added.")
    void activateSecret(
            @Parameters(paramLabel = "DIR") Path directory,
            @Parameters(paramLabel = "SECRET", description = "ca or gossip-key.") String secret,
            @Mixin ValidityOption option) {
        CredentialsDirectory credentials = new CredentialsDirectory(directory);
        switch (secret.toLowerCase(Locale.ROOT)) {
            case CA -> new Rotation(credentials).activateAuthority(option.validity);
            case GOSSIP_KEY -> new Rotation(credentials).activateGossipKey();
            default ->
                throw new CommandException(
                        ExitCode.USAGE, "cannot activate '%s', expected ca or gossip-key".formatted(secret));
        }
        printNextStep(credentials, "Then run `credentials revoke-old`.");
    }

    @Command(name = "revoke-old", description = "Remove all but the newest CA, gossip key or unnamed token of a role.")
    void revokeOldSecrets(
            @Parameters(paramLabel = "DIR") Path directory,
            @Parameters(paramLabel = "SECRET", description = SECRET_DESCRIPTION) String secret) {
        CredentialsDirectory credentials = new CredentialsDirectory(directory);
        Rotation rotation = new Rotation(credentials);
        switch (secret.toLowerCase(Locale.ROOT)) {
            case CA -> rotation.revokeOldAuthorities();
            case GOSSIP_KEY -> rotation.revokeOldGossipKeys();
            default -> rotation.revokeOldTokens(parseRole(secret));
        }
        printNextStep(
                credentials,
                secret.equalsIgnoreCase(CA) ? "Give every client %s again.".formatted(credentials.getCaFile()) : "");
    }

    private void printNextStep(CredentialsDirectory credentials, String laterSteps) {
        output.printResult(
                Map.of("machines_dir", credentials.getMachinesDirectory().toString()),
                () -> formatNextStep(credentials, laterSteps));
    }

    static String formatNextStep(CredentialsDirectory credentials, String laterSteps) {
        return "Copy each directory in %s to its machine, and wait until `epochstore status` shows no CREDENTIALS check. %s"
                .formatted(credentials.getMachinesDirectory(), laterSteps)
                .strip();
    }

    private static String formatExpiry(X509Certificate certificate) {
        return certificate.getNotAfter().toInstant().toString();
    }

    private static Role parseRole(String key) {
        return CredentialsDirectory.TOKEN_ROLES.stream()
                .filter(role -> role.getKey().equalsIgnoreCase(key))
                .findFirst()
                .orElseThrow(() -> new CommandException(
                        ExitCode.USAGE,
                        "unknown secret '%s', expected ca, gossip-key, read, write, admin-read or admin"
                                .formatted(key)));
    }
}
