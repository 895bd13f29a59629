package io.epochstore.bench.command;

import io.epochstore.bench.run.Generator;
import io.epochstore.bench.workload.Workload;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Whether the logical clients of a workload share the generator's client instances. */
final class SeparateClientsOption {
    @Option(
            names = "--separate-clients",
            description = "Give each of the workload's clients its own map, connections and TLS sessions.")
    private boolean isEnabled;

    @Option(
            names = "--cold-start",
            paramLabel = "SECONDS",
            description =
                    "Start the separate clients, without a map or connections, within the first SECONDS of the timed phases. Implies --separate-clients.")
    private @Nullable Double coldStartSeconds;

    /** Returns the number of separate clients of one generator, which rounds its share up. */
    int countClients(Workload workload, int generatorCount, int instanceCount) {
        if (coldStartSeconds != null) {
            LoadOptions.checkRange("--cold-start", coldStartSeconds, 0, workload.getDurationSeconds());
        }
        return isEnabled || coldStartSeconds != null
                ? Math.ceilDiv(workload.clientCount(), generatorCount)
                : instanceCount;
    }

    void configureGenerator(Generator generator) {
        if (coldStartSeconds != null) {
            generator.deferClients(coldStartSeconds);
        }
    }
}
