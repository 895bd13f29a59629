package io.epochstore.bench.driver;

import com.google.protobuf.UnsafeByteOperations;
import io.epochstore.bench.blob.BlobContent;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.grpc.CacheMethods;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.reapi.SizedDigests;
import io.epochstore.reapi.proto.BatchReadBlobsRequest;
import io.epochstore.reapi.proto.BatchUpdateBlobsRequest;
import io.epochstore.reapi.proto.BlobStatus;
import io.epochstore.reapi.proto.FindMissingBlobsRequest;
import io.epochstore.reapi.proto.ReadRequest;
import io.epochstore.reapi.proto.SizedDigest;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The Remote Execution API's blob services. An attempt that is unavailable or times out is repeated through the next node. */
public final class GrpcDriver implements BlobDriver, AutoCloseable {
    /** Further operations wait here. grpc-java's own queue sheds nothing, so in an overload every call would leave it too late. */
    private static final int MAX_ACTIVE_OPERATIONS = 1024;

    private static final long RETRY_DELAY_NANOS = 50_000_000;

    /** Half of an operation's timeout, so that another attempt fits. */
    private static final long SMALL_ATTEMPT_TIMEOUT_NANOS = BlobDriver.computeTimeoutNanos(0) / 2;

    private static final Set<String> RETRIED_CODES =
            Set.of(Status.Code.UNAVAILABLE.name(), Status.Code.DEADLINE_EXCEEDED.name());

    private record BatchedRead(SizedDigest digest, ContentVerifier verifier) {}

    private final NettyEventLoop loop;
    private final GrpcChannels channels;
    private final Backlog backlog;
    private final long maxBatchedBytes;
    private final GrpcBatcher<BatchUpdateBlobsRequest.Request> updates;
    private final GrpcBatcher<BatchedRead> reads;

    /** Reads omit it, since they find a digest in any namespace. */
    private String instanceName = "";

    private long retryCount;

    /**
     * Creates a driver that calls the nodes at the present elements of {@code urls}.
     *
     * @param usesBatches whether small blobs travel in batches, or like the others in a ByteStream call each
     */
    public GrpcDriver(
            NettyEventLoop loop,
            Supplier<List<String>> urls,
            @Nullable DriverCredentials credentials,
            boolean usesBatches) {
        this.loop = loop;
        channels = new GrpcChannels(loop, urls, credentials);
        backlog = new Backlog(loop, MAX_ACTIVE_OPERATIONS, 0);
        maxBatchedBytes = usesBatches ? Limits.MAX_INLINE_BYTES : -1;
        updates = new GrpcBatcher<>(loop, this::sendUpdates);
        reads = new GrpcBatcher<>(loop, this::sendReads);
    }

    @Override
    public void putBytes(Digest digest, byte[] bytes, Consumer<Reply> handler) {
        if (bytes.length > maxBatchedBytes) {
            uploadBlob(
                    digest,
                    bytes.length,
                    (offset, length) -> Arrays.copyOfRange(bytes, (int) offset, (int) offset + length),
                    handler);
            return;
        }
        var item = BatchUpdateBlobsRequest.Request.newBuilder()
                .setDigest(SizedDigests.createMessage(digest, bytes.length))
                .setData(UnsafeByteOperations.unsafeWrap(bytes))
                .build();
        runAttempts(bytes.length, attemptHandler -> updates.submitItem(item, attemptHandler), handler);
    }

    @Override
    public void putStream(Digest digest, BlobContent content, Consumer<Reply> handler) {
        uploadBlob(digest, content.size(), content::generateBytes, handler);
    }

    @Override
    public void getBlob(Digest digest, ContentVerifier verifier, Consumer<Reply> handler) {
        long size = verifier.getExpectedSize();
        runAttempts(
                size,
                attemptHandler -> {
                    verifier.restartContent();
                    if (size <= maxBatchedBytes) {
                        reads.submitItem(
                                new BatchedRead(SizedDigests.createMessage(digest, size), verifier), attemptHandler);
                        return;
                    }
                    channels.sendRequest(
                            CacheMethods.READ,
                            ReadRequest.newBuilder()
                                    .setResourceName("blobs/" + digest + "/" + size)
                                    .build(),
                            computeAttemptTimeoutNanos(size),
                            response -> verifier.acceptBytes(response.getData().toByteArray()),
                            status -> attemptHandler.accept(convertStatus(status)));
                },
                handler);
    }

