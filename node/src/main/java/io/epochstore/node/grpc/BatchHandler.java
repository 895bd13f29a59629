package io.epochstore.node.grpc;

import com.google.protobuf.UnsafeByteOperations;
import io.epochstore.client.Evidence;
import io.epochstore.client.GetResult;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.grpc.CallMeter;
import io.epochstore.grpc.GrpcCall;
import io.epochstore.grpc.GrpcLimits;
import io.epochstore.node.service.BlobService;
import io.epochstore.node.service.SavedSizeQuery;
import io.epochstore.reapi.proto.BatchReadBlobsRequest;
import io.epochstore.reapi.proto.BatchReadBlobsResponse;
import io.epochstore.reapi.proto.BatchUpdateBlobsRequest;
import io.epochstore.reapi.proto.BatchUpdateBlobsResponse;
import io.epochstore.reapi.proto.Compressor;
import io.epochstore.reapi.proto.FindMissingBlobsRequest;
import io.epochstore.reapi.proto.FindMissingBlobsResponse;
import io.epochstore.reapi.proto.SizedDigest;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** {@code FindMissingBlobs}, {@code BatchUpdateBlobs} and {@code BatchReadBlobs}. */
record BatchHandler(BlobService service, CheckQueue checks) {
    /** The content of one batch. It leaves a quarter of a message for digests and statuses. */
    static final int MAX_BATCH_BYTES = GrpcLimits.MAX_MESSAGE_BYTES / 4 * 3;

    /**
     * What the capabilities announce. A blob takes about 80 bytes besides its content, so this much content fits a message, and
     * a client's default limit for the response, if the blobs average 27 bytes.
     */
    static final int ADVERTISED_BATCH_BYTES = GrpcLimits.MAX_MESSAGE_BYTES / 4;

    /** The memory of one blob's digest and status in a response. */
    private static final int BYTES_PER_ITEM = 128;

    /** An undecided blob is reported as missing, so that the client uploads it. Every other one is saved. */
    void findMissingBlobs(FindMissingBlobsRequest request, GrpcCall<FindMissingBlobsResponse> call) {
        if (request.getBlobDigestsCount() > CheckQueue.MAX_UNQUEUED_DIGESTS && call.moveToBulkLoop()) {
            return;
        }
        ApiStatuses.checkDigestFunction(request.getDigestFunctionValue());
        BlobService namespace = selectService(request.getInstanceName(), call);
        List<BlobId> blobs =
                request.getBlobDigestsList().stream().map(BlobId::parse).toList();
        Runnable releaseMemory = call.retainMemory();
        if (blobs.size() > CheckQueue.MAX_UNQUEUED_DIGESTS) {
            call.setEndListener(checks::removeCancelledChecks);
        }
        checks.addCheck(blobs.size(), () -> call.getRemainingNanos(Long.MAX_VALUE), releaseSlot -> {
            Runnable onEnd = () -> {
                releaseSlot.run();
                releaseMemory.run();
            };
            if (call.getRemainingNanos(Long.MAX_VALUE) <= 0) {
                onEnd.run();
                call.sendStatus(Status.DEADLINE_EXCEEDED.withDescription("the call's deadline has passed"));
            } else {
                checkBlobs(namespace, request, blobs, call, onEnd);
            }
        });
    }

    private static void checkBlobs(
            BlobService namespace,
            FindMissingBlobsRequest request,
            List<BlobId> blobs,
            GrpcCall<FindMissingBlobsResponse> call,
            Runnable onEnd) {
        SavedSizeQuery.findSavedSizes(
                namespace,
                blobs.stream()
                        .filter(blob -> !blob.isEmptyBlob())
                        .map(BlobId::digest)
                        .toList(),
                Evidence.CONTENT,
                call::isEnded,
                savedSizes -> {
                    var response = FindMissingBlobsResponse.newBuilder();
                    IntStream.range(0, blobs.size())
                            .filter(index -> !blobs.get(index).isPresent(savedSizes))
                            .forEach(index -> response.addMissingBlobDigests(request.getBlobDigests(index)));
                    onEnd.run();
                    call.sendResponse(response.build());
                },
                failure -> {
                    onEnd.run();
                    call.sendStatus(ApiStatuses.convertFailure(failure));
                });
    }

    void updateBlobs(BatchUpdateBlobsRequest request, GrpcCall<BatchUpdateBlobsResponse> call) {
        ApiStatuses.checkDigestFunction(request.getDigestFunctionValue());
        BlobService namespace = selectService(request.getInstanceName(), call);
        List<BatchUpdateBlobsRequest.Request> items = request.getRequestsList();
        long byteCount = computeBatchBytes(items, item -> item.getData().size());
        var statuses = new BatchStatuses(items.size(), 0);
        // The operations hold copies of the content.
        call.reserveMemory(
                byteCount + (long) BYTES_PER_ITEM * items.size(),
                () -> BatchRun.runOperations(
                        call,
                        items,
                        (BatchUpdateBlobsRequest.Request item, Consumer<BatchUpdateBlobsResponse.Response> callback) ->
                                updateBlob(namespace, item, call.getMeter(), statuses, callback),
                        responses -> call.sendResponse(BatchUpdateBlobsResponse.newBuilder()
                                .addAllResponses(responses)
                                .build())));
    }

