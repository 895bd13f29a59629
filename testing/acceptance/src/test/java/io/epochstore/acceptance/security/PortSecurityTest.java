package io.epochstore.acceptance.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.common.Json;
import io.epochstore.common.Polling;
import io.epochstore.core.Digest;
import io.epochstore.core.codec.NestedValue;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.credentials.CredentialsDirectory;
import io.epochstore.credentials.Machine;
import io.epochstore.launcher.ClusterManifest;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.launcher.ProcessEntry;
import io.epochstore.net.NettyDatagramTransport;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.net.NettyTransport;
import io.epochstore.net.ServerConfig;
import io.epochstore.net.security.ClientCredentials;
import io.epochstore.net.security.Credentials;
import io.epochstore.net.security.Role;
import io.epochstore.node.gossip.GossipDatagrams;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Every port of real processes with credentials, called with each kind of credential. */
class PortSecurityTest {
    private static final String HOST = "127.0.0.1";
    private static final byte[] CONTENT = {1};
    private static final Digest DIGEST = Digest.compute(CONTENT);
    private static final Set<String> PUBLIC_PATHS = Set.of("/healthz", "/readyz", "/openapi.json");

    @RegisterExtension
    static final ClusterFixture fixture = new ClusterFixture();

    private static LocalCluster cluster;
    private static ClusterManifest manifest;
    private static CredentialsDirectory secrets;
    private static CredentialsDirectory foreignSecrets;
    private static Credentials peerCredentials;
    private static Credentials memberCredentials;

    /** Trusts this cluster's CA, but has the certificate and the gossip key of another cluster. */
    private static Credentials foreignCredentials;

    private static NettyEventLoop loop;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = fixture.startCluster(ClusterFixture.createC1Options().setTlsEnabled(true));
        manifest = cluster.getManifest();
        secrets = cluster.getCredentials();
        foreignSecrets = new CredentialsDirectory(fixture.getScratchDirectory().resolve("foreign"));
        foreignSecrets.createTokens();
        foreignSecrets.createAuthority(List.of());
        Path foreignDirectory = foreignSecrets.issueCertificate(
                "node-1", false, List.of("node-*"), List.of(HOST), CredentialsDirectory.DEFAULT_VALIDITY);
        Files.write(
                foreignDirectory.resolve(Credentials.CA_FILE),
                Files.readAllBytes(secrets.getCaFile()),
                StandardOpenOption.APPEND);
        peerCredentials = fixture.addResource(Credentials.load(secrets.getMachineDirectory("node-4"), "node-4", false));
        memberCredentials =
                fixture.addResource(Credentials.load(secrets.getMachineDirectory("ledger-2"), "ledger-2", true));
        foreignCredentials = fixture.addResource(Credentials.load(foreignDirectory, "node-4", false));
        loop = fixture.addResource(new NettyEventLoop("caller", Throwable::printStackTrace));

