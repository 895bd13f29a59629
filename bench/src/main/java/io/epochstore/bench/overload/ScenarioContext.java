package io.epochstore.bench.overload;

import io.epochstore.bench.micro.CpuStopwatch;
import io.epochstore.bench.run.Protocol;
import io.epochstore.bench.run.ServerMonitor;
import io.epochstore.launcher.LocalCluster;
import java.util.function.Consumer;

/**
 * What a scenario runs on and reports to.
 *
 * @param log receives lines of progress
 */
record ScenarioContext(
        ScenarioOptions options,
        Protocol protocol,
        LocalCluster cluster,
        ServerMonitor monitor,
        ClientFactory clients,
        ScenarioRecorder recorder,
        Consumer<String> log) {
    void logProgress(String message) {
        log.accept(message);
    }

    CpuStopwatch startStopwatch() {
        return new CpuStopwatch(monitor);
    }
}
