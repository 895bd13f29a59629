package io.epochstore.net;

import static io.epochstore.net.RpcFixture.CLUSTER_ID;
import static io.epochstore.net.RpcFixture.DIGEST;
import static io.epochstore.net.RpcFixture.ECHO_HANDLER;
import static io.epochstore.net.RpcFixture.HOST;
import static io.epochstore.net.RpcFixture.assertFailure;
import static io.epochstore.net.RpcFixture.createConfig;
import static io.epochstore.net.RpcFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.codec.NestedValue;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.Read;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.HighWaterMark;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.NodeStatistics;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Request.Ping;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Content;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.DatagramTransport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.net.security.ClientCredentials;
import io.epochstore.net.security.CredentialFile;
import io.epochstore.net.security.Credentials;
import io.epochstore.net.security.NamedToken;
import io.epochstore.net.security.Role;
import io.epochstore.net.security.TestAuthority;
import io.epochstore.net.security.TokenAuthorizer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("tls")
class SecurityTest {
    private static final Request PUT = new Put(1, DIGEST, new byte[Limits.CHUNK_BYTES]);
    private static final Request PEER_REQUEST = new LedgerRequest.ProbeMajority(0);

    private final RpcFixture fixture = new RpcFixture();
    private TestAuthority authority;
    private TestAuthority foreignAuthority;
    private Credentials credentials;
    private Endpoint server;

    @TempDir
    Path directory;

    @BeforeEach
    void startServer() throws Exception {
        authority = new TestAuthority(directory.resolve("cluster"));
        foreignAuthority = new TestAuthority(directory.resolve("foreign"));
        credentials = authority.issueCredentials("node-1");
        server = fixture.startServer(
                createConfig(CLUSTER_ID, 0, credentials).withNodeNames(nodeId -> "node-" + nodeId), ECHO_HANDLER);
    }

    @AfterEach
    void closeFixture() {
        authority.close();
        foreignAuthority.close();
        fixture.close();
    }

    @Test
    void encryptsOnASocketThread() throws IOException {
        Request chunk = new StageChunk(1, DIGEST, 0, 0, new byte[Limits.CHUNK_BYTES]);

        assertThat(callWithToken("writer", chunk)).isEqualTo(Response.DONE);
        assertFailure(callWithToken("unknown", chunk), ErrorCode.UNAUTHORIZED, "token");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void completesOrRepeatsADeferredRead(boolean isCached) throws IOException {
        byte[] content = new byte[Limits.CHUNK_BYTES];
        new Random(1).nextBytes(content);
        ByteBuf references = Unpooled.buffer();
        var payload = new Payload(new FakeDeferredRead(content, isCached, references));
        server = fixture.startServer(
                createConfig(CLUSTER_ID, 0, credentials),
                (_, responder) -> responder.accept(new Content(0, content.length, payload)));

        var response = (Content) callWithToken("reader", new Read(1, DIGEST, 0, content.length));

        assertThat(response.bytes()).isEqualTo(content);
        assertThat(response.epoch()).isEqualTo(isCached ? 1 : 2);
        waitUntil(() -> references.refCnt() == 1);
    }

    @Test
    void limitedTokenUsesOnlyItsNamespaces() throws IOException {
        NamespaceTable namespaces = NamespaceTable.INITIAL.withChanges(
                List.of(Namespace.createPermanent(5, "own"), Namespace.createPermanent(6, "other")), Map.of());
        server = fixture.startServer(
                createConfig(CLUSTER_ID, 0, credentials).withNamespaces(() -> namespaces),
                (_, responder) -> responder.accept(Response.DONE));
        Files.writeString(
                authority.getFile("node-1", Credentials.TOKEN_FILE),
                TokenAuthorizer.formatNamedLine(new NamedToken("ci", List.of("own")), "limited"));
        waitUntil(() -> !credentials.getAuthorizer().getRoles("limited").isEmpty());

        for (long namespaceId : List.of(0L, 5L, 6L)) {
            var put = new Put(1, namespaceId, DIGEST, new Payload(new byte[1]));
            for (Request request : List.of(
                    put,
                    new BlobRequest.Commit(1, namespaceId, DIGEST, 0, 0, false),
                    new BlobRequest.CheckDigests(1, namespaceId, List.of(DIGEST), false, false),
                    new BlobRequest.ListBlobs(1, namespaceId, DIGEST, 1),
                    new BlobRequest.OpenUpload(1, DIGEST, 2 << 20, true, namespaceId),
                    new BlobRequest.Forward(1000, put),
                    new BlobRequest.Relay(1, server, 1000, put))) {
                if (namespaceId == 5) {
                    assertThat(callWithToken("limited", request)).isEqualTo(Response.DONE);
                } else {
                    assertFailure(
                            callWithToken("limited", request),
                            ErrorCode.UNAUTHORIZED,
                            "limited to the namespaces [own]");
                }
            }
        }
        assertThat(callWithToken("limited", new Read(1, DIGEST, 0, 1))).isEqualTo(Response.DONE);
        assertFailure(
                callWithToken("limited", new Put(1, 7, DIGEST, new Payload(new byte[1]))),
                ErrorCode.UNAVAILABLE,
                "namespaceId=7");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "write %s name=ci namespaces=",
                "write %s name=ci namespaces=,",
                "write %s namespaces=a",
                "write %s name=ci namespace=a",
                "admin %s name=ci namespaces=a",
                "write %1$s name=ci namespaces=a\nwrite %1$s"
            })
    void refusesATokenLineWhoseLimitIsUnclear(String format) {
        var file = new CredentialFile(Path.of("tokens"), format.formatted(TokenAuthorizer.formatHash("limited")));

        assertThatThrownBy(() -> TokenAuthorizer.parseFile(file)).hasMessageContaining("tokens");
    }

