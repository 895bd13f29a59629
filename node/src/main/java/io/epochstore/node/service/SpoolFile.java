package io.epochstore.node.service;

import io.epochstore.client.ChunkResult;
import io.epochstore.client.Failed;
import io.epochstore.client.FileSource;
import io.epochstore.core.Payload;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.node.replica.UnsavedSpace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The temporary file of one upload, which the first write creates. Confined to a loop, whose workers do the I/O. */
final class SpoolFile {
    private static final Logger LOG = LoggerFactory.getLogger(SpoolFile.class);

    private final EventLoop loop;
    private final SpoolDirectory directory;
    private final SpoolMonitor monitor;
    private volatile @Nullable FileChannel channel;
    private UnsavedSpace.Account account;
    private boolean isReady = true;

    /** Stays true after the callback of a write that has stalled. */
    private boolean isWriting;

    private boolean isClosed;

    SpoolFile(EventLoop loop, SpoolDirectory directory, SpoolMonitor monitor) {
        this.monitor = monitor;
        this.loop = loop;
        this.directory = directory;
        account = directory.shares().openAccount(Namespace.DEFAULT_ID, 0);
    }

    /** Charges the file to {@code namespace}. Called before any other method. */
    void setNamespace(Namespace namespace) {
        account = directory.shares().openAccount(namespace.id(), namespace.quotaBytes());
    }

    /** Whether no write is pending, and none has failed. */
    boolean isReady() {
        return isReady;
    }

    /** Passes a failure unless {@code byteCount} fits the directory and the namespace's share. */
    void checkSpace(long byteCount, Consumer<Optional<Failed>> callback) {
        monitor.runOperation(
                onResult -> loop.offloadFileAccess(
                        () -> {
                            long freeBytes = directory.readFreeBytes();
                            return SpoolDirectory.checkSpace(byteCount, freeBytes)
                                    .or(() -> checkShare(account.canReserve(byteCount, freeBytes), freeBytes));
                        },
                        onResult),
                Optional.of(SpoolMonitor.STALLED),
                callback);
    }

    /** Borrows {@code content}. After a stall it stays in memory only if a worker has begun to write it. */
    void appendContent(Payload content, Consumer<Optional<Failed>> callback) {
        isReady = false;
        var isClaimed = new AtomicBoolean();
        Payload retained = content.retain();
        monitor.runOperation(
                onResult -> startWrite(retained, isClaimed, onResult), Optional.of(SpoolMonitor.STALLED), failure -> {
                    if (!isClaimed.getAndSet(true)) {
                        retained.release();
                    }
                    isReady = failure.isEmpty();
                    callback.accept(failure);
                });
    }

    void readChunk(long offset, int length, Consumer<ChunkResult> callback) {
        var source = new FileSource(loop, Objects.requireNonNull(channel), offset + length);
        monitor.runOperation(onResult -> source.readChunk(offset, length, onResult), SpoolMonitor.STALLED, callback);
    }

    /** Deletes the file.  */
    void close() {
        isClosed = true;
        account.close();
        FileChannel openChannel = channel;
        if (openChannel != null && !isWriting) {
            new FileSource(loop, openChannel, 0).close();
        }
    }

    /** Whoever sets {@code isClaimed} releases {@code content}. */
    private void startWrite(Payload content, AtomicBoolean isClaimed, Consumer<Optional<Failed>> callback) {
        isWriting = true;
        loop.offloadFileAccess(
                () -> isClaimed.getAndSet(true) ? Optional.of(SpoolMonitor.STALLED) : writeContent(content),
                failure -> {
                    isWriting = false;
                    if (isClosed) {
                        close();
                    }
                    callback.accept(failure);
                });
    }

    private Optional<Failed> writeContent(Payload content) {
        try {
            long freeBytes = directory.readFreeBytes();
            Optional<Failed> shortage = SpoolDirectory.checkSpace(content.getLength(), freeBytes)
                    .or(() -> checkShare(account.tryReserve(content.getLength(), freeBytes), freeBytes));
            if (shortage.isPresent()) {
                return shortage;
            }
            FileChannel openChannel = channel;
            if (openChannel == null) {
                openChannel = directory.createFile();
                channel = openChannel;
            }
            ByteBuffer[] parts = content.toByteBuffers();
            long remainingBytes = content.getLength();
            while (remainingBytes > 0) {
                remainingBytes -= openChannel.write(parts);
            }
            return Optional.empty();
        } catch (IOException e) {
            LOG.warn("cannot spool an upload", e);
            return Optional.of(new Failed(ErrorCode.UNAVAILABLE, "cannot spool the upload: " + e.getMessage()));
        } finally {
            content.release();
        }
    }

    private static Optional<Failed> checkShare(boolean isWithinShare, long freeBytes) {
        return isWithinShare
                ? Optional.empty()
                : Optional.of(new Failed(
                        ErrorCode.UNAVAILABLE,
                        "the namespace's unfinished uploads would exceed its quota, or half of this node's freeBytes=%d; retry, or use another node"
                                .formatted(freeBytes)));
    }
}
