package io.epochstore.cli.server;

import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.node.process.NodeProcess;
import io.epochstore.node.process.NodeProcessConfig;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs storage nodes in the foreground. */
@Command(
        name = "server",
        description = {
            "Run a storage node in the foreground.",
            "A --config file with [NAME] sections runs one node for each, in one JVM."
        },
        sortOptions = false)
public final class ServerCommand extends ProcessCommand {
    @Mixin
    final NodeSettings declaredSettings = new NodeSettings();

    @Override
    public Integer call() throws InterruptedException {
        List<NodeSettings> settings = config.loadSettings(NodeSettings::new);
        List<NodeProcessConfig> nodes =
                settings.stream().map(NodeSettings::toConfig).toList();
        checkDistinct("name", nodes.stream().map(NodeProcessConfig::name));
        checkDistinct("data-dir", nodes.stream().map(NodeProcessConfig::dataDirectory));
        checkDistinct(
                "port",
                nodes.stream()
                        .flatMap(node -> Stream.of(node.httpPort(), node.rpcPort())
                                .filter(port -> port != 0)
                                .map(port -> node.listenHost() + ":" + port)));
        Map<String, Callable<Supervisor.Server>> starters = new LinkedHashMap<>();
        nodes.forEach(node -> starters.put(node.name(), () -> {
            ClassInitializer.initializeNodeClasses();
            NodeProcess process = NodeProcess.start(node, nodes.size());
            return new Supervisor.Server(node.name(), process, process::awaitTermination);
        }));
        return runServers(settings, starters);
    }

    private static void checkDistinct(String key, Stream<?> values) {
        Set<Object> seenValues = new HashSet<>();
        values.filter(value -> !seenValues.add(value)).findFirst().ifPresent(value -> {
            throw new CommandException(ExitCode.USAGE, "%s %s is used twice".formatted(key, value));
        });
    }
}