    void readBlobs(BatchReadBlobsRequest request, GrpcCall<BatchReadBlobsResponse> call) {
        ApiStatuses.checkDigestFunction(request.getDigestFunctionValue());
        List<SizedDigest> items = request.getDigestsList();
        long contentBytes = computeBatchBytes(items, SizedDigest::getSizeBytes);
        long byteCount = contentBytes + (long) BYTES_PER_ITEM * items.size();
        if (byteCount > GrpcLimits.MAX_SMALL_CALL_BYTES && call.moveToBulkLoop()) {
            return;
        }
        var statuses = new BatchStatuses(items.size(), contentBytes);
        call.reserveMemory(
                byteCount,
                () -> BatchRun.runOperations(
                        call,
                        items,
                        (SizedDigest item, Consumer<BatchReadBlobsResponse.Response> callback) ->
                                readBlob(item, call.getMeter(), statuses, callback),
                        responses -> call.sendResponse(BatchReadBlobsResponse.newBuilder()
                                .addAllResponses(responses)
                                .build())));
    }

    private BlobService selectService(String instanceName, GrpcCall<?> call) {
        return service.withNamespace(
                InstanceName.parsePermitted(instanceName, call).namespaceName());
    }

    private static void updateBlob(
            BlobService namespace,
            BatchUpdateBlobsRequest.Request item,
            CallMeter meter,
            BatchStatuses statuses,
            Consumer<BatchUpdateBlobsResponse.Response> callback) {
        Consumer<Status> statusCallback = status -> callback.accept(BatchUpdateBlobsResponse.Response.newBuilder()
                .setDigest(item.getDigest())
                .setStatus(statuses.encodeStatus(status))
                .build());
        if (item.getCompressor() != Compressor.IDENTITY) {
            statusCallback.accept(Status.INVALID_ARGUMENT.withDescription(
                    "compressor=%d is not supported in a batch, expected IDENTITY"
                            .formatted(item.getCompressorValue())));
            return;
        }
        BlobId blob = parseItem(item.getDigest(), statusCallback);
        if (blob != null) {
            meter.recordRequest(blob.digest());
            meter.recordContent(blob.digest(), item.getData().size());
            namespace.writeBlob(
                    blob.createUploadRequest(),
                    new Payload(item.getData().toByteArray()),
                    result -> statusCallback.accept(ApiStatuses.convertWriteResult(result)));
        }
    }

    private void readBlob(
            SizedDigest item,
            CallMeter meter,
            BatchStatuses statuses,
            Consumer<BatchReadBlobsResponse.Response> callback) {
        var response = BatchReadBlobsResponse.Response.newBuilder().setDigest(item);
        Consumer<Status> statusCallback = status -> callback.accept(
                response.setStatus(statuses.encodeStatus(status)).build());
        BlobId blob = parseItem(item, statusCallback);
        if (blob != null) {
            meter.recordRequest(blob.digest());
            blob.readContent(service, result -> {
                Status status = ApiStatuses.convertReadResult(blob, result);
                if (status.isOk() && result instanceof GetResult.Found found) {
                    meter.recordContent(blob.digest(), found.content().length);
                    response.setData(UnsafeByteOperations.unsafeWrap(found.content()));
                }
                statusCallback.accept(status);
            });
        }
    }

    /** Returns null after it has passed the status of an invalid digest to {@code onInvalid}. */
    private static @Nullable BlobId parseItem(SizedDigest message, Consumer<Status> onInvalid) {
        try {
            return BlobId.parse(message);
        } catch (StatusRuntimeException e) {
            onInvalid.accept(e.getStatus());
            return null;
        }
    }

    /** Returns the sum of the sizes, or throws {@link StatusRuntimeException} if the batch exceeds a limit. */
    private static <T> long computeBatchBytes(List<T> items, ToLongFunction<T> sizeFunction) {
        if (items.size() > Limits.MAX_BATCH_DIGESTS) {
            throw ApiStatuses.createInvalidArgument(
                    "the batch has %d blobs, expected at most %d".formatted(items.size(), Limits.MAX_BATCH_DIGESTS));
        }
        long byteCount = items.stream()
                .mapToLong(item -> Math.clamp(sizeFunction.applyAsLong(item), 0L, Limits.MAX_BLOB_BYTES))
                .sum();
        if (byteCount > MAX_BATCH_BYTES) {
            throw ApiStatuses.createInvalidArgument(
                    "the batch has %d bytes, expected at most %d; use ByteStream for large blobs"
                            .formatted(byteCount, MAX_BATCH_BYTES));
        }
        return byteCount;
    }
}
