package io.epochstore.cli.server;

import io.epochstore.cli.training.TrainingScenario;
import io.epochstore.common.PrivateFiles;
import io.epochstore.node.process.NodeProcessConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has the JVM compile a node's code before a new node registers. See {@code journal/warm-up.md}. */
final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    private WarmUp() {}

    static void warmUp(NodeProcessConfig node) {
        Path directory = node.dataDirectory().resolve("warm-up");
        PrivateFiles.deleteTree(directory);
        if (java.nio.file.Files.exists(node.dataDirectory().resolve("store")) || Integer.getInteger("warm", 0) == 0) {
            return;
        }
        LOG.warn("warming");
        try {
            TrainingScenario.runScenario(
                    directory,
                    new TrainingScenario.Options(
                            node.credentials() != null,
                            1,
                            Integer.getInteger("warm"),
                            8,
                            Duration.ofSeconds(Integer.getInteger("warms", 30))));
        } catch (IOException | RuntimeException e) {
            LOG.warn("the warm-up ended early: {}", e.toString());
        }
        LOG.warn("warmed " + ProcessHandle.current().info().totalCpuDuration());
    }
}
