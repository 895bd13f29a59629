package io.epochstore.net;

import static io.epochstore.net.RpcFixture.CLUSTER_ID;
import static io.epochstore.net.RpcFixture.ECHO_HANDLER;
import static io.epochstore.net.RpcFixture.HOST;
import static io.epochstore.net.RpcFixture.assertFailure;
import static io.epochstore.net.RpcFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** RPC and datagrams to host names, with a simulated DNS. */
class HostResolverTest {
    private static final String NAME = "node-1.test";
    private static final String OTHER_ADDRESS = "127.0.0.2";

    private final Map<String, String> addressesByName = new ConcurrentHashMap<>(Map.of(NAME, HOST));
    private final AtomicInteger lookupCount = new AtomicInteger();
    private volatile CompletableFuture<?> lookupBarrier = CompletableFuture.completedFuture(true);
    private final RpcFixture fixture = new RpcFixture(new HostResolver(this::lookUpHost));
    private final NettyDatagramTransport datagrams =
            NettyDatagramTransport.start(fixture.clientLoop, createConfig(HOST, 0));
    private final List<String> datagramReceivers = new CopyOnWriteArrayList<>();

    @AfterEach
    void closeFixture() {
        lookupBarrier.complete(null);
        fixture.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reachesAKnownHostWhileLookupsFailOrHang(boolean isHanging) {
        Endpoint server =
                new Endpoint("node-1", NAME, fixture.startServer(ECHO_HANDLER).port());
        Endpoint receiver = startReceiver(HOST, 0);
        assertThat(fixture.pingServer(server)).isEqualTo(Response.DONE);

        addressesByName.clear();
        if (isHanging) {
            lookupBarrier = new CompletableFuture<>();
        }
        int expectedCount = lookupCount.get() + (isHanging ? 1 : 2);
        waitUntil(() -> {
            boolean isLast = lookupCount.get() >= expectedCount;
            Transport newClient = new NettyTransport(fixture.clientLoop, CLUSTER_ID, null);
            assertThat(fixture.callServer(newClient, server, new Request.Ping()))
                    .isEqualTo(Response.DONE);
            assertDelivered(receiver, HOST);
            return isLast;
        });
    }

    @Test
    void reconnectsToAHostThatHasChangedItsAddress() {
        RpcServer first = RpcServer.start(fixture.serverLoop, createConfig(HOST, 0), ECHO_HANDLER);
        Endpoint server = new Endpoint("node-1", NAME, first.getPort());
        assertThat(fixture.pingServer(server)).isEqualTo(Response.DONE);

        first.close();
        Response movedResponse = new Response.FreshEpoch(2);
        fixture.startServer(
                createConfig(OTHER_ADDRESS, server.port()), (_, responder) -> responder.accept(movedResponse));
        addressesByName.put(NAME, OTHER_ADDRESS);

        waitUntil(() -> fixture.pingServer(server).equals(movedResponse));
    }

    @Test
    void deliversTheFirstDatagramAfterAChangeOfAddress() throws InterruptedException {
        Endpoint receiver = startReceiver(HOST, 0);
        startReceiver(OTHER_ADDRESS, receiver.port());
        assertDelivered(receiver, HOST);

        addressesByName.put(NAME, OTHER_ADDRESS);
        Thread.sleep(Duration.ofSeconds(HostResolver.REFRESH_INTERVAL_SECONDS));

        assertDelivered(receiver, OTHER_ADDRESS);
    }

    @Test
    void reportsAnUnknownNameUntilItResolves() {
        Endpoint server = new Endpoint(
                "node-1", "new.test", fixture.startServer(ECHO_HANDLER).port());
        assertFailure(fixture.pingServer(server), ErrorCode.UNREACHABLE, "cannot resolve");

        addressesByName.put(server.host(), HOST);

        waitUntil(() -> fixture.pingServer(server).equals(Response.DONE));
    }

    private InetAddress lookUpHost(String name) throws UnknownHostException {
        lookupCount.incrementAndGet();
        lookupBarrier.join();
        String address = addressesByName.get(name);
        if (address == null) {
            throw new UnknownHostException(name);
        }
        return InetAddress.ofLiteral(address);
    }

    private Endpoint startReceiver(String address, int port) {
        var receiver = NettyDatagramTransport.start(fixture.serverLoop, createConfig(address, port));
        CompletableFuture.runAsync(() -> receiver.setReceiver(_ -> datagramReceivers.add(address)), fixture.serverLoop)
                .join();
        return new Endpoint("node-1", NAME, receiver.getPort());
    }

    private void assertDelivered(Endpoint target, String expectedAddress) {
        datagramReceivers.clear();
        fixture.clientLoop.execute(() -> datagrams.sendDatagram(target, new byte[] {1}));
        waitUntil(() -> datagramReceivers.contains(expectedAddress));
    }

    private static ServerConfig createConfig(String address, int port) {
        return new ServerConfig(CLUSTER_ID, "node-1", address, port, null, false);
    }
}
