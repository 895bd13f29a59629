package io.epochstore.client;

import io.epochstore.client.routing.Peer;
import io.epochstore.client.routing.Route;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The client protocol on one {@link EventLoop}, with callbacks. Applications use {@link EpochstoreClient}; the HTTP gateway,
 * the benchmark and the simulator use this class directly.
 *
 * <p>Every method must be called on the loop. A callback runs exactly once, on the loop, and must not throw. The caller must
 * not modify an array that it has passed in.
 */
public final class ProtocolClient {
    private final EventLoop loop;
    private final ClientConfig config;
    final OperationContext context;
    private final Transfers transfers;

    private final String namespaceName;

    /**
     * Creates a client, which fetches the map when it first needs it.
     *
     * @param isSuspected whether reads should avoid the node with this ID
     */
    public ProtocolClient(EventLoop loop, Transport transport, ClientConfig config, IntPredicate isSuspected) {
        this.loop = loop;
        this.config = config;
        context = new OperationContext(loop, transport, config, isSuspected);
        transfers = new Transfers(context);
        namespaceName = Namespace.DEFAULT_NAME;
    }

    private ProtocolClient(ProtocolClient original, String namespaceName) {
        loop = original.loop;
        config = original.config;
        context = original.context;
        transfers = original.transfers;
        this.namespaceName = namespaceName;
    }

    /**
     * Returns a view whose writes, existence checks and listings use the namespace {@code name}. It shares all state with this
     * client, and costs one small object. If the cluster has no such namespace, those calls fail with {@code UNKNOWN_NAMESPACE}.
     */
    public ProtocolClient withNamespace(String name) {
        return name.equals(namespaceName) ? this : new ProtocolClient(this, name);
    }

    public String getNamespaceName() {
        return namespaceName;
    }

    /** Returns the epoch of the client's map, or 0 if it has none. */
    public long getEpoch() {
        return context.getRouter().getEpoch();
    }

    /** Sets the map, even if it is older. A client inside a storage node gets all its maps this way, and none from other nodes. */
    public void replaceMap(ClusterMap map) {
        context.getRouter().replaceMap(map);
    }

    /** Adopts {@code map} if it is newer. */
    public void adoptMap(ClusterMap map) {
        context.getRouter().adoptMap(map);
    }

    /** Returns the number of operations in progress, which includes writes that only await their third copy. */
    public int getOperationCount() {
        return context.getOperationCount();
    }

    /** Moves the deadlines of the operations in progress. */
    void extendTimeouts(long nanos) {
        context.timeoutExtensionNanos += nanos;
    }

    /** Returns the numbers of hedged reads, read failovers, reads that shared an answer or used a cache, and repeated replica writes. */
    public Map<String, Long> getCounters() {
        return context.getCounters();
    }

    public void put(byte[] content, Consumer<PutResult> callback) {
        if (content.length <= Limits.MAX_INLINE_BYTES) {
            put(Digest.compute(content), content, callback);
        } else {
            put(BlobSource.fromBytes(content), callback);
        }
    }

    /** Reads {@code source} once to hash it, and again for each replica that lacks the blob. */
    public void put(BlobSource source, Consumer<PutResult> callback) {
        if (admitWrite(source, callback)) {
            Consumer<PutResult> completion = countCall(callback);
            transfers.computeDigest(
                    source,
                    digest -> startWrite(digest, true, source, completion),
                    error -> failWrite(source, error, completion));
        }
    }

    /** See {@link #put(Digest, BlobSource, Consumer)}. */
    public void put(Digest digest, byte[] content, Consumer<PutResult> callback) {
        put(digest, BlobSource.fromBytes(content), callback);
    }

    /** See {@link #put(Digest, BlobSource, Consumer)}. */
    public void put(Digest digest, Payload content, Consumer<PutResult> callback) {
        put(digest, BlobSource.fromPayload(content), callback);
    }

