package io.epochstore.node.service;

import io.epochstore.client.ChunkResult;
import io.epochstore.client.Failed;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.process.AlignedBuffers;
import io.epochstore.core.runtime.ChunkHasher;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.store.ContentPreparer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The content of one upload. It is copied into pooled blocks, since a slice of a socket's buffer would pin far more memory than it holds. While
 * memory is abundant, a block is a whole chunk, which a local replica writes to its disk as it is. Once hashing has started, workers hash each
 * block, and once spooling has started, each block moves to the spool file.
 */
final class UploadBuffer {
    private static final int SMALL_BLOCK_BYTES = TransferMemory.BLOCK_BYTES;

    /** Workers get this much at a time, unless memory is short, so that few tasks change threads. */
    private static final int FLUSH_BYTES = 512 << 10;

    private final ChunkHasher hasher;
    private final SpoolFile file;
    private final TransferMemory memory;
    private final long expectedSize;
    private final Runnable progressListener;
    private final Consumer<Failed> failureListener;

    /** The content from {@link #firstBlockOffset}. Only the last can take more. */
    private final List<ByteBuf> blocks = new ArrayList<>();

    private long firstBlockOffset;
    private long size;

    /** The capacity of {@link #blocks}. */
    private long heldBytes;

    /** What the last block can still take. */
    private int freeBlockBytes;

    private long flushedBytes;
    private long hashedBytes;
    private long spooledBytes;
    private boolean permitsLargeBlocks = true;
    private boolean isHashing;
    private boolean isSpooling;
    private boolean isEnded;
    private int referenceCount = 1;

    /** Creates a buffer with one reference. Both listeners are called in tasks of their own. */
    UploadBuffer(
            EventLoop loop,
            SpoolFile file,
            TransferMemory memory,
            long expectedSize,
            Runnable progressListener,
            Consumer<Failed> failureListener) {
        this.file = file;
        this.memory = memory;
        this.expectedSize = expectedSize;
        this.progressListener = progressListener;
        this.failureListener = failureListener;
        hasher = new ChunkHasher(loop);
    }

    long getSize() {
        return size;
    }

    long getHeldBytes() {
        return heldBytes;
    }

    /** Returns how much more content is certain to need no further memory. */
    int getFreeBlockBytes() {
        return freeBlockBytes;
    }

    /** Whether the content has a known size that fits one small block, which is then no larger. */
    boolean isSingleBlock() {
        return expectedSize >= 0 && expectedSize <= SMALL_BLOCK_BYTES;
    }

    boolean isHashing() {
        return isHashing;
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

    /** Returns whether there is memory for one more piece. If not, it starts to free some, and progress follows. */
    boolean reserveNextPiece() {
        boolean fitsBlock = freeBlockBytes >= Upload.MAX_PIECE_BYTES || size + freeBlockBytes == expectedSize;
        if (fitsBlock
                ? tryReserveBlock(0)
                : heldBytes <= memory.getMaxUploadBytes() && tryReserveBlock(SMALL_BLOCK_BYTES)) {
            return true;
        }
        startSpooling();
        return false;
    }

    /** Called for a slow client, which would hold a large block for long. */
    void keepBlocksSmall() {
        permitsLargeBlocks = false;
    }

    void startHashing() {
        isHashing = true;
        flushBlocks();
    }

    /** Also starts hashing, which would otherwise have to read the file. A large block is spooled as far as it is filled. */
    void startSpooling() {
        isSpooling = true;
        if (freeBlockBytes > 0 && blocks.getLast().capacity() > SMALL_BLOCK_BYTES) {
            freeBlockBytes = 0;
        }
        startHashing();
    }

    void endContent() {
        isEnded = true;
        freeBlockBytes = 0;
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

    private boolean tryReserveBlock(int blockBytes) {
        return memory.trySetExtraBytes(heldBytes + blockBytes - TransferMemory.BASE_BYTES);
    }

    private void appendBytes(ByteBuffer bytes) {
        int endPosition = bytes.limit();
        while (bytes.position() < endPosition) {
            if (freeBlockBytes == 0) {
                addBlock();
            }
            int byteCount = Math.min(endPosition - bytes.position(), freeBlockBytes);
            blocks.getLast().writeBytes(bytes.limit(bytes.position() + byteCount));
            size += byteCount;
            freeBlockBytes -= byteCount;
        }
    }

    private void addBlock() {
        int chunkBytes = Math.clamp(expectedSize - size, 0, Limits.CHUNK_BYTES);
        ByteBuf block;
        if (permitsLargeBlocks
                && chunkBytes > SMALL_BLOCK_BYTES
                && size % Limits.CHUNK_BYTES == 0
                && memory.isAbundant()
                && tryReserveBlock(chunkBytes)) {
            int blockOffset = ContentPreparer.computeBlockOffset(expectedSize, size);
            block = AlignedBuffers.SHARED
                    .allocateBuffer(blockOffset + chunkBytes)
                    .slice(blockOffset, chunkBytes)
                    .clear();
        } else {
            int blockBytes = isSingleBlock() ? (int) expectedSize : SMALL_BLOCK_BYTES;
            block = ByteBufAllocator.DEFAULT.directBuffer(blockBytes, blockBytes);
        }
        blocks.add(block);
        heldBytes += block.capacity();
        freeBlockBytes = block.capacity();
    }

    /** Passes the complete blocks to the workers. Each task holds a reference, so that its memory stays charged. */
    private void flushBlocks() {
        long endOffset = freeBlockBytes == 0 ? size : size - blocks.getLast().readableBytes();
        if (isHashing && endOffset > flushedBytes) {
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
            ByteBuf block = blocks.removeFirst();
            firstBlockOffset += block.readableBytes();
            heldBytes -= block.capacity();
            block.release();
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
        long blockOffset = firstBlockOffset;
        for (ByteBuf block : blocks) {
            long start = Math.max(startOffset, blockOffset);
            long end = Math.min(endOffset, blockOffset + block.readableBytes());
            if (start < end) {
                slices.add(block.slice((int) (start - blockOffset), (int) (end - start)));
            }
            blockOffset += block.readableBytes();
        }
        return new Payload(slices);
    }
}
