package io.epochstore.node.sync;

import io.epochstore.core.Payload;
import io.epochstore.core.message.BlobRequest.Read;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LogPage;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Content;
import io.epochstore.node.replica.ChunkedUpload;
import io.epochstore.store.WriteResult;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Streams one large blob from one source into the store, a few chunks at a time. */
final class LargeBlobTransfer {
    private static final int WINDOW_CHUNKS = 4;

    private final TransferRoute route;
    private final LogPage.Entry entry;
    private final Consumer<WriteResult> callback;

    /** Begun with the first chunk, so that a queued transfer holds no file. */
    private @Nullable ChunkedUpload upload;

    private long nextOffset;
    private boolean isFinished;

    /** {@code callback} receives {@code OK} unless the local store refused the blob. */
    LargeBlobTransfer(TransferRoute route, LogPage.Entry entry, Consumer<WriteResult> callback) {
        this.route = route;
        this.entry = entry;
        this.callback = callback;
    }

    void start() {
        for (int index = 0; index < WINDOW_CHUNKS; index++) {
            requestNextChunk();
        }
    }

    private void requestNextChunk() {
        if (isFinished || nextOffset >= entry.size()) {
            return;
        }
        long offset = nextOffset;
        int length = ChunkedUpload.getChunkLength(entry.size(), offset);
        nextOffset += length;
        route.scheduler().submit(route.kind(), route::computeRank, length, permit -> {
            Runnable completion = permit::release;
            if (isFinished || !route.isStorable(entry)) {
                route.scheduler().refundBytes(length);
                completion.run();
                abort(WriteResult.OK);
                return;
            }
            TransferRoute.sendRequest(
                    List.of(route), new Read(0, entry.digest(), offset, length, false, 0, true), response -> {
                        if (response instanceof Content content
                                && content.payload().getLength() == length
                                && !isFinished) {
                            writeChunk(offset, content.payload(), completion);
                        } else {
                            // After a timeout, the content may still be in transit.
                            route.scheduler().refundBytes(reportsMissingCopy(response) ? length : 0);
                            completion.run();
                            abort(WriteResult.OK);
                        }
                    });
        });
    }

    private static boolean reportsMissingCopy(Response response) {
        return response instanceof Response.Absent
                || (response instanceof Response.Failure failure && failure.code() == ErrorCode.DAMAGED_COPY);
    }

    /** The transfer ends only once the chunk is written, so the scheduler's limit also bounds the chunks in memory. */
    private void writeChunk(long offset, Payload content, Runnable completion) {
        ChunkedUpload target =
                upload != null ? upload : new ChunkedUpload(route.context().store(), entry.digest(), entry.size());
        upload = target;
        target.addChunk(offset, content, result -> {
            completion.run();
            if (result != WriteResult.OK || !route.isStorable(entry)) {
                abort(result);
            } else if (target.isComplete() && !isFinished) {
                isFinished = true;
                target.commit(entry.claim(), commitResult -> {
                    route.context().syncedBlobs().renewDigest(entry.digest());
                    route.observer().recordStoredBytes(commitResult == WriteResult.OK ? entry.size() : 0);
                    callback.accept(commitResult);
                });
            } else {
                requestNextChunk();
            }
        });
    }

    private void abort(WriteResult result) {
        if (!isFinished) {
            isFinished = true;
            if (upload != null) {
                upload.abort();
            }
            if (result == WriteResult.DIGEST_MISMATCH) {
                route.reportDamage(entry.digest());
            }
            callback.accept(result);
        }
    }
}
