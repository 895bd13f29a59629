package io.epochstore.client.tree;

import io.epochstore.core.Digest;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bounded directory of blobs that the processes of one machine share. One of them downloads a blob, and the others wait for it.
 * Each use verifies the blob, so nothing is synced, and neither a crash nor a write to a cached file can cause a wrong result. Thread-safe.
 */
final class BlobCache implements AutoCloseable {
    /** How long another process may hold a lock without progress, before this one goes on without the cache. */
    static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

    private static final Logger LOG = LoggerFactory.getLogger(BlobCache.class);
    private static final long MIN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long MAX_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    enum Outcome {
        /** The reader has run. */
        USED,
        /** Another thread or process is downloading the blob. */
        BUSY,
        /** The caller has to download the blob itself. */
        UNCACHED
    }

    /** Receives a verified blob. An eviction leaves {@code channel} intact. */
    interface BlobReader {
        void readBlob(FileChannel channel) throws IOException;
    }

    /** The size of another job's download, and since when it has had it. */
    private record Observation(long partialBytes, long startNanos) {}

    private final CacheLocks locks;
    private final CacheSpace space;
    private final AtomicBoolean hasWarned = new AtomicBoolean();

    /** Of the blobs that were found locked. All files share them, so that stalled jobs cost one timeout together. */
    private final Map<Digest, Observation> observations = new ConcurrentHashMap<>();

    /** Creates the directory if needed, and evicts what exceeds the bound. */
    private BlobCache(RestoreOptions.Cache options) throws IOException {
        Path directory = Files.createDirectories(resolveBlobDirectory(options));
        locks = CacheLocks.openLocks(directory.resolve("lock"));
        space = new CacheSpace(directory, options.maxBytes(), locks);
        try {
            space.reserveBytes(0);
        } catch (IOException e) {
            locks.close();
            throw e;
        }
    }

    /** Returns null, with a warning, if the cache cannot be used, as on a full disk. */
    static @Nullable BlobCache openCache(RestoreOptions.Cache options) throws InterruptedIOException {
        try {
            return new BlobCache(options);
        } catch (InterruptedIOException e) {
            throw e;
        } catch (IOException e) {
            LOG.warn("downloading without the cache {}, which cannot be opened: {}", options.directory(), e.toString());
            return null;
        }
    }

    /** Returns the only subdirectory that the cache writes to, so that it can share a directory with other programs. */
    static Path resolveBlobDirectory(RestoreOptions.Cache options) throws IOException {
        return LocalFiles.resolveRealPath(options.directory().resolve("epochstore-blobs"));
    }

    /** Whether the cache has a file for this blob, which is not verified. */
    boolean hasBlob(Digest digest, long size) {
        return space.getBlobPath(digest).toFile().length() == size;
    }

    /**
     * Passes a blob to {@code reader}.
     *
     * @param shouldWait whether to wait for another download of the blob, instead of returning {@link Outcome#BUSY}
     * @param download writes the verified content if the cache lacks it
     */
    Outcome useBlob(Digest digest, long size, boolean shouldWait, ContentWriter download, BlobReader reader)
            throws IOException {
        FileChannel channel;
        try {
            channel = openVerifiedBlob(digest, size);
            if (channel == null) {
                try (FileLock lock = shouldWait ? awaitLock(digest, size) : tryLock(digest, size)) {
                    if (lock == null) {
                        return shouldWait ? Outcome.UNCACHED : Outcome.BUSY;
                    }
                    // The previous holder of the lock may have added the blob.
                    channel = openVerifiedBlob(digest, size);
                    channel = channel == null ? addBlob(digest, size, download) : channel;
                }
            }
        } catch (InterruptedIOException e) {
            throw e;
        } catch (IOException e) {
            if (!hasWarned.getAndSet(true)) {
                LOG.warn(
                        "downloading without the cache, which cannot hold {}: {}",
                        space.getBlobPath(digest),
                        e.getMessage());
            }
            return Outcome.UNCACHED;
        }
        if (channel == null) {
            return Outcome.UNCACHED;
        }
        try (FileChannel openChannel = channel) {
            reader.readBlob(openChannel);
        }
        return Outcome.USED;
    }

    @Override
    public void close() throws IOException {
        locks.close();
    }

    /** Returns null if the blob is absent or damaged. */
    private @Nullable FileChannel openVerifiedBlob(Digest digest, long size) throws IOException {
        if (!hasBlob(digest, size)) {
            return null;
        }
        Path path = space.getBlobPath(digest);
        FileChannel channel;
        try {
            channel = FileChannel.open(path, LinkOption.NOFOLLOW_LINKS);
        } catch (NoSuchFileException e) {
            return null;
        }
        boolean isIntact = false;
        try {
            recordAccess(path);
            isIntact = LocalFiles.computeDigest(channel).equals(digest);
            return isIntact ? channel : null;
        } finally {
            if (!isIntact) {
                channel.close();
            }
        }
    }

    /** Returns null if the blob does not fit. The caller holds its lock. */
    private @Nullable FileChannel addBlob(Digest digest, long size, ContentWriter download) throws IOException {
        FileChannel channel = space.createPartialFile(digest, size);
        if (channel == null) {
            return null;
        }
        Path partialPath = space.getPartialPath(digest, size);
        try {
            download.writeContent(channel);
            Files.move(partialPath, space.getBlobPath(digest), StandardCopyOption.ATOMIC_MOVE);
            return channel;
        } catch (IOException | RuntimeException e) {
            channel.close();
            Files.deleteIfExists(partialPath);
            throw e;
        }
    }

    /** Returns null once the holder's download has stalled. */
    private @Nullable FileLock awaitLock(Digest digest, long size) throws IOException {
        for (long pollNanos = MIN_POLL_NANOS; ; pollNanos = Math.min(2 * pollNanos, MAX_POLL_NANOS)) {
            FileLock lock = tryLock(digest, size);
            Observation observation = observations.get(digest);
            if (lock != null
                    || (observation != null && System.nanoTime() - observation.startNanos > STALL_TIMEOUT_NANOS)) {
                return lock;
            }
            TaskGroup.sleepNanos(pollNanos);
        }
    }

    /** Returns null, and observes the holder's download, if the blob is locked. */
    private @Nullable FileLock tryLock(Digest digest, long size) throws IOException {
        FileLock lock = locks.tryLockBlob(digest);
        if (lock != null) {
            observations.remove(digest);
            return lock;
        }
        long partialBytes = space.getPartialPath(digest, size).toFile().length();
        observations.merge(
                digest,
                new Observation(partialBytes, System.nanoTime()),
                (earlier, current) -> earlier.partialBytes == partialBytes ? earlier : current);
        return null;
    }

    /** Eviction goes by the access time, which a mount option may keep a read from setting. */
    private static void recordAccess(Path path) {
        try {
            Files.getFileAttributeView(path, BasicFileAttributeView.class)
                    .setTimes(null, FileTime.from(Instant.now()), null);
        } catch (IOException e) {
            LOG.debug("cannot set the access time of {}, which may belong to another user", path, e);
        }
    }
}
