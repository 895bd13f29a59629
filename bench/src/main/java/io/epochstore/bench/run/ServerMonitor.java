package io.epochstore.bench.run;

import io.epochstore.bench.RunClock;
import io.epochstore.common.ToolException;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.launcher.ProcessEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Watches the processes of a local cluster: their CPU time and memory, also those of killed ones, their new threads and their exits. Thread-safe. */
public final class ServerMonitor implements AutoCloseable {
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(200);
    private static final Pattern PEAK_RSS = Pattern.compile("VmHWM:\\s*(\\d+) kB");

    private final LocalCluster cluster;
    private final @Nullable LoopPinner pinner;
    private final Map<String, Map<Long, Duration>> cpuTimesByKindAndPid = new TreeMap<>();
    private final Thread sampler =
            Thread.ofPlatform().daemon().name("bench-monitor").unstarted(this::runSampler);
    private long peakNodeRssBytes;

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

    /** Returns the largest resident set that a storage node which now runs, or ran at an earlier call, has ever had. */
    public synchronized long readPeakNodeRssBytes() {
        for (ProcessEntry node : cluster.getManifest().nodes()) {
            try {
                Matcher matcher =
                        PEAK_RSS.matcher(Files.readString(Path.of("/proc", Long.toString(node.pid()), "status")));
                if (matcher.find()) {
                    peakNodeRssBytes = Math.max(peakNodeRssBytes, Long.parseLong(matcher.group(1)) << 10);
                }
            } catch (IOException _) {
                // The process has exited, which listStoppedProcesses reports.
            }
        }
        return peakNodeRssBytes;
    }

    public List<String> listStoppedProcesses() {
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
