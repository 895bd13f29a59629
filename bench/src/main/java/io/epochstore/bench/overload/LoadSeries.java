package io.epochstore.bench.overload;

import io.epochstore.bench.check.OperationKind;
import io.epochstore.bench.driver.BlobDriver;
import io.epochstore.bench.load.LoadRecorder;
import io.epochstore.bench.load.SecondStatistics;
import io.epochstore.bench.report.LatencySummary;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * The seconds of an open loop of small requests.
 *
 * @param seconds the operations by their intended start
 * @param goodputs the correct answers by their arrival. By intended start, a backlog would count as throughput
 * @param putGoodputs the part of {@code goodputs} that are PUTs
 */
record LoadSeries(List<SecondStatistics> seconds, List<Long> goodputs, List<Long> putGoodputs) {
    static LoadSeries mergeRecorders(List<LoadRecorder> recorders) {
        List<SecondStatistics> seconds = LoadRecorder.mergeSeries(recorders);
        return new LoadSeries(
                seconds,
                sumGoodputs(recorders, seconds.size(), List.of(OperationKind.values())),
                sumGoodputs(recorders, seconds.size(), List.of(OperationKind.PUT)));
    }

    LoadSeries slice(int startSecond, int endSecond) {
        return new LoadSeries(
                seconds.subList(startSecond, endSecond),
                goodputs.subList(startSecond, endSecond),
                putGoodputs.subList(startSecond, endSecond));
    }

    double computeMeanGoodput() {
        return goodputs.stream().mapToLong(Long::longValue).average().orElse(0);
    }

    double computeMeanPutGoodput() {
        return putGoodputs.stream().mapToLong(Long::longValue).average().orElse(0);
    }

    /** Returns the timeout if over 1% of all operations failed, since the histograms have only the successes. */
    double computeP99Ms(OperationKind kind) {
        if (100 * countFailedOperations()
                > seconds.stream().mapToLong(SecondStatistics::getOfferedCount).sum()) {
            return BlobDriver.computeTimeoutNanos(0) / 1e6;
        }
        return LatencySummary.summarize(seconds, kind).p99Ms();
    }

    /** Counts the operations that got no correct answer in time, including those that the generator shed. */
    long countFailedOperations() {
        return seconds.stream()
                .mapToLong(second -> second.getOfferedCount() - second.getSuccessCount())
                .sum();
    }

    String formatText() {
        return "each second: goodput=%s get_p99_ms=%s put_p99_ms=%s generator_delay_ms=%s"
                .formatted(
                        goodputs,
                        listP99Ms(OperationKind.GET),
                        listP99Ms(OperationKind.PUT),
                        seconds.stream()
                                .map(second -> second.getMaxStartDelayMicros() / 1000)
                                .toList());
    }

    private static List<Long> sumGoodputs(List<LoadRecorder> recorders, int secondCount, List<OperationKind> kinds) {
        return IntStream.range(0, secondCount)
                .mapToObj(second -> recorders.stream()
                        .flatMapToLong(recorder ->
                                kinds.stream().mapToLong(kind -> recorder.getSuccessCountEndingIn(second, kind)))
                        .sum())
                .toList();
    }

    private List<String> listP99Ms(OperationKind kind) {
        return IntStream.range(0, seconds.size())
                .mapToObj(second -> String.format(
                        Locale.ROOT, "%.1f", slice(second, second + 1).computeP99Ms(kind)))
                .toList();
    }
}
