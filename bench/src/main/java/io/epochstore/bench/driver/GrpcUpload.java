package io.epochstore.bench.driver;

import com.google.protobuf.UnsafeByteOperations;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.grpc.CacheMethods;
import io.epochstore.reapi.proto.WriteRequest;
import io.epochstore.reapi.proto.WriteResponse;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One {@code ByteStream.Write} call, which sends its content as fast as flow control permits. */
final class GrpcUpload extends ClientCall.Listener<WriteResponse> {
    /** Supplies a blob's content. */
    interface Source {
        byte[] readBytes(long offset, int length);
    }

    private final String resourceName;
    private final long size;
    private final Source source;
    private final Consumer<Status> handler;
    private @Nullable ClientCall<WriteRequest, WriteResponse> call;
    private long offset;
    private boolean isFinished;

    GrpcUpload(String instanceName, Digest digest, long size, Source source, Consumer<Status> handler) {
        resourceName = String.format(
                Locale.ROOT,
                "%suploads/%s/blobs/%s/%d",
                instanceName.isEmpty() ? "" : instanceName + "/",
                UUID.randomUUID(),
                digest,
                size);
        this.size = size;
        this.source = source;
        this.handler = handler;
    }

    void start(GrpcChannels channels, long timeoutNanos) {
        call = channels.startCall(CacheMethods.WRITE, timeoutNanos, this);
        onReady();
    }

    @Override
    public void onReady() {
        while (call != null && !isFinished && call.isReady()) {
            int length = (int) Math.min(Limits.MAX_INLINE_BYTES, size - offset);
            isFinished = offset + length == size;
            call.sendMessage(WriteRequest.newBuilder()
                    .setResourceName(offset == 0 ? resourceName : "")
                    .setWriteOffset(offset)
                    .setData(UnsafeByteOperations.unsafeWrap(source.readBytes(offset, length)))
                    .setFinishWrite(isFinished)
                    .build());
            offset += length;
            if (isFinished) {
                call.halfClose();
            }
        }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
        handler.accept(status);
    }
}
