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

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Request.Ping;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Content;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.DatagramTransport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.net.security.ClientCredentials;
import io.epochstore.net.security.Credentials;
import io.epochstore.net.security.TokenAuthorizer;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecurityTest {
    private static final Request PUT = new Put(1, DIGEST, new byte[Limits.CHUNK_BYTES]);
    private static final Request PEER_REQUEST = new LedgerRequest.ProbeMajority(0);

    private final RpcFixture fixture = new RpcFixture();
    private final List<Credentials> loadedCredentials = new ArrayList<>();
    private Credentials credentials;
    private Endpoint server;

    @TempDir
    Path directory;

    @BeforeEach
    void startServer() throws Exception {
        credentials = createCredentials("cluster");
        server = fixture.startServer(createConfig(CLUSTER_ID, 0, credentials), ECHO_HANDLER);
    }

    @AfterEach
    void closeFixture() {
        loadedCredentials.forEach(Credentials::close);
        fixture.close();
    }

    @Test
    void encryptsOnASocketThread() throws IOException {
        Request chunk = new StageChunk(1, DIGEST, 0, 0, new byte[Limits.CHUNK_BYTES]);

        assertThat(callWithToken("writer", chunk)).isEqualTo(Response.DONE);
        assertFailure(callWithToken("unknown", chunk), ErrorCode.UNAUTHORIZED, "token");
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
    void ignoresTheLineBreakOfATokenFile() throws IOException {
        assertThat(callWithToken("reader\r\n", new Ping())).isEqualTo(Response.DONE);
    }

    @Test
    void refusesCallersWithoutValidCredentials() throws Exception {
        assertFailure(callWithToken("wrong", new Ping()), ErrorCode.UNAUTHORIZED, "token");
        assertFailure(callWithToken("", new Ping()), ErrorCode.UNAUTHORIZED, "token");
        assertFailure(fixture.pingServer(server), ErrorCode.UNREACHABLE, "TLS");

        Credentials foreign = createCredentials("foreign");
        assertFailure(callServer(foreign.getPeerCredentials(), new Ping()), ErrorCode.UNAUTHORIZED, "TLS handshake");

        Files.write(directory.resolve("foreign").resolve(Credentials.CA_FILE), Files.readAllBytes(getCaFile()));
        try (Credentials trusting = Credentials.load(directory.resolve("foreign"))) {
            assertThat(callServer(trusting.getPeerCredentials(), PEER_REQUEST)).isInstanceOf(Failure.class);
        }
    }

    @Test
    void rotationAppliesToOpenConnections() throws IOException {
        Transport transport =
                new NettyTransport(fixture.clientLoop, CLUSTER_ID, ClientCredentials.load(getCaFile(), "reader"));
        assertThat(fixture.callServer(transport, server, new Ping())).isEqualTo(Response.DONE);

        Files.writeString(directory.resolve("cluster").resolve(Credentials.TOKEN_FILE), "read new-reader\n");

        waitUntil(() -> fixture.callServer(transport, server, new Ping()) instanceof Failure failure
                && failure.code() == ErrorCode.UNAUTHORIZED);
        assertThat(callWithToken("new-reader", new Ping())).isEqualTo(Response.DONE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"secret", "peer secret", "read secret extra"})
    void malformedTokenLineIsReportedWithoutItsText(String line) throws IOException {
        Path file = Files.writeString(directory.resolve("tokens"), "read valid\n" + line);

        assertThatThrownBy(() -> TokenAuthorizer.watchFile(file))
                .hasMessageContaining("line 2")
                .hasMessageNotContaining("secret");
    }

    @Test
    void namesAMissingCredentialsFile() {
        assertThatThrownBy(() -> Credentials.load(directory)).hasMessageContaining(Credentials.CA_FILE);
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
                createConfig(CLUSTER_ID, 0, createCredentials("foreign")),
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

    private Path getCaFile() {
        return directory.resolve("cluster").resolve(Credentials.CA_FILE);
    }

    private Response callWithToken(String token, Request request) throws IOException {
        return callServer(ClientCredentials.load(getCaFile(), token), request);
    }

    private Response callServer(ClientCredentials caller, Request request) {
        return fixture.callServer(new NettyTransport(fixture.clientLoop, CLUSTER_ID, caller), server, request);
    }

    private Credentials createCredentials(String name) throws Exception {
        // Every CA has the same subject, so that a foreign peer does present its certificate.
        X509Bundle authority = new CertificateBuilder()
                .subject("CN=ca")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        X509Bundle leaf = new CertificateBuilder().subject("CN=server").buildIssuedBy(authority);
        Path path = Files.createDirectory(directory.resolve(name));
        Files.writeString(path.resolve(Credentials.CA_FILE), authority.getRootCertificatePEM());
        Files.writeString(path.resolve(Credentials.CERTIFICATE_FILE), leaf.getCertificatePathPEM());
        Files.writeString(path.resolve(Credentials.PRIVATE_KEY_FILE), leaf.getPrivateKeyPEM());
        Files.writeString(
                path.resolve(Credentials.DATAGRAM_KEY_FILE),
                Digest.compute(name.getBytes(StandardCharsets.UTF_8)) + "\r\n");
        Files.writeString(
                path.resolve(Credentials.TOKEN_FILE),
                "\uFEFFread reader\r\n\r\n# comment\r\nWRITE writer\r\n admin-read observer \r\nadmin operator");
        loadedCredentials.add(Credentials.load(path));
        return loadedCredentials.getLast();
    }
}
