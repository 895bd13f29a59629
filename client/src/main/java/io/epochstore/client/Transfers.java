package io.epochstore.client;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.runtime.ChunkHasher;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Composes reads and {@link ChunkPipeline}s into operations on whole blobs. */
final class Transfers {
    private static final long MAX_ARRAY_BYTES =
            Math.min(Integer.MAX_VALUE - 8, Runtime.getRuntime().maxMemory() / 2);

    private static final byte[] NO_BYTES = new byte[0];

    private final OperationContext context;

    Transfers(OperationContext context) {
        this.context = context;
    }

    void readSize(Digest digest, Consumer<GetResult> callback) {
        ReadOperation.startRead(context, new ReadQuery.Size(digest), null, (result, _) -> callback.accept(result));
    }

    /** Reads a range into one array. */
    void readBytes(Digest digest, long offset, long maxLength, Consumer<GetResult> callback) {
        ReadOperation.startRead(context, new ReadQuery.Inline(digest), null, (result, holder) -> {
            if (result instanceof GetResult.Found found
                    && (found.size() > Limits.MAX_INLINE_BYTES || offset > 0 || maxLength < found.size())) {
                collectRange(
                        digest,
                        ClusterSource.createSource(context, digest, found, holder),
                        offset,
                        maxLength,
                        callback);
            } else {
                callback.accept(result);
            }
        });
    }

    void download(Digest digest, long offset, long maxLength, BlobSink sink, Consumer<GetResult> callback) {
        ReadOperation.startRead(context, new ReadQuery.Inline(digest), null, (result, holder) -> {
            if (result instanceof GetResult.Found found) {
                sink.beginBlob(found.size());
                BlobSource source = ClusterSource.createSource(context, digest, found, holder);
                sink.awaitCapacity(error -> {
                    if (error == null) {
                        streamRange(digest, source, offset, maxLength, sink, callback);
                    } else {
                        callback.accept(error);
                    }
                });
            } else {
                callback.accept(result);
            }
        });
    }

    /** Hashes {@code source} off the loop. */
    void computeDigest(BlobSource source, Consumer<Digest> onDigest, Consumer<Failed> onError) {
        ChunkHasher hasher = new ChunkHasher(context.loop);
        new ChunkPipeline(context, source, hasher, (_, written) -> written.accept(null), 1)
                .start(0, source.getSize(), error -> {
                    if (error == null) {
                        onDigest.accept(hasher.computeDigest());
                    } else {
                        onError.accept(error);
                    }
                });
    }

    private void collectRange(
            Digest digest, BlobSource source, long offset, long maxLength, Consumer<GetResult> callback) {
        long length = getRangeLength(source, offset, maxLength);
        if (length > MAX_ARRAY_BYTES) {
            callback.accept(new Failed(
                    ErrorCode.TOO_LARGE,
                    "length=%d exceeds the %d bytes that can be read into memory; read to a file or stream"
                            .formatted(length, MAX_ARRAY_BYTES)));
            return;
        }
        ArraySink sink = new ArraySink((int) length);
        streamRange(
                digest,
                source,
                offset,
                maxLength,
                sink,
                result -> callback.accept(
                        result instanceof GetResult.Found found
                                ? new GetResult.Found(found.size(), sink.content)
                                : result));
    }

    private void streamRange(
            Digest digest,
            BlobSource source,
            long offset,
            long maxLength,
            BlobSink sink,
            Consumer<GetResult> callback) {
        long size = source.getSize();
        long length = getRangeLength(source, offset, maxLength);
        // A small blob was verified when it was read. Of a large one, only the whole can be.
        ChunkHasher hasher = size > Limits.MAX_INLINE_BYTES && length == size ? new ChunkHasher(context.loop) : null;
        BlobSink target = hasher == null ? sink : new VerifyingSink(digest, size, hasher, sink);
        new ChunkPipeline(context, source, hasher, target, 1)
                .start(
                        offset,
                        offset + length,
                        error -> callback.accept(error == null ? new GetResult.Found(size, NO_BYTES) : error));
    }

    private static long getRangeLength(BlobSource source, long offset, long maxLength) {
        return Math.clamp(source.getSize() - offset, 0, maxLength);
    }

    /** Joins the chunks of a range. A range of one chunk is not copied. */
    private static final class ArraySink implements BlobSink {
        private final int length;
        private byte[] content = NO_BYTES;
        private int filledBytes;

        ArraySink(int length) {
            this.length = length;
        }

        @Override
        public void writeChunk(byte[] bytes, Consumer<@Nullable Failed> callback) {
            if (filledBytes == 0) {
                content = bytes.length == length ? bytes : Arrays.copyOf(bytes, length);
            } else {
                System.arraycopy(bytes, 0, content, filledBytes, bytes.length);
            }
            filledBytes += bytes.length;
            callback.accept(null);
        }
    }

    /** Withholds the last chunk unless the digest matches, so that a sink never receives a complete wrong blob. */
    private static final class VerifyingSink implements BlobSink {
        private final Digest expectedDigest;
        private final ChunkHasher hasher;
        private final BlobSink target;
        private long remainingBytes;

        VerifyingSink(Digest expectedDigest, long size, ChunkHasher hasher, BlobSink target) {
            this.expectedDigest = expectedDigest;
            this.hasher = hasher;
            this.target = target;
            remainingBytes = size;
        }

        @Override
        public void writeChunk(byte[] bytes, Consumer<@Nullable Failed> callback) {
            remainingBytes -= bytes.length;
            if (remainingBytes == 0 && !hasher.computeDigest().equals(expectedDigest)) {
                callback.accept(new Failed(
                        ErrorCode.DAMAGED_COPY, "the downloaded content does not match digest=" + expectedDigest));
            } else {
                target.writeChunk(bytes, callback);
            }
        }
    }
}
