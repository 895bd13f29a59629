package io.epochstore.net;

import static io.epochstore.net.RpcFixture.DIGEST;
import static io.epochstore.net.RpcFixture.TIMEOUT;
import static io.epochstore.net.RpcFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.Request;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What the kernel tells about requests to a process that reads nothing. */
class DeliveryTest {
    private final RpcFixture fixture = new RpcFixture();

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @Test
    void requestsAreDeliveredUntilThePeersBufferIsFull() throws IOException {
        assumeTrue(Epoll.isAvailable());
        try (var pausedServer = new ServerSocket()) {
            pausedServer.setReceiveBufferSize(4096);
            pausedServer.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            var target =
                    new Endpoint("paused", pausedServer.getInetAddress().getHostAddress(), pausedServer.getLocalPort());
            assertThat(checkDelivery(target)).isFalse();

            sendRequest(target, new Request.Ping());
            waitUntil(() -> checkDelivery(target));

            sendRequest(target, new Put(1, DIGEST, new byte[Limits.MAX_INLINE_BYTES]));
            assertThat(checkDelivery(target)).isFalse();
        }
    }

    private void sendRequest(Endpoint target, Request request) {
        fixture.clientLoop.execute(
                () -> fixture.transport.sendRequest(target, Lane.INTERACTIVE, request, TIMEOUT.toNanos(), _ -> {}));
    }

    private boolean checkDelivery(Endpoint target) {
        return CompletableFuture.supplyAsync(
                        () -> fixture.transport.checkDelivery(target, Lane.INTERACTIVE), fixture.clientLoop)
                .join();
    }
}
