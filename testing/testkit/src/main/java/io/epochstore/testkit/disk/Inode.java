package io.epochstore.testkit.disk;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;

/** A simulated file: what the page cache shows, what the device holds, and the changes between the two. */
final class Inode {
    /** A modification that a power loss may drop or, if it is a write, tear. */
    sealed interface Change {}

    record Write(int position, byte[] bytes) implements Change {}

    record Resize(int size) implements Change {}

    record Hole(int from, int to) implements Change {}

    private final FileContent durable;
    private final List<Change> unsyncedChanges = new ArrayList<>();
    private final BitSet unreadableBytes = new BitSet(0);
    private FileContent cached;
    private boolean hasDroppedChanges;

    Inode(FileContent content) {
        durable = content.copy();
        cached = content.copy();
    }

    FileContent getContent() {
        return cached;
    }

    ByteBuffer viewDurableBytes() {
        return durable.viewBytes();
    }

    BitSet getUnreadableBytes() {
        return unreadableBytes;
    }

    void modify(Change change) {
        applyChange(change, cached);
        unsyncedChanges.add(change);
    }

    void sync() {
        unsyncedChanges.forEach(change -> applyChange(change, durable));
        unsyncedChanges.clear();
    }

    /** As Linux does, marks the dirty pages clean: they stay readable, and a later fsync does not write them. */
    void failSync() {
        unsyncedChanges.clear();
        hasDroppedChanges = true;
    }

    void evictCache() {
        cached = getUncachedContent();
        hasDroppedChanges = false;
    }

    /** Returns what the device holds, with the dirty pages. */
    FileContent getUncachedContent() {
        if (!hasDroppedChanges) {
            return cached;
        }
        FileContent content = durable.copy();
        unsyncedChanges.forEach(change -> applyChange(change, content));
        return content;
    }

    void losePower(RandomGenerator random) {
        for (Change change : unsyncedChanges) {
            int outcome = random.nextInt(3);
            if (outcome == 0) {
                applyChange(change, durable);
            } else if (outcome == 1 && change instanceof Write write) {
                tearWrite(write, random);
            }
            hasDroppedChanges = true;
        }
        unsyncedChanges.clear();
        evictCache();
    }

    /** Leaves the cache intact until it is evicted. */
    void flipDurableBit(long bitIndex) {
        durable.flipBit(bitIndex);
        hasDroppedChanges = true;
    }

    void flipBit(long bitIndex) {
        durable.flipBit(bitIndex);
        cached.flipBit(bitIndex);
    }

    /** Splits a write into a few ranges, and keeps a random subset of them. */
    private void tearWrite(Write write, RandomGenerator random) {
        int length = write.bytes().length;
        for (int from = 0; from < length; ) {
            int to = Math.min(length, from + 1 + random.nextInt(1 + length / 2));
            if (random.nextBoolean()) {
                durable.write(write.position() + from, write.bytes(), from, to);
            }
            from = to;
        }
    }

    private static void applyChange(Change change, FileContent content) {
        switch (change) {
            case Write(int position, byte[] bytes) -> content.write(position, bytes, 0, bytes.length);
            case Resize(int size) -> content.resize(size);
            case Hole(int from, int to) -> content.punchHole(from, to);
        }
    }
}
