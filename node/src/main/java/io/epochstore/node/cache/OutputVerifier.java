package io.epochstore.node.cache;

import io.epochstore.core.Digest;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.node.cache.OutputReferences.Blob;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Has the replicas verify the outputs of action results, and bounds the reads that this causes. Confined to the loop. See {@code
 * journal/bugs/expired-action-checks-sustain-misses.md}.
 */
final class OutputVerifier {
    /** A hit replaces no upload, so a recent verification suffices, if the indexes still prove the output saved. */
    static final long VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final int MAX_VERIFIED_COUNT = 1 << 15;
    private static final long SLICE_BYTES = 32 << 20;

    /** A small blob costs a seek. This limits a slice to 512 outputs. */
    private static final long MIN_CHARGE_BYTES = 64 << 10;

    /** The recently verified outputs of one slice. */
    private static final int MAX_INDEX_CHECK_COUNT = 4096;

    /** Checks of more than one slice would otherwise share the replicas until all of them time out. */
    private static final int MAX_RUNNING_LARGE_CHECK_COUNT = 2;

    /** A longer queue is a surge, in which no check is extended. */
    private static final int MAX_EXTENDED_QUEUE_LENGTH = 6;

    /** Outside a surge, 16 large outputs share a slice, so that their replicas and disks read them in parallel. */
    private static final long MAX_PARALLEL_CHARGE_BYTES = SLICE_BYTES / 16;

    /** A check ends when this fraction of its caller's timeout remains, so that the miss arrives in time. */
    private static final int TIMEOUT_MARGIN_DIVISOR = 6;

    private static final long EXTENSION_NANOS_PER_SLICE = TimeUnit.SECONDS.toNanos(1);

    /**
     * The existence checks of one namespace. Both renew, and a hit passes each output to one of them.
     *
     * @param savedSizeQuery passes on the sizes of those digests that verified copies prove to be saved
     * @param indexCheck passes on whether the replicas' indexes prove all digests saved
     */
    record Scope(
            long namespaceId,
            BiConsumer<List<Digest>, Consumer<Map<Digest, Long>>> savedSizeQuery,
            BiConsumer<List<Digest>, Consumer<Boolean>> indexCheck) {}

    /** A check in a namespace with a retention may have read no content (R10), so it does not count in another. */
    private record VerifiedOutput(long namespaceId, Blob output) {}

    private static final class Check {
        final Scope scope;
        final Iterator<Blob> remainingOutputs;
        final long deadlineNanos;
        final LongSupplier remainingNanos;
        final Consumer<Boolean> callback;

        /** Added to {@link #deadlineNanos}. */
        long extensionNanos;

        Check(
                Scope scope,
                Iterator<Blob> remainingOutputs,
                long deadlineNanos,
                LongSupplier remainingNanos,
                Consumer<Boolean> callback) {
            this.remainingNanos = remainingNanos;
            this.scope = scope;
            this.remainingOutputs = remainingOutputs;
            this.deadlineNanos = deadlineNanos;
            this.callback = callback;
        }
    }

    private record QueuedCheck(Check check, long arrivalNanos, long workNanos) {}

    private final EventLoop loop;
    private final SequencedMap<VerifiedOutput, Long> verificationNanos = new LinkedHashMap<>();
    private final Deque<QueuedCheck> queuedChecks = new ArrayDeque<>();
    private final List<Check> runningLargeChecks = new ArrayList<>();

    OutputVerifier(EventLoop loop) {
        this.loop = loop;
    }

    /**
     * Tells {@code callback} whether all {@code outputs}, which may repeat, are saved. Returns whether the check has expired, after which it starts no reads.
     * That is at {@code deadlineNanos}, or later for a large check outside a surge.
     *
     * @param remainingNanos returns the time until the caller's own timeout, or 0 once it has disconnected
     */
    BooleanSupplier verifyOutputs(
            Scope scope,
            Collection<Blob> outputs,
            long deadlineNanos,
            LongSupplier remainingNanos,
            Consumer<Boolean> callback) {
        double sliceCount = outputs.stream()
                        .filter(output -> needsVerification(scope, output))
                        .mapToDouble(output -> Math.max(output.size(), MIN_CHARGE_BYTES))
                        .sum()
                / SLICE_BYTES;
        var check = new Check(scope, outputs.iterator(), deadlineNanos, remainingNanos, callback);
        if (sliceCount <= 1) {
            verifyNextSlice(check, callback);
            return () -> isExpired(check);
        }
        long timeoutNanos = remainingNanos.getAsLong();
        check.extensionNanos = Math.max(
                0,
                timeoutNanos - timeoutNanos / TIMEOUT_MARGIN_DIVISOR - Math.max(0, deadlineNanos - loop.readNanos()));
        queuedChecks.addLast(new QueuedCheck(check, loop.readNanos(), (long) (sliceCount * EXTENSION_NANOS_PER_SLICE)));
        if (queuedChecks.size() > MAX_EXTENDED_QUEUE_LENGTH) {
            // A surge must leave no backlog, so these extensions do not return when the queue shrinks.
            runningLargeChecks.forEach(running -> running.extensionNanos = 0);
            queuedChecks.reversed().stream()
                    .limit(MAX_EXTENDED_QUEUE_LENGTH + 1)
                    .forEach(queued -> queued.check.extensionNanos = 0);
        }
        startQueuedChecks();
        return () -> isExpired(check);
    }

