package io.epochstore.bench.command;

import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Spec;

/** A command that runs under a {@link Supervisor}. */
public abstract class SupervisedCommand implements Callable<Integer> {
    @Spec
    private CommandLine.Model.@Nullable CommandSpec spec;

    @CommandLine.Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    @SuppressWarnings("UnusedVariable") // picocli prints the help by itself.
    private boolean isHelpRequested;

    /** Does the command's work, and returns its exit code. */
    protected abstract int runCommand(Supervisor supervisor) throws IOException, InterruptedException;

    protected final CommandLine getCommandLine() {
        return Objects.requireNonNull(spec).commandLine();
    }

    @Override
    public final Integer call() {
        return Supervisor.runSupervised(getCommandLine(), this::runCommand);
    }
}
