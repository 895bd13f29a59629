package io.epochstore.cli.training;

import io.epochstore.admin.client.AdminClient;
import io.epochstore.admin.client.AdminException;
import io.epochstore.bench.run.ClusterAccess;
import io.epochstore.bench.run.Protocol;
import io.epochstore.common.PrivateFiles;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.settings.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Takes a temporary cluster under load through failures and operations. See {@code journal/warm-up.md}. */
public final class TrainingScenario {
    private static final List<String> NODE_NAMES =
            List.of("training-1", "training-2", "training-3", "training-4", "training-5");
    private static final int INITIAL_NODE_COUNT = 4;
    private static final int NATIVE_OPS_PER_HTTP_OP = 8;

    /**
     * The size of a run.
     *
     * @param memberCount the ledger's members; with several, the leader is restarted
     * @param opsPerSecond the rate of the Java clients between their bursts
     * @param uploadCount the large blobs that are uploaded at once, over each protocol
     */
    public record Options(boolean isTlsEnabled, int memberCount, int opsPerSecond, int uploadCount, Duration timeout) {}

    private final TrainingCluster cluster;
    private final AdminClient admin;
    private final long deadlineNanos;

    private TrainingScenario(TrainingCluster cluster, AdminClient admin, long deadlineNanos) {
        this.cluster = cluster;
        this.admin = admin;
        this.deadlineNanos = deadlineNanos;
    }

    /**
     * Runs the cluster in {@code directory}, and then deletes that.
     *
     * @throws io.epochstore.common.WaitTimeoutException if an event is unfinished at the timeout
     */
    public static void runScenario(Path directory, Options options) throws IOException {
        long deadlineNanos = System.nanoTime() + options.timeout().toNanos();
        try (var cluster = new TrainingCluster(directory, options.memberCount(), options.isTlsEnabled());
                AdminClient admin = cluster.startLedger(Settings.DEFAULTS
                        .withValue("down_timeout", "1s")
                        .withValue("wave_size", "64MiB")
                        .withValue("repair_latency_target", "100ms"))) {
            var scenario = new TrainingScenario(cluster, admin, deadlineNanos);
            scenario.startNodes();
            ClusterAccess access = cluster.createAccess(admin);
            try (var _ = new SustainedLoad(access, Protocol.NATIVE, options.opsPerSecond(), options.uploadCount());
                    var _ = new SustainedLoad(
                            access,
                            Protocol.HTTP,
                            options.opsPerSecond() / NATIVE_OPS_PER_HTTP_OP,
                            options.uploadCount())) {
                scenario.runEvents(options.memberCount() > 1);
            }
        } finally {
            PrivateFiles.deleteTree(directory);
        }
    }

    private void startNodes() throws IOException {
        for (String name : NODE_NAMES) {
            cluster.startNode(name);
        }
        admin.waitUntil(
                "the nodes to register",
                getRemainingTime(),
                () -> admin.listNodes().size() == NODE_NAMES.size());
        admin.runOperation(OperationType.ADD, NODE_NAMES.subList(0, INITIAL_NODE_COUNT), getRemainingTime());
    }

    private void runEvents(boolean shouldRestartLeader) throws IOException {
        runOperation(OperationType.MAINTENANCE, "training-2");
        cluster.stopNode("training-2");
        if (shouldRestartLeader) {
            cluster.restartMember(Objects.requireNonNull(admin.getLedgerStatus().leader(), "the ledger has no leader"));
        }
        cluster.startNode("training-2");
        runOperation(OperationType.RESUME, "training-2");
        runOperation(OperationType.ADD, "training-5");
        runOperation(OperationType.DRAIN, "training-3");
        runOperation(OperationType.RETIRE, "training-3");
        cluster.stopNode("training-4");
        admin.waitUntil(
                "training-4 to be DOWN",
                getRemainingTime(),
                () -> admin.findNode("training-4").orElseThrow().health() == NodeHealth.DOWN);
        runOperation(OperationType.RETIRE, "training-4");
    }

    /** Repeats a request that fails during an election, or is refused because a busy node has missed the probe. */
    private void runOperation(OperationType type, String nodeName) {
        admin.waitUntil(type + " of " + nodeName, getRemainingTime(), () -> {
            try {
                admin.runOperation(type, List.of(nodeName), getRemainingTime());
                return true;
            } catch (AdminException e) {
                if (e.isRefusal()) {
                    return false;
                }
                throw e;
            }
        });
    }

    private Duration getRemainingTime() {
        return Duration.ofNanos(Math.max(0, deadlineNanos - System.nanoTime()));
    }
}