    /**
     * Writes content whose digest the caller has computed. A replica verifies the content that it receives. But above {@link
     * Limits#MAX_INLINE_BYTES} it receives none if it holds {@code digest} already, so a caller that must detect every
     * mismatch uses {@link #putVerified}.
     */
    public void put(Digest digest, BlobSource source, Consumer<PutResult> callback) {
        Objects.requireNonNull(digest, "digest");
        if (admitWrite(source, callback)) {
            startWrite(digest, false, source, countCall(callback));
        }
    }

    /** As {@link #put(Digest, BlobSource, Consumer)}, but detects every mismatch. It hashes content that no replica receives. */
    public void putVerified(Digest digest, BlobSource source, Consumer<PutResult> callback) {
        Objects.requireNonNull(digest, "digest");
        if (!admitWrite(source, callback)) {
            return;
        }
        Consumer<PutResult> completion = countCall(callback);
        if (!config.forwardsWrites()) {
            WriteOperation.startWrite(
                    context,
                    new WriteTarget(namespaceName, digest, false, false, true),
                    source,
                    WriteOperation.NEWEST_EPOCH,
                    completion);
            return;
        }
        transfers.computeDigest(
                source,
                contentDigest -> {
                    if (contentDigest.equals(digest)) {
                        startWrite(digest, true, source, completion);
                    } else {
                        failWrite(source, WriteTarget.createMismatch(contentDigest, digest), completion);
                    }
                },
                error -> failWrite(source, error, completion));
    }

    /** Writes with {@code epoch} and does not retry, so an old epoch gets the replicas' {@code STALE_EPOCH}. */
    public void putAtEpoch(long epoch, Digest digest, BlobSource source, Consumer<PutResult> callback) {
        Objects.requireNonNull(digest, "digest");
        if (epoch < 0) {
            failWrite(source, new Failed(ErrorCode.INVALID_REQUEST, "epoch=%d is negative".formatted(epoch)), callback);
        } else if (admitWrite(source, callback)) {
            WriteOperation.startWrite(
                    context, new WriteTarget(namespaceName, digest, false, false), source, epoch, countCall(callback));
        }
    }

    /** See {@link BlobRequest.ExchangeWriteAge}. Only a storage node may call it. */
    public void exchangeWriteAge(Digest digest, Duration age, Consumer<Duration> callback) {
        int ageMillis = Math.clamp(age.toMillis(), 0, Integer.MAX_VALUE);
        new WriteAgeQuery(callback).start(context, new BlobRequest.ExchangeWriteAge(digest, ageMillis));
    }

    /** See {@link ClusterMap#isFull}. False without a map. */
    public boolean isClusterFull() {
        ClusterMap map = context.router.findMap();
        return map != null && map.isFull();
    }

    /**
     * Looks up the sizes of up to {@link Limits#MAX_MESSAGE_DIGESTS} blobs, each at one replica. The result omits a blob if that replica
     * lacks it or fails; {@link #getSize} decides those.
     */
    public void findSizes(List<Digest> digests, Consumer<Map<Digest, Long>> callback) {
        new SizeLookup(countCall(callback)).start(context, digests);
    }

    /** Reads a whole blob into memory, and verifies it. */
    public void get(Digest digest, Consumer<GetResult> callback) {
        getRange(digest, 0, Long.MAX_VALUE, callback);
    }

    /** Reads a range into memory, on the terms of {@link #download}. */
    public void getRange(Digest digest, long offset, long maxLength, Consumer<GetResult> callback) {
        if (admitRange(digest, offset, maxLength, callback)) {
            transfers.readBytes(digest, offset, maxLength, countCall(callback));
        }
    }

    /** Reads and verifies a blob of up to {@link Limits#MAX_INLINE_BYTES}. The result for a larger one has only its size. */
    public void getInline(Digest digest, Consumer<GetResult> callback) {
        if (admitOperation(callback)) {
            transfers.readInline(digest, countCall(callback));
        }
    }

    /** Reads a blob's size. Like any read, it does not prove that the blob is saved. */
    public void getSize(Digest digest, Consumer<GetResult> callback) {
        Objects.requireNonNull(digest, "digest");
        if (admitOperation(callback)) {
            transfers.readSize(digest, countCall(callback));
        }
    }

