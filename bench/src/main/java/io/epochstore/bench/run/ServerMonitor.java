package io.epochstore.bench.run;

import io.epochstore.bench.RunClock;
import io.epochstore.common.ToolException;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.launcher.ProcessEntry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/** Watches the processes of a local cluster: their CPU time, also that of killed ones, their new threads and their exits. Thread-safe. */
public final class ServerMonitor implements AutoCloseable {
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(200);

    private final LocalCluster cluster;
    private final @Nullable LoopPinner pinner;
    private final Map<String, Map<Long, Duration>> cpuTimesByKindAndPid = new TreeMap<>();
    private final Thread sampler =
            Thread.ofPlatform().daemon().name("bench-monitor").unstarted(this::runSampler);

    ServerMonitor(LocalCluster cluster) {
        this.cluster = cluster;
        String cpuList = cluster.getManifest().processOptions().cpuList();
        pinner = cpuList == null ? null : new LoopPinner(CpuAffinity.parseCpuList(cpuList));
        sampler.start();
    }

    /** Returns the CPU seconds of this process so far. */
    public static double readOwnCpuSeconds() {
        return RunClock.toSeconds(ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .orElse(Duration.ZERO)
                .toNanos());
    }

    /** Returns the CPU seconds so far of the kinds {@code ledger} and {@code node}. */
    public synchronized Map<String, Double> readCpuSeconds() {
        for (ProcessEntry entry : cluster.getManifest().listProcesses()) {
            Map<Long, Duration> cpuTimes = cpuTimesByKindAndPid.computeIfAbsent(
                    entry instanceof ProcessEntry.Ledger ? "ledger" : "node", _ -> new HashMap<>());
            ProcessHandle.of(entry.pid())
                    .flatMap(process -> process.info().totalCpuDuration())
                    .ifPresent(cpuTime -> cpuTimes.put(entry.pid(), cpuTime));
        }
        Map<String, Double> seconds = new TreeMap<>();
        cpuTimesByKindAndPid.forEach((kind, cpuTimes) -> seconds.put(
                kind,
                RunClock.toSeconds(
                        cpuTimes.values().stream().mapToLong(Duration::toNanos).sum())));
        return seconds;
    }

    /** Returns the CPU seconds since {@code start}, which is an earlier result of {@link #readCpuSeconds}. */
    public Map<String, Double> readCpuSecondsSince(Map<String, Double> start) {
        Map<String, Double> seconds = readCpuSeconds();
        seconds.replaceAll((kind, total) -> total - start.getOrDefault(kind, 0.0));
        return seconds;
    }

    List<String> listStoppedProcesses() {
        return cluster.getManifest().listProcesses().stream()
                .map(ProcessEntry::name)
                .filter(name -> cluster.findProcess(name).isEmpty())
                .toList();
    }

    @Override
    public void close() {
        sampler.interrupt();
    }

    private void runSampler() {
        try {
            while (true) {
                Thread.sleep(SAMPLE_INTERVAL);
                readCpuSeconds();
                if (pinner != null) {
                    pinner.assignThreads(cluster);
                }
            }
        } catch (InterruptedException | CancellationException | ToolException _) {
            // The cluster is being deleted.
        }
    }
}
