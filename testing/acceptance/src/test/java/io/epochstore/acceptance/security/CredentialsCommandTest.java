package io.epochstore.acceptance.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.epochstore.acceptance.fixture.CommandResult;
import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Settings;
import io.epochstore.credentials.CredentialsDirectory;
import io.epochstore.credentials.Machine;
import io.epochstore.credentials.NamedTokens;
import io.epochstore.ledger.raft.storage.StateFile;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.StateMachine;
import io.epochstore.net.security.Credentials;
import io.epochstore.net.security.NamedToken;
import io.epochstore.net.security.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The {@code credentials} commands, without a cluster. */
class CredentialsCommandTest {
    @TempDir
    Path directory;

    @Test
    void refusesACertificateThatCoversAnotherMachine() {
        runCommand("create", "--host=*.store.example.com").assertSuccess();
        runCommand("issue", "--ledger=ledger-1", "--host=ledger-1.example.com").assertSuccess();
        runCommand("issue", "--host=store-1.example.com").assertSuccess();
        runCommand("issue", "--host=store-17.example.com").assertSuccess();

        runCommand("issue", "--host=store.example.com").assertFailure(2, "overlap", "store-1");
        runCommand("issue", "--host=a.example.com", "--node=ledger-1").assertFailure(2, "overlap", "ledger member");
        runCommand("issue", "--host=a.example.com,*.EXAMPLE.com").assertFailure(2, "admin token");
        runCommand("issue", "--ledger=ledger-2", "--host=ledger-2.store.example.com")
                .assertFailure(2, "admin token");
        runCommand("issue", "--host=127.0.0.1").assertFailure(2, "--node");
        runCommand("revoke", "../server").assertFailure(2, "invalid machine");
        runCommand("revoke", "store-1.example.com", "unknown").assertFailure(2, "unknown");

        assertThat(runCommand("list", "--json").parseJson().findValuesAsString("name"))
                .containsExactly("ca.pem", "ledger-1", "store-1.example.com", "store-17.example.com");
    }

    @Test
    void rotationStepsCanBeRepeatedButNotSkipped() throws IOException {
        runCommand("create").assertSuccess();
        for (String secret : List.of("ca", "gossip-key")) {
            runCommand("activate", secret).assertFailure(1, "credentials rotate");
            runCommand("rotate", secret).assertSuccess();
            runCommand("rotate", secret).assertSuccess();
            runCommand("revoke-old", secret).assertFailure(1, "credentials activate");
            runCommand("activate", secret).assertSuccess();
        }
        Path keyFile = directory.resolve("server").resolve(Credentials.DATAGRAM_KEY_FILE);
        List<String> keys = Files.readAllLines(keyFile);
        runCommand("activate", "gossip-key").assertSuccess();

        assertThat(Files.readAllLines(keyFile)).hasSize(2).isEqualTo(keys);
        assertThat(new CredentialsDirectory(directory).listAuthorities()).hasSize(2);
    }

    @Test
    void rotationAfterARevocationEndsWithAKeyThatTheMachineNeverHad() throws IOException {
        runCommand("create").assertSuccess();
        runCommand("issue", "--host=store-1.example.com").assertSuccess();
        runCommand("rotate", "gossip-key").assertSuccess();
        Path keyFile = directory.resolve("server").resolve(Credentials.DATAGRAM_KEY_FILE);
        List<String> stolenKeys = Files.readAllLines(keyFile);

        runCommand("revoke", "store-1.example.com").assertSuccess();
        runCommand("activate", "gossip-key").assertFailure(1, "credentials rotate");
        for (String step : List.of("rotate", "activate", "revoke-old")) {
            runCommand(step, "gossip-key").assertSuccess();
        }

        assertThat(Files.readAllLines(keyFile)).hasSize(1).doesNotContainAnyElementsOf(stolenKeys);
    }

    /** The commands are processes, and the other changes come from threads of this one. */
    @Test
    void concurrentChangesLoseNoRevocation() throws IOException {
        runCommand("create").assertSuccess();
        runCommand("issue", "--host=store-1.example.com").assertSuccess();
        var secrets = new CredentialsDirectory(directory);
        var tokens = new NamedTokens(secrets);
        List<String> names =
                IntStream.range(0, 24).mapToObj(index -> "job-" + index).toList();
        names.forEach(name -> tokens.createToken(new NamedToken(name, List.of())));

        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<CompletableFuture<Void>> revocations = new ArrayList<>();
            for (String name : names) {
                revocations.add(CompletableFuture.runAsync(
                        names.indexOf(name) < 4
                                ? () -> Commands.runCli("credentials", "token", "revoke", directory, name)
                                        .assertSuccess()
                                : () -> tokens.revokeTokens(List.of(name)),
                        threads));
            }
            revocations.forEach(CompletableFuture::join);
        }

