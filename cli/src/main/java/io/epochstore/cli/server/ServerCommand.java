package io.epochstore.cli.server;

import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.common.RetirementMarker;
import io.epochstore.net.HostResolver;
import io.epochstore.net.security.Credentials;
import io.epochstore.node.membership.StopCause;
import io.epochstore.node.process.NodeProcess;
import io.epochstore.node.process.NodeProcessConfig;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs storage nodes in the foreground. */
@Command(
        name = "server",
        description = {
            "Run a storage node in the foreground.",
            "A --config file with [NAME] sections runs one node for each, in one JVM.",
            "SIGHUP reads it again, stops the nodes that it no longer has, and starts those that do not run."
        },
        sortOptions = false)
public final class ServerCommand extends ProcessCommand {
    @Mixin
    final NodeSettings declaredSettings = new NodeSettings();

    @Override
    public Integer call() throws InterruptedException {
        HostResolver.configureJvmCache();
        List<NodeSettings> settings = config.loadSettings(NodeSettings::new);
        Supplier<Map<String, Callable<Server>>> reloader = () -> createStarters(reloadSettings());
        return runServers(settings, new Supervisor(createStarters(settings), config.file == null ? null : reloader));
    }

    /** A file that has only its common keys describes no node. An empty file remains an error. */
    private List<NodeSettings> reloadSettings() {
        return config.loadSettings(NodeSettings::new).stream()
                .filter(node -> node.name != null || node.dataDirectory != null || node.clusterId == null)
                .toList();
    }

    /** Checks the settings of all nodes, and returns what starts each. */
    private static Map<String, Callable<Server>> createStarters(List<NodeSettings> settings) {
        List<NodeProcessConfig> nodes = new ArrayList<>();
        for (NodeSettings node : settings) {
            nodes.add(node.toConfig());
            closeCredentials(nodes.getLast());
        }
        checkDistinct("name", nodes.stream().map(NodeProcessConfig::name));
        checkDistinct("data-dir", nodes.stream().map(NodeProcessConfig::dataDirectory));
        checkDistinct(
                "port",
                nodes.stream()
                        .flatMap(node -> Stream.of(node.httpPort(), node.rpcPort())
                                .filter(port -> port != 0)
                                .map(port -> node.listenHost() + ":" + port)));
        Map<String, Callable<Server>> starters = new LinkedHashMap<>();
        settings.forEach(node -> starters.put(node.getName(), () -> startNode(node.toConfig(), settings.size())));
        return starters;
    }

    private static Server startNode(NodeProcessConfig node, int jvmNodeCount) throws IOException {
        var marker = new RetirementMarker(node.dataDirectory());
        NodeProcess process;
        try {
            ClassInitializer.initializeNodeClasses();
            NodeProcess.checkDataDirectory(node.dataDirectory());
            marker.deleteFile();
            process = NodeProcess.start(node, jvmNodeCount);
        } catch (IOException | RuntimeException e) {
            closeCredentials(node);
            throw e;
        }
        AutoCloseable closer = () -> {
            process.close();
            closeCredentials(node);
        };
        return new Server(closer, () -> {
            Optional<StopCause> cause = process.awaitTermination();
            if (cause.isPresent() && cause.get().kind() == StopCause.Kind.RETIRED) {
                marker.createFile(cause.get().message());
            }
            return cause;
        });
    }

    private static void closeCredentials(NodeProcessConfig node) {
        Optional.ofNullable(node.credentials()).ifPresent(Credentials::close);
    }

    private static void checkDistinct(String key, Stream<?> values) {
        Set<Object> seenValues = new HashSet<>();
        values.filter(value -> !seenValues.add(value)).findFirst().ifPresent(value -> {
            throw new CommandException(ExitCode.USAGE, "%s %s is used twice".formatted(key, value));
        });
    }
}
