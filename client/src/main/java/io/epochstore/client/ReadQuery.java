package io.epochstore.client;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.BlobRequest.Read;
import io.epochstore.core.message.BlobRequest.ReadInline;
import io.epochstore.core.message.Response.Content;

/** What one read asks of a node, and which answers are valid. */
sealed interface ReadQuery {
    Digest digest();

    BlobRequest createRequest(long epoch);

    boolean isValid(Content content);

    /** The whole blob if it is small, and otherwise its size. */
    record Inline(Digest digest) implements ReadQuery {
        @Override
        public BlobRequest createRequest(long epoch) {
            return new ReadInline(epoch, digest);
        }

        @Override
        public boolean isValid(Content content) {
            if (content.size() > Limits.MAX_INLINE_BYTES) {
                return content.size() <= Limits.MAX_BLOB_BYTES;
            }
            return content.size() == content.bytes().length
                    && Digest.compute(content.bytes()).equals(digest);
        }
    }

    /** Only the size. */
    record Size(Digest digest) implements ReadQuery {
        @Override
        public BlobRequest createRequest(long epoch) {
            return new Read(epoch, digest, 0, 0);
        }

        @Override
        public boolean isValid(Content content) {
            return content.bytes().length == 0;
        }
    }

    /** A range of a blob whose size is known. */
    record Range(Digest digest, long size, long offset, int length) implements ReadQuery {
        @Override
        public BlobRequest createRequest(long epoch) {
            return new Read(epoch, digest, offset, length);
        }

        @Override
        public boolean isValid(Content content) {
            return content.size() == size && content.bytes().length == length;
        }
    }
}
