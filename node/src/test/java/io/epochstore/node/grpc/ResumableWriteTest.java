package io.epochstore.node.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochstore.node.service.ServiceTestBase;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResumableWriteTest extends ServiceTestBase {
    private final WriteRegistry registry = new WriteRegistry();
    private final List<Status> statuses = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {1000, 1_000_000})
    void abandonedWritesHoldAtMostHalfOfTheBudget(int size) {
        var loop = scheduler.createLoop();
        List<ResourceName> names = new ArrayList<>();
        for (int index = 0; index < 1000; index++) {
            var writer = new ResumableWrite.Writer() {
                @Override
                public void requestContent() {}

                @Override
                public void handleStatus(Status status) {
                    statuses.add(status);
                }
            };
            names.add(ResourceName.parseWriteName("uploads/%d/blobs/%s/%d".formatted(index, DIGEST, size)));
            ResumableWrite write = ResumableWrite.startWrite(loop, service, registry, names.getLast());
            write.attachWriter(writer, 0);
            write.appendContent(writer, 0, ByteString.copyFrom(new byte[1]));
            scheduler.runFor(Duration.ofMillis(1));
            write.detachWriter(writer);
            scheduler.runFor(Duration.ofMillis(1));

            assertThat(service.getBudget().getUsedBytes())
                    .isLessThanOrEqualTo(service.getBudget().getCapacityBytes() / 2);
        }

        assertThat(statuses).isEmpty();
        assertThat(registry.findWrite(names.getFirst())).isNull();
        assertThat(registry.findWrite(names.getLast()).getCommittedBytes()).isEqualTo(1);
        scheduler.runFor(Duration.ofSeconds(65));
    }
}
