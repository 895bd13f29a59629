package io.epochstore.client;

import io.epochstore.client.routing.Peer;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.ErrorCode;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A large blob in the cluster. Each chunk is a read of its own that prefers the node which served the last one, so a
 * transfer fails over between holders in mid-stream.
 */
final class ClusterSource implements BlobSource {
    private final OperationContext context;
    private final Digest digest;
    private final long size;
    private @Nullable Peer holder;

    ClusterSource(OperationContext context, Digest digest, long size, @Nullable Peer holder) {
        this.context = context;
        this.digest = digest;
        this.size = size;
        this.holder = holder;
    }

    /** Returns the source of a blob that an inline read has found at {@code holder}. */
    static BlobSource createSource(
            OperationContext context, Digest digest, GetResult.Found found, @Nullable Peer holder) {
        return found.size() <= Limits.MAX_INLINE_BYTES
                ? BlobSource.fromBytes(found.content())
                : new ClusterSource(context, digest, found.size(), holder);
    }

    @Override
    public long getSize() {
        return size;
    }

    @Override
    public void readChunk(long offset, int length, Consumer<ChunkResult> callback) {
        ReadOperation.startRead(
                context, new ReadQuery.Range(digest, size, offset, length), holder, (result, servingPeer) -> {
                    holder = servingPeer;
                    callback.accept(
                            switch (result) {
                                case GetResult.Found found -> new ChunkResult.Chunk(found.content());
                                case GetResult.NotFound _ ->
                                    new Failed(
                                            ErrorCode.UNAVAILABLE,
                                            "the only copy of digest=%s disappeared during the transfer"
                                                    .formatted(digest));
                                case Failed error -> error;
                            });
                });
    }
}
