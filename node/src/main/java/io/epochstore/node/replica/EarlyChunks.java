package io.epochstore.node.replica;

import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.node.membership.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The chunks that have arrived before their predecessor. Usually that was refused and never comes, so they are bounded in
 * number and time: an unanswered request takes the server's memory, without which it refuses reads too.
 */
final class EarlyChunks {
    private static final int MAX_COUNT = Limits.UPLOAD_WINDOW_CHUNKS;
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A chunk and its sender. */
    record Waiter(StageChunk chunk, Consumer<Response> responder) {}

    private final NodeContext context;
    private final List<Waiter> waiters = new ArrayList<>();

    EarlyChunks(NodeContext context) {
        this.context = context;
    }

    /** The count does not limit a chunk that {@code isGranted}, since its memory is reserved. */
    void holdChunk(StageChunk chunk, boolean isGranted, Consumer<Response> responder) {
        var waiter = new Waiter(chunk, chunk.payload().retainUntil(responder));
        if (!isGranted && waiters.size() >= MAX_COUNT) {
            refuseChunk(waiter);
            return;
        }
        waiters.add(waiter);
        context.loop().schedule(TIMEOUT_NANOS, () -> {
            if (waiters.remove(waiter)) {
                refuseChunk(waiter);
            }
        });
    }

    /** Hands over an upload's chunks up to the one at {@code offset}, once for each request that carried them. */
    List<Waiter> removeChunks(long uploadId, long offset) {
        List<Waiter> removed = waiters.stream()
                .filter(waiter -> waiter.chunk.uploadId() == uploadId && waiter.chunk.offset() <= offset)
                .toList();
        waiters.removeAll(removed);
        return removed;
    }

    private void refuseChunk(Waiter waiter) {
        String message = "the chunk before offset=%d of uploadId=%d has not arrived"
                .formatted(waiter.chunk.offset(), waiter.chunk.uploadId());
        waiter.responder.accept(context.view().createFailure(ErrorCode.OVERLOADED, message));
    }
}
