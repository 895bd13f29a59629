package io.epochstore.client;

import io.epochstore.client.ExistenceCheck.Verdict;
import io.epochstore.core.Digest;
import io.epochstore.core.message.ErrorCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Splits a batch into {@link ExistenceCheck}s and merges their verdicts. */
final class ExistenceBatch {
    /** Small enough that neither the client's loop nor a node's is occupied for long by one slice. */
    private static final int SLICE_DIGEST_COUNT = 2048;

    /** The next slice starts this long after the last one, so that other work runs in between. */
    private static final long SLICE_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

    /** A node reads this many small copies well within the timeout of a request. */
    private static final int VERIFIED_SLICE_DIGEST_COUNT = 128;

    /** More would wait for the disks until their deadlines. */
    private static final int MAX_RUNNING_VERIFIED_SLICES = 4;

    /** No verified slice starts once this many have timed out. In an outage a batch would otherwise take minutes. */
    private static final int MAX_FAILED_VERIFIED_SLICES = 8;

    private final OperationContext context;
    private final String namespaceName;
    private final List<Digest> digests;
    private final Evidence evidence;
    private final BooleanSupplier isCancelled;
    private final Consumer<ExistenceResult> callback;
    private final Verdict[] verdicts;
    private int nextIndex;
    private int runningSliceCount;
    private int failedSliceCount;
    private @Nullable Failed refusal;

    private ExistenceBatch(
            OperationContext context,
            String namespaceName,
            List<Digest> digests,
            Evidence evidence,
            BooleanSupplier isCancelled,
            Consumer<ExistenceResult> callback) {
        this.context = context;
        this.namespaceName = namespaceName;
        this.digests = digests;
        this.evidence = evidence;
        this.isCancelled = isCancelled;
        this.callback = callback;
        verdicts = new Verdict[digests.size()];
        Arrays.fill(verdicts, Verdict.UNDECIDED);
    }

    static void startBatch(
            OperationContext context,
            String namespaceName,
            List<Digest> digests,
            Evidence evidence,
            BooleanSupplier isCancelled,
            Consumer<ExistenceResult> callback) {
        ExistenceBatch batch =
                new ExistenceBatch(context, namespaceName, List.copyOf(digests), evidence, isCancelled, callback);
        if (digests.isEmpty()) {
            context.loop.execute(batch::finish);
        } else {
            batch.startNextSlice();
        }
    }

    private void startNextSlice() {
        if (!canStartSlice()) {
            return;
        }
        int startIndex = nextIndex;
        int digestCount = evidence.readsContent() ? VERIFIED_SLICE_DIGEST_COUNT : SLICE_DIGEST_COUNT;
        nextIndex = Math.min(startIndex + digestCount, digests.size());
        long startNanos = context.loop.readNanos();
        runningSliceCount++;
        new ExistenceCheck(
                        context,
                        namespaceName,
                        digests.subList(startIndex, nextIndex),
                        evidence,
                        (sliceVerdicts, cause) -> endSlice(startIndex, startNanos, sliceVerdicts, cause))
                .start();
        if (canStartSlice()) {
            context.loop.schedule(SLICE_INTERVAL_NANOS, this::startNextSlice);
        }
    }

    private boolean canStartSlice() {
        return nextIndex < digests.size()
                && (!evidence.readsContent()
                        || (runningSliceCount < MAX_RUNNING_VERIFIED_SLICES
                                && failedSliceCount < MAX_FAILED_VERIFIED_SLICES));
    }

    private void endSlice(int startIndex, long startNanos, List<Verdict> sliceVerdicts, @Nullable Failed cause) {
        for (int index = 0; index < sliceVerdicts.size(); index++) {
            verdicts[startIndex + index] = sliceVerdicts.get(index);
        }
        if (cause != null
                && (ClientOperation.isClientRefusal(cause.code()) || cause.code() == ErrorCode.UNKNOWN_NAMESPACE)) {
            refusal = cause;
            nextIndex = digests.size();
        }
        if (isCancelled.getAsBoolean()) {
            nextIndex = digests.size();
        }
        runningSliceCount--;
        if (context.loop.readNanos() - startNanos >= context.timeoutNanos
                && sliceVerdicts.contains(Verdict.UNDECIDED)) {
            failedSliceCount++;
        }
        if (evidence.readsContent() && canStartSlice()) {
            startNextSlice();
        } else if (runningSliceCount == 0 && !canStartSlice()) {
            finish();
        }
    }

    private void finish() {
        List<Digest> missing = new ArrayList<>();
        List<Digest> undecided = new ArrayList<>();
        for (int index = 0; index < verdicts.length; index++) {
            if (verdicts[index] != Verdict.SAVED) {
                missing.add(digests.get(index));
            }
            if (verdicts[index] == Verdict.UNDECIDED) {
                undecided.add(digests.get(index));
            }
        }
        callback.accept(refusal != null ? refusal : new ExistenceResult.Checked(missing, undecided));
    }
}