    /**
     * Streams up to {@code maxLength} bytes from {@code offset} to {@code sink}; none if {@code offset} is past the end. A
     * whole blob is verified against its digest before the sink gets the last chunk. A part of a large blob is verified
     * by the node, with the tag or the SHA-256 of each chunk.
     */
    public void stream(Digest digest, long offset, long maxLength, ChunkSink sink, Consumer<GetResult> callback) {
        if (admitRange(digest, offset, maxLength, callback)) {
            new Download(context, new BlobRange(digest, offset, maxLength), sink, countCall(callback)).start();
        }
    }

    /** As {@link #stream}, with a copy of each chunk in an array. */
    public void download(Digest digest, long offset, long maxLength, BlobSink sink, Consumer<GetResult> callback) {
        stream(digest, offset, maxLength, new CopyingSink(sink), callback);
    }

    /**
     * Reads one chunk of a blob of {@code size} bytes, and verifies it by its stored checksum, so the caller must hash the
     * whole blob. Consecutive chunks come from different replicas, unless one is in this process.
     */
    public void readChunk(Digest digest, long size, int chunkIndex, Consumer<ChunkResult> callback) {
        Route route = context.router.findRoute(digest);
        Peer holder =
                route == null ? null : route.getPeer(chooseMember(route, Route.getPrimaryIndex(digest) + chunkIndex));
        long offset = (long) chunkIndex * Limits.CHUNK_BYTES;
        new ClusterSource(context, digest, size, holder, ClusterSource.Check.EVERY_READ)
                .readChunk(offset, (int) Math.min(Limits.CHUNK_BYTES, size - offset), callback);
    }

    /** Returns the responsive replica at which a read would begin, or null. It may lack the blob. */
    public @Nullable NodeInfo findReplica(Digest digest) {
        Route route = context.router.findRoute(digest);
        if (route == null) {
            return null;
        }
        int index = chooseMember(route, Route.getPrimaryIndex(digest));
        return route.isAvoided(index) ? null : route.getNode(index);
    }

    /** An existence check by {@link Evidence#CONTENT}. */
    public void findMissing(List<Digest> digests, Consumer<ExistenceResult> callback) {
        findMissing(digests, Evidence.CONTENT, callback);
    }

    /** Checks which of up to {@link Limits#MAX_BATCH_DIGESTS} blobs need to be uploaded. */
    public void findMissing(List<Digest> digests, Evidence evidence, Consumer<ExistenceResult> callback) {
        findMissing(digests, evidence, () -> false, callback);
    }

    /** As the other method. Once {@code isCancelled} holds, the blobs whose check has not started stay undecided. */
    public void findMissing(
            List<Digest> digests, Evidence evidence, BooleanSupplier isCancelled, Consumer<ExistenceResult> callback) {
        if (digests.size() > Limits.MAX_BATCH_DIGESTS) {
            String message =
                    "digestCount=%d exceeds the limit of %d".formatted(digests.size(), Limits.MAX_BATCH_DIGESTS);
            refuseOperation(new Failed(ErrorCode.TOO_LARGE, message), callback);
        } else if (admitOperation(callback)) {
            digests.forEach(digest -> Objects.requireNonNull(digest, "digest"));
            ExistenceBatch.startBatch(context, namespaceName, digests, evidence, isCancelled, countCall(callback));
        }
    }

    /**
     * Lists the next page of the namespace's blobs. Needs the {@code write} role.
     *
     * @param afterDigest null for the first page, and then {@link ListResult.Page#nextAfterDigest} or any other digest
     * @param maxCount from 1 to {@link Limits#MAX_BATCH_DIGESTS}
     */
    public void listBlobs(@Nullable Digest afterDigest, int maxCount, Consumer<ListResult> callback) {
        if (maxCount < 1 || maxCount > Limits.MAX_BATCH_DIGESTS) {
            String message = "maxCount=%d is not from 1 to %d".formatted(maxCount, Limits.MAX_BATCH_DIGESTS);
            refuseOperation(new Failed(ErrorCode.INVALID_REQUEST, message), callback);
        } else if (admitOperation(callback)) {
            BlobListing.startPage(context, namespaceName, afterDigest, maxCount, countCall(callback));
        }
    }

