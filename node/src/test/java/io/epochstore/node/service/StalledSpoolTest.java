package io.epochstore.node.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.Failed;
import io.epochstore.core.Payload;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.net.NettyEventLoop;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class StalledSpoolTest {
    @Test
    void failsTheUploadsAndLeavesTheWorkersFree(@TempDir Path path) throws Exception {
        var evictableBytes = new CompletableFuture<Long>();
        SpoolDirectory directory = SpoolDirectory.open(path, evictableBytes::join);
        try (var loop = new NettyEventLoop("bulk", Throwable::printStackTrace)) {
            var monitor = new SpoolMonitor(loop);
            Supplier<CompletableFuture<Optional<Failed>>> writer = () -> {
                var result = new CompletableFuture<Optional<Failed>>();
                loop.execute(() -> {
                    var file = new SpoolFile(loop, directory, monitor);
                    file.appendContent(new Payload(new byte[1]), failure -> {
                        file.close();
                        result.complete(failure);
                    });
                });
                return result;
            };
            var writes = Stream.generate(writer).limit(40).toList();
            for (var write : writes) {
                assertThat(write.get().map(Failed::code)).contains(ErrorCode.UNAVAILABLE);
            }
            var work = new CompletableFuture<Boolean>();
            loop.offload(() -> true, work::complete);
            assertThat(work.get()).isTrue();

            evictableBytes.complete(0L);
            while (writer.get().get().isPresent()) {
                Thread.sleep(10);
            }
        }
    }
}