    @Test
    void eachRolePermitsOnlyItsRequests() throws IOException {
        assertThat(callWithToken("reader", new Ping())).isEqualTo(Response.DONE);
        assertFailure(callWithToken("reader", PUT), ErrorCode.UNAUTHORIZED, "role=write");
        assertThat(callWithToken("writer", PUT)).isInstanceOf(Content.class);
        assertFailure(callWithToken("observer", new Ping()), ErrorCode.UNAUTHORIZED, "role=read");
        assertFailure(callWithToken("operator", PEER_REQUEST), ErrorCode.UNAUTHORIZED, "role=peer");
        assertFailure(
                callWithToken("operator", new SyncRequest.FetchBlobs(List.of())), ErrorCode.UNAUTHORIZED, "role=peer");
        assertThat(callServer(credentials.getPeerCredentials(), PEER_REQUEST)).isEqualTo(Response.DONE);
    }

    @Test
    void tokenCannotTakeAllLongPolls() throws IOException {
        var poll = new Request.GetMap(1, 60_000);
        var heldCount = new AtomicInteger();
        server = fixture.startServer(createConfig(CLUSTER_ID, 0, credentials), (request, responder) -> {
            if (request.equals(poll)) {
                heldCount.incrementAndGet();
            } else {
                responder.accept(Response.DONE);
            }
        });
        Transport reader =
                new NettyTransport(fixture.clientLoop, CLUSTER_ID, ClientCredentials.load(getCaFile(), "reader"));
        Transport node =
                new NettyTransport(fixture.clientLoop, CLUSTER_ID, credentials.getPeerCredentials()).markAsServer();
        Consumer<Transport> sendPoll = transport -> fixture.clientLoop.execute(
                () -> transport.sendRequest(server, Lane.CONTROL, poll, TimeUnit.MINUTES.toNanos(1), _ -> {}));
        for (int index = 0; index < RpcServer.MAX_CLIENT_POLL_COUNT; index++) {
            sendPoll.accept(reader);
        }
        waitUntil(() -> heldCount.get() == RpcServer.MAX_CLIENT_POLL_COUNT);

        assertThat(callWithToken("reader", poll)).isEqualTo(Response.DONE);
        sendPoll.accept(node);
        waitUntil(() -> heldCount.get() > RpcServer.MAX_CLIENT_POLL_COUNT);
    }

    @Test
    void ignoresTheLineBreakOfATokenFile() throws IOException {
        assertThat(callWithToken("reader\r\n", new Ping())).isEqualTo(Response.DONE);
    }

