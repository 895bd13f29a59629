package io.epochstore.core.runtime;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.process.ThreadPriority;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the chunks of one blob in order, off the loop. SHA-256 is serial and limits a stream, so the worker takes the next
 * chunk from a queue instead of waiting for the loop to hand it over. Confined to its loop.
 */
public final class ChunkHasher {
    /** After this many chunks a task ends, so that a stream cannot keep a worker from other tasks. */
    private static final int MAX_CHUNKS_PER_TASK = 16;

    private static final int PIECE_BYTES = 128 << 10;

    private record Chunk(Payload content, Runnable callback) {}

    private final EventLoop loop;
    private final Queue<Chunk> queue = new ConcurrentLinkedQueue<>();

    /** Created by the worker, since the first one of a process loads a library. */
    private @Nullable MessageDigest hasher;

    private boolean isTaskRunning;

    public ChunkHasher(EventLoop loop) {
        this.loop = loop;
    }

    /** Runs {@code callback} on the loop once {@code content} is hashed. Callbacks run in the order of the chunks. */
    public void addChunk(Payload content, Runnable callback) {
        content.retain();
        queue.add(new Chunk(content, callback));
        startTask();
    }

    /** Returns the digest of all chunks. Called once, in or after the last chunk's callback. */
    public Digest computeDigest() {
        return Digest.fromBytes(getHasher(0).digest());
    }

    private void startTask() {
        if (!isTaskRunning && !queue.isEmpty()) {
            isTaskRunning = true;
            loop.offload(this::hashChunks, _ -> {
                isTaskRunning = false;
                startTask();
            });
        }
    }

    /** Returns the number of chunks that it has hashed. */
    private int hashChunks() {
        int chunkCount = 0;
        for (; chunkCount < MAX_CHUNKS_PER_TASK && !queue.isEmpty(); chunkCount++) {
            Chunk chunk = queue.remove();
            MessageDigest selectedHasher = getHasher(chunk.content.getLength());
            chunk.content.forEachPart(part -> hashPart(selectedHasher, part));
            chunk.content.release();
            loop.execute(chunk.callback);
        }
        return chunkCount;
    }

    private static void hashPart(MessageDigest hasher, ByteBuffer part) {
        int endPosition = part.limit();
        while (part.position() < endPosition) {
            ThreadPriority.yieldCpu();
            hasher.update(part.limit(Math.min(part.position() + PIECE_BYTES, endPosition)));
        }
    }

    /** The first chunk decides, so a command that hashes only small blobs loads no library. */
    private MessageDigest getHasher(int chunkBytes) {
        if (hasher == null) {
            hasher = chunkBytes < Limits.MAX_INLINE_BYTES ? Digest.createHasher() : Digest.createBulkHasher();
        }
        return hasher;
    }
}
