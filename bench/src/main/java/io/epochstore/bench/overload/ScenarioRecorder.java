package io.epochstore.bench.overload;

import io.epochstore.bench.RunClock;
import io.epochstore.bench.check.OperationKind;
import io.epochstore.bench.check.ProblemLog;
import io.epochstore.bench.check.Verdict;
import io.epochstore.bench.micro.CpuStopwatch;
import io.epochstore.bench.run.Protocol;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects the figures, targets and problems of one run of a scenario. Thread-safe. */
final class ScenarioRecorder {
    private final RunClock clock = RunClock.createStartingIn(0);
    private final ProblemLog problems = new ProblemLog();
    private final List<Target> targets = new ArrayList<>();
    private final Map<String, Double> figures = new LinkedHashMap<>();
    private long wrongCount;
    private long lostCount;
    private long referenceErrorCount;

    ProblemLog getProblems() {
        return problems;
    }

    synchronized void addTarget(Target target) {
        targets.add(target);
    }

    synchronized void addFigure(String name, double value) {
        figures.put(name, value);
    }

    /** Adds the duration of a period and the cores that each side used in it, which show whose CPUs were the limit. */
    void addCpuFigures(String period, CpuStopwatch.Reading reading) {
        reading.createFigures().forEach((name, value) -> addFigure(period + "_" + name, value));
    }

    /** Records the outcome of an operation that has just ended, and returns whether it succeeded. */
    boolean recordVerdict(OperationKind kind, Verdict verdict) {
        if (!verdict.isOk()) {
            problems.addOperation(kind, clock.readNanos(), verdict);
            addWrongCount(verdict.status() == Verdict.Status.WRONG ? 1 : 0);
        }
        return verdict.isOk();
    }

    synchronized void addWrongCount(long count) {
        wrongCount += count;
    }

    synchronized void addLostCount(long count) {
        lostCount += count;
    }

    /** Counts wrong and failed operations of the warm-up, and of the measurements with which an overload is compared. */
    synchronized void addReferenceErrorCount(long count) {
        referenceErrorCount += count;
    }

    synchronized ScenarioResult createResult(Scenario scenario, Protocol protocol) {
        List<Target> allTargets = new ArrayList<>(targets);
        allTargets.add(Target.requireAtMost("wrong_ops", (double) wrongCount, 0));
        allTargets.add(Target.requireAtMost("lost_blobs", (double) lostCount, 0));
        allTargets.add(Target.requireAtMost("reference_errors", (double) referenceErrorCount, 0));
        return new ScenarioResult(
                scenario.getKey(),
                protocol.getKey(),
                allTargets.stream().allMatch(Target::met),
                allTargets,
                new LinkedHashMap<>(figures),
                problems.getCounts(),
                problems.getSamples());
    }
}
