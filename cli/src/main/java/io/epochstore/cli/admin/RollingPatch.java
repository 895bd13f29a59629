package io.epochstore.cli.admin;

import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Output;
import io.epochstore.core.map.NodeState;
import io.epochstore.launcher.admin.AdminClient;
import io.epochstore.launcher.admin.AdminException;
import io.epochstore.launcher.admin.NodeStatus;
import io.epochstore.launcher.admin.Operation;
import io.epochstore.launcher.admin.OperationRequest;
import io.epochstore.launcher.admin.OperationType;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Takes nodes through maintenance in batches that the ledger accepts, and runs the operator's command for each. */
final class RollingPatch {
    @Mixin
    final NodeSelection selection = new NodeSelection();

    @Mixin
    final OperationWaiter waiter = new OperationWaiter();

    @Option(
            names = "--command",
            required = true,
            paramLabel = "SCRIPT",
            description =
                    "Run by sh for each node once it is safe to stop, with EPOCHSTORE_NODE, EPOCHSTORE_NODE_HOST and EPOCHSTORE_NODE_RACK set. It may return once the node is starting again, but not before it has stopped.")
    String script = "";

    @Option(
            names = "--batch-size",
            paramLabel = "N",
            defaultValue = "1",
            description = "The most nodes at once. Default: 1.")
    int batchSize = 1;

    @Option(
            names = "--reason",
            paramLabel = "TEXT",
            defaultValue = "rolling patch",
            description = "Recorded in the history.")
    String reason = "";

    /** Returns the names of the patched nodes. Stops after the first batch in which the command fails. */
    List<String> patchNodes(AdminClient client) {
        if (batchSize < 1) {
            throw new CommandException(ExitCode.USAGE, "--batch-size is %d, expected at least 1".formatted(batchSize));
        }
        List<String> remainingNames = new ArrayList<>(selectNodes(client));
        List<String> patchedNames = new ArrayList<>();
        try {
            while (!remainingNames.isEmpty()) {
                List<String> batch = enterMaintenance(client, remainingNames);
                List<String> succeededNames = runScripts(client, batch);
                patchedNames.addAll(succeededNames);
                remainingNames.removeAll(succeededNames);
                resumeNodes(client, succeededNames);
                List<String> failedNames =
                        batch.stream().filter(remainingNames::contains).toList();
                if (!failedNames.isEmpty()) {
                    throw new CommandException(
                            ExitCode.ERROR,
                            "PATCH_FAILED",
                            "the command failed for %s; they stay in maintenance until `epochstore node resume`"
                                    .formatted(failedNames));
                }
                Output.printProgress(
                        "patched %s; %d nodes left".formatted(String.join(", ", batch), remainingNames.size()));
            }
        } catch (RuntimeException e) {
            Output.printProgress("not patched: " + String.join(" ", remainingNames));
            throw e;
        }
        return patchedNames;
    }

    /** Checks the whole selection first, so that a mistyped name does not end the patch halfway. */
    private List<String> selectNodes(AdminClient client) {
        Predicate<NodeStatus> isActive = node -> node.state() == NodeState.ACTIVE;
        List<String> activeNames = client.listNodes().stream()
                .filter(isActive)
                .map(NodeStatus::name)
                .toList();
        List<String> names = selection.isEmpty() ? activeNames : selection.resolveNames(client, isActive);
        List<String> invalidNames =
                names.stream().filter(name -> !activeNames.contains(name)).toList();
        if (!invalidNames.isEmpty()) {
            throw new CommandException(ExitCode.ERROR, "nodes %s are unknown or not ACTIVE".formatted(invalidNames));
        }
        return names;
    }

    /** Returns the next batch once it is safe to stop. */
    private List<String> enterMaintenance(AdminClient client, List<String> candidateNames) {
        List<String> safeNames = client.selectMaintenanceBatch(candidateNames, batchSize);
        // If no node qualifies, the request for one is refused with the blockers, which the operator needs to see.
        List<String> batch = safeNames.isEmpty() ? List.of(candidateNames.getFirst()) : safeNames;
        waiter.waitUntilDone(
                client,
                submitOperation(client, OperationType.MAINTENANCE, batch).id());
        client.waitUntil(
                batch + " to be safe to stop",
                waiter.timeout,
                () -> listNodes(client, batch)
                                .filter(node -> node.path("safe_to_stop").asBoolean(false))
                                .count()
                        == batch.size());
        return batch;
    }

    /** Runs the script for all nodes of the batch at once, and returns the names for which it succeeded. */
    private List<String> runScripts(AdminClient client, List<String> batch) {
        Map<String, Process> processes = new LinkedHashMap<>();
        listNodes(client, batch).forEach(node -> processes.put(node.path("name").asString(), startScript(node)));
        processes.values().removeIf(process -> process.onExit().join().exitValue() != 0);
        return List.copyOf(processes.keySet());
    }

    /** The node's fields reach the script only as variables, so they stay text. Its output goes to stderr. */
    private Process startScript(JsonNode node) {
        var builder = new ProcessBuilder("sh", "-c", "exec >&2\n" + script)
                .inheritIO()
                .redirectInput(new File("/dev/null"));
        builder.environment().put("EPOCHSTORE_NODE", node.path("name").asString());
        builder.environment().put("EPOCHSTORE_NODE_HOST", node.path("host").asString());
        builder.environment().put("EPOCHSTORE_NODE_RACK", node.path("rack").asString());
        try {
            return builder.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Repeats the request while it is refused, as it is until the nodes run again. */
    private void resumeNodes(AdminClient client, List<String> names) {
        if (names.isEmpty()) {
            return;
        }
        AtomicReference<String> operationId = new AtomicReference<>("");
        client.waitUntil(names + " to run again", waiter.timeout, () -> {
            try {
                client.previewOperation(OperationRequest.of(OperationType.RESUME, names));
                operationId.set(
                        submitOperation(client, OperationType.RESUME, names).id());
                return true;
            } catch (AdminException e) {
                if (!e.isRefusal()) {
                    throw e;
                }
                return false;
            }
        });
        waiter.waitUntilDone(client, Objects.requireNonNull(operationId.get()));
    }

    private Operation submitOperation(AdminClient client, OperationType type, List<String> names) {
        return client.submitOperation(OperationRequest.of(type, names).withReason(reason));
    }

    /** A stale list is empty, since it may show a safety that has been withdrawn. */
    private static Stream<JsonNode> listNodes(AdminClient client, List<String> names) {
        JsonNode document = client.getDocument("/v1/nodes");
        return document.path("stale").asBoolean(false)
                ? Stream.empty()
                : document.path("nodes")
                        .valueStream()
                        .filter(node -> names.contains(node.path("name").asString()));
    }
}
