package io.epochstore.store;

import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.core.runtime.ChunkHasher;
import io.epochstore.store.format.ChunkTag;
import io.epochstore.store.format.FileNames;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.format.TagKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stages a large blob in its own file. One thread hashes the chunks while another writes them, each in order. The first
 * failure ends the upload, and is the result of every later call.
 *
 * <p>The chunks' tags follow the last chunk, whose write waits until the content has matched its digest.
 */
final class LargeUpload implements BlobStore.Upload {
    /** One write runs and the next is queued, so that the writer does not wait for the loop between them. */
    private static final int MAX_PENDING_WRITES = 2;

    /** Only part of the window, so that the sender refills the rest meanwhile. */
    private static final int MAX_CHUNKS_PER_WRITE = Limits.UPLOAD_WINDOW_CHUNKS / 4;

    private record Chunk(int index, Payload header, Payload content, Consumer<WriteResult> callback) {}

    private final StoreContext context;
    private final CommitQueue commits;
    private final Set<LargeUpload> openUploads;
    private final Digest digest;
    private final long size;
    private final String fileName;
    private final int chunkCount;
    private final long writeTimeMillis;
    private final @Nullable TagKey tagKey;
    private final ChunkHasher hasher;
    private final Executor writer;
    private final Deque<Chunk> unansweredChunks = new ArrayDeque<>();

    /** Used by one write task at a time. */
    private @Nullable DiskFile file;

    /** Used like {@link #file}. It grows with the content, since the declared size costs a client nothing. */
    private final List<ChunkTag> tags = new ArrayList<>();

    private WriteResult status;
    private int receivedCount;
    private int hashedCount;
    private int submittedCount;
    private int writtenCount;
    private int pendingWriteCount;
    private boolean isWriteScheduled;
    private boolean isEnded;
    private long reservedBytes;
    private long allocatedBytes;

    LargeUpload(
            StoreContext context,
            CommitQueue commits,
            Set<LargeUpload> openUploads,
            long uploadId,
            Digest digest,
            long size) {
        this.context = context;
        this.commits = commits;
        this.openUploads = openUploads;
        this.digest = digest;
        this.size = size;
        hasher = new ChunkHasher(context.loop());
        writer = new SerialExecutor(context.executors().upload());
        fileName = FileNames.formatStaged(uploadId);
        chunkCount = RecordFormat.countChunks(size);
        writeTimeMillis = context.loop().readWallClockMillis();
        tagKey = context.version().findTagKey();
        status = context.tasks().checkWritable();
    }

    /** Reserves the space of the whole blob. */
    void start() {
        openUploads.add(this);
        if (status != WriteResult.OK) {
            fail(status);
        } else if (context.tryReserve(digest, RecordFormat.countDiskBytes(size))) {
            reservedBytes = RecordFormat.countDiskBytes(size);
        } else {
            fail(WriteResult.NO_SPACE);
        }
    }

    @Override
    public WriteResult getStatus() {
        return status;
    }

    @Override
    public void writeChunk(Payload content, Consumer<WriteResult> callback) {
        if (receivedCount == chunkCount || content.getLength() != RecordFormat.getChunkLength(size, receivedCount)) {
            fail(WriteResult.DIGEST_MISMATCH);
        }
        if (status != WriteResult.OK) {
            callback.accept(status);
            return;
        }
        // Content without a summary gets its checksum on the loop, since the writer limits a stream. See
        // journal/large-blobs.md.
        Payload header =
                context.format().encodeChunkHeader(digest, receivedCount, content, writeTimeMillis, tagKey != null);
        unansweredChunks.add(new Chunk(receivedCount++, header, content, content.retainUntil(callback)));
        hasher.addChunk(content, this::recordHashedChunk);
        advance();
    }

    @Override
    public void commit(Claim claim, Consumer<WriteResult> callback) {
        if (isEnded || Math.min(hashedCount, writtenCount) < chunkCount) {
            fail(WriteResult.DIGEST_MISMATCH);
            callback.accept(status);
            return;
        }
        isEnded = true;
        openUploads.remove(this);
        Write write = new Write(digest, claim, size, new Write.StagedFile(fileName));
        commits.submitCopy(write, result -> {
            if (!write.isIndexed) {
                deleteFileIfIdle();
            }
            callback.accept(result);
        });
    }

    @Override
    public void abort() {
        fail(WriteResult.ABORTED);
    }

