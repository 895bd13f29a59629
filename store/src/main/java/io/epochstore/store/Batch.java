package io.epochstore.store;

import io.epochstore.core.Payload;
import io.epochstore.core.disk.Disk;
import io.epochstore.store.format.ChunkTag;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.format.TagKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The writes of one group commit, with their locations. Filled on the loop, and then written by one task. */
final class Batch {
    /** A write and the location of its record. */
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
        if (write.isAligned()) {
            endOffset += Segment.countPaddingBytes(endOffset);
        }
        Copy copy = write.source instanceof Write.StagedFile
                ? Copy.createInFile(write.digest, sequence, write.size, write.claim, false)
                : new Copy(
                        write.digest, sequence, write.size, target.segment.id, (int) endOffset, write.getRecordType());
        items.add(new Item(write, copy));
        endOffset += write.getRecordBytes();
        queuedBytes += write.getQueuedBytes();
    }

    /** Makes the batch durable. Blocks. */
    void commit(Disk disk, RecordFormat format) throws IOException {
        List<Payload> parts = new ArrayList<>(2 * items.size());
        long offset = startOffset;
        boolean hasStagedFile = false;
        for (Item item : items) {
            hasStagedFile |= item.copy.hasOwnFile();
            if (!item.copy.hasOwnFile()) {
                if (item.copy.offset() > offset) {
                    parts.add(new Payload(new byte[(int) (item.copy.offset() - offset)]));
                }
                offset = item.copy.getEndOffset();
            }
            switch (item.write.source) {
                case Write.Append(Payload content, long writeTimeMillis, TagKey tagKey) -> {
                    ChunkTag tag = tagKey == null ? null : ChunkSummary.getTag(tagKey, item.copy.digest(), 0, content);
                    parts.add(format.encodeBlobHeader(item.copy, item.write.claim, content, writeTimeMillis, tag));
                    parts.add(content);
                }
                case Write.ClaimOnly _ ->
                    addRecord(
                            parts,
                            format,
                            item.copy,
                            RecordFormat.Content.createClaimRecord(item.copy, item.write.claim));
                case Write.Relocation relocation -> addRecord(parts, format, item.copy, relocation.content());
                case Write.StagedFile _ -> {}
            }
        }
        if (!parts.isEmpty()) {
            target.writeRecords(startOffset, parts);
        }
        if (hasStagedFile) {
            BlobFiles.commitStagedFiles(disk, items);
        }
    }

    private static void addRecord(List<Payload> parts, RecordFormat format, Copy copy, RecordFormat.Content content) {
        parts.add(format.encodeHeader(copy, content.header()));
        parts.add(new Payload(content.bytes()));
    }
}
