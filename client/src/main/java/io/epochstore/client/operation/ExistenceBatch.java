package io.epochstore.client.operation;

import io.epochstore.client.ExistenceResult;
import io.epochstore.client.Failed;
import io.epochstore.client.operation.ExistenceCheck.Verdict;
import io.epochstore.core.Digest;
import io.epochstore.core.message.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Splits a batch into {@link ExistenceCheck}s and merges their verdicts. */
public final class ExistenceBatch {
    /** Small enough that neither the client's loop nor a node's is occupied for long by one slice. */
    private static final int SLICE_DIGEST_COUNT = 2048;

    /** The next slice starts this long after the last one, so that other work runs in between. */
    private static final long SLICE_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

    private final OperationContext context;
    private final List<Digest> digests;
    private final Consumer<ExistenceResult> callback;
    private final Verdict[] verdicts;
    private int remainingCount;
    private @Nullable Failed authorizationError;

    private ExistenceBatch(OperationContext context, List<Digest> digests, Consumer<ExistenceResult> callback) {
        this.context = context;
        this.digests = digests;
        this.callback = callback;
        verdicts = new Verdict[digests.size()];
        remainingCount = digests.size();
    }

    public static void startBatch(OperationContext context, List<Digest> digests, Consumer<ExistenceResult> callback) {
        ExistenceBatch batch = new ExistenceBatch(context, List.copyOf(digests), callback);
        if (digests.isEmpty()) {
            context.loop.execute(batch::finish);
        } else {
            batch.startSlice(0);
        }
    }

    private void startSlice(int startIndex) {
        int endIndex = Math.min(startIndex + SLICE_DIGEST_COUNT, digests.size());
        new ExistenceCheck(
                        context,
                        digests.subList(startIndex, endIndex),
                        (sliceVerdicts, cause) -> endSlice(startIndex, sliceVerdicts, cause))
                .start();
        if (endIndex < digests.size()) {
            context.loop.schedule(SLICE_INTERVAL_NANOS, () -> startSlice(endIndex));
        }
    }

    private void endSlice(int startIndex, List<Verdict> sliceVerdicts, @Nullable Failed cause) {
        for (int index = 0; index < sliceVerdicts.size(); index++) {
            verdicts[startIndex + index] = sliceVerdicts.get(index);
        }
        if (cause != null && cause.code() == ErrorCode.UNAUTHORIZED) {
            authorizationError = cause;
        }
        remainingCount -= sliceVerdicts.size();
        if (remainingCount == 0) {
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
        callback.accept(
                authorizationError != null ? authorizationError : new ExistenceResult.Checked(missing, undecided));
    }
}
