package io.epochstore.node.replica;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.node.membership.LocalView;
import io.epochstore.node.membership.NodeContext;
import io.epochstore.store.WriteResult;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The large uploads that clients have staged on this node and not committed. */
public final class UploadRegistry {
    private static final int MAX_UPLOADS = 256;
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final long ACTIVE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final class Entry {
        final ChunkedUpload upload;
        long lastChunkNanos;

        Entry(ChunkedUpload upload) {
            this.upload = upload;
        }
    }

    private final NodeContext context;
    private final Map<Long, Entry> entries = new LinkedHashMap<>();
    private final EarlyChunks earlyChunks;
    private final ExpectedBlobs expectedBlobs;

    public UploadRegistry(NodeContext context) {
        this.context = context;
        this.earlyChunks = new EarlyChunks(context);
        this.expectedBlobs = new ExpectedBlobs(context.loop());
    }

    public void start() {
        context.loop().scheduleRepeating(IDLE_TIMEOUT_NANOS / 4, this::abortIdleUploads);
    }

    static Failure describeFailure(LocalView view, WriteResult result) {
        return switch (result) {
            case NO_SPACE -> view.createFailure(ErrorCode.NO_SPACE, "the node's disk is full");
            case OVERLOADED -> view.createFailure(ErrorCode.OVERLOADED, "the node's write queue is full");
            case UNAVAILABLE ->
                view.createFailure(
                        ErrorCode.UNAVAILABLE, "the node's store is starting or closing, or cannot open a file");
            case ABORTED -> view.createFailure(ErrorCode.CONTENT_NEEDED, "the upload was aborted");
            case DIGEST_MISMATCH ->
                view.createFailure(ErrorCode.DIGEST_MISMATCH, "the content does not match its digest");
            case DISK_ERROR -> view.createFailure(ErrorCode.UNAVAILABLE, "the node's disk failed a write");
            case OK -> throw new IllegalArgumentException("result=OK is not a failure");
        };
    }

    /** Whether a client is sending {@code digest} now, so that sync need not fetch it. */
    public boolean isReceiving(Digest digest) {
        long nowNanos = context.loop().readNanos();
        return expectedBlobs.containsDigest(digest)
                || entries.values().stream()
                        .anyMatch(entry -> entry.upload.getDigest().equals(digest)
                                && nowNanos - entry.lastChunkNanos < ACTIVE_NANOS);
    }

    /** Records that a client was asked for the content of {@code digest}. */
    void expectContent(Digest digest) {
        expectedBlobs.addDigest(digest);
    }

    void stageChunk(StageChunk chunk, Consumer<Response> responder) {
        Entry existing = entries.get(chunk.uploadId());
        Failure refusal = findRefusal(chunk, existing == null ? null : existing.upload);
        if (refusal != null) {
            responder.accept(refusal);
            return;
        }
        if (chunk.offset() > (existing == null ? 0 : existing.upload.getNextOffset())) {
            earlyChunks.holdChunk(chunk, responder);
            return;
        }
        Entry entry = entries.computeIfAbsent(
                chunk.uploadId(),
                uploadId -> new Entry(new ChunkedUpload(context.store(), chunk.digest(), chunk.size())));
        entry.lastChunkNanos = context.loop().readNanos();
        entry.upload.addChunk(chunk.offset(), chunk.payload(), result -> {
            if (result == WriteResult.OK) {
                responder.accept(Response.DONE);
            } else {
                entries.remove(chunk.uploadId(), entry);
                responder.accept(describeFailure(context.view(), result));
            }
        });
        earlyChunks
                .removeChunks(chunk.uploadId(), entry.upload.getNextOffset())
                .forEach(successor -> stageChunk(successor.chunk(), successor.responder()));
    }

    private @Nullable Failure findRefusal(StageChunk chunk, @Nullable ChunkedUpload upload) {
        LocalView view = context.view();
        if (chunk.size() > Limits.MAX_BLOB_BYTES) {
            return view.createFailure(
                    ErrorCode.TOO_LARGE,
                    "size=%d exceeds the limit of %d bytes".formatted(chunk.size(), Limits.MAX_BLOB_BYTES));
        }
        boolean isWellFormed = chunk.size() > Limits.CHUNK_BYTES
                && chunk.offset() >= 0
                && chunk.offset() < chunk.size()
                && chunk.offset() % Limits.CHUNK_BYTES == 0
                && chunk.payload().getLength() == ChunkedUpload.getChunkLength(chunk.size(), chunk.offset());
        if (!isWellFormed
                || (upload != null
                        && (upload.getSize() != chunk.size()
                                || !upload.getDigest().equals(chunk.digest())
                                || !upload.isInWindow(chunk.offset())))) {
            return view.createFailure(
                    ErrorCode.INVALID_REQUEST,
                    "invalid chunk of uploadId=%d: size=%d, offset=%d, length=%d"
                            .formatted(
                                    chunk.uploadId(),
                                    chunk.size(),
                                    chunk.offset(),
                                    chunk.payload().getLength()));
        }
        if (upload == null && chunk.offset() / Limits.CHUNK_BYTES >= Limits.UPLOAD_WINDOW_CHUNKS) {
            return view.createFailure(ErrorCode.CONTENT_NEEDED, "uploadId=%d was dropped".formatted(chunk.uploadId()));
        }
        if (upload == null && entries.size() >= MAX_UPLOADS) {
            return view.createFailure(
                    ErrorCode.OVERLOADED, "the node has its limit of %d uploads".formatted(MAX_UPLOADS));
        }
        return null;
    }

    /** Hands over the upload, if it is completely staged. */
    @Nullable
    ChunkedUpload removeCompleteUpload(long uploadId, Digest digest) {
        Entry entry = entries.get(uploadId);
        if (entry == null
                || !entry.upload.isComplete()
                || !entry.upload.getDigest().equals(digest)) {
            return null;
        }
        entries.remove(uploadId);
        return entry.upload;
    }

    void abortUpload(long uploadId) {
        Entry entry = entries.remove(uploadId);
        if (entry != null) {
            entry.upload.abort();
        }
    }

    private void abortIdleUploads() {
        long nowNanos = context.loop().readNanos();
        entries.entrySet().stream()
                .filter(entry -> nowNanos - entry.getValue().lastChunkNanos > IDLE_TIMEOUT_NANOS)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::abortUpload);
    }
}
