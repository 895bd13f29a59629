package io.epochstore.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SendBacklogTest {
    private static final int TARGET_COUNT = 16;
    private static final long UNSENT_BYTES = SendBacklog.BUDGET_BYTES / 2;

    @Test
    void limitsTheBytesOfAllSilentTargetsAndReleasesThemAtTheClose() throws IOException {
        try (var silentServer = new ServerSocket(0);
                var fixture = new RpcFixture()) {
            List<Endpoint> targets = IntStream.range(0, TARGET_COUNT)
                    .mapToObj(index -> new Endpoint("node-" + index, RpcFixture.HOST, silentServer.getLocalPort()))
                    .toList();

            // One task, so that no byte is sent meanwhile.
            long queuedBytes = CompletableFuture.supplyAsync(
                            () -> fillQueues(fixture.transport, targets), fixture.clientLoop)
                    .join();

            assertThat(queuedBytes).isBetween(SendBacklog.BUDGET_BYTES / 4, SendBacklog.BUDGET_BYTES);
        }
        RpcFixture.waitUntil(() -> !SendBacklog.exceedsShare(UNSENT_BYTES, 0));
    }

    @Test
    void leavesHalfOfTheBudgetToConnectionsThatAreNotStalled() {
        assertThat(SendBacklog.exceedsShare(UNSENT_BYTES + 1, SendBacklog.STALL_NANOS))
                .isTrue();
        assertThat(SendBacklog.exceedsShare(UNSENT_BYTES + 1, 0)).isFalse();
    }

    private static long fillQueues(NettyTransport transport, List<Endpoint> targets) {
        var request = new Put(1, RpcFixture.DIGEST, new byte[Limits.CHUNK_BYTES]);
        long queuedBytes = 0;
        for (long offset = 0; offset < ClientConnection.MAX_UNSENT_BYTES; offset += Limits.CHUNK_BYTES) {
            for (Endpoint target : targets) {
                if (!transport.isBacklogged(target, Lane.BULK)) {
                    transport.sendRequest(target, Lane.BULK, request, RpcFixture.TIMEOUT.toNanos(), _ -> {});
                    queuedBytes += Limits.CHUNK_BYTES;
                }
            }
        }
        return queuedBytes;
    }
}
