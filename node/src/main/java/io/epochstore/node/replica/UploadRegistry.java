package io.epochstore.node.replica;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.admission.MemoryAccount;
import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.core.admission.Priority;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.node.membership.LocalView;
import io.epochstore.node.membership.NodeContext;
import io.epochstore.node.membership.RecentDigests;
import io.epochstore.store.WriteResult;
import io.epochstore.store.index.CopyState;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The large uploads that clients have opened on this node and not committed, and the one budget that limits them. */
public final class UploadRegistry {
    /** Grants take up to three quarters of this. The rest bounds the open uploads, to between 4,096 and 16,384. */
    private static final long BUDGET_BYTES = 96 << 20;

    private static final long OPEN_UPLOAD_BYTES = 2048;
    private static final int MAX_ABORTED_UPLOAD_COUNT = 16_384;
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long GRANT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** Longer than silent clients can hold all grants. */
    private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final class Entry {
        final long uploadId;
        final SharedUploads.Staging staging;
        final ChunkedUpload upload;
        final UploadGrant grant;
        long lastActivityNanos;

        /** The {@code OpenUpload} that waits for a grant. */
        @Nullable
        PendingOpen pendingOpen;

        Entry(long uploadId, SharedUploads.Staging staging) {
            this.uploadId = uploadId;
            this.staging = staging;
            upload = staging.upload;
            grant = new UploadGrant(upload, budget, () -> answerGrant(this));
        }

        Response.UploadWindow getWindow() {
            return new Response.UploadWindow(
                    upload.getWrittenBytes(), grant.getGrantedOffset(), staging.hasOtherContributor(uploadId));
        }

        /** Content that differs from its digest is this upload's fault only if all of it is its own. */
        Failure describeResult(WriteResult result) {
            return result == WriteResult.DIGEST_MISMATCH && staging.hasOtherContributor(uploadId)
                    ? context.view()
                            .createFailure(
                                    ErrorCode.CONTENT_NEEDED,
                                    "the chunks of concurrent uploads do not match the digest")
                    : describeFailure(context.view(), result);
        }
    }

    private record PendingOpen(Consumer<Response> responder, EventLoop.Timer timer) {}

    private final NodeContext context;
    private final Map<Long, Entry> entries = new LinkedHashMap<>();
    private final SequencedSet<Long> abortedUploadIds = new LinkedHashSet<>();
    private final MemoryBudget budget = new MemoryBudget(BUDGET_BYTES);
    private final MemoryAccount openUploadAccount = budget.openAccount(Priority.INTERACTIVE);
    private final UploadPacer pacer;
    private final EarlyChunks earlyChunks;
    private final SharedUploads sharedUploads;

    /**
     * The blobs whose content this node has just asked a client for. The other replicas may list such a blob before it arrives
     * here, and a fetch would then move it twice. A client that never sends the content delays sync only once.
     */
    private final RecentDigests expectedBlobs;

    /** When any upload last got a grant or wrote a chunk. */
    private long lastProgressNanos;

    private long lastWriteNanos;

    public UploadRegistry(NodeContext context, UploadPacer pacer) {
        this.context = context;
        this.pacer = pacer;
        lastWriteNanos = context.loop().readNanos() - STALL_TIMEOUT_NANOS;
        this.earlyChunks = new EarlyChunks(context);
        this.sharedUploads = new SharedUploads(context.store());
        this.expectedBlobs = new RecentDigests(context.loop());
    }

