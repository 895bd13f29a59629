package io.epochstore.node.service;

import io.epochstore.client.ChunkResult;
import io.epochstore.client.Failed;
import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.core.runtime.ChunkHasher;
import io.epochstore.core.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The content of one upload, hashed off the loop as it arrives. It is copied into pooled blocks, since a slice of a socket's
 * buffer would pin far more memory than it holds. Once spooling has started, each block moves to the spool file.
 */
final class UploadBuffer {
    static final int MAX_MEMORY_BYTES = 8 << 20;

    private static final int BLOCK_BYTES = TransferMemory.BLOCK_BYTES;

    /** Workers get this much at a time, unless memory is short, so that few tasks change threads. */
    private static final int FLUSH_BYTES = 512 << 10;

    private final ChunkHasher hasher;
    private final SpoolFile file;
    private final TransferMemory memory;
    private final Runnable progressListener;
    private final Consumer<Failed> failureListener;

    /** The content from {@link #firstBlockOffset}. All but the last are full. */
    private final List<ByteBuf> blocks = new ArrayList<>();

    private long firstBlockOffset;
    private long size;
    private long flushedBytes;
    private long hashedBytes;
    private long spooledBytes;
    private boolean isSpooling;
    private boolean isEnded;
    private int referenceCount = 1;

    /** Creates a buffer with one reference. Both listeners are called in tasks of their own. */
    UploadBuffer(
            EventLoop loop,
            SpoolFile file,
            TransferMemory memory,
            Runnable progressListener,
            Consumer<Failed> failureListener) {
        this.file = file;
        this.memory = memory;
        this.progressListener = progressListener;
        this.failureListener = failureListener;
        hasher = new ChunkHasher(loop);
    }

    long getSize() {
        return size;
    }

    boolean isHashed() {
        return isEnded && hashedBytes == size;
    }

    /** Called once, when {@link #isHashed}. */
    Digest computeDigest() {
        return hasher.computeDigest();
    }

    void appendContent(Payload content) {
        content.forEachPart(this::appendBytes);
        if (size - flushedBytes >= FLUSH_BYTES) {
            flushBlocks();
        }
    }

    /** Returns whether there is memory for one more block. If not, it starts to free some, and progress follows. */
    boolean reserveNextBlock() {
        long heldBytes = (long) blocks.size() * BLOCK_BYTES;
        if (heldBytes <= MAX_MEMORY_BYTES
                && memory.trySetExtraBytes(heldBytes + BLOCK_BYTES - TransferMemory.BASE_BYTES)) {
            return true;
        }
        startSpooling();
        return false;
    }

    void startSpooling() {
        isSpooling = true;
        flushBlocks();
    }

    void endContent() {
        isEnded = true;
        flushBlocks();
    }

    /** Whether the range is wholly in memory or wholly in the file. */
    boolean canRead(long offset, int length) {
        return offset + length <= (offset >= firstBlockOffset ? size : spooledBytes);
    }

    void readChunk(long offset, int length, Consumer<ChunkResult> callback) {
        if (offset >= firstBlockOffset) {
            // The callback may release this buffer.
            Payload content = sliceBlocks(offset, offset + length);
            content.retainUntil(callback).accept(new ChunkResult.Chunk(content));
        } else {
            file.readChunk(offset, length, callback);
        }
    }

    void retain() {
        referenceCount++;
    }

    void release() {
        if (--referenceCount == 0) {
            blocks.forEach(ByteBuf::release);
            blocks.clear();
            memory.close();
            file.close();
        }
    }

    private void appendBytes(ByteBuffer bytes) {
        int endPosition = bytes.limit();
        while (bytes.position() < endPosition) {
            if (size % BLOCK_BYTES == 0) {
                blocks.add(ByteBufAllocator.DEFAULT.directBuffer(BLOCK_BYTES, BLOCK_BYTES));
            }
            int byteCount =
                    Math.min(endPosition - bytes.position(), blocks.getLast().writableBytes());
            blocks.getLast().writeBytes(bytes.limit(bytes.position() + byteCount));
            size += byteCount;
        }
    }

    /** Passes the complete blocks to the workers. Each task holds a reference, so that its memory stays charged. */
    private void flushBlocks() {
        long endOffset = isEnded ? size : size - size % BLOCK_BYTES;
        if (endOffset > flushedBytes) {
            retain();
            hasher.addChunk(sliceBlocks(flushedBytes, endOffset), () -> {
                hashedBytes = endOffset;
                completeTask();
            });
            flushedBytes = endOffset;
        }
        spoolBlocks();
    }

    private void spoolBlocks() {
        long endOffset = flushedBytes;
        if (isSpooling && file.isReady() && endOffset > spooledBytes) {
            retain();
            file.appendContent(sliceBlocks(spooledBytes, endOffset), failure -> {
                if (failure.isPresent()) {
                    failureListener.accept(failure.get());
                } else {
                    spooledBytes = endOffset;
                    spoolBlocks();
                }
                completeTask();
            });
        }
    }

    private void completeTask() {
        long obsoleteBytes = Math.min(hashedBytes, spooledBytes);
        while (!blocks.isEmpty() && firstBlockOffset < obsoleteBytes) {
            firstBlockOffset += blocks.getFirst().readableBytes();
            blocks.removeFirst().release();
        }
        if (isEnded && blocks.isEmpty()) {
            memory.close();
        }
        progressListener.run();
        release();
    }

    /** Returns a borrowed view of {@code [startOffset, endOffset)}. */
    private Payload sliceBlocks(long startOffset, long endOffset) {
        List<ByteBuf> slices = new ArrayList<>();
        long offset = startOffset;
        while (offset < endOffset) {
            int blockOffset = (int) (offset % BLOCK_BYTES);
            int length = (int) Math.min(BLOCK_BYTES - blockOffset, endOffset - offset);
            slices.add(blocks.get((int) ((offset - firstBlockOffset) / BLOCK_BYTES))
                    .slice(blockOffset, length));
            offset += length;
        }
        return new Payload(slices);
    }
}
