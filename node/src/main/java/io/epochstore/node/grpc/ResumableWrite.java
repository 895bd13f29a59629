package io.epochstore.node.grpc;

import com.google.protobuf.ByteString;
import io.epochstore.client.PutResult;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.node.service.BlobService;
import io.epochstore.node.service.TransferMemory;
import io.epochstore.node.service.Upload;
import io.grpc.Status;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Upload} that outlives the call that began it. It takes content from one {@link Writer} at a time. Its state is confined
 * to the loop on which it began, and its package-private methods may be called from any loop.
 */
final class ResumableWrite implements Upload.Listener {
    /** The call that supplies the content. Its methods are called on the write's loop. */
    interface Writer {
        /** Called when the write has consumed the last {@link #appendContent}. */
        void requestContent();

        /** Called last. OK means that the blob is saved, which can be known before the content has ended. */
        void handleStatus(Status status);
    }

    /** How long a write without a call waits to be resumed, unless memory is scarce. */
    private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(60);

    private static final long EXPIRY_CHECK_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The writes without a call hold at most the loop's budget divided by this. No limit on calls or connections counts them. */
    private static final int DETACHED_MEMORY_DIVISOR = 4;

    private static final Status EXPIRED =
            Status.ABORTED.withDescription("the upload has expired; restart at write_offset=0");
    private static final Status SUPERSEDED = Status.ABORTED.withDescription("another call has taken over this upload");

    private final EventLoop loop;
    private final BlobService service;
    private final WriteRegistry registry;
    private final ResourceName name;
    private final Upload upload;
    private final SequencedSet<ResumableWrite> detachedWrites;
    private volatile long receivedBytes;
    private @Nullable Writer writer;

    /** What the upload has not yet taken of the last {@link #appendContent}, or null if the writer has been asked for more. */
    private @Nullable ByteString pendingContent;

    private boolean isPaused = true;
    private boolean isContentEnded;
    private @Nullable Status finalStatus;
    private EventLoop.Timer expiryTimer = () -> {};

    private ResumableWrite(EventLoop loop, BlobService service, WriteRegistry registry, ResourceName name) {
        this.loop = loop;
        this.service = service;
        this.registry = registry;
        this.name = name;
        detachedWrites = registry.getDetachedWrites(loop);
        upload = service.createUpload(name.blob().createUploadRequest(), this);
    }

    /** Begins and registers a write. Called on {@code loop}. */
    static ResumableWrite startWrite(EventLoop loop, BlobService service, WriteRegistry registry, ResourceName name) {
        var write = new ResumableWrite(loop, service, registry, name);
        registry.addWrite(name, write);
        write.upload.start();
        if (name.blob().size() > Limits.CHUNK_BYTES && write.finalStatus == null) {
            name.blob().checkSaved(service, isSaved -> {
                if (isSaved) {
                    write.abortUpload(Status.OK);
                }
            });
        }
        return write;
    }

    /** Returns the offset at which to resume. It stays below the blob's size, which some clients take to mean "saved". */
    long getCommittedBytes() {
        return Math.min(receivedBytes, Math.max(0, name.blob().size() - 1));
    }

    /** Makes {@code newWriter}, whose content begins at {@code offset}, the only writer. */
    void attachWriter(Writer newWriter, long offset) {
        loop.execute(() -> {
            if (finalStatus != null) {
                newWriter.handleStatus(finalStatus);
            } else if (offset > receivedBytes) {
                newWriter.handleStatus(createOffsetMismatch(offset, getCommittedBytes()));
            } else {
                dismissWriter(SUPERSEDED);
                expiryTimer.cancel();
                detachedWrites.remove(this);
                writer = newWriter;
            }
        });
    }

    /** Adds the content at {@code offset}. A superseded call may have supplied some of it already, and that part is skipped. */
    void appendContent(Writer source, long offset, ByteString content) {
        runForWriter(source, () -> {
            pendingContent = content.substring((int) Math.min(receivedBytes - offset, content.size()));
            feedUpload();
        });
    }

    void endContent(Writer source) {
        runForWriter(source, () -> {
            isContentEnded = true;
            feedUpload();
        });
    }

    /** Called when the call of {@code source} has ended. The write then waits to be resumed. */
    void detachWriter(Writer source) {
        runForWriter(source, () -> {
            writer = null;
            pendingContent = null;
            scheduleExpiry(loop.readNanos());
            detachedWrites.add(this);
            if ((long) detachedWrites.size() * TransferMemory.BASE_BYTES
                    > service.getBudget().getCapacityBytes() / DETACHED_MEMORY_DIVISOR) {
                detachedWrites.getFirst().abortUpload(EXPIRED);
            }
        });
    }

    void abort() {
        loop.execute(() -> abortUpload(SUPERSEDED));
    }

    static Status createOffsetMismatch(long offset, long committedBytes) {
        return Status.ABORTED.withDescription("write_offset=%d, but this node has committed_size=%d; resume from there"
                .formatted(offset, committedBytes));
    }

    @Override
    public void beginContent() {
        setPaused(false);
    }

    @Override
    public void setPaused(boolean isPaused) {
        this.isPaused = isPaused;
        if (!isPaused) {
            loop.execute(this::feedUpload);
        }
    }

    @Override
    public void handleResult(PutResult result) {
        finish(ApiStatuses.convertWriteResult(result));
    }

    private void runForWriter(Writer source, Runnable task) {
        loop.execute(() -> {
            if (source.equals(writer)) {
                task.run();
            }
        });
    }

    private void feedUpload() {
        while (pendingContent != null && !pendingContent.isEmpty() && !isPaused) {
            int pieceBytes = Math.min(pendingContent.size(), Upload.MAX_PIECE_BYTES);
            ByteBuffer piece = pendingContent.substring(0, pieceBytes).asReadOnlyByteBuffer();
            pendingContent = pendingContent.substring(pieceBytes);
            receivedBytes = Math.addExact(receivedBytes, pieceBytes);
            upload.writeContent(new Payload(List.of(Unpooled.wrappedBuffer(piece))));
        }
        if (writer != null && pendingContent != null && pendingContent.isEmpty()) {
            pendingContent = null;
            writer.requestContent();
        }
        if (isContentEnded) {
            upload.endContent();
        }
    }

    private void scheduleExpiry(long detachNanos) {
        expiryTimer = loop.schedule(EXPIRY_CHECK_NANOS, () -> {
            if (receivedBytes == 0
                    || loop.readNanos() - detachNanos >= RETENTION_NANOS
                    || service.getBudget().isOvercommitted()) {
                abortUpload(EXPIRED);
            } else {
                scheduleExpiry(detachNanos);
            }
        });
    }

    private void abortUpload(Status status) {
        if (finalStatus == null) {
            upload.cancel();
            finish(status);
        }
    }

    private void finish(Status status) {
        finalStatus = status;
        expiryTimer.cancel();
        detachedWrites.remove(this);
        registry.removeWrite(name, this);
        dismissWriter(status);
    }

    private void dismissWriter(Status status) {
        if (writer != null) {
            writer.handleStatus(status);
        }
        writer = null;
        pendingContent = null;
    }
}
