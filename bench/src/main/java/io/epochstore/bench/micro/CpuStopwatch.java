package io.epochstore.bench.micro;

import io.epochstore.bench.RunClock;
import io.epochstore.bench.run.ServerMonitor;
import java.util.LinkedHashMap;
import java.util.Map;

/** Measures wall-clock time and the CPU time of the servers and of the generator, from its creation. */
public final class CpuStopwatch {
    /** Seconds since the start. */
    public record Reading(double seconds, double serverCpuSeconds, double generatorCpuSeconds) {
        public Map<String, Double> createFigures() {
            Map<String, Double> figures = new LinkedHashMap<>();
            figures.put("seconds", seconds);
            figures.put("server_cores", serverCpuSeconds / seconds);
            figures.put("generator_cores", generatorCpuSeconds / seconds);
            return figures;
        }
    }

    private final ServerMonitor monitor;
    private final Map<String, Double> initialServerCpu;
    private final double initialGeneratorCpu = ServerMonitor.readOwnCpuSeconds();
    private final RunClock clock;

    public CpuStopwatch(ServerMonitor monitor) {
        this.monitor = monitor;
        this.initialServerCpu = monitor.readCpuSeconds();
        this.clock = RunClock.createStartingIn(0);
    }

    public Reading takeReading() {
        return new Reading(
                RunClock.toSeconds(clock.readNanos()),
                monitor.readCpuSecondsSince(initialServerCpu).values().stream()
                        .mapToDouble(Double::doubleValue)
                        .sum(),
                ServerMonitor.readOwnCpuSeconds() - initialGeneratorCpu);
    }
}
