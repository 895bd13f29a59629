package io.epochstore.node.service;

import io.epochstore.client.BlobSource;
import io.epochstore.client.Evidence;
import io.epochstore.client.ExistenceResult;
import io.epochstore.client.Failed;
import io.epochstore.client.GetResult;
import io.epochstore.client.ListResult;
import io.epochstore.client.ProtocolClient;
import io.epochstore.client.PutResult;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.admission.MemoryBudget;
import io.epochstore.core.admission.Priority;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.process.StarvationGuard;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.node.replica.GatewayTraffic;
import io.epochstore.node.replica.HotBlobCache;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads, writes and existence checks for the clients that one event loop serves, whatever their protocol. Every method and
 * callback runs on that loop. No transfer waits for another one: see {@link TransferMemory}.
 */
public final class BlobService {
    /** With more uploads at once the replicas are busy anyway, and each streamed one holds upload slots of the client. */
    private static final int MAX_STREAMED_UPLOAD_COUNT = 2;

    /** No content is known to have this digest, so its check renews nothing. */
    private static final Digest PROBE_DIGEST = new Digest(0, 0, 0, 0);

    final EventLoop loop;
    final ProtocolClient client;
    final SpoolDirectory spool;
    final SpoolMonitor spoolMonitor;
    final ChunkCache chunks;
    final FingerprintTable fingerprints;
    final DetachableWrites detachableWrites;
    final boolean isBulk;
    final boolean hasTls;

    private final long memoryBytes;
    private final MemoryBudget budget;
    private final CheckMemory checkMemory;
    private final HotBlobCache smallBlobs;
    private final GatewayTraffic traffic;
    private final Supplier<NamespaceTable> namespaces;
    private final Semaphore streamingSlots;
    private final LongAdder smallOperationCount;

    /**
     * Creates a service.
     *
     * @param memoryBytes the capacity of {@link #getBudget}
     * @param smallBlobs the small blobs that this loop has verified lately
     * @param isBulk whether the loop serves large transfers. A download then asks for a whole chunk before it knows the size, which saves a round trip
     */
    public BlobService(
            EventLoop loop,
            ProtocolClient client,
            SharedResources resources,
            long memoryBytes,
            HotBlobCache smallBlobs,
            boolean isBulk) {
        this.loop = loop;
        this.client = client;
        spool = resources.spool();
        spoolMonitor = new SpoolMonitor(loop);
        chunks = resources.chunks();
        fingerprints = resources.fingerprints();
        detachableWrites = resources.detachableWrites();
        this.memoryBytes = memoryBytes;
        this.isBulk = isBulk;
        hasTls = resources.hasTls();
        traffic = resources.traffic();
        this.smallBlobs = smallBlobs;
        budget = new MemoryBudget(memoryBytes);
        checkMemory = new CheckMemory(loop, memoryBytes / 3);
        namespaces = resources.namespaces();
        streamingSlots = new Semaphore(MAX_STREAMED_UPLOAD_COUNT);
        smallOperationCount = new LongAdder();
    }

    private BlobService(BlobService original, String namespaceName) {
        loop = original.loop;
        client = original.client.withNamespace(namespaceName);
        spool = original.spool;
        spoolMonitor = original.spoolMonitor;
        chunks = original.chunks;
        fingerprints = original.fingerprints;
        detachableWrites = original.detachableWrites;
        memoryBytes = original.memoryBytes;
        isBulk = original.isBulk;
        hasTls = original.hasTls;
        traffic = original.traffic;
        smallBlobs = original.smallBlobs;
        budget = original.budget;
        checkMemory = original.checkMemory;
        namespaces = original.namespaces;
        streamingSlots = original.streamingSlots;
        smallOperationCount = original.smallOperationCount;
    }

    /** Returns a view that shares all state, and whose writes, checks and listings use the namespace {@code name}. */
    public BlobService withNamespace(String name) {
        return name.equals(client.getNamespaceName()) ? this : new BlobService(this, name);
    }

    /**
     * Passes the ID of this view's namespace to {@code onFound}, at once if the node's map has it. Otherwise an existence check
     * decides, since it refuses a name only by a fresh map.
     */
    public void resolveNamespace(LongConsumer onFound, Consumer<Failed> onFailure) {
        resolveOpenNamespace(namespace -> onFound.accept(namespace.id()), onFailure);
    }

    /** Returns this view's namespace if the node's map has it open. */
    public @Nullable Namespace findNamespace() {
        return namespaces.get().findOpenByName(client.getNamespaceName());
    }

    /** As {@link #resolveNamespace}, with the whole namespace. */
    public void resolveOpenNamespace(Consumer<Namespace> onFound, Consumer<Failed> onFailure) {
        String name = client.getNamespaceName();
        Namespace namespace = findNamespace();
        if (namespace != null) {
            onFound.accept(namespace);
            return;
        }
        findMissing(List.of(PROBE_DIGEST), Evidence.INDEX, result -> {
            Namespace newNamespace = findNamespace();
            if (newNamespace != null) {
                onFound.accept(newNamespace);
            } else if (result instanceof Failed failure) {
                onFailure.accept(failure);
            } else {
                onFailure.accept(new Failed(
                        ErrorCode.UNAVAILABLE, "cannot decide whether the namespace '%s' exists".formatted(name)));
            }
        });
    }

    /** R8: whether no cache may serve {@code digest}. */
    public boolean isPurged(Digest digest) {
        return namespaces.get().isPurged(digest);
    }

    /** See {@link ProtocolClient#listBlobs}. */
    public void listBlobs(@Nullable Digest afterDigest, int maxCount, Consumer<ListResult> callback) {
        client.listBlobs(afterDigest, maxCount, callback);
    }

