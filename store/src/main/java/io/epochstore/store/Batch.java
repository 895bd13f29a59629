package io.epochstore.store;

import io.epochstore.core.Payload;
import io.epochstore.core.disk.Disk;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.RecordFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The writes of one group commit, with their locations. Filled on the loop, and then written by one task. */
final class Batch {
    /** A write and the copy that it makes. */
    static final class Item {
        final Write write;
        final Copy copy;

        /** Set if this item's rename failed, which leaves the others unaffected. */
        @Nullable
        IOException failure;

        Item(Write write, Copy copy) {
            this.write = write;
            this.copy = copy;
        }
    }

    private static final int MAX_BYTES = 16 << 20;

    final List<Item> items = new ArrayList<>();

    private final ActiveSegment target;
    private final long startOffset;
    private final int maxEndOffset;
    private long endOffset;
    private long queuedBytes;

    Batch(ActiveSegment target, int segmentBytes) {
        this.target = target;
        startOffset = target.segment.sizeBytes;
        endOffset = startOffset;
        maxEndOffset = segmentBytes;
    }

    boolean isFull() {
        return queuedBytes >= MAX_BYTES || endOffset >= maxEndOffset;
    }

    void addWrite(Write write, long sequence) {
        Copy copy = write.source instanceof Write.StagedFile
                ? new Copy(write.digest, sequence, write.size, Copy.NO_SEGMENT, 0)
                : new Copy(write.digest, sequence, write.size, target.segment.id, (int) endOffset);
        items.add(new Item(write, copy));
        endOffset += write.getRecordBytes();
        queuedBytes += write.getQueuedBytes();
    }

    /** Makes the batch durable. Blocks. */
    void commit(Disk disk, RecordFormat format) throws IOException {
        List<Payload> parts = new ArrayList<>(2 * items.size());
        for (Item item : items) {
            Write.Append record = switch (item.write.source) {
                case Write.Append append -> append;
                case Write.Relocation(RecordFormat.Content content, var _) ->
                    new Write.Append(new Payload(content.bytes()), content.writeTimeMillis());
                case Write.StagedFile _ -> null;
            };
            if (record != null) {
                parts.add(format.encodeBlobHeader(item.copy, record.content(), record.writeTimeMillis()));
                parts.add(record.content());
            }
        }
        if (!parts.isEmpty()) {
            target.writeRecords(startOffset, parts);
        }
        if (parts.size() < 2 * items.size()) {
            BlobFiles.commitStagedFiles(disk, items);
        }
    }
}
