package io.epochstore.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochstore.core.runtime.Lane;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class FollowerAppenderTest {
    @Test
    void sendsHeartbeatsWhileAnAppendIsUnanswered(@TempDir Path directory) throws Exception {
        try (InMemoryGroup group = new InMemoryGroup(directory)) {
            AtomicInteger appendCount = new AtomicInteger();
            AtomicInteger heartbeatCount = new AtomicInteger();
            group.setFilter((sender, target, lane) -> {
                boolean isFromLeader = sender.equals(InMemoryGroup.FIRST_NAME);
                if (isFromLeader && target.equals("b")) {
                    if (lane == Lane.BULK) {
                        appendCount.incrementAndGet();
                    } else if (appendCount.get() == 1) {
                        heartbeatCount.incrementAndGet();
                    }
                }
                return isFromLeader && lane == Lane.INTERACTIVE;
            });

            CompletableFuture<RaftClientReply> write = group.submitRequest(0, RaftClientRequest.writeRequestType());

            await().atMost(InMemoryGroup.TIMEOUT).until(() -> heartbeatCount.get() >= 5);
            assertThat(write).as("a write that only heartbeats have followed").isNotDone();
        }
    }
}
