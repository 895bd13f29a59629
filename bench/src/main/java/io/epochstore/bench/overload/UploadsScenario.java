package io.epochstore.bench.overload;

import io.epochstore.bench.BenchException;
import io.epochstore.bench.blob.KnownBlob;
import io.epochstore.bench.load.ClientInstance;
import io.epochstore.bench.micro.CpuStopwatch;
import io.epochstore.core.map.ReplicaSet;
import java.util.List;

/** Measures the best rate of large uploads at a moderate concurrency, and then starts many at the same moment. */
final class UploadsScenario {
    private static final int BLOB_BYTES = 6 << 20;
    private static final int REFERENCE_CLIENT_COUNT = 4;
    private static final int LOW_CLIENT_CONCURRENCY = 4;
    private static final int HIGH_CLIENT_CONCURRENCY = 16;

    /** The burst has this many times the blobs of a reference run. Larger runs would need much more disk space. */
    private static final int BURST_TO_REFERENCE_RATIO = 16;

    private static final int REFERENCE_RUN_COUNT = 4;
    /** For the stores' reserves and the gateways' spool files. */
    private static final long SPARE_DISK_BYTES = 2L << 30;

    private static final double MIN_RATE_PERCENT = 80;

    private final ScenarioContext context;
    private final BlobTransfers transfers;

    private record Batch(int savedCount, CpuStopwatch.Reading reading) {
        double computeMegabytesPerSecond() {
            return savedCount * (BLOB_BYTES / 1e6) / reading.seconds();
        }
    }

    UploadsScenario(ScenarioContext context) {
        this.context = context;
        transfers = new BlobTransfers(context, BLOB_BYTES);
    }

    void runScenario() {
        checkDiskSpace();
        List<ClientInstance> referenceClients = createClients(REFERENCE_CLIENT_COUNT);
        measureReferenceRate(referenceClients, LOW_CLIENT_CONCURRENCY); // The warm-up.
        double bestRate = measureReferenceRate(referenceClients, LOW_CLIENT_CONCURRENCY);
        int uploadCount = context.options().transferCount();
        Batch burst = uploadBatch(
                createClients(Math.min(uploadCount, context.options().uploadClientCount())), uploadCount, uploadCount);
        // The nodes complete their third copies during these reads, and have then compiled all of their code.
        transfers.verifySavedBlobs();
        bestRate = Math.max(bestRate, measureReferenceRate(referenceClients, LOW_CLIENT_CONCURRENCY));
        bestRate = Math.max(bestRate, measureReferenceRate(referenceClients, HIGH_CLIENT_CONCURRENCY));

        ScenarioRecorder recorder = context.recorder();
        double burstRate = burst.computeMegabytesPerSecond();
        recorder.addFigure("best_mb_per_s", bestRate);
        recorder.addFigure("burst_mb_per_s", burstRate);
        recorder.addCpuFigures("burst", burst.reading());
        recorder.addTarget(Target.requireAtLeast("saved_uploads", burst.savedCount(), uploadCount));
        recorder.addTarget(Target.requireAtLeast(
                "burst_percent_of_best", bestRate > 0 ? 100 * burstRate / bestRate : 0, MIN_RATE_PERCENT));
        transfers.verifySavedBlobs();
    }

    private void checkDiskSpace() {
        long blobCount = context.options().transferCount() + (long) REFERENCE_RUN_COUNT * countReferenceBlobs();
        long requiredBytes = blobCount * BLOB_BYTES * ReplicaSet.SIZE + SPARE_DISK_BYTES;
        long freeBytes = context.cluster().getDirectory().toFile().getUsableSpace();
        if (freeBytes < requiredBytes) {
            throw new BenchException(
                    "the uploads need %d MiB of disk space, and %d MiB are free; change --dir or --transfers",
                    requiredBytes >> 20, freeBytes >> 20);
        }
    }

    private int countReferenceBlobs() {
        return REFERENCE_CLIENT_COUNT
                * Math.ceilDiv(context.options().transferCount(), BURST_TO_REFERENCE_RATIO * REFERENCE_CLIENT_COUNT);
    }

    private double measureReferenceRate(List<ClientInstance> clients, int clientConcurrency) {
        int blobCount = countReferenceBlobs();
        Batch batch = uploadBatch(clients, clientConcurrency, blobCount);
        context.recorder().addReferenceErrorCount(blobCount - batch.savedCount());
        return batch.computeMegabytesPerSecond();
    }

    private Batch uploadBatch(List<ClientInstance> clients, int clientConcurrency, int blobCount) {
        List<KnownBlob> blobs = transfers.createBlobs(blobCount);
        CpuStopwatch stopwatch = context.startStopwatch();
        int savedCount = BlobTransfers.runTransfers(clients, clientConcurrency, blobs, transfers::uploadBlob);
        Batch batch = new Batch(savedCount, stopwatch.takeReading());
        context.logProgress("concurrency %d: saved %d of %d blobs at %d MB/s"
                .formatted(
                        Math.min(blobCount, clients.size() * clientConcurrency),
                        savedCount,
                        blobCount,
                        Math.round(batch.computeMegabytesPerSecond())));
        return batch;
    }

    private List<ClientInstance> createClients(int count) {
        return context.clients()
                .createGroup(count, context.options().threadCount(), context.clients()::createTransferClient);
    }
}
