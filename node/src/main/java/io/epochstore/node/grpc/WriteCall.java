package io.epochstore.node.grpc;

import com.google.protobuf.ByteString;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.grpc.GrpcCall;
import io.epochstore.grpc.RequestListener;
import io.epochstore.node.service.BlobService;
import io.epochstore.reapi.proto.QueryWriteStatusRequest;
import io.epochstore.reapi.proto.QueryWriteStatusResponse;
import io.epochstore.reapi.proto.WriteRequest;
import io.epochstore.reapi.proto.WriteResponse;
import io.grpc.Status;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One {@code ByteStream.Write} call. It checks the messages, and passes their content to a {@link ResumableWrite}. */
final class WriteCall implements RequestListener<WriteRequest>, ResumableWrite.Writer {
    /** The {@code committed_size} of a compressed write that ends early, since the blob is saved. */
    private static final long ALREADY_SAVED = -1;

    private final EventLoop loop;
    private final WriteRegistry registry;
    private final GrpcCall<WriteResponse> call;
    private final ZstdWindowScanner windowScanner = new ZstdWindowScanner();

    /** From the first message on, that of the write's namespace. */
    private BlobService service;

    private ContentDecoder decoder = new ContentDecoder.Identity();
    private long decoderBytes;
    private @Nullable ResourceName name;
    private @Nullable ResumableWrite write;
    private String nameText = "";

    /** The next {@code write_offset}. It starts in the blob's content, and then advances by the possibly compressed data. */
    private long messageOffset;

    private long contentOffset;
    private boolean isProcessingMessage;
    private boolean isFinished;
    private boolean isInputEnded;

    WriteCall(EventLoop loop, BlobService service, WriteRegistry registry, GrpcCall<WriteResponse> call) {
        this.loop = loop;
        this.service = service;
        this.registry = registry;
        this.call = call;
    }

    /** {@code QueryWriteStatus}. An unknown upload has 0 bytes, since Bazel would abandon it after {@code NOT_FOUND}. */
    static void queryStatus(
            BlobService service,
            WriteRegistry registry,
            QueryWriteStatusRequest request,
            GrpcCall<QueryWriteStatusResponse> call) {
        ResourceName name = ResourceName.parseWriteName(request.getResourceName());
        BlobService namespace = selectService(service, name, call);
        var response = QueryWriteStatusResponse.newBuilder();
        ResumableWrite write = registry.findWrite(name);
        if (write != null) {
            call.sendResponse(
                    response.setCommittedSize(write.getCommittedBytes()).build());
            return;
        }
        name.blob()
                .checkSaved(
                        namespace,
                        isSaved -> call.sendResponse(response.setComplete(isSaved)
                                .setCommittedSize(isSaved ? name.blob().size() : 0)
                                .build()));
    }

    @Override
    public void handleMessage(WriteRequest message) {
        boolean isFirst = name == null;
        if (name == null) {
            nameText = message.getResourceName();
            name = ResourceName.parseWriteName(nameText);
            if (isLargeWrite(name, message) && call.moveToBulkLoop()) {
                return;
            }
            service = selectService(service, name, call);
            messageOffset = Math.max(0, message.getWriteOffset());
            contentOffset = messageOffset;
            call.getMeter().recordRequest(name.blob().digest());
        }
        call.getMeter().recordContent(name.blob().digest(), message.getData().size());
        checkSequence(message);
        messageOffset += message.getData().size();
        isFinished = message.getFinishWrite();
        isProcessingMessage = true;
        if (isFirst) {
            beginWrite(name, message.getData());
        } else if (name.isCompressed()) {
            reserveWindow(message.getData(), () -> forwardData(message.getData()));
        } else {
            forwardData(message.getData());
        }
    }

    @Override
    public void handleEndOfInput() {
        isInputEnded = true;
        if (!isProcessingMessage && !isFinished) {
            reportPartialWrite();
        }
    }

    @Override
    public void requestContent() {
        loop.execute(() -> call.runGuarded(this::forwardContent));
    }

    @Override
    public void handleStatus(Status status) {
        loop.execute(() -> {
            ResourceName savedName = Objects.requireNonNull(name);
            if (!status.isOk()) {
                call.sendStatus(status);
            } else if (savedName.isCompressed()) {
                sendCommittedSize(isFinished ? messageOffset : ALREADY_SAVED);
            } else {
                sendCommittedSize(savedName.blob().size());
            }
        });
    }

    private static BlobService selectService(BlobService service, ResourceName name, GrpcCall<?> call) {
        return service.withNamespace(
                InstanceName.parsePermitted(name.instanceName(), call).namespaceName());
    }

    /** A decoder that waits for further messages holds as much memory as a large transfer. */
    private static boolean isLargeWrite(ResourceName name, WriteRequest firstMessage) {
        return name.blob().size() > Limits.MAX_INLINE_BYTES
                || (name.isCompressed() && !(firstMessage.getFinishWrite() && firstMessage.getWriteOffset() == 0));
    }

