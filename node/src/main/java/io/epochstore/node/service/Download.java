package io.epochstore.node.service;

import io.epochstore.client.ChunkBudget;
import io.epochstore.client.ChunkSink;
import io.epochstore.client.DownloadVerifier;
import io.epochstore.client.Failed;
import io.epochstore.client.GetResult;
import io.epochstore.client.LocalCache;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.runtime.EventLoop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Streams a range of one blob to a client, at that client's speed. A small blob comes from the loop's cache or in one request. A large
 * one continues on a bulk loop. Its replicas verify each chunk by its tag; without tags or TLS, a whole blob is instead hashed here
 * before its last chunk.
 */
public final class Download {
    /** The transport's end of a download. */
    public interface Listener {
        /**
         * Called at most once, before {@link #beginBlob}, if the download is a large transfer. A transport that is on a request loop may
         * return true, move to a bulk loop, and there pass that loop's service to {@code continuation}. Meanwhile the download holds
         * nothing, and need not be cancelled. Afterwards it is confined to the new loop.
         */
        default boolean moveToBulkLoop(Consumer<BlobService> continuation) {
            return false;
        }

        /** See {@link ChunkSink#needsVerifiedChunks}. */
        default boolean needsVerifiedChunks() {
            return false;
        }

        /** Called once the blob is found, before any chunk, with the size of the whole blob. */
        void beginBlob(long size);

        /**
         * Borrows the next bytes, of which there is at least one. The next chunk follows once {@code onWritten} has run. A range of a blob
         * of up to {@link Limits#MAX_INLINE_BYTES} is one chunk in an array.
         */
        void writeChunk(Payload content, Runnable onWritten);

        /** Called last. After a failure, the chunks so far may be wrong, unless {@link #needsVerifiedChunks}. */
        void handleResult(GetResult result);
    }

    public static final long UNKNOWN_SIZE = ChunkSink.UNKNOWN_SIZE;

    private static final Failed CANCELLED = new Failed(ErrorCode.UNREACHABLE, "the download was cancelled");

    private final Digest digest;
    private final ByteRange range;
    private final long expectedSize;
    private final Listener listener;
    private BlobService service;
    private long blobSize = UNKNOWN_SIZE;
    private boolean isTransfer;
    private boolean isEnded;

    /** The client's callback while the listener writes a chunk. */
    private @Nullable Consumer<@Nullable Failed> pendingCallback;

    Download(BlobService service, Digest digest, ByteRange range, long expectedSize, Listener listener) {
        this.service = service;
        this.digest = digest;
        this.range = range;
        this.expectedSize = expectedSize;
        this.listener = listener;
    }

    /** May call the listener before it returns. */
    public void start() {
        if (!tryMove(expectedSize, this::findBlob)) {
            findBlob();
        }
    }

    /** Ends the download, and calls the listener no more. */
    public void cancel() {
        isEnded = true;
        resumeClient(CANCELLED);
    }

    private void findBlob() {
        Payload smallBlob = service.findSmallBlob(digest, range);
        if (smallBlob != null) {
            sendSmallBlob(smallBlob);
            return;
        }
        long cachedSize = range.isSuffix() ? UNKNOWN_SIZE : service.chunks.findBlobSize(digest, range.start());
        boolean expectsLargeBlob = expectedSize == UNKNOWN_SIZE || expectedSize > Limits.MAX_INLINE_BYTES;
        if (cachedSize != UNKNOWN_SIZE) {
            startLargeBlob(cachedSize);
        } else if (service.isBulk && expectsLargeBlob && range.equals(ByteRange.WHOLE)) {
            streamRange();
        } else {
            service.client.getInline(digest, this::handleInlineResult);
        }
    }

    private void handleInlineResult(GetResult result) {
        service.recordSmallBlob(digest, result);
        if (isEnded || !(result instanceof GetResult.Found(long size, Payload content))) {
            finish(result);
        } else if (size > Limits.MAX_INLINE_BYTES) {
            startLargeBlob(size);
        } else {
            sendSmallBlob(content);
        }
    }

    private void sendSmallBlob(Payload content) {
        int size = content.getLength();
        int length = (int) range.getLength(size);
        Runnable onWritten = () -> finish(new GetResult.Found(size, Payload.EMPTY));
        listener.beginBlob(size);
        if (length == 0 || isEnded) {
            onWritten.run();
        } else {
            listener.writeChunk(
                    length == size ? content : content.copyRange((int) range.getOffset(size), length), onWritten);
        }
    }

    private void startLargeBlob(long size) {
        blobSize = size;
        if (!tryMove(size, this::streamRange)) {
            streamRange();
        }
    }

    /** Returns whether {@code nextStep} will run on another loop. */
    private boolean tryMove(long size, Runnable nextStep) {
        if (isTransfer || size == UNKNOWN_SIZE || range.getLength(size) <= Limits.MAX_INLINE_BYTES) {
            return false;
        }
        isTransfer = true;
        return listener.moveToBulkLoop(bulkService -> {
            service = bulkService;
            nextStep.run();
        });
    }

    private void streamRange() {
        var window = new DownloadWindow(service.createTransferMemory(), service.isBulk);
        long offset = range.getOffset(blobSize);
        service.client.stream(digest, offset, range.maxLength(), new Sink(window), result -> {
            window.close();
            finish(result);
        });
    }

    private void resumeClient(@Nullable Failed failure) {
        Consumer<@Nullable Failed> callback = pendingCallback;
        pendingCallback = null;
        if (callback != null) {
            callback.accept(failure);
        }
    }

    private void finish(GetResult result) {
        if (!isEnded) {
            isEnded = true;
            listener.handleResult(result);
        }
    }

    private final class Sink implements ChunkSink {
        private final DownloadWindow window;

        Sink(DownloadWindow window) {
            this.window = window;
        }

        @Override
        public long findBlobSize() {
            return blobSize;
        }

        @Override
        public boolean expectsLargeBlob() {
            return true;
        }

        @Override
        public boolean trustsNodes() {
            return service.hasTls;
        }

        @Override
        public boolean needsVerifiedChunks() {
            return listener.needsVerifiedChunks();
        }

        @Override
        public ChunkBudget findBudget() {
            return window;
        }

        @Override
        public LocalCache findCache() {
            return new CachedBlob(service.loop, service.chunks, digest);
        }

        @Override
        public DownloadVerifier createVerifier(EventLoop loop, Digest blobDigest) {
            return service.fingerprints.createVerifier(loop, blobDigest, blobSize);
        }

        /** Without an earlier size the download is on a bulk loop, where the listener only records the large transfer. */
        @Override
        public void beginBlob(long size) {
            blobSize = size;
            if (!isEnded && tryMove(size, () -> {})) {
                throw new IllegalStateException("the listener has left a bulk loop");
            }
            if (!isEnded) {
                listener.beginBlob(size);
            }
        }

        @Override
        public void awaitCapacity(Consumer<@Nullable Failed> callback) {
            if (isEnded) {
                callback.accept(CANCELLED);
            } else {
                callback.accept(range.getLength(blobSize) > Limits.MAX_INLINE_BYTES ? window.open() : null);
            }
        }

        @Override
        public void writeChunk(Payload content, Consumer<@Nullable Failed> callback) {
            if (isEnded) {
                callback.accept(CANCELLED);
                return;
            }
            pendingCallback = callback;
            int byteCount = content.getLength();
            long startNanos = service.loop.readNanos();
            listener.writeChunk(content, () -> {
                window.recordWrite(byteCount, service.loop.readNanos() - startNanos);
                resumeClient(null);
            });
        }
    }
}