    /** The API reports an undecided blob as missing, so the checks take that for a wrong answer. */
    @Override
    public void findMissing(List<Digest> digests, IntToLongFunction sizeByIndex, Consumer<Reply> handler) {
        var request = FindMissingBlobsRequest.newBuilder()
                .setInstanceName(instanceName)
                .addAllBlobDigests(IntStream.range(0, digests.size())
                        .mapToObj(
                                index -> SizedDigests.createMessage(digests.get(index), sizeByIndex.applyAsLong(index)))
                        .toList())
                .build();
        runAttempts(
                0,
                attemptHandler -> {
                    List<Digest> missing = new ArrayList<>();
                    channels.sendRequest(
                            CacheMethods.FIND_MISSING_BLOBS,
                            request,
                            SMALL_ATTEMPT_TIMEOUT_NANOS,
                            response -> response.getMissingBlobDigestsList()
                                    .forEach(digest -> missing.add(SizedDigests.parseDigest(digest))),
                            status -> attemptHandler.accept(
                                    status.isOk() ? new Reply.Existence(missing, List.of()) : convertStatus(status)));
                },
                handler);
    }

    @Override
    public void selectNamespace(String name) {
        instanceName = "ns/" + name;
    }

    @Override
    public Map<String, Long> getCounters() {
        return Map.of("retries", retryCount);
    }

    /** May be called from any thread. */
    @Override
    public void close() {
        channels.close();
    }

    private void uploadBlob(Digest digest, long size, GrpcUpload.Source source, Consumer<Reply> handler) {
        runAttempts(
                size,
                attemptHandler -> new GrpcUpload(
                                instanceName,
                                digest,
                                size,
                                source,
                                status -> loop.runGuarded(() -> attemptHandler.accept(convertStatus(status))))
                        .start(channels, computeAttemptTimeoutNanos(size)),
                handler);
    }

    private void sendUpdates(List<BatchUpdateBlobsRequest.Request> items, Consumer<List<Reply>> handler) {
        sendBatch(
                CacheMethods.BATCH_UPDATE_BLOBS,
                BatchUpdateBlobsRequest.newBuilder()
                        .setInstanceName(instanceName)
                        .addAllRequests(items)
                        .build(),
                items.size(),
                (response, index) -> response.getResponses(index).getStatus(),
                handler);
    }

    private void sendReads(List<BatchedRead> items, Consumer<List<Reply>> handler) {
        sendBatch(
                CacheMethods.BATCH_READ_BLOBS,
                BatchReadBlobsRequest.newBuilder()
                        .addAllDigests(items.stream().map(BatchedRead::digest).toList())
                        .build(),
                items.size(),
                (response, index) -> {
                    items.get(index)
                            .verifier()
                            .acceptBytes(response.getResponses(index).getData().toByteArray());
                    return response.getResponses(index).getStatus();
                },
                handler);
    }

    /** {@code itemReader} consumes the result at an index of the response, and returns its status. */
    private <Q, R> void sendBatch(
            MethodDescriptor<Q, R> method,
            Q request,
            int itemCount,
            BiFunction<R, Integer, BlobStatus> itemReader,
            Consumer<List<Reply>> handler) {
        List<Reply> replies = new ArrayList<>();
        channels.sendRequest(
                method,
                request,
                SMALL_ATTEMPT_TIMEOUT_NANOS,
                response -> IntStream.range(0, itemCount)
                        .mapToObj(index -> itemReader.apply(response, index))
                        .forEach(status -> replies.add(convertStatus(
                                Status.fromCodeValue(status.getCode()).withDescription(status.getMessage())))),
                status -> handler.accept(
                        status.isOk() ? replies : Collections.nCopies(itemCount, convertStatus(status))));
    }

    private void runAttempts(long size, Consumer<Consumer<Reply>> attempt, Consumer<Reply> handler) {
        long deadlineNanos = loop.readNanos() + BlobDriver.computeTimeoutNanos(size);
        backlog.submitOperation(
                lagNanos -> runAttemptsUntil(deadlineNanos, attempt, reply -> {
                    if (deadlineNanos - loop.readNanos() <= RETRY_DELAY_NANOS) {
                        backlog.recordMissedDeadline(lagNanos);
                    }
                    backlog.finishOperation();
                    handler.accept(reply);
                }),
                handler);
    }

    private void runAttemptsUntil(long deadlineNanos, Consumer<Consumer<Reply>> attempt, Consumer<Reply> handler) {
        attempt.accept(reply -> {
            if (reply instanceof Reply.Failed failure
                    && RETRIED_CODES.contains(failure.code())
                    && deadlineNanos - loop.readNanos() > RETRY_DELAY_NANOS) {
                retryCount++;
                loop.schedule(RETRY_DELAY_NANOS, () -> runAttemptsUntil(deadlineNanos, attempt, handler));
            } else {
                handler.accept(reply);
            }
        });
    }

    private static long computeAttemptTimeoutNanos(long size) {
        return size <= Limits.MAX_INLINE_BYTES ? SMALL_ATTEMPT_TIMEOUT_NANOS : BlobDriver.computeTimeoutNanos(size);
    }

    private static Reply convertStatus(Status status) {
        return switch (status.getCode()) {
            case OK -> Reply.DONE;
            case NOT_FOUND -> Reply.NOT_FOUND;
            default -> new Reply.Failed(status.getCode().name(), String.valueOf(status.getDescription()));
        };
    }
}
