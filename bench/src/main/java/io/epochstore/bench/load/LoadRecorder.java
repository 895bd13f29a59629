package io.epochstore.bench.load;

import io.epochstore.bench.RunClock;
import io.epochstore.bench.check.FailedOperation;
import io.epochstore.bench.check.OperationKind;
import io.epochstore.bench.check.ProblemLog;
import io.epochstore.bench.check.Verdict;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The outcomes of one client instance's operations. Confined to its loop until the load ends. */
public final class LoadRecorder {
    /** Bounds memory. A failure beyond this many counts as failed, even if a fault would have excused it. */
    private static final int MAX_KEPT_FAILURES = 250_000;

    private final int instanceIndex;
    private final ProblemLog sharedProblems;
    /** Kept apart during the load, so that overloaded instances do not contend for one lock. */
    private final ProblemLog problems = new ProblemLog();

    private final List<SecondStatistics> seconds;
    private final SecondStatistics warmup = new SecondStatistics();
    private final List<FailedOperation> failures = new ArrayList<>();
    private final Map<OperationKind, long[]> successCountsByEndSecond = new EnumMap<>(OperationKind.class);
    private long wrongCount;
    private long failedCount;
    private long permittedCount;

    public LoadRecorder(int instanceIndex, double durationSeconds, ProblemLog sharedProblems) {
        this.instanceIndex = instanceIndex;
        this.sharedProblems = sharedProblems;
        this.seconds = Stream.generate(SecondStatistics::new)
                .limit((long) Math.ceil(durationSeconds))
                .toList();
        for (OperationKind kind : OperationKind.values()) {
            successCountsByEndSecond.put(kind, new long[seconds.size()]);
        }
    }

    void recordOffer(long startNanos, long nowNanos) {
        getSecond(startNanos).recordOffer(nowNanos - startNanos);
    }

    void recordSuccess(OperationKind kind, long startNanos, long endNanos) {
        getSecond(startNanos).recordSuccess(kind, endNanos - startNanos);
        long endSecond = endNanos / RunClock.NANOS_PER_SECOND;
        if (endNanos >= 0 && endSecond < seconds.size()) {
            Objects.requireNonNull(successCountsByEndSecond.get(kind))[(int) endSecond]++;
        }
    }

    void recordFailure(OperationKind kind, long startNanos, long endNanos, Verdict verdict) {
        if (verdict.status() == Verdict.Status.WRONG) {
            wrongCount++;
            problems.addOperation(kind, startNanos, verdict);
        } else if (failures.size() < MAX_KEPT_FAILURES && !verdict.blobs().isEmpty()) {
            failures.add(new FailedOperation(kind, instanceIndex, startNanos, endNanos, verdict));
        } else {
            failedCount++;
            problems.addOperation(kind, startNanos, verdict);
        }
    }

    void recordUnanswered(long count) {
        failedCount += count;
        problems.addProblems(
                "unanswered", count, () -> "%d operations got neither an answer nor an error".formatted(count));
    }

    /** Divides the kept failures into permitted and failed ones. Reports all problems. Called once, after the load. */
    public void classifyFailures(Predicate<FailedOperation> isPermitted) {
        for (FailedOperation failure : failures) {
            if (isPermitted.test(failure)) {
                permittedCount++;
                getSecond(failure.startNanos()).recordPermittedFailure();
            } else {
                failedCount++;
                problems.addOperation(failure.kind(), failure.startNanos(), failure.verdict());
            }
        }
        failures.clear();
        sharedProblems.addAll(problems);
    }

    /** Returns the number of correct answers that arrived in {@code second}, whenever their operations were due. */
    public long getSuccessCountEndingIn(int second, OperationKind kind) {
        return Objects.requireNonNull(successCountsByEndSecond.get(kind))[second];
    }

    public long getWrongCount() {
        return wrongCount;
    }

    public long getFailedCount() {
        return failedCount;
    }

    public long getPermittedCount() {
        return permittedCount;
    }

    /** Sums the timed seconds of several instances. */
    public static List<SecondStatistics> mergeSeries(List<LoadRecorder> recorders) {
        return SecondStatistics.mergeSeries(recorders.stream()
                .map(recorder -> recorder.seconds.stream()
                        .map(SecondStatistics::createSnapshot)
                        .toList())
                .toList());
    }

    private SecondStatistics getSecond(long nanos) {
        return nanos < 0 ? warmup : seconds.get((int) Math.min(nanos / RunClock.NANOS_PER_SECOND, seconds.size() - 1));
    }
}