        // The callers of the other tests then reach processes that log as much as they can.
        for (String name : List.of("node-1", "ledger-1")) {
            cluster.stopProcess(name);
            Process process = fixture.createCli(
                            name.equals("node-1") ? "server" : "ledger",
                            "--config=cluster/config/%s.conf".formatted(name),
                            "--log-level=trace")
                    .redirectError(ProcessBuilder.Redirect.appendTo(
                            cluster.getLogFile(name).toFile()))
                    .start();
            fixture.addResource(() -> process.destroyForcibly().waitFor());
            Polling.waitUntil(name + " to be ready", ClusterFixture.TIMEOUT, () -> isReady(name));
        }
    }

    @AfterEach
    void checkThatNoSecretIsInLogsOrArguments() throws IOException {
        List<String> secretTexts = new ArrayList<>();
        for (CredentialsDirectory directory : List.of(secrets, foreignSecrets)) {
            CredentialsDirectory.TOKEN_ROLES.stream().map(directory::readToken).forEach(secretTexts::add);
            for (Machine machine : directory.listMachines()) {
                for (String name : List.of(Credentials.DATAGRAM_KEY_FILE, Credentials.PRIVATE_KEY_FILE)) {
                    Files.readAllLines(directory
                                    .getMachineDirectory(machine.name())
                                    .resolve(name))
                            .stream()
                            .filter(line -> line.length() >= 64)
                            .forEach(secretTexts::add);
                }
            }
        }
        for (ProcessEntry process : manifest.listProcesses()) {
            assertThat(Files.readString(cluster.getLogFile(process.name())))
                    .isNotEmpty()
                    .doesNotContain(secretTexts);
        }
        assertThat(ProcessHandle.current().descendants().flatMap(process -> process.info().commandLine().stream()))
                .hasSizeGreaterThanOrEqualTo(manifest.listProcesses().size() - 1)
                .allSatisfy(commandLine -> assertThat(commandLine).doesNotContain(secretTexts));
    }

    @ParameterizedTest
    @CsvSource({
        "GET, /cas/{digest}, READ",
        "HEAD, /cas/{digest}, READ",
        "PUT, /cas/{digest}, WRITE",
        "POST, /cas, WRITE",
        "POST, /v1/find-missing, READ",
        "POST, /lfs/objects/batch, READ",
        "GET, /v1/node, READ",
        "GET, /v1/placement, READ",
        "GET, /metrics, ADMIN_READ"
    })
    void nodeHttpPortNeedsTheRoleOfEachRoute(String method, String path, Role role) throws Exception {
        checkRoute("node-1", method, path, role);
    }

    /** The ledger's own tests check that the OpenAPI document lists every route. */
    @Test
    void adminPortNeedsTheRoleOfEachRoute() throws Exception {
        JsonNode paths = Json.MAPPER
                .readTree(fixture.sendRequest(fixture.createRequest("ledger-1", "/openapi.json"))
                        .body())
                .path("paths");
        assertThat(paths.propertyNames()).contains("/v1/operations", "/v1/ledger/backup", "/metrics");
        for (String path : paths.propertyNames()) {
            for (String method : PUBLIC_PATHS.contains(path)
                    ? List.<String>of()
                    : paths.path(path).propertyNames()) {
                checkRoute(
                        "ledger-1",
                        method.toUpperCase(Locale.ROOT),
                        path,
                        method.equals("get") ? Role.ADMIN_READ : Role.ADMIN);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"node-1", "ledger-1"})
    void httpPortsRefusePlainText(String name) {
        URI url = URI.create("http://%s:%d/healthz"
                .formatted(HOST, manifest.getProcess(name).listPorts().getFirst()));
        assertThatThrownBy(() -> fixture.sendRequest(HttpRequest.newBuilder(url)))
                .isInstanceOf(IOException.class);
    }

    @Test
    void nodeRpcPortNeedsTheRoleOfEachRequest() throws IOException {
        Endpoint node = manifest.getProcess("node-1").toEndpoint();
        checkRequest(node, new BlobRequest.ReadInline(1, DIGEST), Role.READ);
        checkRequest(node, new Request.GetMap(0, 0), Role.READ);
        checkRequest(node, new BlobRequest.Put(1, DIGEST, CONTENT), Role.WRITE);
        checkRequest(node, new BlobRequest.Commit(1, DIGEST, 0), Role.READ);
        checkRequest(node, new BlobRequest.Commit(1, DIGEST, 1), Role.WRITE);
        int nodeId = cluster.getAdminClient().findNode("node-1").orElseThrow().id();
        checkRequest(node, new BlobRequest.Relay(nodeId, node, 1000, new BlobRequest.ReadInline(1, DIGEST)), Role.READ);
        checkRequest(
                node, new BlobRequest.Relay(nodeId, node, 1000, new BlobRequest.Put(1, DIGEST, CONTENT)), Role.WRITE);
        checkRequest(node, new SyncRequest.FetchBlobs(List.of()), Role.PEER);
    }

    @Test
    void ledgerRpcPortNeedsAPeerAndRaftPortAMember() throws IOException {
        ProcessEntry.Ledger member = manifest.ledger().getFirst();
        checkRequest(member.toEndpoint(), new LedgerRequest.ProbeMajority(0), Role.PEER);
        checkRequest(member.toEndpoint(), new Request.GetMap(0, 0), Role.READ);
        checkRequest(Endpoint.parse(member.raftAddress()), new Request.MemberCall(NestedValue.EMPTY), Role.MEMBER);
    }

    @Test
    void noServerFileHasAToken() throws IOException {
        List<String> tokens = CredentialsDirectory.TOKEN_ROLES.stream()
                .map(secrets::readToken)
                .toList();
        try (Stream<Path> files = Files.walk(secrets.getPath())) {
            assertThat(files.filter(file ->
                            Files.isRegularFile(file) && !file.getParent().equals(secrets.getPath())))
                    .isNotEmpty()
                    .allSatisfy(file -> assertThat(file).content().doesNotContain(tokens));
        }
    }

    /** The node's certificate is valid for the address of the members. */
    @Test
    void adminClientSendsNoTokenToAStorageNode() {
        fixture.runCli(
                        "status",
                        "--url",
                        manifest.nodes().getFirst().httpUrl(),
                        "--ca-file",
                        secrets.getCaFile(),
                        "--token-file",
                        secrets.getTokenFile(Role.ADMIN))
                .assertFailure(1, "not a ledger member's");
    }

    /** The test takes over the UDP port of node-4, to which node-1 sends its answers. */
    @Test
    void gossipPortAnswersOnlyTheClusterKey() {
        cluster.stopProcess("node-4");
        Set<Long> ackSequences = ConcurrentHashMap.newKeySet();
        NettyDatagramTransport peer = startDatagramTransport(
                manifest.getProcess("node-4").toEndpoint().port(), peerCredentials);
        loop.execute(() -> peer.setReceiver(
                payload -> GossipDatagrams.findAckSequence(payload).ifPresent(ackSequences::add)));
        List<NettyDatagramTransport> senders =
                List.of(startDatagramTransport(0, null), startDatagramTransport(0, foreignCredentials), peer);
        int senderId = getNodeId("node-4");
        int targetId = getNodeId("node-1");

        // Loopback keeps the order, so an answer to the last sender would follow those to the others.
        Polling.waitUntil("an answer to the peer", ClusterFixture.TIMEOUT, () -> {
            loop.execute(() -> senders.forEach(sender -> sender.sendDatagram(
                    manifest.getProcess("node-1").toEndpoint(),
                    GossipDatagrams.encodePing(manifest.clusterId(), senderId, targetId, senders.indexOf(sender)))));
            return ackSequences.contains(2L);
        });
        assertThat(ackSequences).containsExactly(2L);
    }

    private static void checkRoute(String name, String method, String pattern, Role role) throws Exception {
        String path = pattern.replaceAll("\\{\\w+}", DIGEST.toString());
        assertThat(sendHttpRequest(name, method, path, null))
                .as("%s %s", method, pattern)
                .isEqualTo(401);
        assertThat(sendHttpRequest(name, method, path, foreignSecrets.readToken(Role.ADMIN)))
                .isEqualTo(401);
        for (Role tokenRole : CredentialsDirectory.TOKEN_ROLES) {
            var statusAssertion = assertThat(sendHttpRequest(name, method, path, secrets.readToken(tokenRole)))
                    .as("%s %s with role=%s", method, pattern, tokenRole);
            if (tokenRole.getImpliedRoles().contains(role)) {
                statusAssertion.isNotIn(401, 403);
            } else {
                statusAssertion.isEqualTo(403);
            }
        }
    }

    /** Returns the status code. The request has no body, so a permitted admin request changes nothing. */
    private static int sendHttpRequest(String name, String method, String path, @Nullable String token)
            throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        fixture.createRequest(name, path).build().uri())
                .timeout(ClusterFixture.TIMEOUT)
                .method(method, HttpRequest.BodyPublishers.noBody());
        if (token != null) {
            request.header("Authorization", "Bearer " + token);
        }
        return fixture.sendRequest(request).statusCode();
    }

    private static void checkRequest(Endpoint target, Request request, Role role) throws IOException {
        assertThat(findErrorCode(target, request, null)).as("without TLS").contains(ErrorCode.UNREACHABLE);
        assertThat(findErrorCode(target, request, foreignCredentials.getPeerCredentials()))
                .as("with a foreign certificate")
                .hasValueSatisfying(code -> assertThat(code).isIn(ErrorCode.UNAUTHORIZED, ErrorCode.UNREACHABLE));
        for (String token : List.of("", foreignSecrets.readToken(Role.ADMIN))) {
            assertThat(findErrorCode(target, request, ClientCredentials.load(secrets.getCaFile(), token)))
                    .contains(ErrorCode.UNAUTHORIZED);
        }
        for (Role callerRole : Role.values()) {
            ClientCredentials caller = switch (callerRole) {
                case PEER -> peerCredentials.getPeerCredentials();
                case MEMBER -> memberCredentials.getPeerCredentials();
                default -> ClientCredentials.load(secrets.getCaFile(), secrets.readToken(callerRole));
            };
            var codeAssertion = assertThat(
                            findErrorCode(target, request, caller).orElse(null))
                    .as("%s to %s with role=%s", request, target, callerRole);
            if (callerRole.getImpliedRoles().contains(role)) {
                codeAssertion.isIn(null, ErrorCode.STALE_EPOCH, ErrorCode.INVALID_REQUEST, ErrorCode.UNAVAILABLE);
            } else {
                codeAssertion.isEqualTo(ErrorCode.UNAUTHORIZED);
            }
        }
    }

    private static Optional<ErrorCode> findErrorCode(
            Endpoint target, Request request, @Nullable ClientCredentials caller) {
        Transport transport = new NettyTransport(loop, manifest.clusterId(), caller);
        CompletableFuture<Response> response = new CompletableFuture<>();
        loop.execute(() -> transport.sendRequest(
                target, Lane.INTERACTIVE, request, ClusterFixture.TIMEOUT.toNanos(), response::complete));
        return response.join() instanceof Response.Failure failure ? Optional.of(failure.code()) : Optional.empty();
    }

    private static NettyDatagramTransport startDatagramTransport(int port, @Nullable Credentials credentials) {
        return NettyDatagramTransport.start(
                loop, new ServerConfig(manifest.clusterId(), "node-4", HOST, port, credentials, false));
    }

    private static int getNodeId(String name) {
        return fixture.getAdminClient().findNode(name).orElseThrow().id();
    }

    private static boolean isReady(String name) {
        try {
            return sendHttpRequest(name, "GET", "/readyz", null) == 200;
        } catch (IOException e) {
            return false;
        } catch (InterruptedException e) {
            throw Polling.convertInterrupt(e);
        }
    }
}
