package io.epochstore.store;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.RecordFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves reads: on the loop if the blob is small and cached, and otherwise on the read pool. */
final class BlobReader {
    private static final Logger LOG = LoggerFactory.getLogger(BlobReader.class);

    /** Copying more than this would delay the loop's other requests by tens of microseconds. */
    private static final int MAX_INLINE_READ_BYTES = 128 << 10;

    private static final int MIN_QUEUED_BYTES = 16 << 10;

    /**
     * What a read on the pool returns.
     *
     * @param payload null if the copy failed verification
     * @param openedSegment the segment file that the read had to open
     */
    private record Outcome(
            @Nullable Payload payload, @Nullable DiskFile openedSegment) {}

    private final StoreContext context;
    private final SegmentHandles handles;
    private long queuedBytes;
    private volatile boolean usesFileRanges;

    BlobReader(StoreContext context, SegmentHandles handles) {
        this.context = context;
        this.handles = handles;
    }

    void enableFileRanges() {
        usesFileRanges = true;
    }

    void readBlob(Digest digest, long offset, int maxLength, Consumer<ReadResult> callback) {
        if (offset < 0 || maxLength < 0) {
            throw new IllegalArgumentException("offset=%d or maxLength=%d is negative".formatted(offset, maxLength));
        }
        Copy copy = context.index().findCopy(digest);
        if (copy == null || context.index().isDamaged(copy)) {
            callback.accept(copy == null ? ReadResult.Miss.ABSENT : ReadResult.Miss.DAMAGED);
            return;
        }
        int length = Math.clamp(copy.size() - offset, 0, maxLength);
        byte[] bytes = length == 0 ? new byte[0] : readInline(copy, (int) offset, length);
        if (bytes != null) {
            callback.accept(new ReadResult.Found(copy.size(), new Payload(bytes)));
        } else if (queuedBytes >= context.options().maxQueuedBytes()
                || context.tasks().isClosing()) {
            callback.accept(ReadResult.Miss.OVERLOADED);
        } else {
            readOnPool(copy, offset, length, callback);
        }
    }

    private byte @Nullable [] readInline(Copy copy, int offset, int length) {
        DiskFile file = copy.size() > MAX_INLINE_READ_BYTES ? null : handles.findFile(copy.segmentId());
        RecordFormat.Content content = file == null ? null : context.format().readCachedBlob(file, copy);
        return content == null ? null : sliceBytes(content.bytes(), offset, length);
    }

    private void readOnPool(Copy copy, long offset, int length, Consumer<ReadResult> callback) {
        long charge = Math.max(length, Math.clamp(copy.size(), MIN_QUEUED_BYTES, Limits.CHUNK_BYTES));
        queuedBytes += charge;
        SegmentHandles.Handle handle = handles.acquireHandle(copy.segmentId());
        Runnable release = () -> {
            queuedBytes -= charge;
            if (handle != null) {
                handles.releaseHandle(handle);
            }
        };
        context.tasks()
                .submit(
                        context.executors().read(),
                        () -> handle == null
                                ? openAndRead(copy, offset, length)
                                : new Outcome(readRange(handle.file, copy, offset, length), null),
                        outcome -> {
                            release.run();
                            completeRead(copy, offset, length, outcome, callback);
                        },
                        failure -> {
                            release.run();
                            LOG.warn("cannot open file={}: {}", copy.getFileName(), failure.toString());
                            callback.accept(ReadResult.Miss.OVERLOADED);
                        });
    }

    private void completeRead(Copy copy, long offset, int length, Outcome outcome, Consumer<ReadResult> callback) {
        if (outcome.openedSegment() != null) {
            handles.adoptFile(copy.segmentId(), outcome.openedSegment());
        }
        if (outcome.payload() != null) {
            callback.accept(new ReadResult.Found(copy.size(), outcome.payload()));
        } else if (context.reportDamage(copy)) {
            callback.accept(ReadResult.Miss.DAMAGED);
        } else {
            readBlob(copy.digest(), offset, length, callback);
        }
    }

    private Outcome openAndRead(Copy copy, long offset, int length) throws IOException {
        DiskFile file;
        try {
            file = context.disk().openFile(copy.getFileName());
        } catch (NoSuchFileException e) {
            return new Outcome(null, null);
        }
        Payload payload = readRange(file, copy, offset, length);
        if (copy.hasOwnFile()) {
            file.close();
            return new Outcome(payload, null);
        }
        return new Outcome(payload, file);
    }

    private @Nullable Payload readRange(DiskFile file, Copy copy, long offset, int length) {
        int chunkIndex = (int) (offset / Limits.CHUNK_BYTES);
        if (length > Limits.MAX_INLINE_BYTES
                && offset % Limits.CHUNK_BYTES == 0
                && length == RecordFormat.getChunkLength(copy.size(), chunkIndex)) {
            Payload range =
                    usesFileRanges && !copy.hasOwnFile() ? context.format().findCachedRange(file, copy) : null;
            return range != null ? range : context.format().readChunkToBuffer(file, copy, chunkIndex);
        }
        byte[] bytes = copyRange(file, copy, offset, length);
        return bytes == null ? null : new Payload(bytes);
    }

    private byte @Nullable [] copyRange(DiskFile file, Copy copy, long offset, int length) {
        ByteBuffer range = null;
        for (long next = offset; next < offset + length; ) {
            RecordFormat.Content chunk = context.format().readChunk(file, copy, (int) (next / Limits.CHUNK_BYTES));
            if (chunk == null) {
                return null;
            }
            int start = (int) (next % Limits.CHUNK_BYTES);
            int count = (int) Math.min(chunk.bytes().length - start, offset + length - next);
            if (count == length) {
                return sliceBytes(chunk.bytes(), start, length);
            }
            range = (range == null ? ByteBuffer.allocate(length) : range).put(chunk.bytes(), start, count);
            next += count;
        }
        return Objects.requireNonNull(range).array();
    }

    private static byte[] sliceBytes(byte[] bytes, int offset, int length) {
        return length == bytes.length ? bytes : Arrays.copyOfRange(bytes, offset, offset + length);
    }
}
