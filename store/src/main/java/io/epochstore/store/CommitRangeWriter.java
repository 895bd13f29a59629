package io.epochstore.store;

import io.epochstore.core.disk.DiskFile;
import io.epochstore.core.disk.DiskFullException;
import io.epochstore.store.format.CommitRange;
import io.epochstore.store.format.FileNames;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Keeps the stored {@link CommitRange} up to date. Used by one commit task at a time, and by the loop between them. */
final class CommitRangeWriter {
    private final StoreContext context;
    private @Nullable DiskFile file;
    private long startSequence;
    private long endSequence;

    CommitRangeWriter(StoreContext context) {
        this.context = context;
    }

    /** Adds the new copies of a durable batch, with one write to the page cache. Blocks. */
    void recordBatch(Batch batch) throws IOException {
        long previousEndSequence = endSequence;
        for (Batch.Item item : batch.items) {
            if (item.failure == null && !(item.write.source instanceof Write.Relocation)) {
                long sequence = item.copy.sequence();
                startSequence = sequence == endSequence ? startSequence : sequence;
                endSequence = sequence + 1;
            }
        }
        if (endSequence == previousEndSequence) {
            return;
        }
        try {
            if (file == null) {
                file = context.disk().openOrCreateFile(FileNames.COMMIT_RANGE);
            }
            file.write(0, new CommitRange(startSequence, endSequence).encode());
        } catch (DiskFullException e) {
            // The batch is durable, so it must not be refused. The next checkpoint records it.
        }
    }

    void close() {
        if (file != null) {
            context.tasks().closeFile(context.executors().background(), file);
            file = null;
        }
    }
}
