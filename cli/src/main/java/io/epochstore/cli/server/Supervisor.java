package io.epochstore.cli.server;

import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Formats;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs servers in the foreground until they have all stopped, and closes them on SIGTERM or SIGINT. */
final class Supervisor {
    private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);

    /** Everything acknowledged is on disk already, so a stalled disk need not delay the exit. */
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

    private final List<Server> servers = new CopyOnWriteArrayList<>();
    private final AtomicBoolean hasFailed = new AtomicBoolean();

    /**
     * A started server.
     *
     * @param termination blocks until it has stopped, and returns its fatal error if it had one
     */
    record Server(String name, AutoCloseable process, Callable<Optional<String>> termination) {}

    /**
     * Starts the servers in parallel and returns the exit code once none is running. One that fails does not stop the
     * others, since each has its own disk.
     */
    int runServers(Map<String, Callable<Server>> startersByName) throws InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler(
                (thread, error) -> LOG.error("uncaught exception in thread={}", thread.getName(), error));
        Runtime.getRuntime().addShutdownHook(new Thread(this::closeServers, "shutdown"));
        CompilerPriority.scheduleLowering();
        List<Thread> threads = startersByName.entrySet().stream()
                .map(entry -> Thread.ofPlatform()
                        .name(entry.getKey())
                        .start(() -> runServer(entry.getKey(), entry.getValue())))
                .toList();
        for (Thread thread : threads) {
            thread.join();
        }
        return getExitCode();
    }

    private void runServer(String name, Callable<Server> starter) {
        try {
            Server server = starter.call();
            servers.add(server);
            if (servers.size() == 1) {
                // The first young collection would copy what the start has left, for 30 ms and under load.
                System.gc();
            }
            LOG.info("started name={} pid={}", name, ProcessHandle.current().pid());
            server.termination.call().ifPresent(error -> reportFailure(name, error));
            closeServer(server);
        } catch (IOException e) {
            reportFailure(name, Formats.formatIoError(e));
        } catch (IllegalArgumentException | UncheckedIOException e) {
            reportFailure(name, String.valueOf(e.getMessage()));
        } catch (Throwable e) {
            hasFailed.set(true);
            LOG.error("{} has failed", name, e);
        }
    }

    private void reportFailure(String name, String message) {
        hasFailed.set(true);
        LOG.error("{} cannot run: {}", name, message);
    }

    private void closeServers() {
        CompletableFuture.allOf(servers.stream()
                        .map(server -> CompletableFuture.runAsync(
                                () -> closeServer(server), task -> new Thread(task, "shutdown").start()))
                        .toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, CLOSE_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join();
    }

    private void closeServer(Server server) {
        try {
            server.process.close();
            if (servers.remove(server)) {
                LOG.info("stopped name={}", server.name);
            }
        } catch (Exception e) {
            LOG.error("cannot close name={}", server.name, e);
        }
    }

    private int getExitCode() {
        return hasFailed.get() ? ExitCode.ERROR.getValue() : 0;
    }
}
