package io.epochstore.acceptance.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.OperationFailedException;
import io.epochstore.core.Digest;
import io.epochstore.core.message.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Refused uploads must leave nothing behind that keeps a node from serving. */
class FullClusterUploadTest {
    private static final int CAPACITY_BYTES = 8 << 20;
    private static final int CLIENT_COUNT = 40;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void servesReadsAfterRefusingLargeUploadsThatDoNotFit() {
        fixture.startCluster(
                LoadedCluster.createOptions().setNodeCount(3).setLedgerCount(1).setNodeCapacityBytes(CAPACITY_BYTES));
        byte[] smallContent = {1, 2, 3};
        Digest digest = fixture.getClient().put(smallContent).digest();
        byte[] largeContent = new byte[2 * CAPACITY_BYTES];

        List<CompletableFuture<Throwable>> failures = Stream.generate(() -> createClient(Duration.ofSeconds(10)))
                .limit(CLIENT_COUNT)
                .map(client -> client.putAsync(largeContent).handle((_, failure) -> failure))
                .toList();

        assertThat(failures.stream().map(CompletableFuture::join))
                .allSatisfy(failure -> assertThat(failure)
                        .isInstanceOfSatisfying(
                                OperationFailedException.class,
                                refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.NO_SPACE)));
        assertThat(createClient(Duration.ofSeconds(20)).get(digest)).isEqualTo(smallContent);
    }

    private EpochstoreClient createClient(Duration timeout) {
        return fixture.createClient(builder -> builder.threadCount(1).timeout(timeout));
    }
}
