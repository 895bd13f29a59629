package io.epochstore.client;

import io.epochstore.client.routing.Peer;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.BlobRequest.Read;
import io.epochstore.core.message.BlobRequest.ReadInline;
import io.epochstore.core.message.Response.Content;
import org.jspecify.annotations.Nullable;

/** What one read asks of a node, and which answers are valid. */
sealed interface ReadQuery {
    /** What verifies the bytes of a {@link Range}. */
    enum Verifier {
        /** The node, by a tag or a SHA-256. */
        NODE_HASH,

        /** The same on a hop with TLS, which needs no checksum. */
        TRUSTED_NODE_HASH,
        /** The node, by its checksum. The caller hashes the whole blob. */
        NODE,
        /** The client, by the checksum that the node has stored. The range is a whole record. */
        STORED_CHECKSUM,
        /** The caller, once it has hashed the whole blob. */
        BLOB_DIGEST
    }

    Digest digest();

    BlobRequest createRequest(long epoch, Peer target);

    boolean isValid(Content content);

    /** Called with the valid answer that ends the read. */
    default void observeContent(Content content) {}

    /** Returns the most content that the answer can have if it travels on the bulk connection, and otherwise 0. */
    default int getBulkBytes() {
        return 0;
    }

    /** A node that sends no checksum has verified the bytes itself. */
    private static boolean matchesStoredChecksum(Content content) {
        Integer storedChecksum = content.storedChecksum();
        return storedChecksum == null || storedChecksum == content.payload().computeChecksum();
    }

    /** The whole blob if it is small, and otherwise its size. */
    record Inline(Digest digest) implements ReadQuery {
        @Override
        public BlobRequest createRequest(long epoch, Peer target) {
            return new ReadInline(epoch, digest);
        }

        @Override
        public boolean isValid(Content content) {
            if (content.size() > Limits.MAX_INLINE_BYTES) {
                return content.size() <= Limits.MAX_BLOB_BYTES;
            }
            return content.isWholeBlob(digest);
        }
    }

    /**
     * The first {@code length} bytes of a blob that the caller hashes as a whole, if it is large and the node has not verified them.
     *
     * @param canRestart whether the caller can start again after a digest mismatch, and so needs no checksum
     * @param onVerified null unless the caller {@linkplain Read#trustsNode trusts the node}. Runs before the result of a verified answer
     */
    record FirstChunk(
            Digest digest,
            int length,
            boolean canRestart,
            @Nullable Runnable onVerified) implements ReadQuery {
        @Override
        public BlobRequest createRequest(long epoch, Peer target) {
            // The reader cannot compare a part of a record with the stored checksum.
            return new Read(epoch, digest, 0, length, length == Limits.CHUNK_BYTES, 0, onVerified != null)
                    .withTrust(onVerified != null);
        }

        @Override
        public int getBulkBytes() {
            return length;
        }

        @Override
        public boolean isValid(Content content) {
            long size = content.size();
            if (size <= Limits.MAX_INLINE_BYTES) {
                return content.isWholeBlob(digest);
            }
            return size <= Limits.MAX_BLOB_BYTES
                    && content.payload().getLength() == Math.min(size, length)
                    && (canRestart || size <= length || matchesStoredChecksum(content));
        }

        @Override
        public void observeContent(Content content) {
            if (onVerified != null && content.isVerified()) {
                onVerified.run();
            }
        }
    }

    /** Only the size. */
    record Size(Digest digest) implements ReadQuery {
        @Override
        public BlobRequest createRequest(long epoch, Peer target) {
            return new Read(epoch, digest, 0, 0);
        }

        @Override
        public boolean isValid(Content content) {
            return content.payload().getLength() == 0;
        }
    }

    /**
     * A range of a blob whose size is known.
     *
     * @param verifiedPeer a node that has just verified the range's record for this transfer, and need not do so again
     */
    record Range(
            Digest digest,
            long size,
            long offset,
            int length,
            Verifier verifier,
            @Nullable Peer verifiedPeer) implements ReadQuery {
        @Override
        public BlobRequest createRequest(long epoch, Peer target) {
            if (verifier == Verifier.NODE_HASH || verifier == Verifier.TRUSTED_NODE_HASH) {
                return new Read(epoch, digest, offset, length).withTrust(verifier == Verifier.TRUSTED_NODE_HASH);
            }
            boolean isVerifiedByReader = verifier != Verifier.NODE || target.equals(verifiedPeer);
            return new Read(epoch, digest, offset, length, isVerifiedByReader, 0, true);
        }

        @Override
        public int getBulkBytes() {
            return length;
        }

        @Override
        public boolean isValid(Content content) {
            return content.size() == size
                    && content.payload().getLength() == length
                    && (verifier == Verifier.BLOB_DIGEST || matchesStoredChecksum(content));
        }
    }
}
