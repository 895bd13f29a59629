package io.epochstore.bench.command;

import io.epochstore.bench.workload.Workload;
import picocli.CommandLine.Option;

/** Whether the logical clients of a workload share the generator's client instances. */
final class SeparateClientsOption {
    @Option(
            names = "--separate-clients",
            description = "Give each of the workload's clients its own map, connections and TLS sessions.")
    private boolean isEnabled;

    /** Returns the number of separate clients of one generator, which rounds its share up. */
    int countClients(Workload workload, int generatorCount, int instanceCount) {
        return isEnabled ? Math.ceilDiv(workload.clientCount(), generatorCount) : instanceCount;
    }
}