    /** See {@link EpochstoreClient#listPartition}. */
    void listPartition(Digest firstDigest, Consumer<ListResult> callback) {
        if (admitOperation(callback)) {
            new PartitionListing(context, namespaceName, firstDigest, Limits.MAX_BATCH_DIGESTS, countCall(callback))
                    .start();
        }
    }

    /** Whether no call and no third copy is in progress. */
    boolean isIdle() {
        return context.pendingCallCount == 0 && getOperationCount() == 0;
    }

    /** Adopts the map of {@code predecessor}, which ran on the same loop. */
    void inheritMap(ProtocolClient predecessor) {
        ClusterMap map = predecessor.context.router.findMap();
        if (map != null) {
            adoptMap(map);
        }
    }

    /** Ends every transfer with {@code error}, also those that start later. */
    void abortTransfers(Failed error) {
        context.abortTransfers(error);
    }

    /** Whether a source is reading a chunk, whose buffer only the loop can release. */
    boolean hasPendingChunkReads() {
        return context.pendingChunkReadCount > 0;
    }

    /** Returns the first of the likeliest holders, beginning at the member in this process or else at {@code startIndex}. */
    private static int chooseMember(Route route, int startIndex) {
        int firstIndex = route.getLocalIndex() < 0 ? startIndex : route.getLocalIndex();
        return IntStream.range(firstIndex, firstIndex + ReplicaSet.SIZE)
                .mapToObj(index -> index % ReplicaSet.SIZE)
                .min(Comparator.comparing(route::isAvoided).thenComparingInt(route::getRank))
                .orElseThrow();
    }

    private void startWrite(Digest digest, boolean isDigestComputed, BlobSource source, Consumer<PutResult> callback) {
        var target = new WriteTarget(namespaceName, digest, false, isDigestComputed);
        if (config.forwardsWrites()) {
            ForwardedWrite.startWrite(context, target, source, callback);
        } else {
            WriteOperation.startWrite(context, target, source, WriteOperation.NEWEST_EPOCH, callback);
        }
    }

    private boolean admitWrite(BlobSource source, Consumer<PutResult> callback) {
        if (source.getSize() > Limits.MAX_BLOB_BYTES) {
            String message = "size=%d exceeds the limit of %d bytes".formatted(source.getSize(), Limits.MAX_BLOB_BYTES);
            failWrite(source, new Failed(ErrorCode.TOO_LARGE, message), callback);
            return false;
        }
        if (!admitOperation(callback)) {
            source.close();
            return false;
        }
        return true;
    }

    private boolean admitRange(Digest digest, long offset, long maxLength, Consumer<GetResult> callback) {
        Objects.requireNonNull(digest, "digest");
        if (offset < 0 || maxLength < 0) {
            String message = "offset=%d and maxLength=%d must not be negative".formatted(offset, maxLength);
            refuseOperation(new Failed(ErrorCode.INVALID_REQUEST, message), callback);
            return false;
        }
        return admitOperation(callback);
    }

    private boolean admitOperation(Consumer<? super Failed> callback) {
        if (context.pendingCallCount >= config.maxOperationCount()) {
            refuseOperation(recordOverload(), callback);
            return false;
        }
        return true;
    }

    private <R> Consumer<R> countCall(Consumer<R> callback) {
        context.pendingCallCount++;
        return result -> {
            context.pendingCallCount--;
            callback.accept(result);
        };
    }

    /** Returns the error for an operation past the limit, and lets the queues shed. May be called from any thread. */
    Failed recordOverload() {
        context.router.recordRefusal();
        return new Failed(
                ErrorCode.OVERLOADED,
                "the client has maxOperationCount=" + config.maxOperationCount() + " operations in flight");
    }

    private void failWrite(BlobSource source, Failed error, Consumer<PutResult> callback) {
        source.close();
        refuseOperation(error, callback);
    }

    private void refuseOperation(Failed error, Consumer<? super Failed> callback) {
        loop.execute(() -> callback.accept(error));
    }
}
