package io.epochstore.net;

import static io.epochstore.net.RpcFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochstore.core.process.ResourceStack;
import io.epochstore.net.security.Credentials;
import io.epochstore.net.security.TestAuthority;
import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SynFilterTest {
    private static final InetAddress BUSY_ADDRESS = InetAddress.ofLiteral("127.0.0.1");
    private static final InetAddress OTHER_ADDRESS = InetAddress.ofLiteral("127.0.0.2");
    private static final byte[] INCOMPLETE_CLIENT_HELLO = HexFormat.of().parseHex("1603010004" + "01000100");
    private static final int CONNECT_TIMEOUT_MILLIS = 100;

    private final RpcFixture fixture = new RpcFixture();
    private final ResourceStack resources = new ResourceStack("test");

    @AfterEach
    void closeFixture() {
        resources.closeResources();
        fixture.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"127.0.0.1", "::1"})
    void dropsOnlyTheAttemptsOfItsAddresses(String literal) throws Exception {
        InetAddress address = InetAddress.ofLiteral(literal);
        assumeTrue(NetworkInterface.getByInetAddress(address) != null);
        Channel listener = startListener(address, channel -> channel.unsafe().closeForcibly());

        applyFilter(new SynFilter(false, Set.of(OTHER_ADDRESS, address)), listener);
        assertThat(tryConnect(address, listener)).isFalse();
        applyFilter(new SynFilter(false, Set.of(OTHER_ADDRESS)), listener);
        waitUntil(() -> tryConnect(address, listener));
        applyFilter(SynFilter.ALL, listener);
        assertThat(tryConnect(address, listener)).isFalse();
        applyFilter(SynFilter.NONE, listener);
        waitUntil(() -> tryConnect(address, listener));
    }

    @Test
    void anOverloadedAcceptorFiltersABusyAddressUntilTheOverloadEnds(@TempDir Path directory) throws Exception {
        Credentials credentials =
                resources.addResource(new TestAuthority(directory)).issueCredentials("node-1");
        var isOverloaded = new AtomicBoolean(true);
        TlsAcceptor acceptor =
                resources.addResource(new TlsAcceptor("tls", credentials::getHttpsContext, isOverloaded::get));
        Channel listener = startListener(BUSY_ADDRESS, channel -> acceptor.acceptChannel(channel, _ -> {}));
        acceptor.enableSynFilter(listener);

        waitUntil(() -> !tryConnect(BUSY_ADDRESS, listener));

        waitUntil(() -> tryConnect(OTHER_ADDRESS, listener));
        isOverloaded.set(false);
        waitUntil(() -> tryConnect(BUSY_ADDRESS, listener));
    }

    @Test
    void tooManyWaitingAddressesDropAllAttemptsUntilHalfAreServed() {
        HandshakeQueue<Integer> queue = new HandshakeQueue<>();
        for (int index = 0; index < HandshakeQueue.MAX_ADDRESS_COUNT; index++) {
            assertThat(queue.selectFilter(SynFilter.NONE, 4)).isEqualTo(SynFilter.NONE);
            queue.addConnection(InetAddress.ofLiteral("127.1.%d.%d".formatted(index / 256, index % 256)), index, 0);
        }
        assertThat(queue.selectFilter(SynFilter.NONE, 4)).isEqualTo(SynFilter.ALL);

        for (int index = 0; index <= HandshakeQueue.MAX_ADDRESS_COUNT / 2; index++) {
            assertThat(queue.selectFilter(SynFilter.ALL, 4)).isEqualTo(SynFilter.ALL);
            queue.removeNext(0);
        }

        assertThat(queue.selectFilter(SynFilter.ALL, 4)).isEqualTo(SynFilter.NONE);
    }

    private Channel startListener(InetAddress address, Consumer<Channel> acceptor) {
        assumeTrue(Epoll.isAvailable());
        return ServerSockets.bindChannel(
                ServerSockets.createBootstrap(fixture.serverLoop.getNettyLoop(), acceptor),
                new InetSocketAddress(address, 0));
    }

    private static void applyFilter(SynFilter filter, Channel listener) throws InterruptedException {
        filter.applyTo(listener);
        listener.eventLoop().submit(() -> {}).sync();
    }

    private boolean tryConnect(InetAddress sourceAddress, Channel listener) {
        Socket socket = resources.addResource(new Socket());
        try {
            socket.bind(new InetSocketAddress(sourceAddress, 0));
            socket.connect(listener.localAddress(), CONNECT_TIMEOUT_MILLIS);
            socket.getOutputStream().write(INCOMPLETE_CLIENT_HELLO);
            return true;
        } catch (SocketTimeoutException _) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
