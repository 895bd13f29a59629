package io.epochstore.cli.server;

import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.common.ErrorMessages;
import io.epochstore.core.RefusedDirectoryException;
import io.epochstore.core.codec.DecodeException;
import io.epochstore.node.membership.StopCause;
import io.epochstore.node.membership.StopCause.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One server, from a start to the following stop. Thread-safe. */
final class ServerRun {
    private static final Logger LOG = LoggerFactory.getLogger(ServerRun.class);

    private final String name;
    private final CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();
    private volatile @Nullable Server server;
    private volatile boolean isStopRequested;
    private volatile Duration uptime = Duration.ZERO;

    ServerRun(String name) {
        this.name = name;
    }

    /** Starts the server, blocks until it has stopped, and returns the cause if it stopped by itself. */
    Optional<StopCause> runServer(Callable<Server> starter) {
        try {
            Optional<StopCause> cause = awaitStop(starter);
            if (cause.isPresent() && cause.get().kind() == Kind.RETIRED) {
                LOG.info("{} has finished: {}", name, cause.get().message());
            } else if (cause.isPresent()) {
                LOG.error("{} cannot run: {}", name, cause.get().message());
            }
            if (server != null) {
                closeServer();
                LOG.info("stopped name={}", name);
            }
            return cause;
        } finally {
            completion.complete(null);
        }
    }

    /** Has the server closed, once it has started. Returns a future that completes when it has stopped. */
    CompletableFuture<@Nullable Void> requestStop() {
        isStopRequested = true;
        Thread.ofPlatform().name(name + "-shutdown").daemon().start(this::closeServer);
        return completion;
    }

    boolean isStopRequested() {
        return isStopRequested;
    }

    /** Returns how long a server that has stopped was running; zero if its start failed. */
    Duration getUptime() {
        return uptime;
    }

    private Optional<StopCause> awaitStop(Callable<Server> starter) {
        try {
            Server startedServer = starter.call();
            server = startedServer;
            long startNanos = System.nanoTime();
            LOG.info("started name={} pid={}", name, ProcessHandle.current().pid());
            Optional<StopCause> cause = isStopRequested
                    ? Optional.empty()
                    : startedServer.termination().call();
            uptime = Duration.ofNanos(System.nanoTime() - startNanos);
            return cause;
        } catch (CommandException e) {
            Kind kind = e.getExitCode() == ExitCode.USAGE ? Kind.PERMANENT_FAILURE : Kind.FAILURE;
            return Optional.of(new StopCause(kind, String.valueOf(e.getMessage())));
        } catch (IOException e) {
            return Optional.of(new StopCause(classifyFailure(e), ErrorMessages.describeError(e)));
        } catch (IllegalArgumentException | UncheckedIOException e) {
            return Optional.of(new StopCause(Kind.FAILURE, String.valueOf(e.getMessage())));
        } catch (Throwable e) {
            LOG.error("unexpected exception in name={}", name, e);
            return Optional.of(new StopCause(Kind.FAILURE, e.toString()));
        }
    }

    /** A stored record that has an intact checksum and cannot be decoded is of an unsupported version. */
    private static Kind classifyFailure(IOException failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof RefusedDirectoryException || cause instanceof DecodeException) {
                return Kind.PERMANENT_FAILURE;
            }
        }
        return Kind.FAILURE;
    }

    private void closeServer() {
        Server startedServer = server;
        try {
            if (startedServer != null) {
                startedServer.process().close();
            }
        } catch (Exception e) {
            LOG.error("cannot close name={}", name, e);
        }
    }
}