    public void start() {
        context.loop().scheduleRepeating(CHECK_INTERVAL_NANOS, this::checkUploads);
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
            case NO_COPY -> view.createFailure(ErrorCode.CONTENT_NEEDED, "the node has no copy of the blob");
            case ENDED -> view.createFailure(ErrorCode.STALE_EPOCH, "the write's generation has ended");
            case DISK_ERROR -> view.createFailure(ErrorCode.UNAVAILABLE, "the node's disk failed a write");
            case OK -> throw new IllegalArgumentException("result=OK is not a failure");
        };
    }

    /** Whether a client is sending {@code digest} now, so that sync need not fetch it. */
    public boolean isReceiving(Digest digest) {
        return expectedBlobs.containsDigest(digest);
    }

    /** Records that a client was asked for the content of {@code digest}. */
    void expectContent(Digest digest) {
        expectedBlobs.addDigest(digest);
    }

    void openUpload(BlobRequest.OpenUpload request, Consumer<Response> responder) {
        Failure refusal = findRefusal(request.uploadId(), request.digest(), request.size());
        if (refusal != null) {
            responder.accept(refusal);
            return;
        }
        if (request.mayShare() && hasCopy(request.digest(), request.size())) {
            dropUpload(request.uploadId());
            responder.accept(new Response.UploadWindow(request.size(), request.size(), true));
            return;
        }
        Entry entry = openEntry(request, responder);
        if (entry == null) {
            return;
        }
        if (entry.grant.canProceed()) {
            responder.accept(entry.getWindow());
            return;
        }
        answerQueuedOpen(entry);
        entry.pendingOpen = new PendingOpen(
                responder,
                context.loop().schedule(BlobRequest.OpenUpload.MAX_WAIT_NANOS, () -> answerQueuedOpen(entry)));
        entry.grant.requestWindow();
    }

    /** Whether another write has stored the blob since this one was asked for its content. Its commit verifies that copy. */
    private boolean hasCopy(Digest digest, long size) {
        CopyState state = context.store().getCopyState(digest);
        return state == CopyState.PENDING
                || (state == CopyState.DURABLE && context.store().getBlobSize(digest) == size);
    }

    void stageChunk(StageChunk chunk, Consumer<Response> responder) {
        Entry existing = entries.get(chunk.uploadId());
        Failure refusal = findChunkRefusal(chunk, existing);
        if (refusal != null) {
            responder.accept(refusal);
            return;
        }
        if (chunk.offset() > (existing == null ? 0 : existing.upload.getNextOffset())) {
            boolean isGranted = existing != null && chunk.offset() < existing.grant.getGrantedOffset();
            earlyChunks.holdChunk(chunk, isGranted, responder);
            return;
        }
        Entry entry = openEntry(new BlobRequest.OpenUpload(chunk.uploadId(), chunk.digest(), chunk.size()), responder);
        if (entry == null) {
            return;
        }
        entry.grant.recordArrival(chunk.offset());
        entry.staging.recordChunk(chunk.uploadId(), chunk.offset());
        entry.upload.addChunk(chunk.offset(), chunk.payload(), result -> {
            if (result == WriteResult.OK) {
                lastProgressNanos = context.loop().readNanos();
                lastWriteNanos = lastProgressNanos;
                entry.lastActivityNanos = lastProgressNanos;
                pacer.paceChunk(() -> {
                    entry.grant.advanceWindow();
                    responder.accept(entry.getWindow());
                });
            } else {
                removeEntry(chunk.uploadId(), entry);
                responder.accept(entry.describeResult(result));
            }
        });
        earlyChunks
                .removeChunks(chunk.uploadId(), entry.upload.getNextOffset())
                .forEach(successor -> stageChunk(successor.chunk(), successor.responder()));
    }

    public Response checkProgress() {
        return context.loop().readNanos() - lastWriteNanos < STALL_TIMEOUT_NANOS / 2
                ? Response.DONE
                : createStallFailure();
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
        boolean mayCommit = entry.staging.tryStartCommit();
        removeEntry(uploadId, entry);
        return mayCommit ? entry.upload : null;
    }

    /** Ends the upload for good. Its earlier requests may still arrive, and must not open it again. */
    public void abortUpload(long uploadId) {
        abortedUploadIds.addLast(uploadId);
        if (abortedUploadIds.size() > MAX_ABORTED_UPLOAD_COUNT) {
            abortedUploadIds.removeFirst();
        }
        dropUpload(uploadId);
    }

    /** Deletes what was staged. The client may start again with the same {@code uploadId}. */
    private void dropUpload(long uploadId) {
        Entry entry = entries.get(uploadId);
        if (entry != null) {
            removeEntry(uploadId, entry);
        }
    }

    /** Returns the upload, which is opened if it is new, and records a request for it. Returns null after a refusal. */
    private @Nullable Entry openEntry(BlobRequest.OpenUpload request, Consumer<Response> responder) {
        long uploadId = request.uploadId();
        if (!entries.containsKey(uploadId) && !openUploadAccount.tryReserve(OPEN_UPLOAD_BYTES)) {
            responder.accept(context.view()
                    .createFailure(
                            ErrorCode.OVERLOADED,
                            "the node has uploadCount=%d open uploads".formatted(entries.size())));
            return null;
        }
        Entry entry = entries.get(uploadId);
        if (entry == null) {
            SharedUploads.Admission admission =
                    sharedUploads.openStaging(request, context.view().getNamespaces());
            if (admission instanceof SharedUploads.Refusal(ErrorCode code, String message)) {
                openUploadAccount.release(OPEN_UPLOAD_BYTES);
                responder.accept(context.view().createFailure(code, message));
                return null;
            }
            entry = new Entry(uploadId, (SharedUploads.Staging) admission);
            entries.put(uploadId, entry);
        }
        WriteResult status = entry.upload.getStatus();
        if (status != WriteResult.OK) {
            dropUpload(uploadId);
            responder.accept(entry.describeResult(status));
            return null;
        }
        entry.lastActivityNanos = context.loop().readNanos();
        expectedBlobs.renewDigest(request.digest());
        return entry;
    }

    private void removeEntry(long uploadId, Entry entry) {
        if (entries.remove(uploadId, entry)) {
            entry.grant.close();
            openUploadAccount.release(OPEN_UPLOAD_BYTES);
            answerOpen(entry, describeFailure(context.view(), WriteResult.ABORTED));
            entry.staging.removeUser();
        }
    }

    private void answerGrant(Entry entry) {
        lastProgressNanos = context.loop().readNanos();
        answerOpen(entry, entry.getWindow());
    }

    /** An empty window extends the client's deadline, so it is sent only while the queue moves. */
    private void answerQueuedOpen(Entry entry) {
        answerOpen(
                entry,
                context.loop().readNanos() - lastProgressNanos < STALL_TIMEOUT_NANOS
                        ? entry.getWindow()
                        : createStallFailure());
    }

    private Failure createStallFailure() {
        return context.view().createFailure(ErrorCode.UNAVAILABLE, "no upload of the node makes progress");
    }

    private void answerOpen(Entry entry, Response response) {
        PendingOpen open = entry.pendingOpen;
        if (open != null) {
            entry.pendingOpen = null;
            entry.lastActivityNanos = context.loop().readNanos();
            open.timer().cancel();
            open.responder().accept(response);
        }
    }

    private @Nullable Failure findRefusal(long uploadId, Digest digest, long size) {
        if (abortedUploadIds.contains(uploadId)) {
            return describeFailure(context.view(), WriteResult.ABORTED);
        }
        if (size > Limits.MAX_BLOB_BYTES) {
            return context.view()
                    .createFailure(
                            ErrorCode.TOO_LARGE,
                            "size=%d exceeds the limit of %d bytes".formatted(size, Limits.MAX_BLOB_BYTES));
        }
        Entry entry = entries.get(uploadId);
        if (size <= Limits.CHUNK_BYTES
                || (entry != null
                        && (entry.upload.getSize() != size
                                || !entry.upload.getDigest().equals(digest)))) {
            return context.view()
                    .createFailure(
                            ErrorCode.INVALID_REQUEST,
                            "uploadId=%d cannot have size=%d and digest=%s".formatted(uploadId, size, digest));
        }
        return null;
    }

    private @Nullable Failure findChunkRefusal(StageChunk chunk, @Nullable Entry entry) {
        Failure refusal = findRefusal(chunk.uploadId(), chunk.digest(), chunk.size());
        if (refusal != null) {
            return refusal;
        }
        int length = chunk.payload().getLength();
        boolean isWellFormed = chunk.offset() >= 0
                && chunk.offset() < chunk.size()
                && chunk.offset() % Limits.CHUNK_BYTES == 0
                && length == ChunkedUpload.getChunkLength(chunk.size(), chunk.offset());
        if (!isWellFormed || (entry != null && !entry.upload.isInWindow(chunk.offset()))) {
            return context.view()
                    .createFailure(
                            ErrorCode.INVALID_REQUEST,
                            "invalid chunk of uploadId=%d: size=%d, offset=%d, length=%d"
                                    .formatted(chunk.uploadId(), chunk.size(), chunk.offset(), length));
        }
        if (entry == null && chunk.offset() / Limits.CHUNK_BYTES >= Limits.UPLOAD_WINDOW_CHUNKS) {
            return context.view()
                    .createFailure(ErrorCode.CONTENT_NEEDED, "uploadId=%d was dropped".formatted(chunk.uploadId()));
        }
        return null;
    }

    private void checkUploads() {
        long nowNanos = context.loop().readNanos();
        new LinkedHashMap<>(entries).forEach((uploadId, entry) -> {
            long idleNanos = nowNanos - entry.lastActivityNanos;
            if (idleNanos > IDLE_TIMEOUT_NANOS) {
                dropUpload(uploadId);
            } else if (idleNanos > GRANT_TIMEOUT_NANOS) {
                entry.grant.revoke();
            } else {
                entry.grant.checkSpeed();
            }
        });
    }
}
