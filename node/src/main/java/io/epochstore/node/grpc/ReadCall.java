package io.epochstore.node.grpc;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.UnsafeByteOperations;
import io.epochstore.client.GetResult;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.grpc.GrpcCall;
import io.epochstore.node.service.BlobService;
import io.epochstore.node.service.ByteRange;
import io.epochstore.node.service.Download;
import io.epochstore.reapi.proto.ReadRequest;
import io.epochstore.reapi.proto.ReadResponse;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;

/** One {@code ByteStream.Read} call. Its content is valid only if the call ends with OK. */
final class ReadCall implements Download.Listener {
    /** Large enough for a low cost per message, and small enough that both sides compress it within their CPU caches. */
    private static final int MAX_DATA_BYTES = 128 << 10;

    private static final int COMPRESSION_LEVEL = 1;

    private final ResourceName name;
    private final GrpcCall<ReadResponse> call;

    private ReadCall(ResourceName name, GrpcCall<ReadResponse> call) {
        this.name = name;
        this.call = call;
    }

    /** Throws {@link StatusRuntimeException} if {@code request} is invalid. */
    static void startRead(EventLoop loop, BlobService service, ReadRequest request, GrpcCall<ReadResponse> call) {
        ResourceName name = ResourceName.parseReadName(request.getResourceName());
        ByteRange range = parseRange(request, name);
        if (name.blob().size() > Limits.MAX_INLINE_BYTES && call.moveToBulkLoop()) {
            return;
        }
        if (name.isCompressed()) {
            ZstdLibrary.requireLibrary(loop);
        }
        var read = new ReadCall(name, call);
        call.getMeter().recordRequest(name.blob().digest());
        if (name.blob().isEmptyBlob()) {
            name.blob().readContent(service, read::handleResult);
            return;
        }
        Download download =
                service.createDownload(name.blob().digest(), range, name.blob().size(), read);
        call.setEndListener(download::cancel);
        download.start();
    }

    @Override
    public void beginBlob(long size) {
        Status status = ApiStatuses.checkSize(name.blob(), size);
        if (!status.isOk()) {
            call.sendStatus(status);
        }
    }

    @Override
    public void writeChunk(Payload content, Runnable onWritten) {
        call.runGuarded(() -> {
            // The status of a small blob need not wait for its content, so both leave in one packet.
            if (!name.isCompressed() && name.blob().size() > Limits.MAX_INLINE_BYTES) {
                call.getMeter().recordContent(name.blob().digest(), content.getLength());
                call.sendContent(ReadResponse.DATA_FIELD_NUMBER, content, onWritten);
                return;
            }
            for (int offset = 0; offset < content.getLength(); offset += MAX_DATA_BYTES) {
                sendCopy(content.slice(offset, Math.min(MAX_DATA_BYTES, content.getLength() - offset)));
            }
            call.awaitWritable(onWritten);
        });
    }

    @Override
    public void handleResult(GetResult result) {
        call.sendStatus(ApiStatuses.convertReadResult(name.blob(), result));
    }

    /** Each message is a zstd frame of its own, so a slow client holds no compressor. */
    private void sendCopy(Payload content) {
        byte[] data = name.isCompressed() ? Zstd.compress(content.toArray(), COMPRESSION_LEVEL) : content.toArray();
        call.getMeter().recordContent(name.blob().digest(), data.length);
        call.sendMessage(ReadResponse.newBuilder()
                .setData(UnsafeByteOperations.unsafeWrap(data))
                .build());
    }

    private static ByteRange parseRange(ReadRequest request, ResourceName name) {
        long offset = request.getReadOffset();
        long limit = request.getReadLimit();
        long size = name.blob().size();
        if (offset < 0 || offset > size) {
            throw Status.OUT_OF_RANGE
                    .withDescription("read_offset=%d, expected 0 to %d".formatted(offset, size))
                    .asRuntimeException();
        }
        if (limit < 0 || (limit > 0 && name.isCompressed())) {
            throw ApiStatuses.createInvalidArgument(
                    "read_limit=%d, expected 0 or, for an uncompressed read, a positive number".formatted(limit));
        }
        long length = limit == 0 ? size - offset : Math.min(limit, size - offset);
        return length == size ? ByteRange.WHOLE : new ByteRange(offset, length);
    }
}
