package io.epochstore.store;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.store.format.Copy;
import io.epochstore.store.index.CopyState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Verifies copies on request. Requests take turns by chunk, so a large blob does not delay the others. */
final class BlobVerifier {
    static final int MAX_BULK_TASKS = 8;

    /** Leaves most of the read pool to clients' reads. */
    private static final int MAX_CLIENT_TASKS = 4;

    private static final int CLIENT_QUEUE_DEPTH = 32;
    private static final int MAX_CALLBACK_COUNT = 1 << 16;

    private static final class Request {
        final Copy copy;
        final List<Consumer<CopyState>> callbacks = new ArrayList<>(1);

        /** Created at the first read, so that a queued request takes little memory. */
        @Nullable
        Verification verification;

        @Nullable
        Request successor;

        boolean acceptsTags = true;

        Request(Copy copy) {
            this.copy = copy;
        }
    }

    private final StoreContext context;
    private final LossDeclarations declarations;
    private final ReadWatchdog watchdog;
    private final Executor executor;
    private final IntSupplier maxRunningCount;
    private final int queueDepth;
    private final Deque<Request> queue = new ArrayDeque<>();

    /** The latest request of each copy. Callers share it until it begins, so one blob is read once at a time. */
    private final Map<Copy, Request> latestRequests = new HashMap<>();

    private Consumer<Runnable> rescanAction = Runnable::run;
    private int runningCount;
    private int callbackCount;

    private BlobVerifier(
            StoreContext context,
            LossDeclarations declarations,
            ReadWatchdog watchdog,
            Executor executor,
            IntSupplier maxRunningCount,
            int queueDepth) {
        this.queueDepth = queueDepth;
        this.executor = executor;
        this.maxRunningCount = maxRunningCount;
        this.context = context;
        this.declarations = declarations;
        this.watchdog = watchdog;
    }

    /** Returns a verifier for the requests that a client waits for. */
    static BlobVerifier createForClients(StoreContext context, LossDeclarations declarations, ReadWatchdog watchdog) {
        return new BlobVerifier(
                context,
                declarations,
                watchdog,
                context.executors().read(),
                () -> MAX_CLIENT_TASKS,
                CLIENT_QUEUE_DEPTH);
    }

    /**
     * Returns a verifier that yields to small writes: it then runs one task at a time, and starts it only between two commits. So it
     * slows down as soon as commits do. See {@code journal/device-operations.md}.
     */
    static BlobVerifier createForBulk(
            StoreContext context, LossDeclarations declarations, ReadWatchdog watchdog, CommitQueue commits) {
        IntSupplier maxTaskCount = () -> {
            if (!context.tasks().getUploadScheduler().hasSmallWrites()) {
                return MAX_BULK_TASKS;
            }
            return commits.isBatchRunning() ? 0 : 1;
        };
        var verifier = new BlobVerifier(
                context,
                declarations,
                watchdog,
                context.executors().verify(),
                maxTaskCount,
                Verification.BULK_QUEUE_DEPTH);
        commits.setBatchEndListener(verifier::startReads);
        return verifier;
    }

    /** Sets the action that precedes the verification of a missing or damaged copy. It may find the content, and then runs its argument. */
    void setRescanAction(Consumer<Runnable> action) {
        rescanAction = action;
    }

    /** As {@link BlobStore#verifyBlob}, but ignores pending writes. */
    void verifyBlob(Digest digest, Consumer<CopyState> callback) {
        verifyBlob(digest, true, callback);
    }

    void verifyBlob(Digest digest, boolean acceptsTags, Consumer<CopyState> callback) {
        enqueueRequest(digest, acceptsTags, callback);
        startReads();
    }

    /** As {@link #verifyBlob}, but lets the copies share tasks and reads. */
    void verifyBlobs(List<Digest> digests, Function<Digest, Consumer<CopyState>> callbackByDigest) {
        digests.forEach(digest -> enqueueRequest(digest, true, callbackByDigest.apply(digest)));
        startReads();
    }

