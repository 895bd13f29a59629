package io.epochstore.acceptance.soak;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;

import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.common.Polling;
import io.epochstore.core.Limits;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.OperationType;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.launcher.ProcessEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Operations and faults in rounds. The permanent processes are drained and paused like the others, but never restarted. */
final class Churn {
    private static final int PERMANENT_NODE_COUNT = 3;
    private static final Duration PAUSE_DURATION = Duration.ofSeconds(3);

    private final LoadedCluster cluster;
    private final LocalCluster processes;
    private final RandomGenerator random = new SplittableRandom();
    private final List<String> nodeNames;
    private final List<String> memberNames;

    Churn(LoadedCluster cluster) {
        this.cluster = cluster;
        this.processes = cluster.processes();
        this.nodeNames = new ArrayList<>(cluster.listNodeNames());
        this.memberNames = processes.getManifest().ledger().stream()
                .map(ProcessEntry::name)
                .toList();
    }

    List<String> listPermanentNodes() {
        return List.copyOf(nodeNames.subList(0, PERMANENT_NODE_COUNT));
    }

    String getPermanentMember() {
        return memberNames.getFirst();
    }

    /** Runs each kind of step once. After each, all partitions must settle within the fixture's timeout. */
    void runRound() {
        List<Runnable> steps = List.of(
                this::drainAndResumeNode,
                this::pauseNode,
                this::patchNode,
                this::replaceNode,
                this::killLedgerMember,
                this::killAndRestartNode,
                this::killNodeUntilDown);
        for (Runnable step : steps) {
            step.run();
            // Large content travels in reference-counted native buffers, which the load's small blobs never use.
            int largeSize = random.nextInt(Limits.CHUNK_BYTES / 4, 3 * Limits.CHUNK_BYTES / 2);
            cluster.load().assertReadable(cluster.load().saveBlobs(1, largeSize));
            cluster.admin().waitUntilSettled(TIMEOUT);
            cluster.load().assertNoErrors();
        }
    }

    private void drainAndResumeNode() {
        String name = chooseName(nodeNames, 0);
        cluster.runOperation(OperationType.DRAIN, name);
        cluster.runOperation(OperationType.RESUME, name);
    }

    private void pauseNode() {
        String name = chooseName(nodeNames, 0);
        processes.pauseProcess(name);
        Polling.sleep(PAUSE_DURATION);
        processes.resumeProcess(name);
    }

    private void patchNode() {
        String name = chooseName(nodeNames, PERMANENT_NODE_COUNT);
        cluster.runOperation(OperationType.MAINTENANCE, name);
        processes.stopProcess(name);
        cluster.startProcess(name);
        cluster.runOperation(OperationType.RESUME, name);
    }

    private void replaceNode() {
        String oldName = chooseName(nodeNames, PERMANENT_NODE_COUNT);
        String newName = processes.spawnNodes(1).getFirst();
        cluster.runOperation(OperationType.ADD, newName);
        cluster.runOperation(OperationType.RETIRE, oldName);
        processes.wipeProcess(oldName);
        nodeNames.set(nodeNames.indexOf(oldName), newName);
    }

    private void killLedgerMember() {
        String leader = processes.waitForLeader();
        String name = leader.equals(getPermanentMember()) ? chooseName(memberNames, 1) : leader;
        processes.killProcess(name);
        cluster.load().waitForWrites(100);
        cluster.startProcess(name);
    }

    private void killAndRestartNode() {
        String name = chooseName(nodeNames, PERMANENT_NODE_COUNT);
        processes.killProcess(name);
        cluster.startProcess(name);
    }

    private void killNodeUntilDown() {
        String name = chooseName(nodeNames, PERMANENT_NODE_COUNT);
        processes.killProcess(name);
        cluster.waitForHealth(name, NodeHealth.DOWN);
        cluster.load().waitForWrites(100);
        cluster.startProcess(name);
    }

    private String chooseName(List<String> names, int firstIndex) {
        return names.get(random.nextInt(firstIndex, names.size()));
    }
}
