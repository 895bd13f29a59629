package io.epochstore.cli.server;

import io.epochstore.cli.common.ExitCode;
import io.epochstore.core.process.StarvationGuard;
import io.epochstore.node.membership.StopCause;
import io.epochstore.node.membership.StopCause.Kind;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the servers of one JVM in the foreground, and closes them on SIGTERM or SIGINT. Each has its own disk, so one that
 * fails is restarted alone. Once none runs the JVM exits, and the service manager decides by the exit code.
 */
final class Supervisor {
    private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);

    /** Everything acknowledged is on disk already, so a stalled disk need not delay the exit. */
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

    private static final long MIN_BACKOFF_SECONDS = 1;

    /** A server that ran this long begins again with the shortest backoff. */
    private static final long MAX_BACKOFF_SECONDS = 60;

    private final @Nullable Supplier<Map<String, Callable<Server>>> reloader;
    private final Map<String, ServerRun> runsByName = new HashMap<>();
    private final Map<String, Kind> stopKindsByName = new HashMap<>();
    private final Map<String, Long> backoffSecondsByName = new HashMap<>();
    private final Map<String, Long> restartNanosByName = new HashMap<>();

    /**
     * The first young collection would copy what the first start has left, for 30 ms and under load. And only a full
     * collection frees the off-heap index of a stopped node.
     */
    private final AtomicBoolean needsFullCollection = new AtomicBoolean(true);

    private Map<String, Callable<Server>> startersByName;
    private boolean isShuttingDown;

    /** {@code reloader} reads the configuration again at each SIGHUP; with null, that signal ends the JVM. */
    Supervisor(
            Map<String, Callable<Server>> startersByName, @Nullable Supplier<Map<String, Callable<Server>>> reloader) {
        this.startersByName = startersByName;
        this.reloader = reloader;
    }

    /** Starts the servers in parallel, and returns the exit code once none is starting or running. */
    synchronized int runServers() throws InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler(
                (thread, error) -> LOG.error("uncaught exception in thread={}", thread.getName(), error));
        Runtime.getRuntime().addShutdownHook(new Thread(this::stopServers, "shutdown"));
        CompilerPriority.startControl();
        StarvationGuard.SHARED.startControl();
        startersByName.keySet().forEach(this::startServer);
        Optional.ofNullable(reloader).ifPresent(source -> HangupSignal.setHandler(() -> reloadServers(source)));
        // After a reload that has removed every server, the next one adds them again.
        while (!runsByName.isEmpty() || startersByName.isEmpty()) {
            TimeUnit.NANOSECONDS.timedWait(this, restartDueServers());
        }
        isShuttingDown = true;
        if (stopKindsByName.containsValue(Kind.FAILURE)) {
            return ExitCode.ERROR.getValue();
        }
        return stopKindsByName.containsValue(Kind.PERMANENT_FAILURE) ? ExitCode.USAGE.getValue() : 0;
    }

    /** Returns the nanoseconds until the next restart is due. */
    private long restartDueServers() {
        long nowNanos = System.nanoTime();
        Map.copyOf(restartNanosByName).forEach((name, dueNanos) -> {
            if (dueNanos - nowNanos <= 0) {
                startServer(name);
            }
        });
        return restartNanosByName.values().stream()
                .mapToLong(dueNanos -> dueNanos - nowNanos)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Starts the server unless it runs, or is no longer configured. */
    private void startServer(String name) {
        restartNanosByName.remove(name);
        Callable<Server> starter = startersByName.get(name);
        if (starter == null || isShuttingDown || runsByName.containsKey(name)) {
            return;
        }
        stopKindsByName.remove(name);
        ServerRun run = new ServerRun(name);
        runsByName.put(name, run);
        Thread.ofPlatform().name(name).start(() -> {
            Optional<StopCause> cause = run.runServer(() -> {
                Server server = starter.call();
                if (needsFullCollection.getAndSet(false)) {
                    System.gc();
                }
                return server;
            });
            handleStop(name, run, cause.map(StopCause::kind).orElse(null));
        });
    }

    private synchronized void handleStop(String name, ServerRun run, @Nullable Kind kind) {
        runsByName.remove(name);
        if (run.getUptime().isPositive()) {
            needsFullCollection.set(true);
        }
        if (run.isStopRequested()) {
            startServer(name); // A later reload may have added it again.
        } else if (kind != null) {
            stopKindsByName.put(name, kind);
            if (kind == Kind.FAILURE && !runsByName.isEmpty()) {
                scheduleRestart(name, run.getUptime());
            }
        }
        notifyAll();
    }

    private void scheduleRestart(String name, Duration uptime) {
        long lastBackoffSeconds =
                uptime.toSeconds() >= MAX_BACKOFF_SECONDS ? 0 : backoffSecondsByName.getOrDefault(name, 0L);
        long backoffSeconds = Math.clamp(2 * lastBackoffSeconds, MIN_BACKOFF_SECONDS, MAX_BACKOFF_SECONDS);
        backoffSecondsByName.put(name, backoffSeconds);
        restartNanosByName.put(name, System.nanoTime() + TimeUnit.SECONDS.toNanos(backoffSeconds));
        LOG.info("restarting name={} in {} s", name, backoffSeconds);
    }

    /** A server that runs and is still configured is left alone, so changed settings apply at its next start. */
    @SuppressWarnings("FutureReturnValueIgnored") // Each stop ends in handleStop.
    private synchronized void reloadServers(Supplier<Map<String, Callable<Server>>> source) {
        try {
            startersByName = source.get();
        } catch (RuntimeException e) {
            LOG.error("cannot reload the configuration, so nothing has changed: {}", e.getMessage());
            return;
        }
        LOG.info("reloaded the configuration, with names={}", startersByName.keySet());
        stopKindsByName.clear();
        backoffSecondsByName.clear();
        runsByName.forEach((name, run) -> {
            if (!startersByName.containsKey(name)) {
                run.requestStop();
            }
        });
        startersByName.keySet().forEach(this::startServer);
    }

    private void stopServers() {
        List<ServerRun> runs;
        synchronized (this) {
            isShuttingDown = true;
            runs = List.copyOf(runsByName.values());
        }
        CompletableFuture.allOf(runs.stream().map(ServerRun::requestStop).toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, CLOSE_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join();
    }
}
