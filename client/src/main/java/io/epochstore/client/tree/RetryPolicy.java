package io.epochstore.client.tree;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.Evidence;
import io.epochstore.client.ExistenceResult;
import io.epochstore.client.Failed;
import io.epochstore.client.OperationFailedException;
import io.epochstore.client.PutResult;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.ErrorCode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Paces and repeats the requests of one bulk command to one cluster. Thread-safe. See {@code journal/bulk-commands.md}.
 *
 * <ol>
 *   <li>A transfer of up to one chunk waits for the {@link TransferWindow}.
 *   <li>A transient failure is repeated while any request makes progress, and is final after three attempts without.
 *   <li>A final failure concerns one blob, and the command goes on. Only an outage of all partitions, or a refusal of the client or its
 *       namespace, ends the command: see {@link #isFatal}.
 * </ol>
 */
public final class RetryPolicy {
    private static final int MAX_STALLED_ATTEMPT_COUNT = 3;
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** {@code NO_SPACE} concerns one partition. This many without a saved blob in between mean that the cluster is full. */
    private static final int MAX_NO_SPACE_COUNT = 32;

    /** The size of a request that does not wait for the window. */
    private static final long UNPACED = Long.MAX_VALUE;

    private static final Set<ErrorCode> TRANSIENT_CODES = Set.of(
            ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED, ErrorCode.NO_QUORUM, ErrorCode.TIMEOUT, ErrorCode.EXPIRED);
    private static final Set<ErrorCode> FATAL_CODES = Set.of(
            ErrorCode.UNAUTHORIZED,
            ErrorCode.INCOMPATIBLE_VERSION,
            ErrorCode.UNKNOWN_NAMESPACE,
            ErrorCode.WRONG_TARGET);

    /** Evenly spaced, so that any partition of up to 256 has one. */
    private static final List<Digest> PROBE_DIGESTS = LongStream.range(0, 1 << Byte.SIZE)
            .mapToObj(prefix -> new Digest(prefix << (Long.SIZE - Byte.SIZE), 0, 0, 1))
            .toList();

    /** One call of the client. */
    public interface Operation<T> {
        T run() throws IOException;
    }

    private final EpochstoreClient client;
    private final GenerationTracker generations;
    private final TransferWindow window = new TransferWindow();
    private final ReentrantLock probeLock = new ReentrantLock();

    /** In ascending order. Guarded by this instance, as are the counts. */
    private final SequencedSet<Long> runningAttemptIds = new LinkedHashSet<>();

    private long attemptCount;
    private long successCount;
    private int noSpaceCount;

    /** The longest sequence of failed attempts since the last success, each of which began after the previous one had ended. */
    private volatile int stalledRoundCount;

    private volatile @Nullable OperationFailedException lastFailure;
    private volatile @Nullable OperationFailedException outage;
    private volatile @Nullable OperationFailedException spaceRefusal;
    private volatile boolean isStopped;

    public RetryPolicy(EpochstoreClient client) {
        this.client = client;
        generations = new GenerationTracker(client);
    }

    public GenerationTracker getGenerations() {
        return generations;
    }

    public static boolean isTransient(Throwable failure) {
        return failure instanceof OperationFailedException e && TRANSIENT_CODES.contains(e.getCode());
    }

    /** Whether {@code failure} ends the command, since every other blob would fail alike. */
    public boolean isFatal(Exception failure) {
        return failure instanceof InterruptedIOException
                || (failure instanceof OperationFailedException e && FATAL_CODES.contains(e.getCode()))
                || (outage != null && isTransient(failure));
    }

    /** Returns the refusal that shows the namespace or the cluster to be full, or null. Existence checks still renew blobs then. */
    public @Nullable OperationFailedException findSpaceRefusal() {
        return spaceRefusal;
    }

    /** Runs a request that carries no content. Returns the first result, or throws the final failure. */
    public <T> T runWithRetries(Operation<T> operation) throws IOException {
        return runTransfer(UNPACED, operation);
    }

    /** As {@link #runWithRetries}, for a request that moves {@code byteCount} bytes. */
    public <T> T runTransfer(long byteCount, Operation<T> operation) throws IOException {
        Request request = createRequest(byteCount);
        while (true) {
            request.startAttempt();
            try {
                T result = operation.run();
                request.recordSuccess(result);
                generations.recordStart();
                return result;
            } catch (IOException | RuntimeException e) {
                request.recordFailure(e);
                if (!request.shouldRetry()) {
                    throw e;
                }
            }
            awaitRetryDelay();
        }
    }

    /** An existence check that repeats its undecided digests. Those that remain, as all do in an outage, are in the result. */
    public ExistenceResult.Checked findMissing(List<Digest> digests, Evidence evidence) throws IOException {
        Set<Digest> missingDigests = new HashSet<>(digests);
        Set<Digest> undecidedDigests = new LinkedHashSet<>(digests);
        try {
            runWithRetries(() -> {
                List<Digest> checkedDigests = List.copyOf(undecidedDigests);
                ExistenceResult.Checked result = checkOnce(checkedDigests, evidence);
                checkedDigests.forEach(missingDigests::remove);
                missingDigests.addAll(result.missing());
                undecidedDigests.retainAll(new HashSet<>(result.undecided()));
                // Without a map, the caller's next request names the cause.
                if (!undecidedDigests.isEmpty() && client.findNewestMap() != null) {
                    throw new OperationFailedException(
                            new Failed(ErrorCode.UNAVAILABLE, "too few replicas answer an existence check"));
                }
                return result;
            });
        } catch (OperationFailedException e) {
            if (!isTransient(e)) {
                throw e;
            }
        }
        return new ExistenceResult.Checked(
                digests.stream().filter(missingDigests::contains).toList(), List.copyOf(undecidedDigests));
    }

    /** An existence check without retries, which counts as progress if it decides any digest. */
    ExistenceResult.Checked checkOnce(List<Digest> digests, Evidence evidence) {
        ExistenceResult.Checked result = client.findMissing(digests, evidence);
        if (result.undecided().size() < digests.size()) {
            recordProgress();
            generations.recordStart();
        }
        return result;
    }

    /** Throws if an earlier request has found an outage of all partitions. */
    public void checkNoOutage() {
        OperationFailedException failure = outage;
        if (failure != null) {
            throw failure;
        }
    }

    /** For a caller that runs the attempts asynchronously. */
    Request createRequest(long byteCount) {
        return new Request(byteCount);
    }

    void awaitRetryDelay() throws InterruptedIOException {
        TaskGroup.sleepNanos(RETRY_DELAY_NANOS);
    }

    /** Makes every further attempt fail at once, after the command has ended with an error. */
    public void stopRetries() {
        isStopped = true;
    }

    private synchronized void recordProgress() {
        successCount++;
        stalledRoundCount = 0;
    }

    private synchronized long getSuccessCount() {
        return successCount;
    }

    /** Tells an outage from a series of blobs with absent replicas, by an existence check in all partitions. */
    private void probeIfStalled() {
        if (stalledRoundCount < MAX_STALLED_ATTEMPT_COUNT) {
            return;
        }
        probeLock.lock();
        try {
            if (outage == null && stalledRoundCount >= MAX_STALLED_ATTEMPT_COUNT) {
                long oldSuccessCount = getSuccessCount();
                if (isAnyPartitionAvailable() || getSuccessCount() != oldSuccessCount) {
                    stalledRoundCount = 0;
                } else {
                    outage = lastFailure;
                }
            }
        } finally {
            probeLock.unlock();
        }
    }

    private boolean isAnyPartitionAvailable() {
        try {
            return client.findMissing(PROBE_DIGESTS, Evidence.INDEX).undecided().size() < PROBE_DIGESTS.size();
        } catch (OperationFailedException e) {
            // A token may be limited to other namespaces, and that refusal is an answer too.
            return !isTransient(e);
        }
    }

    /** The attempts of one request, one at a time. Each ends with {@link #recordSuccess} or {@link #recordFailure}, which do not block. */
    final class Request {
        private final long byteCount;
        private long attemptId;
        private long previousAttemptId;
        private long startNanos;
        private long startSuccessCount;
        private int startRoundCount;
        private long failureSuccessCount;
        private int stalledAttemptCount;
        private @Nullable OperationFailedException transientFailure;

        private Request(long byteCount) {
            this.byteCount = byteCount;
        }

        /** Waits for the window. Throws if the command has ended. */
        void startAttempt() throws InterruptedIOException {
            probeIfStalled();
            if (isPaced()) {
                window.acquireBytes(byteCount);
            }
            if (isStopped || outage != null) {
                if (isPaced()) {
                    window.releaseFailedBytes(byteCount, false);
                }
                checkNoOutage();
                throw new InterruptedIOException("the transfer has ended");
            }
            startNanos = System.nanoTime();
            synchronized (RetryPolicy.this) {
                previousAttemptId = attemptId;
                attemptId = ++attemptCount;
                runningAttemptIds.add(attemptId);
                startSuccessCount = successCount;
                startRoundCount = stalledRoundCount;
            }
        }

        void recordSuccess(@Nullable Object result) {
            synchronized (RetryPolicy.this) {
                runningAttemptIds.remove(attemptId);
                recordProgress();
                noSpaceCount = result instanceof PutResult.Saved ? 0 : noSpaceCount;
            }
            if (isPaced()) {
                boolean wasSent = !(result instanceof PutResult.Saved saved && saved.wasAlreadySaved());
                window.releaseBytes(byteCount, wasSent, System.nanoTime() - startNanos);
            }
        }

        void recordFailure(Throwable failure) {
            // That refusal comes only at the timeout.
            boolean isNoSpace = failure instanceof OperationFailedException e && e.getCode() == ErrorCode.NO_SPACE;
            boolean hasStalled;
            synchronized (RetryPolicy.this) {
                runningAttemptIds.remove(attemptId);
                transientFailure = isTransient(failure) ? (OperationFailedException) failure : null;
                // The client ends a transfer that moves no bytes, so one that has outlasted two attempts makes
                // progress.
                boolean hasLongTransfer =
                        !runningAttemptIds.isEmpty() && runningAttemptIds.getFirst() < previousAttemptId;
                hasStalled = transientFailure != null && !hasLongTransfer && successCount == startSuccessCount;
                if (hasStalled) {
                    lastFailure = transientFailure;
                    stalledRoundCount = Math.max(stalledRoundCount, Math.min(startRoundCount, stalledRoundCount) + 1);
                } else if (hasLongTransfer) {
                    stalledRoundCount = 0;
                }
                stalledAttemptCount =
                        hasLongTransfer || successCount != failureSuccessCount ? 1 : stalledAttemptCount + 1;
                failureSuccessCount = successCount;
                if (failure instanceof OperationFailedException e
                        && (e.getCode() == ErrorCode.QUOTA_EXCEEDED
                                || (isNoSpace && ++noSpaceCount >= MAX_NO_SPACE_COUNT))) {
                    spaceRefusal = e;
                }
            }
            if (isPaced()) {
                window.releaseFailedBytes(byteCount, hasStalled || isNoSpace);
            }
        }

        /** After {@link #recordFailure}. A client that has never reached the cluster has an outage at once. */
        boolean shouldRetry() {
            if (transientFailure == null || isStopped) {
                return false;
            }
            if (client.findNewestMap() == null) {
                outage = transientFailure;
            }
            return outage == null && stalledAttemptCount < MAX_STALLED_ATTEMPT_COUNT;
        }

        private boolean isPaced() {
            return byteCount <= Limits.CHUNK_BYTES;
        }
    }
}