    private void checkSequence(WriteRequest message) {
        if (isFinished) {
            throw ApiStatuses.createInvalidArgument("a message follows finish_write");
        }
        if (!message.getResourceName().isEmpty() && !message.getResourceName().equals(nameText)) {
            throw ApiStatuses.createInvalidArgument(
                    "resource_name '%.200s' differs from that of the first message, '%.200s'"
                            .formatted(message.getResourceName(), nameText));
        }
        if (message.getWriteOffset() != messageOffset) {
            throw ApiStatuses.createInvalidArgument(
                    "write_offset=%d, expected %d".formatted(message.getWriteOffset(), messageOffset));
        }
    }

    private void beginWrite(ResourceName resource, ByteString data) {
        long size = resource.blob().size();
        if (isFinished && contentOffset == 0 && !resource.isCompressed() && data.size() <= Limits.MAX_INLINE_BYTES) {
            writeSmallBlob(resource.blob(), data);
            return;
        }
        if (isFinished && contentOffset == 0 && resource.isCompressed() && size <= Limits.MAX_INLINE_BYTES) {
            writeSmallBlob(resource.blob(), decodeSmallBlob(data, size));
            return;
        }
        call.reserveInputWindow(size);
        if (!resource.isCompressed()) {
            attachWrite(resource, data);
            return;
        }
        ZstdLibrary.requireLibrary(loop);
        reserveWindow(data, () -> {
            decoder = new ZstdDecoder(size);
            attachWrite(resource, data);
        });
    }

    /** Runs {@code onReserved} once the call's memory covers the decoder's window for every frame that begins in {@code data}. */
    private void reserveWindow(ByteString data, Runnable onReserved) {
        long addedBytes = ZstdDecoder.computeMemoryBytes(
                        windowScanner.scanData(data),
                        Objects.requireNonNull(name).blob().size())
                - decoderBytes;
        decoderBytes += addedBytes;
        if (addedBytes == 0) {
            onReserved.run();
        } else {
            call.reserveMemory(addedBytes, onReserved);
        }
    }

    /** Stops once the content exceeds {@code size}. The decoder is closed before another call runs, and so needs no reservation. */
    private ByteString decodeSmallBlob(ByteString data, long size) {
        ZstdLibrary.requireLibrary(loop);
        windowScanner.scanData(data);
        ContentDecoder smallDecoder = new ZstdDecoder(size);
        try {
            smallDecoder.setInput(data);
            ByteString content = ByteString.EMPTY;
            ByteString part;
            do {
                part = smallDecoder.readContent();
                content = content.concat(part);
            } while (!part.isEmpty() && content.size() <= size);
            call.reserveMemoryNow(content.size());
            return content;
        } finally {
            smallDecoder.close();
        }
    }

    private void writeSmallBlob(BlobId blob, ByteString content) {
        Runnable releaseMemory = call.retainMemory();
        service.writeBlob(blob.createUploadRequest(), new Payload(content.toByteArray()), result -> {
            releaseMemory.run();
            handleStatus(ApiStatuses.convertWriteResult(result));
        });
        call.requestAdditionalMessage();
    }

    private void attachWrite(ResourceName resource, ByteString data) {
        call.setEndListener(this::releaseResources);
        write = contentOffset == 0
                ? ResumableWrite.startWrite(loop, service, registry, resource)
                : registry.findWrite(resource);
        if (write == null) {
            // A write leaves the registry once its blob is known to be saved, also between two calls.
            Status mismatch = ResumableWrite.createOffsetMismatch(contentOffset, 0);
            resource.blob().checkSaved(service, isSaved -> handleStatus(isSaved ? Status.OK : mismatch));
            return;
        }
        write.attachWriter(this, contentOffset);
        forwardData(data);
    }

    private void forwardData(ByteString data) {
        decoder.setInput(data);
        forwardContent();
    }

    private void forwardContent() {
        ResumableWrite target = Objects.requireNonNull(write);
        ByteString content = decoder.readContent();
        if (!content.isEmpty()) {
            target.appendContent(this, contentOffset, content);
            contentOffset += content.size();
            return;
        }
        isProcessingMessage = false;
        if (isFinished) {
            target.endContent(this);
        } else if (isInputEnded) {
            reportPartialWrite();
        }
        call.requestMessage();
    }

    /** Answers a client that has ended the call without {@code finish_write}, and may resume later. */
    private void reportPartialWrite() {
        if (write == null) {
            throw ApiStatuses.createInvalidArgument("the call has no request message");
        }
        sendCommittedSize(write.getCommittedBytes());
    }

    private void sendCommittedSize(long byteCount) {
        call.sendResponse(WriteResponse.newBuilder().setCommittedSize(byteCount).build());
    }

    private void releaseResources() {
        decoder.close();
        if (write != null) {
            write.detachWriter(this);
        }
    }
}
