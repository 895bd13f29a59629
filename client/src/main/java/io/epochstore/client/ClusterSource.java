package io.epochstore.client;

import io.epochstore.client.routing.Peer;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.message.ErrorCode;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A large blob in the cluster. Each chunk is a read of its own that prefers the node which served the last one, so a
 * transfer fails over between holders in mid-stream.
 */
final class ClusterSource implements BlobSource {
    /** How far checksums protect the chunks. A failed checksum costs one read, but a failed digest the whole transfer. */
    enum Check {
        /** For a reader that hashes the blob, and can start again. */
        NONE,
        /**
         * For a reader that hashes the blob, and cannot take a chunk back. A node verifies a record once for all its parts, and
         * not at all if it is the whole blob, which the reader gets after the digest has matched.
         */
        EVERY_RECORD,
        /** For a reader that hashes the blob, and has every read compared with its checksum. */
        EVERY_READ,
        /** For a reader of a range, which cannot hash the blob. The node compares each chunk with its tag or a SHA-256. */
        CHUNK_HASH,

        /** The same for a reader that {@linkplain ChunkSink#trustsNodes trusts the nodes}, also of a whole blob. */
        TRUSTED_CHUNK_HASH
    }

    private final OperationContext context;
    private final Digest digest;
    private final long size;
    private final Check check;
    private final Set<Peer> servingPeers = new LinkedHashSet<>();
    private @Nullable Peer holder;
    private Payload firstChunk = Payload.EMPTY;

    /** The node that has served the latest part of the record {@link #verifiedRecordIndex}. */
    private @Nullable Peer verifiedPeer;

    private long verifiedRecordIndex;
    private boolean isAbsent;

    ClusterSource(OperationContext context, Digest digest, long size, @Nullable Peer holder, Check check) {
        this.context = context;
        this.digest = digest;
        this.size = size;
        this.holder = holder;
        this.check = check;
    }

    /** Returns the source of a blob that an inline read has found at {@code holder}. */
    static BlobSource createSource(
            OperationContext context, Digest digest, GetResult.Found found, @Nullable Peer holder) {
        return found.size() <= Limits.MAX_INLINE_BYTES
                ? BlobSource.fromPayload(found.payload())
                : new ClusterSource(context, digest, found.size(), holder, Check.EVERY_READ);
    }

    /** Whether the read of a chunk has proven that the blob is not saved (P6). */
    boolean isAbsent() {
        return isAbsent;
    }

    private Failed recordAbsence() {
        isAbsent = true;
        return new Failed(
                ErrorCode.UNAVAILABLE,
                "digest=%s was removed during the transfer: it has expired, was deleted or purged, or was never saved"
                        .formatted(digest));
    }

    @Override
    public long getSize() {
        return size;
    }

    @Override
    public void readChunk(long offset, int length, Consumer<ChunkResult> callback) {
        readChunk(offset, length, 0, callback);
    }

    /** The {@code elapsedNanos} that the caller has already waited for this chunk count toward the timeout. */
    void readChunk(long offset, int length, long elapsedNanos, Consumer<ChunkResult> callback) {
        if (offset == 0 && length == firstChunk.getLength()) {
            recordHolder(holder);
            callback.accept(new ChunkResult.Chunk(firstChunk));
            return;
        }
        long recordIndex = offset / Limits.CHUNK_BYTES;
        boolean isRecordVerified = check == Check.EVERY_RECORD && recordIndex == verifiedRecordIndex;
        var query = new ReadQuery.Range(
                digest, size, offset, length, chooseVerifier(offset, length), isRecordVerified ? verifiedPeer : null);
        var read = new ReadOperation(context, query, holder, false, (result, servingPeer) -> {
            recordHolder(servingPeer);
            verifiedPeer = servingPeer;
            verifiedRecordIndex = recordIndex;
            callback.accept(
                    switch (result) {
                        case GetResult.Found found -> new ChunkResult.Chunk(found.payload());
                        case GetResult.NotFound _ -> recordAbsence();

                        case Failed error -> error;
                    });
        });
        read.startAfterWait(elapsedNanos);
    }

    /** Serves the first chunk from {@code content} while {@code action} runs. A transfer that has to wait reads it again. */
    void lendFirstChunk(Payload content, Runnable action) {
        firstChunk = content;
        try {
            action.run();
        } finally {
            firstChunk = Payload.EMPTY;
        }
    }

    /** Has every node that has served a chunk verify its copy. */
    void reportDamage() {
        servingPeers.forEach(peer -> peer.reportDamage(digest));
    }

    private void recordHolder(@Nullable Peer servingPeer) {
        holder = servingPeer;
        if (servingPeer != null) {
            servingPeers.add(servingPeer);
        }
    }

    private ReadQuery.Verifier chooseVerifier(long offset, int length) {

        if (check == Check.CHUNK_HASH) {
            return ReadQuery.Verifier.NODE_HASH;
        }
        if (check == Check.TRUSTED_CHUNK_HASH) {
            return ReadQuery.Verifier.TRUSTED_NODE_HASH;
        }
        if (check == Check.NONE || (check == Check.EVERY_RECORD && length == size)) {
            return ReadQuery.Verifier.BLOB_DIGEST;
        }
        boolean isWholeRecord =
                offset % Limits.CHUNK_BYTES == 0 && length == Math.min(Limits.CHUNK_BYTES, size - offset);
        return isWholeRecord ? ReadQuery.Verifier.STORED_CHECKSUM : ReadQuery.Verifier.NODE;
    }
}
