package io.epochstore.store;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.disk.DescriptorLimitException;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.core.disk.PositionalReader;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.format.RecordType;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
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

    /** Half of the shortest timeout of a read. */
    private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /**
     * What a read on the pool returns.
     *
     * @param found null if the copy failed verification
     * @param openedFile the file that the read had to open, if it stays open
     */
    private record Outcome(
            ReadResult.@Nullable Found found, @Nullable DiskFile openedFile) {}

    private final StoreContext context;
    private final FileHandles handles;
    private final BlobVerifier verifier;
    private final ChunkHashDeriver deriver;
    private final ReadWatchdog watchdog;
    private final QueueShedder shedder = new QueueShedder(TARGET_DELAY_NANOS);
    private final BlockTags blockTags = new BlockTags();
    private long queuedBytes;
    private volatile boolean usesFileRanges;
    private volatile boolean offersCachedReads;

    BlobReader(StoreContext context, FileHandles handles, BlobVerifier verifier, ReadWatchdog watchdog) {
        this.context = context;
        this.handles = handles;
        this.verifier = verifier;
        this.watchdog = watchdog;
        deriver = new ChunkHashDeriver(context);
    }

    void enableFileRanges() {
        usesFileRanges = true;
    }

    void enableCachedReads() {
        offersCachedReads = true;
    }

    @Nullable
    CachedRead findCachedRead(Digest digest, long offset, int maxLength, ReadCheck check) {
        Copy copy = offersCachedReads && maxLength > Limits.MAX_INLINE_BYTES
                ? context.index().findCopy(digest)
                : null;
        if (copy == null
                || copy.size() - offset <= Limits.MAX_INLINE_BYTES
                || context.index().isDamaged(copy)) {
            return null;
        }
        var read = new RangeRead(copy, offset, (int) Math.min(copy.size() - offset, maxLength), check);
        // A SHA-256 would hold the socket's thread for several times as long as a tag.
        boolean needsHash = check.usesTags()
                && (copy.hasOwnFile() ? findHashes(read) != null : copy.type() != RecordType.TAGGED_BLOB);
        FileHandles.Handle handle = needsHash ? null : handles.findHandle(copy);
        return handle == null || !read.isCachedRecordPart(handle.file)
                ? null
                : new CachedRead(read, handle, file -> readContent(file, read, (_, _) -> false));
    }

    void readBlob(Digest digest, long offset, int maxLength, ReadCheck check, Consumer<ReadResult> callback) {
        if (offset < 0 || maxLength < 0) {
            throw new IllegalArgumentException("offset=%d or maxLength=%d is negative".formatted(offset, maxLength));
        }
        Copy copy = context.index().findCopy(digest);
        if (copy == null) {
            callback.accept(ReadResult.Miss.ABSENT);
        } else if (context.index().isDamaged(copy)) {
            verifyAndRead(digest, offset, maxLength, getRetryCheck(check), callback);
        } else {
            readCopy(copy, offset, Math.clamp(copy.size() - offset, 0, maxLength), check, callback);
        }
    }

    /** Returns the content if the blob is small, cached and intact. Does not block. */
    private byte @Nullable [] readCachedBlob(Copy copy) {
        FileHandles.Handle handle = copy.size() > MAX_INLINE_READ_BYTES ? null : handles.findHandle(copy);
        RecordFormat.Content content = handle == null ? null : context.format().readCachedBlob(handle.file, copy);
        return content == null ? null : content.bytes();
    }

    /** Reads a range within the blob, and at least one record. The result is in memory unless {@code allowsFileRange}. */
    private void readOnPool(RangeRead read, boolean allowsFileRange, Consumer<ReadResult> callback) {
        long nowNanos = context.loop().readNanos();
        if (context.tasks().isClosing()) {
            callback.accept(ReadResult.Miss.UNAVAILABLE);
            return;
        }
        if (queuedBytes >= context.options().maxQueuedBytes() || shedder.shouldShed(nowNanos)) {
            callback.accept(ReadResult.Miss.OVERLOADED);
            return;
        }
        shedder.recordEntry(nowNanos);
        Copy copy = read.copy();
        long recordBytes = read.shouldVerify() ? Math.min(copy.size(), Limits.CHUNK_BYTES) : 0;
        long charge = Math.max(Math.max(read.length(), recordBytes), MIN_QUEUED_BYTES);
        queuedBytes += charge;
        FileHandles.Handle handle = ReferenceCountUtil.retain(handles.findHandle(copy));
        ChunkHashes hashes = findHashes(read);
        Object watchdogKey = watchdog.recordSubmission(read);
        Runnable release = () -> {
            watchdog.recordCompletion(watchdogKey);
            shedder.recordCompletion();
            queuedBytes -= charge;
            if (handle != null) {
                handles.releaseHandle(handle);
            }
        };
        context.tasks()
                .submit(
                        read.length() > Limits.MAX_INLINE_BYTES
                                ? context.executors().bulkRead()
                                : context.executors().read(),
                        () -> handle == null
                                ? openAndRead(read, hashes, allowsFileRange)
                                : new Outcome(readRange(handle.file, read, hashes, allowsFileRange), null),
                        outcome -> {
                            release.run();
                            completeRead(read, hashes, outcome, callback);
                        },
                        failure -> {
                            release.run();
                            if (failure instanceof DescriptorLimitException) {
                                LOG.warn("cannot open file={}: {}", copy.getFileName(), failure.toString());
                                callback.accept(ReadResult.Miss.UNAVAILABLE);
                            } else {
                                failRead(read, failure.toString(), callback);
                            }
                        });
    }

    /** The error that marked the copy may have been transient. */
    private void verifyAndRead(
            Digest digest, long offset, int maxLength, ReadCheck check, Consumer<ReadResult> callback) {
        verifier.verifyBlob(digest, state -> {
            switch (state) {
                case DURABLE, ABSENT -> readBlob(digest, offset, maxLength, check, callback);
                case DAMAGED, PENDING -> callback.accept(ReadResult.Miss.DAMAGED);
            }
        });
    }

    private void readCopy(Copy copy, long offset, int length, ReadCheck check, Consumer<ReadResult> callback) {
        RangeRead read = new RangeRead(copy, offset, length, check);
        if (check == ReadCheck.NONE && usesFileRanges && tryLendFileRange(read, callback)) {
            return;
        }
        if (check.usesTags() && length > 0) {
            readOnPool(read, false, callback);
            return;
        }
        byte[] bytes = length == 0 ? new byte[0] : readCachedBlob(copy);
        if (bytes == null) {
            readOnPool(read, usesFileRanges, callback);
        } else {
            Payload content = new Payload(RangeRead.sliceBytes(bytes, (int) offset, length));
            callback.accept(new ReadResult.Found(copy.size(), null, content));
        }
    }

    /** Answers on the loop if the segment is open and the bytes are cached, since that touches none of them. */
    private boolean tryLendFileRange(RangeRead read, Consumer<ReadResult> callback) {
        FileHandles.Handle handle = handles.findHandle(read.copy());
        ReadResult.Found found = handle == null ? null : read.findFileRange(context.format(), handle.file);
        if (found != null) {
            lendResult(found, callback);
        }
        return found != null;
    }

    private void completeRead(
            RangeRead read, @Nullable ChunkHashes hashes, Outcome outcome, Consumer<ReadResult> callback) {
        if (outcome.openedFile() != null) {
            handles.adoptFile(read.copy(), outcome.openedFile());
        }
        if (outcome.found() != null) {
            lendResult(outcome.found(), callback);
        } else if (read.check().usesTags() && read.copy().hasOwnFile() && hashes == null) {
            // The tag and the saved hash may be missing or wrong, so only the digest can tell whether the copy is
            // damaged.
            deriver.deriveHashes(read.copy(), miss -> {
                if (miss == null) {
                    retryRead(read, callback);
                } else {
                    callback.accept(miss);
                }
            });
        } else {
            failRead(read, StoreContext.INVALID_RECORD, callback);
        }
    }

    private static void lendResult(ReadResult.Found found, Consumer<ReadResult> callback) {
        try {
            callback.accept(found);
        } finally {
            found.payload().release();
        }
    }

    private void failRead(RangeRead read, String cause, Consumer<ReadResult> callback) {
        deriver.evictHashes(read.copy().digest());
        if (context.reportDamage(read.copy(), read.getChunkIndex(), cause)) {
            callback.accept(ReadResult.Miss.DAMAGED);
        } else {
            retryRead(read, callback);
        }
    }

    private void retryRead(RangeRead read, Consumer<ReadResult> callback) {
        readBlob(read.copy().digest(), read.offset(), read.length(), getRetryCheck(read.check()), callback);
    }

    private static ReadCheck getRetryCheck(ReadCheck check) {
        return check == ReadCheck.NONE ? ReadCheck.CHECKSUM : check;
    }

    private Outcome openAndRead(RangeRead read, @Nullable ChunkHashes hashes, boolean allowsFileRange)
            throws IOException {
        DiskFile file = context.disk().openFile(read.copy().getFileName());
        DiskFile retainedFile = null;
        try {
            ReadResult.Found found = readRange(file, read, hashes, allowsFileRange);
            retainedFile = offersCachedReads || !read.copy().hasOwnFile() ? file : null;
            return new Outcome(found, retainedFile);
        } finally {
            if (retainedFile == null) {
                file.close();
            }
        }
    }

    private ReadResult.@Nullable Found readRange(
            DiskFile file, RangeRead read, @Nullable ChunkHashes hashes, boolean allowsFileRange) throws IOException {

        ReadResult.Found range = allowsFileRange ? read.findFileRange(context.format(), file) : null;
        return range != null ? range : readContent(file, read, createMatcher(read.copy(), hashes));
    }

    /** May be called on any thread. */
    private ReadResult.@Nullable Found readContent(
            PositionalReader file, RangeRead read, RangeRead.ChunkMatcher matcher) throws IOException {
        return read.check().usesTags()
                ? read.readMatchingContent(
                        context.format(), file, context.version().findTagKey(), blockTags, matcher)
                : read.readContent(context.format(), file);
    }

    private @Nullable ChunkHashes findHashes(RangeRead read) {
        return read.check().usesTags() ? deriver.findHashes(read.copy().digest()) : null;
    }

    private RangeRead.ChunkMatcher createMatcher(Copy copy, @Nullable ChunkHashes hashes) {

        if (!copy.hasOwnFile()) {
            return (_, content) -> Digest.compute(content).equals(copy.digest());
        }
        return hashes != null
                ? hashes::matchesChunk
                : (chunkIndex, content) -> ChunkHashes.matchesSavedHash(context.disk(), copy, chunkIndex, content);
    }
}
