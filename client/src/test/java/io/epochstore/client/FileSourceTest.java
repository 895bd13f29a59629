package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.testkit.Scheduler;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileSourceTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failedReadIsAFileErrorOnlyBeforeTheWriteEnds(boolean hasWriteEnded, @TempDir Path directory)
            throws IOException {
        var scheduler = new Scheduler(1);
        FileChannel channel = FileChannel.open(Files.write(directory.resolve("frame"), new byte[10]));
        List<IOException> errors = new ArrayList<>();
        List<ChunkResult> results = new ArrayList<>();
        var source = new FileSource(scheduler.createLoop(), channel, 10, true, errors::add);
        if (hasWriteEnded) {
            source.close();
        }
        channel.close();

        source.readChunk(0, 10, results::add);
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(results).singleElement().isInstanceOf(Failed.class);
        assertThat(errors).hasSize(hasWriteEnded ? 0 : 1);
    }
}
