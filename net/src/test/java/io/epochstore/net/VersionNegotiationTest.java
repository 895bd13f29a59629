package io.epochstore.net;

import static io.epochstore.core.version.ProcessVersion.CURRENT;
import static io.epochstore.net.RpcFixture.CLUSTER_ID;
import static io.epochstore.net.RpcFixture.DIGEST;
import static io.epochstore.net.RpcFixture.ECHO_HANDLER;
import static io.epochstore.net.RpcFixture.TIMEOUT;
import static io.epochstore.net.RpcFixture.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Limits;
import io.epochstore.core.codec.Codecs;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.core.version.ProcessVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class VersionNegotiationTest {
    private static final int NEXT_VERSION = CURRENT.maxVersion() + 1;
    private static final String VERSION_1_PREAMBLE = "45505354" + "0001";

    @AutoClose
    private final RpcFixture fixture = new RpcFixture();

    @Test
    void olderServerServesEachEarlyRequestOfANewerClientOnceAndInOrder() {
        List<Integer> sizes = List.of(3, Limits.CHUNK_BYTES, 5, Limits.MAX_INLINE_BYTES);
        List<Integer> servedSizes = new CopyOnWriteArrayList<>();
        Endpoint server = fixture.startServer((request, responder) -> {
            servedSizes.add(((Put) request).payload().getLength());
            responder.accept(Response.DONE);
        });
        NettyTransport client = createTransport(new ProcessVersion("next", CURRENT.minVersion(), NEXT_VERSION + 1));
        List<Response> responses = new CopyOnWriteArrayList<>();

        fixture.clientLoop.execute(() -> sizes.forEach(size -> client.sendRequest(
                server, Lane.STREAM, new Put(1, DIGEST, new byte[size]), TIMEOUT.toNanos(), responses::add)));

        RpcFixture.waitUntil(() -> responses.size() == sizes.size());
        assertThat(responses).containsOnly(Response.DONE);
        assertThat(servedSizes).isEqualTo(sizes);
    }

    @Test
    void clientWithoutACommonVersionIsRefusedWithBothVersions() {
        var clientVersion = new ProcessVersion("next", NEXT_VERSION, NEXT_VERSION);

        Response response = fixture.callServer(
                createTransport(clientVersion), fixture.startServer(ECHO_HANDLER), new Request.Ping());

        assertNamesBothVersions(response, ErrorCode.INCOMPATIBLE_VERSION, clientVersion);
    }

    @Test
    void clientOfVersion2IsRefusedWithTheUpgradeStep() {
        var clientVersion = new ProcessVersion("0.2.0", 2, 2);

        Response response = fixture.callServer(
                createTransport(clientVersion), fixture.startServer(ECHO_HANDLER), new Request.Ping());

        assertNamesBothVersions(response, ErrorCode.INCOMPATIBLE_VERSION, clientVersion);
        assertThat(((Response.Failure) response).message())
                .contains("the jar of release 0.4.0", ProcessVersion.UPGRADE_STEP);
    }

    @Test
    void clientOfVersion1GetsARefusalInItsOwnFormat() throws IOException {
        try (RawConnection connection = new RawConnection(fixture.startServer(ECHO_HANDLER))) {
            connection.writeBytes(encodeVersion1Frame("000000"));

            byte[] body = connection.readBody(Handshake.FRAME_ID);

            byte[] preamble = HexFormat.of().parseHex(VERSION_1_PREAMBLE);
            assertThat(body).startsWith(preamble);
            Handshake.Status status = Codecs.derive(Handshake.Status.class, 1)
                    .decode(Arrays.copyOfRange(body, preamble.length, body.length));
            assertNamesBothVersions(status.failure(), ErrorCode.WRONG_TARGET, ProcessVersion.FIRST);
            assertThat(connection.readToEnd()).isEmpty();
        }
    }

    @Test
    void refusalByAServerOfVersion1NamesBothVersions() throws IOException {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var server = new Endpoint("node-1", RpcFixture.HOST, listener.getLocalPort());
            CompletableFuture<Response> response =
                    fixture.sendRequest(fixture.transport, server, new Request.Ping(), TIMEOUT);

            try (Socket socket = listener.accept()) {
                // A cluster ID, and a failure with the code INVALID_REQUEST.
                socket.getOutputStream().write(encodeVersion1Frame("00".repeat(16) + "01" + "0c0000"));

                assertNamesBothVersions(response.join(), ErrorCode.INCOMPATIBLE_VERSION, ProcessVersion.FIRST);
            }
        }
    }

    private NettyTransport createTransport(ProcessVersion version) {
        return new NettyTransport(fixture.clientLoop, CLUSTER_ID, null, null, version);
    }

    private static byte[] encodeVersion1Frame(String hexBody) {
        return RawConnection.encodeFrame(Handshake.FRAME_ID, HexFormat.of().parseHex(VERSION_1_PREAMBLE + hexBody));
    }

    private static void assertNamesBothVersions(Response response, ErrorCode expectedCode, ProcessVersion peerVersion) {
        assertFailure(response, expectedCode, CURRENT.toString());
        assertFailure(response, expectedCode, peerVersion.toString());
    }
}
