package io.epochstore.bench.load;

import io.epochstore.bench.RunClock;
import io.epochstore.bench.blob.BlobContent;
import io.epochstore.bench.blob.BlobLog;
import io.epochstore.bench.blob.KnownBlob;
import io.epochstore.bench.check.CheckedClient;
import io.epochstore.bench.check.OperationKind;
import io.epochstore.bench.check.Verdict;
import io.epochstore.bench.driver.BlobDriver;
import io.epochstore.bench.driver.LagLimiter;
import io.epochstore.bench.workload.Phase;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws operations from a phase's mix, runs them on one client instance, and records their outcomes. Confined to its loop. */
public final class OperationRunner {
    private static final long OPERATION_OVERHEAD_BYTES = 1024;
    private static final long MAX_BUFFERED_BYTES = (long) Limits.CHUNK_BYTES * Limits.UPLOAD_WINDOW_CHUNKS;

    private final LoadContext context;
    private final int localIndex;
    private final ClientInstance instance;
    private final CheckedClient client;
    private final RunClock clock;
    private final LoadRecorder recorder;
    private final RandomGenerator random;
    private final IdentityHashMap<Phase, BlobChooser> choosers = new IdentityHashMap<>();
    private final LagLimiter lagLimiter = new LagLimiter();
    // Separate budgets, so that blocked writes never shed reads.
    private final MemoryBudget readBudget;
    private final MemoryBudget writeBudget;
    private long runningCount;
    private boolean isAbandoned;

    /** Creates the runner of the instance at {@code localIndex} in {@code context}. */
    public OperationRunner(LoadContext context, int localIndex, RunClock clock, LoadRecorder recorder) {
        this.context = context;
        this.localIndex = localIndex;
        this.instance = context.instances().get(localIndex);
        this.client = instance.createCheckedClient(context.catalog());
        this.clock = clock;
        this.recorder = recorder;
        this.random = new SplittableRandom(BlobContent.computeHash(context.seed(), instance.allocateBlobId()));
        this.readBudget =
                new MemoryBudget(context.memoryBytes() / context.instances().size() / 2);
        this.writeBudget = new MemoryBudget(readBudget.availableBytes);
    }

    /** Starts an operation that was intended to start at {@code startNanos}, and runs {@code onDone} when it has ended. */
    public void startOperation(Phase phase, long startNanos, long nowNanos, Runnable onDone) {
        recorder.recordOffer(startNanos, nowNanos);
        LoadOperation operation = new LoadOperation(startNanos, nowNanos, onDone);
        BlobChooser chooser = getChooser(phase);
        double value = random.nextDouble();
        if (value < phase.getFraction()) {
            operation.startGet(chooser.chooseReadBlob(nowNanos));
        } else if (value >= phase.getFraction() + phase.putFraction()) {
            operation.startExistenceCheck(Stream.generate(() -> chooser.chooseReadBlob(nowNanos))
                    .limit(phase.batchSize())
                    .toList());
        } else {
            KnownBlob duplicate =
                    random.nextDouble() < phase.duplicatePutFraction() ? chooser.chooseAcknowledgedBlob() : null;
            if (duplicate == null || duplicate.isAbsent()) {
                operation.startNewPut(instance.allocateBlobId());
            } else {
                operation.startDuplicatePut(duplicate);
            }
        }
    }

    boolean isIdle() {
        return runningCount == 0;
    }

    /** Counts the operations in progress as failed, and ignores their answers. */
    void abandonOperations() {
        isAbandoned = true;
        recorder.recordUnanswered(runningCount);
    }

    private BlobChooser getChooser(Phase phase) {
        BlobChooser chooser = choosers.get(phase);
        if (chooser == null) {
            List<BlobLog> logs = context.instances().stream()
                    .map(ClientInstance::acknowledgedBlobs)
                    .toList();
            chooser = new BlobChooser(phase.reads(), context.preload(), logs, localIndex, random);
            choosers.put(phase, chooser);
        }
        return chooser;
    }

    private final class LoadOperation {
        private final long startNanos;
        private final long actualStartNanos;
        private final Runnable onDone;
        private OperationKind kind = OperationKind.GET;
        private long size;

        LoadOperation(long startNanos, long actualStartNanos, Runnable onDone) {
            this.startNanos = startNanos;
            this.actualStartNanos = actualStartNanos;
            this.onDone = onDone;
        }

        void startGet(KnownBlob blob) {
            BlobContent content = client.getContent(blob);
            if (admit(OperationKind.classifyGet(content.size()), content.size())) {
                client.getBlob(blob, content, verdict -> finish(verdict, List.of(blob)));
            }
        }

        void startNewPut(long blobId) {
            BlobContent content = context.catalog().getContent(blobId);
            if (admit(OperationKind.classifyPut(content.size()), content.size())) {
                client.putNewBlob(blobId, content, (digest, verdict) -> {
                    KnownBlob blob = new KnownBlob(digest, blobId, clock.readNanos());
                    if (verdict.isOk() && !isAbandoned) {
                        instance.acknowledgedBlobs().appendBlob(blob);
                    }
                    finish(verdict, List.of(blob));
                });
            }
        }

        void startDuplicatePut(KnownBlob blob) {
            BlobContent content = client.getContent(blob);
            if (admit(OperationKind.classifyPut(content.size()), content.size())) {
                client.putBlob(blob, content, verdict -> finish(verdict, List.of(blob)));
            }
        }

        void startExistenceCheck(List<KnownBlob> blobs) {
            if (admit(OperationKind.FIND_MISSING, (long) blobs.size() * Digest.BYTE_COUNT)) {
                client.findMissing(blobs, verdict -> finish(verdict, blobs));
            }
        }

        /** Reserves the operation's memory, or ends it as failed. */
        private boolean admit(OperationKind newKind, long newSize) {
            kind = newKind;
            size = newSize;
            if (lagLimiter.shouldShed(actualStartNanos - startNanos) || getBudget().availableBytes <= 0) {
                recorder.recordFailure(kind, startNanos, actualStartNanos, Verdict.SHED);
                onDone.run();
                return false;
            }
            getBudget().availableBytes -= getMemoryBytes();
            runningCount++;
            return true;
        }

        private void finish(Verdict verdict, List<KnownBlob> blobs) {
            if (isAbandoned) {
                return;
            }
            getBudget().availableBytes += getMemoryBytes();
            runningCount--;
            long endNanos = clock.readNanos();
            if (!verdict.isOk()) {
                recorder.recordFailure(kind, startNanos, endNanos, verdict);
            } else if (endNanos - startNanos > BlobDriver.computeTimeoutNanos(size)) {
                Verdict late = new Verdict(Verdict.Status.FAILED, "LATE", "answered after the timeout", blobs);
                recorder.recordFailure(kind, startNanos, endNanos, late);
                lagLimiter.recordMissedDeadline(actualStartNanos - startNanos);
            } else {
                recorder.recordSuccess(kind, startNanos, endNanos);
            }
            onDone.run();
        }

        private MemoryBudget getBudget() {
            return kind.isWrite() ? writeBudget : readBudget;
        }

        private long getMemoryBytes() {
            return OPERATION_OVERHEAD_BYTES + Math.min(size, MAX_BUFFERED_BYTES);
        }
    }

    private static final class MemoryBudget {
        long availableBytes;

        MemoryBudget(long availableBytes) {
            this.availableBytes = availableBytes;
        }
    }
}
