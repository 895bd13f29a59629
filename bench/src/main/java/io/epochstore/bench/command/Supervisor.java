package io.epochstore.bench.command;

import io.epochstore.admin.client.AdminException;
import io.epochstore.bench.BenchException;
import io.epochstore.bench.RunClock;
import io.epochstore.common.ToolException;
import io.epochstore.common.WaitTimeoutException;
import java.io.IOException;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/**
 * Runs a command on the calling thread, and turns Ctrl-C or an exception on an event loop into an interrupt of that
 * thread, so that the command's cleanup always runs.
 */
public final class Supervisor {
    private static final long CLEANUP_TIMEOUT_SECONDS = 60;

    /** The work of a command. Returns the exit code. */
    public interface Body {
        int runCommand(Supervisor supervisor) throws IOException, InterruptedException;
    }

    private final CommandLine commandLine;
    private final Thread thread = Thread.currentThread();
    private final RunClock clock = RunClock.createStartingIn(0);
    private final AtomicReference<@Nullable Throwable> abortCause = new AtomicReference<>();

    private Supervisor(CommandLine commandLine) {
        this.commandLine = commandLine;
    }

    /** Runs {@code body}, and prints an expected failure as one line. */
    public static int runSupervised(CommandLine commandLine, Body body) {
        Supervisor supervisor = new Supervisor(commandLine);
        CountDownLatch cleanup = new CountDownLatch(1);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> supervisor.abortAndWait(cleanup)));
        try {
            return body.runCommand(supervisor);
        } catch (CommandLine.ParameterException e) {
            throw e;
        } catch (IOException | InterruptedException | RuntimeException e) {
            supervisor.printFailure(Objects.requireNonNullElse(supervisor.abortCause.get(), e));
            return CommandLine.ExitCode.SOFTWARE;
        } finally {
            cleanup.countDown();
        }
    }

    /** Aborts the command. Only the first call has an effect, so that the cleanup is not interrupted in turn. */
    public void abortCommand(Throwable cause) {
        if (abortCause.compareAndSet(null, cause)) {
            thread.interrupt();
        }
    }

    /** Prints a line of progress to standard error. */
    public void logProgress(String message) {
        commandLine
                .getErr()
                .printf(Locale.ROOT, "[%5.1f s] %s%n", RunClock.toSeconds(clock.readNanos()), message)
                .flush();
    }

    public void printOutput(String text) {
        commandLine.getOut().println(text.stripTrailing());
        commandLine.getOut().flush();
    }

    private void abortAndWait(CountDownLatch cleanup) {
        if (cleanup.getCount() > 0) {
            abortCommand(new BenchException("interrupted"));
            try {
                if (!cleanup.await(CLEANUP_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
                    logProgress("the cleanup did not finish; use `epochstore cluster stop --dir` on the directory");
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void printFailure(Throwable failure) {
        switch (failure) {
            case BenchException _, ToolException _, WaitTimeoutException _, AdminException _ ->
                commandLine.getErr().println("error: " + failure.getMessage());
            case IOException _ -> commandLine.getErr().println("error: " + failure);
            default -> failure.printStackTrace(commandLine.getErr());
        }
        commandLine.getErr().flush();
    }
}