    /** As {@link #verifyBlob}, but the read may wait for {@link #startReads}. */
    void enqueueRequest(Digest digest, boolean acceptsTags, Consumer<CopyState> callback) {
        Copy copy = context.index().findCopy(digest);
        if (copy == null
                || !(copy.isMissing() || context.index().isDamaged(copy))
                || callbackCount >= MAX_CALLBACK_COUNT) {
            enqueueCopy(copy, acceptsTags, callback);
            return;
        }
        callbackCount++;
        rescanAction.accept(() -> {
            callbackCount--;
            enqueueCopy(context.index().findCopy(digest), acceptsTags, callback);
            startReads();
        });
    }

    private void enqueueCopy(@Nullable Copy copy, boolean acceptsTags, Consumer<CopyState> callback) {
        if (copy == null
                || callbackCount >= MAX_CALLBACK_COUNT
                || context.tasks().isClosing()) {
            callback.accept(copy == null ? CopyState.ABSENT : CopyState.PENDING);
            return;
        }
        Request request = getUnstartedRequest(copy);
        request.acceptsTags &= acceptsTags;
        request.callbacks.add(callback);
        callbackCount++;
    }

    /** As {@link Verification#applyResult}, and exempts an intact copy from a declaration of its loss. */
    @Nullable
    CopyState applyResult(Verification verification) {
        CopyState state = verification.applyResult();
        if (state == CopyState.DURABLE) {
            declarations.exemptCopy(verification.copy.digest());
        }
        return state;
    }

    /** An answer must rest on reads that began after the call. */
    private Request getUnstartedRequest(Copy copy) {
        Request latest = latestRequests.get(copy);
        if (latest != null && latest.verification == null) {
            return latest;
        }
        Request request = new Request(copy);
        if (latest == null) {
            queue.add(request);
        } else {
            latest.successor = request;
        }
        latestRequests.put(copy, request);
        return request;
    }

    void startReads() {
        while (!queue.isEmpty() && runningCount < maxRunningCount.getAsInt()) {
            if (context.tasks().isClosing()) {
                completeRequest(queue.removeFirst(), CopyState.PENDING);
            } else {
                readNextChunks(takeBatch());
            }
        }
    }

    /** Takes about one chunk's worth of requests, so that small blobs share a task. */
    private List<Request> takeBatch() {
        List<Request> batch = new ArrayList<>();
        for (long byteCount = 0; byteCount < Limits.CHUNK_BYTES && !queue.isEmpty(); ) {
            batch.add(queue.removeFirst());
            byteCount += Verification.getChargeBytes(batch.getLast().copy);
        }
        return batch;
    }

    private void readNextChunks(List<Request> batch) {
        List<Verification> verifications =
                batch.stream().map(this::getOrCreateVerification).toList();
        runningCount++;
        Object watchdogKey = watchdog.recordVerification(batch.getFirst().copy);
        context.tasks()
                .submit(executor, () -> Verification.verifyNextChunks(context.disk(), verifications, queueDepth), _ -> {
                    watchdog.recordCompletion(watchdogKey);
                    for (int index = 0; index < batch.size(); index++) {
                        if (verifications.get(index).isDone()) {
                            completeRequest(batch.get(index), applyResult(verifications.get(index)));
                        } else {
                            queue.add(batch.get(index));
                        }
                    }
                    runningCount--;
                    startReads();
                });
    }

    private Verification getOrCreateVerification(Request request) {
        if (request.verification == null) {
            request.verification = new Verification(context, request.copy, request.acceptsTags);
        }
        return request.verification;
    }

    /** Starts again if {@code state} is null, since the copy has moved. */
    private void completeRequest(Request request, @Nullable CopyState state) {
        latestRequests.remove(request.copy, request);
        if (request.successor != null) {
            queue.add(request.successor);
        }
        callbackCount -= request.callbacks.size();
        for (Consumer<CopyState> callback : request.callbacks) {
            if (state == null) {
                verifyBlob(request.copy.digest(), request.acceptsTags, callback);
            } else {
                callback.accept(state);
            }
        }
    }
}
