package io.epochstore.client.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.ListedBlob;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RereadPolicyTest {
    private static final FileTime LAST_RUN_TIME = FileTime.fromMillis(1000);

    /** One for each prefix, and each above the budget. */
    private final List<ListedBlob> blobs = LongStream.range(0, 256)
            .mapToObj(prefix -> new ListedBlob(new Digest(prefix << 56, 0, 0, 0), 2L << 30))
            .toList();

    @Test
    void readsEachFileOfALargeBackupOnceIn32Runs() {
        List<ListedBlob> readBlobs = new ArrayList<>();
        int firstPrefix = 248;
        for (int runIndex = 0; runIndex < 32; runIndex++) {
            var policy = new RereadPolicy(firstPrefix, LAST_RUN_TIME);
            blobs.stream()
                    .filter(blob -> policy.shouldReread(blob, FileTime.fromMillis(0)))
                    .forEach(readBlobs::add);
            firstPrefix = policy.getNextPrefix();
        }

        assertThat(readBlobs).containsExactlyInAnyOrderElementsOf(blobs);
    }

    @Test
    void readsEveryFileThatWasModifiedSinceTheLastRun() {
        var policy = new RereadPolicy(0, LAST_RUN_TIME);

        assertThat(blobs).allMatch(blob -> policy.shouldReread(blob, FileTime.fromMillis(2000)));
    }
}