    /** Returns the number of reads so far that may have been small, and of small writes. */
    public long getSmallOperationCount() {
        return smallOperationCount.sum();
    }

    /** Returns the budget of the transfers, to which the transports on this loop charge their own buffers. */
    public MemoryBudget getBudget() {
        return budget;
    }

    /** Returns how long to wait for the long {@linkplain Upload#makeDetachable detachable} writes of {@code digests}, or null if there is none. */
    public @Nullable Duration findRetryDelay(List<Digest> digests) {
        return detachableWrites.findRetryDelay(digests, loop.readNanos());
    }

    /** As {@link #findRetryDelay}, for the writes of all nodes. */
    public void queryRetryDelay(List<Digest> digests, Consumer<@Nullable Duration> callback) {
        DetachableWrites.queryRetryDelay(client, digests, callback);
    }

    /** See {@link ProtocolClient#getSize}. */
    public void readSize(Digest digest, Consumer<GetResult> callback) {
        client.getSize(digest, callback);
    }

    /**
     * Reads up to {@code maxLength} bytes into memory, which the caller has reserved. May call {@code callback} before it returns. See
     * {@link ProtocolClient#getRange}.
     */
    public void readBytes(Digest digest, long maxLength, Consumer<GetResult> callback) {
        recordBulkWork();
        Payload cachedContent = findSmallBlob(digest, new ByteRange(0, maxLength));
        if (cachedContent != null) {
            int size = cachedContent.getLength();
            callback.accept(new GetResult.Found(
                    size, size <= maxLength ? cachedContent : cachedContent.copyRange(0, (int) maxLength)));
            return;
        }
        client.getRange(digest, 0, maxLength, result -> {
            recordSmallBlob(digest, result);
            callback.accept(result);
        });
    }

    /** Returns the whole blob from the loop's cache, and counts a read of {@code range}, or else returns null. */
    @Nullable
    Payload findSmallBlob(Digest digest, ByteRange range) {
        smallOperationCount.increment();
        byte[] content = isPurged(digest) ? null : smallBlobs.findBlob(digest);
        if (content == null) {
            return null;
        }
        traffic.reads().recordRequest((int) range.getLength(content.length), 0);
        return new Payload(content);
    }

    /** Offers {@code result} to the loop's cache if it is a whole small blob. */
    void recordSmallBlob(Digest digest, GetResult result) {
        if (result instanceof GetResult.Found(long size, Payload content)
                && size <= Limits.MAX_INLINE_BYTES
                && size == content.getLength()) {
            smallBlobs.recordRead(digest, content.toArray());
        }
    }

    /** See {@link ProtocolClient#findReplica}. */
    public @Nullable NodeInfo findReplica(Digest digest) {
        return client.findReplica(digest);
    }

    /** Calls {@link #readSize} for all {@code digests} at once. */
    public void readSizes(Set<Digest> digests, Consumer<Map<Digest, GetResult>> callback) {
        Map<Digest, GetResult> results = new HashMap<>();
        if (digests.isEmpty()) {
            callback.accept(results);
        }
        for (Digest digest : digests) {
            readSize(digest, result -> {
                results.put(digest, result);
                if (results.size() == digests.size()) {
                    callback.accept(results);
                }
            });
        }
    }

    /** See {@link ProtocolClient#findMissing(List, Evidence, Consumer)}. */
    public void findMissing(List<Digest> digests, Evidence evidence, Consumer<ExistenceResult> callback) {
        findMissing(digests, evidence, () -> false, callback);
    }

    /** See {@link ProtocolClient#findMissing(List, Evidence, BooleanSupplier, Consumer)}. */
    void findMissing(
            List<Digest> digests, Evidence evidence, BooleanSupplier isCancelled, Consumer<ExistenceResult> callback) {
        recordBulkWork();
        checkMemory.runCheck(
                digests.size(), onResult -> client.findMissing(digests, evidence, isCancelled, onResult), callback);
    }

    /**
     * Returns a download that has not started.
     *
     * @param expectedSize the size that the client or a tree states, or {@link Download#UNKNOWN_SIZE}. Only the speed depends on it
     */
    public Download createDownload(Digest digest, ByteRange range, long expectedSize, Download.Listener listener) {
        recordBulkWork();
        return new Download(this, digest, range, expectedSize, listener);
    }

    /** Returns an upload that has not started, for content that arrives in pieces. */
    public Upload createUpload(UploadRequest request, Upload.Listener listener) {
        recordBulkWork();
        return new Upload(this, request, listener);
    }

    /** Saves content that is in memory as a whole, which it borrows. It is hashed on the loop, and so should be small. */
    public void writeBlob(UploadRequest request, Payload content, Consumer<PutResult> callback) {
        smallOperationCount.increment();
        Digest digest = Digest.compute(content);
        Failed mismatch = request.findMismatch(digest, content.getLength());
        if (mismatch == null) {
            startWrite(request, digest, BlobSource.fromPayload(content), callback);
        } else {
            callback.accept(mismatch);
        }
    }

    void startWrite(UploadRequest request, Digest digest, BlobSource source, Consumer<PutResult> callback) {
        recordBulkWork();
        if (request.epoch() == null) {
            client.put(digest, source, callback);
        } else {
            client.putAtEpoch(request.epoch(), digest, source, callback);
        }
    }

    TransferMemory createTransferMemory() {
        return new TransferMemory(budget, memoryBytes, isBulk ? Priority.INTERACTIVE : Priority.BULK);
    }

    boolean tryAcquireStreamingSlot() {
        return streamingSlots.tryAcquire();
    }

    void releaseStreamingSlot() {
        streamingSlots.release();
    }

    private void recordBulkWork() {
        if (isBulk) {
            StarvationGuard.SHARED.recordTransfer();
        }
    }
}