    private void advance() {
        scheduleWrite();
        while (!unansweredChunks.isEmpty()
                && (status != WriteResult.OK
                        || unansweredChunks.getFirst().index() < Math.min(hashedCount, writtenCount))) {
            unansweredChunks.removeFirst().callback().accept(status);
        }
    }

    private void scheduleWrite() {
        if (!isWriteScheduled
                && status == WriteResult.OK
                && pendingWriteCount < MAX_PENDING_WRITES
                && submittedCount < countWritableChunks()) {
            isWriteScheduled = true;
            context.tasks().getUploadScheduler().scheduleWrite(this::startWrite);
        }
    }

    private int countWritableChunks() {
        return tagKey == null || hashedCount == chunkCount ? receivedCount : Math.min(receivedCount, chunkCount - 1);
    }

    private boolean startWrite(boolean isYielding) {
        isWriteScheduled = false;
        if (status != WriteResult.OK) {
            return false;
        }
        List<Chunk> chunks = unansweredChunks.stream()
                .filter(chunk -> chunk.index() >= submittedCount && chunk.index() < countWritableChunks())
                .limit(isYielding ? 1 : MAX_CHUNKS_PER_WRITE)
                .toList();
        writeChunks(chunks, isYielding || containsLastChunk(chunks));
        scheduleWrite();
        return true;
    }

    private void recordHashedChunk() {
        if (hashedCount == chunkCount - 1 && !hasher.computeDigest().equals(digest)) {
            fail(WriteResult.DIGEST_MISMATCH);
        } else {
            hashedCount++;
            advance();
        }
    }

    private void writeChunks(List<Chunk> chunks, boolean shouldSync) {
        pendingWriteCount++;
        submittedCount += chunks.size();
        // A failure answers the chunks at once, while this task may still read them.
        chunks.forEach(chunk -> chunk.content().retain());
        context.tasks().submitTimedWrite(writer, () -> writeToFile(chunks, shouldSync), result -> {
            pendingWriteCount--;
            chunks.forEach(chunk -> chunk.content().release());
            if (isEnded) {
                deleteFileIfIdle();
            } else if (result != WriteResult.OK) {
                fail(result);
            } else {
                chunks.forEach(chunk -> recordAllocation(
                        RecordFormat.countDiskBytes(chunk.content().getLength())));
                writtenCount += chunks.size();
                advance();
            }
            context.tasks().getUploadScheduler().completeWrite();
        });
    }

    private void writeToFile(List<Chunk> chunks, boolean shouldSync) throws IOException {
        if (file == null) {
            file = context.disk().openOrCreateFile(fileName);
        }
        List<Payload> parts = new ArrayList<>();
        for (Chunk chunk : chunks) {
            parts.add(chunk.header());
            parts.add(chunk.content());
            if (tagKey != null) {
                tags.add(ChunkSummary.getTag(tagKey, digest, chunk.index(), chunk.content()));
            }
        }
        if (tagKey != null && containsLastChunk(chunks)) {
            ByteBuffer trailer = ByteBuffer.allocate(chunkCount * ChunkTag.BYTE_COUNT);
            tags.forEach(tag -> tag.writeTo(trailer));
            parts.add(new Payload(trailer.array()));
        }
        file.write(RecordFormat.getChunkPosition(chunks.getFirst().index()), parts);
        if (shouldSync) {
            file.sync();
        }
        if (containsLastChunk(chunks)) {
            file.close();
        }
    }

    private boolean containsLastChunk(List<Chunk> chunks) {
        return chunks.getLast().index() == chunkCount - 1;
    }

    private void recordAllocation(long byteCount) {
        reservedBytes -= byteCount;
        allocatedBytes += byteCount;
        context.space().cancelReservation(byteCount);
        context.space().recordAllocation(byteCount);
    }

    private void fail(WriteResult result) {
        if (status == WriteResult.OK) {
            status = result;
        }
        if (!isEnded) {
            isEnded = true;
            openUploads.remove(this);
            context.space().cancelReservation(reservedBytes);
            deleteFileIfIdle();
            advance();
        }
    }

    private void deleteFileIfIdle() {
        DiskFile staged = pendingWriteCount == 0 ? file : null;
        if (staged == null) {
            return;
        }
        DiskTasks.Action deletion = () -> {
            staged.close();
            context.disk().deleteFile(fileName);
        };
        context.tasks()
                .submitWrite(
                        context.executors().upload(),
                        deletion,
                        _ -> context.space().recordDeallocation(allocatedBytes));
    }
}