    @Test
    void refusesCallersWithoutValidCredentials() throws Exception {
        assertFailure(callWithToken("wrong", new Ping()), ErrorCode.UNAUTHORIZED, "token");
        assertFailure(callWithToken("", new Ping()), ErrorCode.UNAUTHORIZED, "token");
        assertFailure(fixture.pingServer(server), ErrorCode.UNREACHABLE, "TLS");

        Credentials foreign = foreignAuthority.issueCredentials("node-1");
        assertFailure(callServer(foreign.getPeerCredentials(), new Ping()), ErrorCode.UNAUTHORIZED, "TLS handshake");

        Files.write(
                foreignAuthority.getFile("node-1", Credentials.CA_FILE),
                Files.readAllBytes(getCaFile()),
                StandardOpenOption.APPEND);
        assertThat(callServer(foreignAuthority.loadCredentials("node-1").getPeerCredentials(), PEER_REQUEST))
                .isInstanceOf(Failure.class);
    }

    @Test
    void rotationAppliesToOpenConnections() throws IOException {
        Transport transport =
                new NettyTransport(fixture.clientLoop, CLUSTER_ID, ClientCredentials.load(getCaFile(), "reader"));
        assertThat(fixture.callServer(transport, server, new Ping())).isEqualTo(Response.DONE);

        Files.writeString(
                authority.getFile("node-1", Credentials.TOKEN_FILE),
                "read " + TokenAuthorizer.formatHash("new-reader"));

        waitUntil(() -> fixture.callServer(transport, server, new Ping()) instanceof Failure failure
                && failure.code() == ErrorCode.UNAUTHORIZED);
        assertThat(callWithToken("new-reader", new Ping())).isEqualTo(Response.DONE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"secret", "peer secret", "read secret", "read secret extra"})
    void malformedTokenLineIsReportedWithoutItsText(String line) {
        var file = new CredentialFile(Path.of("tokens"), "read " + TokenAuthorizer.formatHash("valid") + "\n" + line);

        assertThatThrownBy(() -> TokenAuthorizer.parseFile(file))
                .hasMessageContaining("line 2")
                .hasMessageNotContaining("secret");
    }

    @Test
    void clientStopsUsingAServerWhoseCaItHasRemoved() throws IOException {
        Transport transport =
                new NettyTransport(fixture.clientLoop, CLUSTER_ID, ClientCredentials.load(getCaFile(), "writer"));
        assertThat(fixture.callServer(transport, server, new Ping())).isEqualTo(Response.DONE);

        Files.writeString(getCaFile(), Files.readString(foreignAuthority.getCaFile()));

        waitUntil(() -> fixture.callServer(transport, server, new Ping()) instanceof Failure);
    }

    @Test
    void namesAMissingCredentialsFile() {
        assertThatThrownBy(() -> Credentials.load(directory, "node-1", false))
                .hasMessageContaining(Credentials.CA_FILE);
    }

    @Test
    void permitsAddressesBeyondLoopbackOnlyWithCredentialsOrTheFlag() {
        assertThatThrownBy(() -> ListenPolicy.resolveAddress("0.0.0.0", 0, null, false))
                .hasMessageContaining("without credentials");
        assertThat(ListenPolicy.resolveAddress("0.0.0.0", 1, credentials, false).getPort())
                .isEqualTo(1);
        assertThat(ListenPolicy.resolveAddress("0.0.0.0", 1, null, true).getPort())
                .isEqualTo(1);
    }

    @Test
    void deliversOnlyAuthenticDatagramsOfTheCluster() throws Exception {
        NettyDatagramTransport receiver =
                NettyDatagramTransport.start(fixture.serverLoop, createConfig(CLUSTER_ID, 0, credentials));
        List<Byte> received = new CopyOnWriteArrayList<>();
        CompletableFuture.runAsync(() -> receiver.setReceiver(payload -> received.add(payload[0])), fixture.serverLoop)
                .join();
        List<ServerConfig> senders = List.of(
                createConfig(CLUSTER_ID, 0, null),
                createConfig(CLUSTER_ID, 0, foreignAuthority.issueCredentials("node-1")),
                createConfig(new UUID(9, 9), 0, credentials),
                createConfig(CLUSTER_ID, 0, credentials));

        for (int index = 0; index < senders.size(); index++) {
            NettyDatagramTransport sender = NettyDatagramTransport.start(fixture.clientLoop, senders.get(index));
            byte[] payload = new byte[DatagramTransport.MAX_PAYLOAD_BYTES];
            payload[0] = (byte) index;
            fixture.clientLoop.execute(
                    () -> sender.sendDatagram(new Endpoint("node-1", HOST, receiver.getPort()), payload));
        }

        waitUntil(() -> received.contains((byte) 3));
        assertThat(received).containsExactly((byte) 3);
    }