        assertThat(tokens.listTokens()).isEmpty();
        assertThat(secrets.getMachineDirectory("store-1.example.com").resolve(Credentials.TOKEN_FILE))
                .content()
                .doesNotContain("job-");
    }

    @Test
    void convertsADirectoryOfVersion1() throws IOException {
        runCommand("create").assertSuccess();
        var secrets = new CredentialsDirectory(directory);
        String adminToken = secrets.readToken(Role.ADMIN);
        String authority = Files.readString(secrets.getCaFile());
        Path tokenFile = Files.writeString(
                directory.resolve("server/tokens"),
                "\uFEFFadmin %s\r\n\r\n# write disabled\r\nREAD own-token".formatted(adminToken));
        Path sharedKeyFile = Files.writeString(tokenFile.resolveSibling(Credentials.PRIVATE_KEY_FILE), "");
        Files.delete(tokenFile.resolveSibling(Credentials.REVOCATION_FILE));
        Files.delete(directory.resolve("hosts"));
        runCommand("rotate", "read").assertFailure(2, "epochstore credentials convert");
        runCommand("issue", "--host=store-1").assertFailure(2, "epochstore credentials convert");

        runCommand("convert").assertSuccess();
        runCommand("convert", "--ledger=ledger-1=ledger-1.example.com:7400").assertSuccess();

        assertThat(secrets.getCaFile()).hasContent(authority);
        assertThat(tokenFile).content().doesNotContain(adminToken, "own-token", "disabled");
        assertThat(sharedKeyFile).doesNotExist();
        try (Credentials member = Credentials.load(secrets.getMachineDirectory("ledger-1"), "ledger-1", true)) {
            assertThat(member.getAuthorizer().getRoles(adminToken)).contains(Role.ADMIN);
            assertThat(member.getAuthorizer().getRoles("own-token")).containsExactly(Role.READ);
        }
    }

    @Test
    void conversionReportsDroppedHostsAndCanBeRepeatedToAddThem() throws IOException {
        runCommand("create").assertSuccess();
        var secrets = new CredentialsDirectory(directory);
        runCommand("issue", "--host=old,*.example.com,blobs.example.com").assertSuccess();
        Files.move(
                secrets.getMachineDirectory("old").resolve(Credentials.CERTIFICATE_FILE),
                directory.resolve("server").resolve(Credentials.CERTIFICATE_FILE));
        runCommand("issue", "--host=store-1.example.com").assertSuccess();
        String members = "--ledger=ledger-1=ledger-1.example.com:7400";

        runCommand("convert", members, "--host=*.example.com").assertFailure(2, "admin token");
        assertThat(listDroppedHosts(members)).containsExactly("old", "*.example.com", "blobs.example.com");
        assertThat(listDroppedHosts("--host=blobs.example.com")).containsExactly("old", "*.example.com");

        assertThat(secrets.findMachine("store-1.example.com").orElseThrow().hosts())
                .containsExactly("store-1.example.com", "blobs.example.com");
    }

    @Test
    void conversionSeparatesAMemberFromTheNodesOfTheHostThatItIsNamedAfter() throws IOException {
        runCommand("create").assertSuccess();
        Path backupFile = directory.resolve("ledger.backup");
        StateFile.writeState(backupFile, createStateWithNode(new Endpoint("node-1", "alpha", 7411)));

        runCommand("convert", "--ledger=alpha=alpha:7400", "--backup=" + backupFile)
                .assertSuccess();

        assertThat(new CredentialsDirectory(directory).listMachines())
                .extracting(Machine::name, machine -> machine.identity().namePatterns(), Machine::hosts)
                .containsExactly(
                        tuple("alpha", List.of("alpha"), List.of("alpha")),
                        tuple("alpha-storage", List.of("node-1"), List.of("alpha")));
    }

    private static LedgerState createStateWithNode(Endpoint endpoint) {
        UUID clusterId = UUID.randomUUID();
        var profile = new NodeProfile(endpoint, "https://" + endpoint.host(), "rack-1", endpoint.host(), 1L << 30);
        var request = new LedgerRequest.Register(clusterId, profile, UUID.randomUUID(), UUID.randomUUID(), 0);
        LedgerState state = StateMachine.applyCommand(
                        LedgerState.EMPTY, new Command.Initialize(0, clusterId, 8, Settings.DEFAULTS))
                .state();
        return StateMachine.applyCommand(state, new Command.RegisterNodes(0, List.of(request)))
                .state();
    }

    private List<String> listDroppedHosts(String option) {
        CommandResult result = runCommand("convert", option, "--json");
        result.assertSuccess();
        return result.parseJson()
                .path("dropped_hosts")
                .valueStream()
                .map(host -> host.asString())
                .toList();
    }

    private CommandResult runCommand(String command, String... arguments) {
        List<Object> words = new ArrayList<>(List.of("credentials", command, directory));
        words.addAll(List.of(arguments));
        return Commands.runCli(words.toArray());
    }
}
