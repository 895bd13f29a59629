package io.epochstore.acceptance.fault;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.acceptance.fixture.CopyAudit;
import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.core.Limits;
import io.epochstore.core.map.NodeHealth;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The cluster runs from its jars, as it is deployed: a JVM without a free descriptor cannot load a class from a directory. */
class DescriptorLimitTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    /** A large blob needs a new file. The node's connections, and so its heartbeats, outlast the fault. */
    @Test
    void resumesWritesOnceFileDescriptorsAreFreeAgain() {
        runProgram(
                Commands.CHECKOUT.resolve("bin/epochstore"),
                "cluster",
                "start",
                "--dir=" + fixture.getClusterDirectory(),
                "--nodes=3",
                "--base-port=0",
                "--partitions=64");
        LoadedCluster cluster = LoadedCluster.startLoad(fixture);
        long pid = cluster.processes().findProcess("node-2").orElseThrow().pid();
        String limit = runProgram("prlimit", "--pid", pid, "--nofile", "--noheadings", "--output=SOFT");

        runProgram("prlimit", "--pid", pid, "--nofile=3:");
        cluster.load().saveBlobs(1, 2 * Limits.CHUNK_BYTES);
        cluster.waitForHealth("node-2", NodeHealth.DOWN);
        cluster.waitForHealthCheck("DISK_FAULT");
        runProgram("prlimit", "--pid", pid, "--nofile=" + limit + ":");

        cluster.waitForHealth("node-2", NodeHealth.UP);
        cluster.admin().waitUntilSettled(TIMEOUT);
        cluster.load().saveBlobs(1, 2 * Limits.CHUNK_BYTES);
        cluster.verifyRecovery();
        CopyAudit.assertIntactCopies(cluster.observer(), cluster.load().listSavedBlobs());
    }

    private static String runProgram(Object... words) {
        return Commands.runProcess(Commands.createProgram(words))
                .assertSuccess()
                .stdout()
                .strip();
    }
}