    @Test
    void storedHashIsNotAToken() throws IOException {
        String hash = TokenAuthorizer.formatHash("operator");
        for (String token : List.of(hash, hash.substring(TokenAuthorizer.HASH_PREFIX.length()))) {
            assertFailure(callWithToken(token, new Ping()), ErrorCode.UNAUTHORIZED, "token");
            assertThat(credentials.getAuthorizer().getRoles(token)).isEmpty();
        }
    }

    @Test
    void nativeClientPresentsNothingThatHttpAccepts() throws IOException {
        assertThat(credentials.getAuthorizer().getRoles("operator")).contains(Role.ADMIN);
        assertThat(credentials
                        .getAuthorizer()
                        .getRoles(
                                ClientCredentials.load(getCaFile(), "operator").getToken()))
                .isEmpty();
    }

    @Test
    void nodeCertificateCannotCallAsAMember() throws Exception {
        ClientCredentials member = authority.issueCredentials("ledger-1").getPeerCredentials();
        for (Request request : List.of(
                new Request.MemberCall(NestedValue.EMPTY),
                new Request.RaiseMark(HighWaterMark.NONE),
                new Request.GetInventory(),
                new Request.PingPeer(1))) {
            assertFailure(callServer(credentials.getPeerCredentials(), request), ErrorCode.UNAUTHORIZED, "role=member");
            assertThat(callServer(member, request)).isEqualTo(Response.DONE);
        }
    }

    @Test
    void nodeCertificateCannotCallAsAnotherNode() throws Exception {
        ClientCredentials owner = authority.issueCredentials("node-2").getPeerCredentials();
        var profile = new NodeProfile(new Endpoint("node-2", HOST, 1), "", "rack", "host", 1);
        var statistics = new NodeStatistics(0, 0, 0, 0, 0, 0, 0, 3, 0, 0, 0, 0, 0, 0, 0);
        for (Request request : List.of(
                new LedgerRequest.Register(CLUSTER_ID, profile, CLUSTER_ID, CLUSTER_ID, 0),
                new LedgerRequest.ProbeMajority(2),
                new LedgerRequest.Heartbeat(
                        2,
                        1,
                        1,
                        true,
                        List.of(),
                        List.of(),
                        statistics,
                        null,
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of()),
                new SyncRequest.PullLogs(1, 2, List.of()),
                new SyncRequest.AnnounceLogs(2, List.of()),
                new SyncRequest.ConfirmHeld(1, 2, 0, List.of(), false, null),
                new SyncRequest.ConfirmHeld(1, 1, 0, List.of(), false, profile.endpoint()))) {
            assertFailure(
                    callServer(credentials.getPeerCredentials(), request), ErrorCode.UNAUTHORIZED, "not for node-2");
            assertThat(callServer(owner, request)).isEqualTo(Response.DONE);
        }
    }

    @Test
    void nodeCertificateCannotServeAsAnotherProcess() throws Exception {
        Transport transport = createTransport(authority.issueCredentials("node-3"));
        for (String name : List.of("ledger-1", "node-2")) {
            Endpoint target =
                    fixture.startServer(new ServerConfig(CLUSTER_ID, name, HOST, 0, credentials, false), ECHO_HANDLER);
            assertFailure(
                    fixture.callServer(transport, target, new Ping()),
                    ErrorCode.WRONG_TARGET,
                    "storage nodes [node-1]");
        }
        Endpoint target = fixture.startServer(
                createConfig(CLUSTER_ID, 0, credentials),
                (_, responder) -> responder.accept(new Response.HeartbeatAck(1, true, 1, 0, 0)));
        assertFailure(
                fixture.callServer(transport, target, PEER_REQUEST), ErrorCode.WRONG_TARGET, "not a ledger member");
    }

