package io.epochstore.bench.overload;

import io.epochstore.bench.BenchException;
import io.epochstore.bench.blob.BlobCatalog;
import io.epochstore.bench.blob.KnownBlob;
import io.epochstore.bench.check.OperationKind;
import io.epochstore.bench.check.Verdict;
import io.epochstore.bench.load.ClientInstance;
import io.epochstore.bench.load.ClosedLoop;
import io.epochstore.bench.workload.Workload;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Checked uploads and downloads of blobs of one size. Thread-safe; a method with a handler runs on its client's loop. */
final class BlobTransfers {
    private static final int AUDIT_CONCURRENCY = 2;

    private final ScenarioRecorder recorder;
    private final long blobBytes;
    private final BlobCatalog catalog;
    private final List<ClientInstance> auditClients;
    private final Queue<KnownBlob> savedBlobs = new ConcurrentLinkedQueue<>();

    /** One transfer, which passes to {@code handler} whether it succeeded. */
    interface Transfer {
        void startTransfer(ClientInstance client, KnownBlob blob, Consumer<Boolean> handler);
    }

    BlobTransfers(ScenarioContext context, long blobBytes) {
        this.recorder = context.recorder();
        this.blobBytes = blobBytes;
        catalog = new BlobCatalog(1, blobBytes, List.of(new Workload.SizeBucket(1, blobBytes, blobBytes)));
        auditClients = context.clients()
                .createGroup(AUDIT_CONCURRENCY, AUDIT_CONCURRENCY, context.clients()::createJavaClient);
    }

    /**
     * Divides {@code blobs} among {@code clients}, each of which keeps {@code clientConcurrency} transfers in progress.
     * Returns the number that succeeded.
     */
    static int runTransfers(
            List<ClientInstance> clients, int clientConcurrency, List<KnownBlob> blobs, Transfer transfer) {
        AtomicInteger successCount = new AtomicInteger();
        ClosedLoop.runInParallel(clients.size(), clientIndex -> {
            ClientInstance client = clients.get(clientIndex);
            Iterator<KnownBlob> share = IntStream.iterate(
                            clientIndex, index -> index < blobs.size(), index -> index + clients.size())
                    .mapToObj(blobs::get)
                    .iterator();
            return ClosedLoop.startTasks(
                    client.loop(),
                    share,
                    clientConcurrency,
                    (blob, onDone) -> transfer.startTransfer(client, blob, isOk -> {
                        successCount.addAndGet(isOk ? 1 : 0);
                        onDone.run();
                    }));
        });
        return successCount.get();
    }

    /** Hashes {@code count} blobs that were never written, on all cores. */
    List<KnownBlob> createBlobs(int count) {
        return IntStream.range(0, count)
                .parallel()
                .mapToLong(_ -> auditClients.getFirst().allocateBlobId())
                .mapToObj(blobId -> new KnownBlob(catalog.getContent(blobId).computeDigest(), blobId, 0))
                .toList();
    }

    /** Saves {@code count} new blobs and returns them, or throws a {@link BenchException}. */
    List<KnownBlob> preloadBlobs(int count) {
        List<KnownBlob> blobs = createBlobs(count);
        int savedCount = runTransfers(auditClients, 1, blobs, this::uploadBlob);
        if (savedCount < count) {
            throw new BenchException("the preload saved only %d of %d blobs of %d bytes", savedCount, count, blobBytes);
        }
        return blobs;
    }

    void uploadBlob(ClientInstance client, KnownBlob blob, Consumer<Boolean> handler) {
        client.createCheckedClient(catalog)
                .putBlob(
                        blob,
                        catalog.getContent(blob.blobId()),
                        verdict -> handler.accept(recordUpload(blob, verdict)));
    }

    void uploadNewBlob(ClientInstance client, Consumer<Boolean> handler) {
        long blobId = client.allocateBlobId();
        client.createCheckedClient(catalog)
                .putNewBlob(
                        blobId,
                        catalog.getContent(blobId),
                        (digest, verdict) -> handler.accept(recordUpload(new KnownBlob(digest, blobId, 0), verdict)));
    }

    void downloadBlob(ClientInstance client, KnownBlob blob, Consumer<Boolean> handler) {
        client.createCheckedClient(catalog)
                .getBlob(
                        blob,
                        catalog.getContent(blob.blobId()),
                        verdict ->
                                handler.accept(recorder.recordVerdict(OperationKind.classifyGet(blobBytes), verdict)));
    }

    void downloadRandomBlob(ClientInstance client, List<KnownBlob> blobs, Consumer<Boolean> handler) {
        downloadBlob(client, blobs.get(client.loop().getRandom().nextInt(blobs.size())), handler);
    }

    /** Reads every blob that was acknowledged since the last call. No upload may be in progress. */
    void verifySavedBlobs() {
        List<KnownBlob> blobs = List.copyOf(savedBlobs);
        savedBlobs.clear();
        recorder.addLostCount(blobs.size() - runTransfers(auditClients, AUDIT_CONCURRENCY, blobs, this::downloadBlob));
    }

    private boolean recordUpload(KnownBlob blob, Verdict verdict) {
        if (verdict.isOk()) {
            savedBlobs.add(blob);
        }
        return recorder.recordVerdict(OperationKind.classifyPut(blobBytes), verdict);
    }
}
