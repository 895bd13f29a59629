package io.epochstore.store;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.disk.DescriptorLimitException;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.RecordFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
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
    private final BlobVerifier verifier;
    private long queuedBytes;
    private volatile boolean usesFileRanges;

    BlobReader(StoreContext context, SegmentHandles handles, BlobVerifier verifier) {
        this.context = context;
        this.handles = handles;
        this.verifier = verifier;
    }

    void enableFileRanges() {
        usesFileRanges = true;
    }

    void readBlob(Digest digest, long offset, int maxLength, Consumer<ReadResult> callback) {
        if (offset < 0 || maxLength < 0) {
            throw new IllegalArgumentException("offset=%d or maxLength=%d is negative".formatted(offset, maxLength));
        }
        Copy copy = context.index().findCopy(digest);
        if (copy == null) {
            callback.accept(ReadResult.Miss.ABSENT);
        } else if (context.index().isDamaged(copy)) {
            verifyAndRead(digest, offset, maxLength, callback);
        } else {
            readCopy(copy, offset, Math.clamp(copy.size() - offset, 0, maxLength), callback);
        }
    }

    /** Returns the content if the blob is small, cached and intact. Does not block. */
    byte @Nullable [] readCachedBlob(Copy copy) {
        DiskFile file = copy.size() > MAX_INLINE_READ_BYTES ? null : handles.findFile(copy.segmentId());
        RecordFormat.Content content = file == null ? null : context.format().readCachedBlob(file, copy);
        return content == null ? null : content.bytes();
    }

    /** Returns whether reads of {@code copy} use the open handle of a deleted segment. */
    boolean isSegmentDeleted(Copy copy) {
        DiskFile file = handles.findFile(copy.segmentId());
        return file != null && file.isDeleted();
    }

    /** Reads a range within the blob, and at least one record. */
    void readOnPool(Copy copy, long offset, int length, Consumer<ReadResult> callback) {
        if (queuedBytes >= context.options().maxQueuedBytes() || context.tasks().isClosing()) {
            callback.accept(ReadResult.Miss.OVERLOADED);
            return;
        }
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
                            if (failure instanceof DescriptorLimitException) {
                                LOG.warn("cannot open file={}: {}", copy.getFileName(), failure.toString());
                                callback.accept(ReadResult.Miss.OVERLOADED);
                            } else {
                                failRead(copy, offset, length, failure.toString(), callback);
                            }
                        });
    }

    /** The error that marked the copy may have been transient. */
    private void verifyAndRead(Digest digest, long offset, int maxLength, Consumer<ReadResult> callback) {
        verifier.verifyBlob(digest, state -> {
            switch (state) {
                case DURABLE, ABSENT -> readBlob(digest, offset, maxLength, callback);
                case DAMAGED, PENDING -> callback.accept(ReadResult.Miss.DAMAGED);
            }
        });
    }

    private void readCopy(Copy copy, long offset, int length, Consumer<ReadResult> callback) {
        byte[] bytes = length == 0 ? new byte[0] : readCachedBlob(copy);
        if (bytes == null) {
            readOnPool(copy, offset, length, callback);
        } else {
            callback.accept(new ReadResult.Found(copy.size(), new Payload(sliceBytes(bytes, (int) offset, length))));
        }
    }

    private void completeRead(Copy copy, long offset, int length, Outcome outcome, Consumer<ReadResult> callback) {
        if (outcome.openedSegment() != null) {
            handles.adoptFile(copy.segmentId(), outcome.openedSegment());
        }
        if (outcome.payload() != null) {
            callback.accept(new ReadResult.Found(copy.size(), outcome.payload()));
        } else {
            failRead(copy, offset, length, StoreContext.INVALID_RECORD, callback);
        }
    }

    private void failRead(Copy copy, long offset, int length, String cause, Consumer<ReadResult> callback) {
        if (context.reportDamage(copy, (int) (offset / Limits.CHUNK_BYTES), cause)) {
            callback.accept(ReadResult.Miss.DAMAGED);
        } else {
            readBlob(copy.digest(), offset, length, callback);
        }
    }

    private Outcome openAndRead(Copy copy, long offset, int length) throws IOException {
        DiskFile file = context.disk().openFile(copy.getFileName());
        DiskFile retainedFile = null;
        try {
            Payload payload = readRange(file, copy, offset, length);
            retainedFile = copy.hasOwnFile() ? null : file;
            return new Outcome(payload, retainedFile);
        } finally {
            if (retainedFile == null) {
                file.close();
            }
        }
    }

    private @Nullable Payload readRange(DiskFile file, Copy copy, long offset, int length) throws IOException {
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

    private byte @Nullable [] copyRange(DiskFile file, Copy copy, long offset, int length) throws IOException {
        ByteBuffer range = null;
        long next = offset;
        do {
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
        } while (next < offset + length);
        return range.array();
    }

    private static byte[] sliceBytes(byte[] bytes, int offset, int length) {
        return length == bytes.length ? bytes : Arrays.copyOfRange(bytes, offset, offset + length);
    }
}
