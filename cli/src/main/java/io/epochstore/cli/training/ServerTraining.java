package io.epochstore.cli.training;

import static io.epochstore.cli.training.TrainingCluster.STEP_TIMEOUT;

import io.epochstore.admin.client.AdminClient;
import io.epochstore.admin.client.AdminException;
import io.epochstore.bench.RunClock;
import io.epochstore.bench.load.ClosedLoop;
import io.epochstore.bench.run.ClusterAccess;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.OperationType;
import io.epochstore.launcher.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The training run of the servers' ahead-of-time caches. It takes a cluster under load through failures and operations, and writes
 * the recordings of one node and one ledger member to the directory that it is given. Each is of a JVM that has run nothing else, so
 * a server compiles only its own methods, from its own profiles. See {@code journal/cold-start.md}.
 */
public final class ServerTraining {
    private static final String RECORDED_NODE_NAME = "node-1";

    private static final double SHORT_LOAD_SCALE = 0.05;

    private final RunClock clock = RunClock.createStartingIn(0);
    private final List<TrainingLoad> loads = new ArrayList<>();
    private final LocalCluster cluster;
    private final AdminClient admin;

    private ServerTraining(LocalCluster cluster) {
        this.cluster = cluster;
        this.admin = cluster.getAdminClient();
    }

    public static void main(String[] arguments) {
        runAndExit(Path.of(arguments[0]), true);
    }

    /** Exits explicitly, since a failure leaves the load's threads running. */
    static void runAndExit(Path outputDirectory, boolean hasLoadAndFailures) {
        int exitCode = 0;
        try (var processes = new TrainingCluster();
                LocalCluster cluster = processes.startCluster()) {
            new ServerTraining(cluster).recordServers(processes, outputDirectory, hasLoadAndFailures);
        } catch (IOException | RuntimeException e) {
            e.printStackTrace(System.err);
            exitCode = 1;
        }
        System.exit(exitCode);
    }

    private void recordServers(TrainingCluster processes, Path outputDirectory, boolean hasLoadAndFailures)
            throws IOException {
        ClusterAccess access = ClusterAccess.createLocal(cluster, false, ServerTraining::haltAfterError);
        for (TrainingLoad.Shape shape : TrainingLoad.SHAPES) {
            loads.add(new TrainingLoad(access, shape, hasLoadAndFailures ? 1 : SHORT_LOAD_SCALE));
        }

        // The member that is kept is a follower at first, and the leader after the failover.
        String firstLeader = cluster.waitForLeader();
        List<String> followers = new ArrayList<>(TrainingCluster.MEMBER_NAMES);
        followers.remove(firstLeader);
        logStep("restarting the recorded servers");
        processes.restartRecording(
                cluster,
                Stream.concat(followers.stream(), Stream.of(RECORDED_NODE_NAME)).toList());
        cluster.startAll();

        runUnderLoad("failover", () -> cluster.killProcess(firstLeader));
        String recordedMember = cluster.waitForLeader();
        runUnderLoad("restart of " + firstLeader, () -> cluster.startProcesses(List.of(firstLeader)));
        if (hasLoadAndFailures) {
            runEvents();
        } else {
            runOperation(OperationType.DRAIN, "node-3");
        }
        loads.forEach(TrainingLoad::close);

        logStep("saving the recordings");
        processes.saveRecordings(
                cluster,
                Map.of(
                        RECORDED_NODE_NAME, outputDirectory.resolve("server.recording"),
                        recordedMember, outputDirectory.resolve("ledger.recording")));
    }

    private void runEvents() {
        runOperation(OperationType.MAINTENANCE, "node-2");
        runUnderLoad("restart of node-2", () -> cluster.restartProcesses("node-2"));
        runOperation(OperationType.RESUME, "node-2");
        runOperation(OperationType.ADD, cluster.spawnNodes(1).getFirst());
        runOperation(OperationType.DRAIN, "node-3");
        runOperation(OperationType.RETIRE, "node-3");
        runUnderLoad("crash of node-4", () -> cluster.killProcess("node-4"));
        admin.waitUntil(
                "node-4 to be DOWN",
                STEP_TIMEOUT,
                () -> admin.findNode("node-4").orElseThrow().health() == NodeHealth.DOWN);
        runOperation(OperationType.RETIRE, "node-4");
    }

    /** Repeats a request that fails during an election, or is refused because a busy node has missed the probe. */
    private void runOperation(OperationType type, String nodeName) {
        String description = type + " of " + nodeName;
        runUnderLoad(
                description,
                () -> admin.waitUntil(description, STEP_TIMEOUT, () -> {
                    try {
                        admin.runOperation(type, List.of(nodeName), STEP_TIMEOUT);
                        return true;
                    } catch (AdminException e) {
                        if (e.isRefusal()) {
                            return false;
                        }
                        throw e;
                    }
                }));
    }

    /** Runs {@code step} beside one round of the load. On busy CPUs the round ends first, so it cannot starve the step. */
    private void runUnderLoad(String description, Runnable step) {
        logStep(description);
        List<CompletableFuture<?>> rounds = new ArrayList<>();
        loads.forEach(load -> rounds.add(load.startRound()));
        step.run();
        ClosedLoop.waitForAll(rounds);
    }

    private void logStep(String description) {
        System.err.printf("[%5.1f s] %s%n", RunClock.toSeconds(clock.readNanos()), description);
    }

    private static void haltAfterError(Throwable error) {
        error.printStackTrace(System.err);
        Runtime.getRuntime().halt(1);
    }
}
