package io.epochstore.node.service;

import io.epochstore.client.Evidence;
import io.epochstore.client.ExistenceResult;
import io.epochstore.client.Failed;
import io.epochstore.client.PutResult;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.message.BlobRequest.ExchangeWriteAge;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Receives one blob from a client, verifies it and saves it.
 *
 * <p>If the digest is known and the client is fast, the content streams to the replicas while it arrives. If the client slows down or
 * that write fails, the blob is written again from the {@link UploadBuffer} once it is complete, so a slow client holds nothing on the
 * replicas.
 *
 * <p>Each replica hashes what it receives. So content with a known digest is hashed here only if it leaves the memory, or if the write
 * ends without a replica's verification. See {@code journal/one-pass-writes.md}.
 */
public final class Upload {
    /** The transport's end of an upload. */
    public interface Listener {
        /** Called once, when the upload can take content. Not called if it is refused. */
        void beginContent();

        /** While the upload is paused, the transport must not call {@link Upload#writeContent}. */
        void setPaused(boolean isPaused);

        /** Tells the transport that it may wait for, and read at once, up to {@code byteCount} further bytes. They still come in pieces. */
        default void expectContent(int byteCount) {}

        /** Called last. A failure can precede the end of the content. */
        void handleResult(PutResult result);
    }

    /** The most bytes in one call of {@link #writeContent}. */
    public static final int MAX_PIECE_BYTES = TransferMemory.BLOCK_BYTES;

    /** The content of a client that is slow for this long leaves the memory. */
    static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Twice the rate below which the client's write would miss its deadline. */
    private static final int MIN_STREAMED_BYTES_PER_TICK = 4 * Limits.CHUNK_BYTES;

    private enum State {
        STARTING,
        RECEIVING,
        VERIFYING,
        SAVING,
        ENDED
    }

    private final BlobService service;
    private final UploadRequest request;
    private final Listener listener;
    private final TransferMemory memory;
    private final SpoolFile file;
    private final UploadBuffer buffer;
    private State state = State.STARTING;
    private boolean isPaused;
    private boolean isDetachable;
    private boolean isDetached;
    private long startNanos;
    private long sizeAtLastTick;
    private EventLoop.Timer timer = () -> {};

    /** The source of the write in progress. */
    private @Nullable UploadSource source;

    /** The result of a write in which no replica verified the content. The client gets it only if its content is right. */
    private @Nullable PutResult unverifiedResult;

    /** Whether {@link #unverifiedResult} precedes the last byte, from which the retention counts. */
    private boolean needsRenewal;

    /** Set once the write is one of the node's {@link DetachableWrites}. */
    private @Nullable Digest detachableDigest;

    Upload(BlobService service, UploadRequest request, Listener listener) {
        this.service = service;
        this.request = request;
        this.listener = listener;
        memory = service.createTransferMemory();
        file = new SpoolFile(service.loop, service.spool, service.spoolMonitor);
        buffer = new UploadBuffer(
                service.loop, file, memory, request.expectedSize(), this::advance, this::handleSpoolFailure);
    }

    public void start() {
        Failed refusal = UploadRequest.findSizeExcess(request.expectedSize());
        if (refusal == null) {
            refusal = buffer.isSingleBlock()
                    ? memory.reserveSingleBlock((int) request.expectedSize())
                    : memory.reserveBase();
        }
        if (refusal != null) {
            finish(refusal);
        } else {
            // A mistyped namespace must not cost the whole content.
            service.resolveOpenNamespace(this::prepareBuffer, this::finish);
        }
    }

    private void prepareBuffer(Namespace namespace) {
        if (state != State.STARTING) {
            return;
        }
        file.setNamespace(namespace);
        if (request.expectedDigest() == null || isDetachable) {
            buffer.startHashing();
        }
        if (request.expectedSize() > memory.getMaxUploadBytes()) {
            buffer.startSpooling();
            file.checkSpace(
                    request.expectedSize(),
                    failure -> failure.ifPresentOrElse(this::handleSpoolFailure, this::beginContent));
        } else {
            beginContent();
        }
    }

    /** Borrows the next bytes, at most {@link #MAX_PIECE_BYTES}. */
    public void writeContent(Payload content) {
        if (content.getLength() > MAX_PIECE_BYTES) {
            throw new IllegalArgumentException("length=%d exceeds %d".formatted(content.getLength(), MAX_PIECE_BYTES));
        }
        if (state != State.RECEIVING) {
            return;
        }
        long previousSize = buffer.getSize();
        Failed overrun = request.findOverrun(previousSize + content.getLength());
        if (overrun != null) {
            finish(overrun);
            return;
        }
        buffer.appendContent(content);
        if (previousSize < Limits.CHUNK_BYTES && buffer.getSize() >= Limits.CHUNK_BYTES) {
            startStreamingIfFast();
        }
        advance();
    }

    public void endContent() {
        if (state == State.RECEIVING) {
            state = State.VERIFYING;
            timer.cancel();
            buffer.endContent();
            Digest digest = request.expectedDigest();
            if (digest != null && !buffer.isHashing()) {
                saveContent(digest);
            }
            advance();
        }
    }

    /** Calls the listener no more. A write that has already sent all content may still save the blob. */
    public void cancel() {
        if (state != State.ENDED) {
            releaseResources();
            abortWrite();
        }
    }

    /** Lets the write survive {@link #detach} once the content is complete and verified, unless another write of the blob does. */
    public void makeDetachable() {
        isDetachable = true;
    }

    /** Calls the listener no more, and cancels the write unless it is detachable. */
    public void detach() {
        isDetached = true;
        if (detachableDigest == null) {
            cancel();
        }
    }