    @Test
    void revocationEndsOpenConnectionsInBothDirections() throws Exception {
        Credentials stolen = authority.issueCredentials("node-2");
        Endpoint stolenServer =
                fixture.startServer(new ServerConfig(CLUSTER_ID, "node-2", HOST, 0, stolen, false), ECHO_HANDLER);
        Transport inbound = createTransport(stolen);
        Transport outbound = createTransport(credentials);
        assertThat(fixture.callServer(inbound, server, PEER_REQUEST)).isEqualTo(Response.DONE);
        assertThat(fixture.callServer(outbound, stolenServer, PEER_REQUEST)).isEqualTo(Response.DONE);

        // A file that cannot be loaded must not delay the revocation.
        Files.writeString(authority.getFile("node-1", Credentials.CERTIFICATE_FILE), "truncated");
        Files.writeString(
                authority.getFile("node-1", Credentials.REVOCATION_FILE),
                TestAuthority.getMachineId("node-2") + " node-2\r\n");

        waitUntil(() ->
                fixture.callServer(inbound, server, PEER_REQUEST).toString().contains("revoked"));
        waitUntil(() -> fixture.callServer(outbound, stolenServer, PEER_REQUEST)
                .toString()
                .contains("revoked"));
        assertFailure(callServer(stolen.getPeerCredentials(), new Ping()), ErrorCode.UNAUTHORIZED, "revoked");
    }

    @Test
    void keepsItsCertificateUntilTheNewOneIsValid() throws Exception {
        Path keyFile = authority.getFile("node-1", Credentials.PRIVATE_KEY_FILE);
        Object oldContext = credentials.getRpcContext();
        authority.writeDirectory("node-2");

        Files.write(keyFile, Files.readAllBytes(authority.getFile("node-2", Credentials.PRIVATE_KEY_FILE)));
        waitUntil(() -> credentials.getStatus().hasReloadError());
        assertThat(callWithToken("reader", new Ping())).isEqualTo(Response.DONE);
        assertThatThrownBy(() -> authority.loadCredentials("node-1")).hasMessageContaining("is not the key of");
        assertThatThrownBy(() -> Credentials.load(keyFile.getParent(), "node-1", true))
                .hasMessageContaining("not for the ledger member");
        assertThatThrownBy(() -> Credentials.load(keyFile.getParent(), "node-2", false))
                .hasMessageContaining("not for the storage node node-2");

        authority.writeDirectory("node-1");
        waitUntil(() -> !credentials.getStatus().hasReloadError());
        assertThat(credentials.getRpcContext()).isNotSameAs(oldContext);
        assertThat(callWithToken("reader", new Ping())).isEqualTo(Response.DONE);
    }

    @Test
    void acceptsEveryListedGossipKeyAndSignsWithTheFirst() {
        SecretKey oldKey = new SecretKeySpec(new byte[] {1}, "HmacSHA256");
        SecretKey newKey = new SecretKeySpec(new byte[] {2}, "HmacSHA256");
        List<List<SecretKey>> steps =
                List.of(List.of(oldKey), List.of(oldKey, newKey), List.of(newKey, oldKey), List.of(newKey));
        AtomicInteger receiverStep = new AtomicInteger();
        var receiver = new DatagramEnvelope(CLUSTER_ID, () -> steps.get(receiverStep.get()));
        for (; receiverStep.get() < steps.size(); receiverStep.incrementAndGet()) {
            for (List<SecretKey> senderKeys : steps) {
                byte[] datagram = new DatagramEnvelope(CLUSTER_ID, () -> senderKeys).wrapPayload(new byte[] {7});
                assertThat(receiver.unwrapPayload(datagram) != null)
                        .isEqualTo(steps.get(receiverStep.get()).contains(senderKeys.getFirst()));
            }
        }
    }

    private Transport createTransport(Credentials caller) {
        return new NettyTransport(fixture.clientLoop, CLUSTER_ID, caller.getPeerCredentials());
    }

    private Path getCaFile() {
        return authority.getCaFile();
    }

    private Response callWithToken(String token, Request request) throws IOException {
        return callServer(ClientCredentials.load(getCaFile(), token), request);
    }

    private Response callServer(ClientCredentials caller, Request request) {
        return fixture.callServer(new NettyTransport(fixture.clientLoop, CLUSTER_ID, caller), server, request);
    }
}
