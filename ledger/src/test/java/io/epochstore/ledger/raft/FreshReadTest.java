package io.epochstore.ledger.raft;

import static io.epochstore.ledger.raft.ratis.InMemoryGroup.FIRST_NAME;
import static org.apache.ratis.protocol.RaftClientRequest.readRequestType;
import static org.apache.ratis.protocol.RaftClientRequest.writeRequestType;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochstore.ledger.raft.ratis.InMemoryGroup;
import io.epochstore.ledger.raft.rpc.EntryId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.protocol.RaftClientReply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Shows why a fresh read waits for a committed entry and does not use Ratis's linearizable read. */
@Execution(ExecutionMode.CONCURRENT)
class FreshReadTest {
    /** If the second read fails one day, Ratis has fixed the defect, and its read index may replace the barriers. */
    @Test
    void ratisAnswersALinearizableReadFromADeposedLeader(@TempDir Path directory) throws Exception {
        try (InMemoryGroup group = new InMemoryGroup(directory)) {
            long oldIndex = group.submitRequest(0, writeRequestType()).get().getLogIndex();
            assertThat(readAppliedIndex(group)).isEqualTo(oldIndex);

            group.setFilter((sender, target, lane) -> !sender.equals(FIRST_NAME) && !target.equals(FIRST_NAME));
            await().atMost(InMemoryGroup.TIMEOUT)
                    .until(() -> group.submitRequest(group.isLeader(1) ? 1 : 2, writeRequestType())
                            .get()
                            .isSuccess());

            assertThat(readAppliedIndex(group)).as("the stale index").isEqualTo(oldIndex);
            assertThat(group.submitRequest(0, writeRequestType()))
                    .as("a barrier on the deposed leader")
                    .failsWithin(Duration.ofMillis(300));
        }
    }

    @Test
    void batchesOnlyTheBarriersThatWereRequestedBeforeTheCommitBegan() {
        List<CompletableFuture<EntryId>> commits = new ArrayList<>();
        BarrierBatcher<EntryId> batcher = new BarrierBatcher<>(() -> {
            commits.add(new CompletableFuture<>());
            return commits.getLast();
        });
        CompletableFuture<EntryId> first = batcher.commitBarrier();
        List<CompletableFuture<EntryId>> later = List.of(batcher.commitBarrier(), batcher.commitBarrier());

        commits.get(0).complete(new EntryId(1, 10));
        assertThat(first).isCompletedWithValue(new EntryId(1, 10));
        assertThat(later).noneMatch(CompletableFuture::isDone);
        commits.get(1).complete(new EntryId(1, 11));
        assertThat(later).allSatisfy(barrier -> assertThat(barrier).isCompletedWithValue(new EntryId(1, 11)));
        assertThat(commits).hasSize(2);
    }

    private static long readAppliedIndex(InMemoryGroup group) throws Exception {
        RaftClientReply reply = group.submitRequest(0, readRequestType()).get();
        assertThat(reply.getException()).isNull();
        return Long.parseLong(reply.getMessage().getContent().toStringUtf8());
    }
}
