package io.epochstore.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.runtime.Endpoint;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class DatagramBacklogTest {
    private static final int DATAGRAM_COUNT = 100;

    @Test
    void readsTheBacklogInOneIterationOfTheLoop() {
        try (var fixture = new RpcFixture();
                var socket = NettyDatagramTransport.start(
                        fixture.serverLoop, RpcFixture.createConfig(RpcFixture.CLUSTER_ID, 0, null))) {
            var target = new Endpoint("node-1", RpcFixture.HOST, socket.getPort());
            var receivedCount = new AtomicInteger();
            var firstIterationCount = new CompletableFuture<Integer>();

            fixture.serverLoop
                    .getResolver()
                    .awaitLookup(
                            RpcFixture.HOST,
                            _ -> fixture.serverLoop.execute(() -> {
                                socket.setReceiver(_ -> {
                                    receivedCount.incrementAndGet();
                                    fixture.serverLoop.execute(() -> firstIterationCount.complete(receivedCount.get()));
                                });
                                for (int index = 0; index < DATAGRAM_COUNT; index++) {
                                    socket.sendDatagram(target, new byte[1]);
                                }
                            }));

            assertThat(firstIterationCount).succeedsWithin(RpcFixture.TIMEOUT).isEqualTo(DATAGRAM_COUNT);
        }
    }
}