    /** Starts the newest first, since it has the most time left. */
    private void startQueuedChecks() {
        while (!queuedChecks.isEmpty() && isExpired(queuedChecks.getFirst().check)) {
            queuedChecks.removeFirst().check.callback.accept(false);
        }
        while (!queuedChecks.isEmpty() && runningLargeChecks.size() < MAX_RUNNING_LARGE_CHECK_COUNT) {
            QueuedCheck queued = queuedChecks.removeLast();
            Check check = queued.check;
            check.extensionNanos =
                    Math.min(check.extensionNanos, loop.readNanos() - queued.arrivalNanos + queued.workNanos);
            runningLargeChecks.add(check);
            verifyNextSlice(check, isSaved -> {
                runningLargeChecks.remove(check);
                loop.execute(this::startQueuedChecks);
                check.callback.accept(isSaved);
            });
        }
    }

    private void verifyNextSlice(Check check, Consumer<Boolean> callback) {
        Set<Blob> slice = new LinkedHashSet<>();
        Set<Digest> verifiedDigests = new LinkedHashSet<>();
        long byteCount = 0;
        while (byteCount < SLICE_BYTES
                && verifiedDigests.size() < MAX_INDEX_CHECK_COUNT
                && check.remainingOutputs.hasNext()) {
            Blob output = check.remainingOutputs.next();
            if (!needsVerification(check.scope, output)) {
                verifiedDigests.add(output.digest());
            } else if (slice.add(output)) {
                byteCount += Math.clamp(
                        output.size(),
                        MIN_CHARGE_BYTES,
                        check.extensionNanos > 0 ? MAX_PARALLEL_CHARGE_BYTES : SLICE_BYTES);
            }
        }
        boolean isComplete = slice.isEmpty() && verifiedDigests.isEmpty();
        if (isComplete || isExpired(check)) {
            callback.accept(isComplete);
        } else if (verifiedDigests.isEmpty()) {
            verifySlice(check, slice, callback);
        } else {
            check.scope.indexCheck.accept(List.copyOf(verifiedDigests), isSaved -> {
                if (!isSaved) {
                    callback.accept(false);
                } else if (slice.isEmpty()) {
                    verifyNextSlice(check, callback);
                } else {
                    verifySlice(check, slice, callback);
                }
            });
        }
    }

    private void verifySlice(Check check, Set<Blob> slice, Consumer<Boolean> callback) {
        check.scope.savedSizeQuery.accept(slice.stream().map(Blob::digest).toList(), savedSizes -> {
            List<Blob> savedOutputs = slice.stream()
                    .filter(output -> savedSizes.getOrDefault(output.digest(), -1L) == output.size())
                    .toList();
            savedOutputs.forEach(output -> recordVerification(check.scope, output));
            if (savedOutputs.size() == slice.size()) {
                verifyNextSlice(check, callback);
            } else {
                callback.accept(false);
            }
        });
    }

    private boolean needsVerification(Scope scope, Blob output) {
        Long timeNanos = verificationNanos.get(new VerifiedOutput(scope.namespaceId, output));
        return timeNanos == null || loop.readNanos() - timeNanos >= VALIDITY_NANOS;
    }

    private void recordVerification(Scope scope, Blob output) {
        verificationNanos.putLast(new VerifiedOutput(scope.namespaceId, output), loop.readNanos());
        if (verificationNanos.size() > MAX_VERIFIED_COUNT) {
            verificationNanos.pollFirstEntry();
        }
    }

    private boolean isExpired(Check check) {
        return loop.readNanos() - check.deadlineNanos
                >= (check.remainingNanos.getAsLong() > 0 ? check.extensionNanos : 0);
    }
}