    private void beginContent() {
        if (state == State.STARTING) {
            state = State.RECEIVING;
            startNanos = service.loop.readNanos();
            timer = service.loop.schedule(TICK_NANOS, this::handleTick);
            listener.beginContent();
        }
    }

    private void handleTick() {
        timer = service.loop.schedule(TICK_NANOS, this::handleTick);
        if (buffer.getSize() - sizeAtLastTick < MIN_STREAMED_BYTES_PER_TICK) {
            abortWrite();
            buffer.keepBlocksSmall();
            if (buffer.getHeldBytes() > TransferMemory.BASE_BYTES) {
                buffer.startSpooling();
            }
            listener.expectContent(0);
        }
        sizeAtLastTick = buffer.getSize();
    }

    private void startStreamingIfFast() {
        long maxNanos = TICK_NANOS * Limits.CHUNK_BYTES / MIN_STREAMED_BYTES_PER_TICK;
        Digest digest = request.expectedDigest();
        if (digest != null
                && request.epoch() == null
                && request.expectedSize() > 2 * Limits.CHUNK_BYTES
                && service.loop.readNanos() - startNanos <= maxNanos
                && service.tryAcquireStreamingSlot()) {
            startWrite(digest, request.expectedSize(), service::releaseStreamingSlot);
        }
    }

    private void advance() {
        if (state == State.RECEIVING) {
            boolean mustPause = buffer.getSize() != request.expectedSize() && !buffer.reserveNextPiece();
            listener.expectContent(buffer.getFreeBlockBytes());
            if (mustPause != isPaused) {
                isPaused = mustPause;
                listener.setPaused(mustPause);
            }
        } else if (state == State.VERIFYING && buffer.isHashed()) {
            saveContent(buffer.computeDigest());
        }
        if (source != null) {
            source.serveReads();
        }
    }

    /** Takes the content's digest or, unless the buffer is hashing, the expected one. */
    private void saveContent(Digest digest) {
        Failed mismatch = request.findMismatch(digest, buffer.getSize());
        if (mismatch != null) {
            finish(mismatch);
        } else if (needsRenewal) {
            renewClaim(digest);
        } else if (unverifiedResult != null) {
            finish(unverifiedResult);
        } else {
            state = State.SAVING;
            if (isDetachable && service.detachableWrites.tryAddWrite(digest, service.loop.readNanos())) {
                detachableDigest = digest;
                scheduleAgeReport(digest, service.loop.readNanos());
            }
            if (source == null) {
                startWrite(digest, buffer.getSize(), () -> {});
            }
            if (source != null) {
                source.permitLastChunk();
            }
        }
    }

    /** The earlier write has verified the copies. Their claim may have ended since, and then the blob is written again. */
    private void renewClaim(Digest digest) {
        state = State.SAVING;
        needsRenewal = false;
        service.findMissing(List.of(digest), Evidence.INDEX, result -> {
            if (state == State.SAVING) {
                if (!(result instanceof ExistenceResult.Checked checked
                        && checked.missing().isEmpty())) {
                    unverifiedResult = null;
                }
                saveContent(digest);
            }
        });
    }

    /** A load balancer may send the client's next request to another node. */
    private void scheduleAgeReport(Digest digest, long saveStartNanos) {
        timer = service.loop.schedule(ExchangeWriteAge.INTERVAL_NANOS, () -> {
            scheduleAgeReport(digest, saveStartNanos);
            service.client.exchangeWriteAge(
                    digest, Duration.ofNanos(service.loop.readNanos() - saveStartNanos), _ -> {});
        });
    }

    private void startWrite(Digest digest, long size, Runnable onClosed) {
        // A write that starts while content still arrives precedes the hash's result.
        boolean isVerified = state == State.SAVING && buffer.isHashing();
        var newSource = new UploadSource(buffer, size, isVerified, onClosed);
        source = newSource;
        service.startWrite(request, digest, newSource, result -> {
            if (newSource.equals(source)) {
                handleWriteResult(result, newSource.isVerifiedByWrite());
            }
        });
    }

    private void handleWriteResult(PutResult result, boolean isVerifiedByWrite) {
        if (state == State.SAVING && (isVerifiedByWrite || buffer.isHashing())) {
            // The source stays open, since the third copy continues in the background.
            releaseResources();
            reportResult(result);
        } else if (state == State.SAVING) {
            state = State.VERIFYING;
            unverifiedResult = result;
            source = null;
            buffer.startHashing();
            advance();
        } else {
            abortWrite();
            if (result instanceof PutResult.Saved) {
                unverifiedResult = result;
                needsRenewal = state == State.RECEIVING;
                buffer.startHashing();
            }
        }
    }

    private void abortWrite() {
        UploadSource abortedSource = source;
        source = null;
        if (abortedSource != null) {
            abortedSource.abort();
        }
    }

    private void finish(PutResult result) {
        if (state != State.ENDED) {
            cancel();
            reportResult(result);
        }
    }

    private void reportResult(PutResult result) {
        if (!isDetached) {
            listener.handleResult(result);
        }
    }

    /** Another node can take the upload, unless the replicas lack the space too. */
    private void handleSpoolFailure(Failed failure) {
        boolean isLocalShortage = failure.code() == ErrorCode.NO_SPACE && !service.client.isClusterFull();
        finish(isLocalShortage ? new Failed(ErrorCode.UNAVAILABLE, failure.message()) : failure);
        abortWrite();
    }

    private void releaseResources() {
        state = State.ENDED;
        timer.cancel();
        buffer.release();
        if (detachableDigest != null) {
            service.detachableWrites.removeWrite(detachableDigest);
        }
    }
}
