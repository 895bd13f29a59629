package io.epochstore.cli.server;

import io.epochstore.cli.common.Output;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that runs servers in the foreground. A subclass declares their options, and {@link ConfigOption} reads them. */
abstract class ProcessCommand implements Callable<Integer> {
    @Mixin
    final ConfigOption config = new ConfigOption();

    @Option(names = "--check", description = "Check and print the configuration, and start nothing.")
    boolean isCheck;

    @Mixin
    final Output output = new Output();

    /** Returns the exit code once the servers have stopped. With {@code --check}, only prints {@code settings}. */
    final int runServers(List<? extends ProcessSettings> settings, Supervisor supervisor) throws InterruptedException {
        if (isCheck) {
            ProcessSettings.printSettings(output, settings);
            return 0;
        }
        settings.getFirst().configureLogging(output);
        return supervisor.runServers();
    }
}
