package io.epochstore.bench.report;

import io.epochstore.bench.event.EventResult;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The result of a run. Its JSON form, in snake_case, is described in {@code docs/benchmark.md}. */
public record Report(
        String workload,
        double rateScale,
        String protocol,
        boolean passed,
        boolean correct,
        boolean latencyPassed,
        double offeredOpsPerS,
        double goodputOpsPerS,
        long wrongOps,
        long failedOps,
        long permittedFailures,
        long acknowledgedBlobs,
        long lostBlobs,
        long underReplicatedBlobs,
        long unexpectedEvents,
        List<String> crashedProcesses,
        double worstWindowGetP99Ms,
        double worstWindowPutP99Ms,
        double maxLatencyMs,
        @Nullable Double serverCpuS,
        Map<String, Double> cpuS,
        long bytesMoved,
        long epochs,
        double secondsBelowTwoCopies,
        @Nullable Double secondsToFullRedundancy,
        double durationS,
        int clients,
        int clientInstances,
        int generators,
        Map<String, LatencySummary> latency,
        Map<String, Long> clientCounters,
        Map<String, Long> problems,
        List<String> problemSamples,
        List<EventResult> events,
        List<Interval> windows,
        List<Interval> series) {

    /**
     * The operations whose intended start was in a period that begins at {@code second}. Latencies are those of blobs up
     * to 64 KiB.
     *
     * @param failedOps wrong answers included
     * @param generatorDelayMs the longest that the generator itself started an operation late
     */
    public record Interval(
            int second,
            long offeredOps,
            long goodOps,
            long failedOps,
            long permittedFailures,
            double getP50Ms,
            double getP99Ms,
            double putP50Ms,
            double putP99Ms,
            double maxLatencyMs,
            double generatorDelayMs) {}
}
