package io.epochstore.cli.admin;

import io.epochstore.admin.api.AdminRoute;
import io.epochstore.admin.api.NodeList;
import io.epochstore.admin.api.NodeStatus;
import io.epochstore.admin.api.OperationRequest;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.admin.client.AdminResponse;
import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.Connection;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.Output;
import io.epochstore.core.Digest;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.settings.Unit;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Lists the storage nodes and changes their states. */
@Command(name = "node", description = "List, add, drain, patch, relabel and retire storage nodes.")
public final class NodeCommand {
    @Mixin
    final Connection connection = new Connection();

    @Mixin
    final Output output = new Output();

    /** The options that all operations share. */
    static final class RequestOptions {
        @Mixin
        final NodeSelection selection = new NodeSelection();

        @Mixin
        final OperationWaiter waiter = new OperationWaiter();

        @Option(names = "--dry-run", description = "Run the safety checks and show the bytes to move. Change nothing.")
        boolean isDryRun;

        @Option(names = "--no-wait", description = "Return once the operation is accepted.")
        boolean isDetached;

        @Mixin
        final ChangeOptions change = new ChangeOptions();

        /** An option of {@code maintenance} alone. */
        @Nullable
        String duration;

        /** An option of {@code maintenance} alone. */
        VerificationOption verification = new VerificationOption();

        /** An option of {@code resume} alone. */
        boolean isMaintenanceOnly;
    }

    @Command(name = "list", description = "List the nodes.")
    void listNodes(@Mixin NodeSelection selection) {
        AdminResponse<NodeList> response = connection.callAdmin(client -> {
            AdminResponse<NodeList> allNodes = client.sendRequest(AdminRoute.NODES);
            return selection.isEmpty()
                    ? allNodes
                    : NodeTable.retainNodes(
                            allNodes, selection.resolveNames(allNodes.value().nodes(), _ -> true));
        });
        output.printResponse(response, list -> NodeTable.formatNodes(list.nodes()));
    }

    @Command(name = "add", description = "Admit PENDING nodes and rebalance.")
    void addNodes(
            @Mixin RequestOptions options,
            @Option(names = "--all-pending", description = "Also every PENDING node.") boolean isAllPending) {
        if (isAllPending) {
            options.selection.racks.addAll(connection.callAdmin(AdminClient::requireFreshNodes).stream()
                    .flatMap(node ->
                            Stream.of(node.rack(), node.getRegisteredLabels().rack()))
                    .distinct()
                    .toList());
        }
        runOperation(OperationType.ADD, options, List.of());
    }

    @Command(name = "drain", description = "Copy the nodes' data elsewhere. They keep it until they are retired.")
    void drainNodes(@Mixin RequestOptions options) {
        runOperation(OperationType.DRAIN, options, List.of());
    }

    @Command(name = "maintenance", description = "Make nodes safe to stop for a while, without moving their data.")
    void startMaintenance(
            @Mixin RequestOptions options,
            @Option(
                            names = "--duration",
                            paramLabel = "DURATION",
                            description = "Copy their data again only after this time. Default: maintenance_timeout.")
                    @Nullable
                    Duration duration,
            @Mixin VerificationOption verification) {
        options.verification = verification;
        options.duration = duration == null ? null : Unit.DURATION.formatValue(duration.toNanos());
        runOperation(OperationType.MAINTENANCE, options, List.of());
    }

    @Command(name = "resume", description = "End a maintenance or a drain.")
    void resumeNodes(
            @Mixin RequestOptions options,
            @Option(names = "--maintenance-only", description = "End no drain of the selected racks and hosts.")
                    boolean isMaintenanceOnly) {
        options.isMaintenanceOnly = isMaintenanceOnly;
        runOperation(OperationType.RESUME, options, List.of());
    }

    @Command(name = "retire", description = "Move the data of live or dead nodes elsewhere, and remove them for good.")
    void retireNodes(@Mixin RequestOptions options) {
        runOperation(OperationType.RETIRE, options, List.of());
    }

    @Command(
            name = "relabel",
            description = "Approve the rack and host with which nodes have restarted, and rebalance.")
    void relabelNodes(@Mixin RequestOptions options) {
        runOperation(OperationType.RELABEL, options, List.of());
    }

    @Command(name = "declare-loss", description = "Accept that dead nodes, or blobs with no intact copy, are gone.")
    void declareLoss(
            @Mixin RequestOptions options,
            @Option(names = "--digest", paramLabel = "DIGEST", description = "A blob that a blocked operation lists.")
                    @Nullable
                    List<Digest> digests) {
        runOperation(OperationType.DECLARE_LOSS, options, digests == null ? List.of() : digests);
    }

    @Command(
            name = "patch",
            description = {
                "Take hosts through maintenance in safe batches, and run a command for each.",
                "A selected node stands for its whole host. Without NAME, --host or --rack, all hosts are selected."
            })
    void patchNodes(@Mixin RollingPatch patch) {
        if (patch.isDryRun) {
            List<List<String>> batches = connection.callAdmin(patch::planBatches);
            output.printResult(Map.of("batches", batches), () -> formatBatches(batches));
            return;
        }
        List<String> patchedNames = connection.callAdmin(patch::patchNodes);
        output.printResult(Map.of("patched", patchedNames), () -> "patched %d nodes".formatted(patchedNames.size()));
    }

    private void runOperation(OperationType type, RequestOptions options, List<Digest> digests) {
        if (options.selection.isEmpty() && digests.isEmpty()) {
            throw new CommandException(ExitCode.USAGE, "no node is selected; pass NAME..., --host or --rack");
        }
        try (AdminClient client = connection.resolveTarget().createAdminClient()) {
            List<NodeStatus> nodes = options.selection.hasGroups() ? client.requireFreshNodes() : List.of();
            List<String> fillingNames = listFillingNames(client, type, options.selection, nodes);
            if (type != OperationType.RELABEL) {
                // A maintenance also waits until the group's other nodes are safe to stop.
                options.selection.checkUnambiguous(
                        nodes,
                        node -> isApplicable(type, node)
                                || fillingNames.contains(node.name())
                                || (type == OperationType.MAINTENANCE && node.state() != NodeState.RETIRED));
            }
            List<String> applicableNames = type == OperationType.RESUME
                    ? ResumeSelection.selectNames(client, options.selection, nodes, options.isMaintenanceOnly)
                    : options.selection.resolveNames(nodes, node -> isApplicable(type, node));
            List<String> names = Stream.concat(applicableNames.stream(), fillingNames.stream())
                    .distinct()
                    .toList();
            boolean isGroupStop = type == OperationType.MAINTENANCE && options.selection.hasGroups();
            if (names.isEmpty() && digests.isEmpty()) {
                if (isGroupStop && (options.isDryRun || options.isDetached)) {
                    StopCheck.checkSafeToStop(options.selection, nodes);
                } else if (isGroupStop) {
                    StopCheck.waitUntilSafeToStop(client, options.selection, options.waiter.timeout);
                }
                output.printResult(
                        Map.of("state", "done", "nodes", names),
                        () -> "nothing to do: the command applies to no selected node");
                return;
            }
            var request = options.change.completeRequest(
                    options.verification.completeRequest(OperationRequest.of(
                            type, names, digests.stream().map(Digest::toString).toList(), options.duration)),
                    options.isDryRun);
            AdminResponse<OperationStatus> response = client.sendRequest(AdminRoute.SUBMIT_OPERATION, request);
            if (options.isDryRun) {
                output.printResponse(response, NodeCommand::formatPreview);
                return;
            }
            OperationStatus operation = response.value();
            if (!options.isDetached && !operation.isFinished()) {
                Output.printProgress(OperationText.formatTitle(operation) + ": accepted; Ctrl-C ends only the wait");
            }
            if (!options.isDetached) {
                long startNanos = System.nanoTime();
                response = options.waiter.waitUntilDone(client, operation.id());
                if (isGroupStop) {
                    Duration remainingTime = options.waiter.timeout.minusNanos(System.nanoTime() - startNanos);
                    StopCheck.waitUntilSafeToStop(
                            client, options.selection, Duration.ofSeconds(Math.max(0, remainingTime.toSeconds())));
                }
            }
            output.printResponse(response, OperationText::formatSummary);
        }
    }

    /**
     * An add or resume makes its nodes {@code ACTIVE} at once. A repeat for their rack or host must still wait for them, and
     * continue the operation if it was cancelled.
     */
    private static List<String> listFillingNames(
            AdminClient client, OperationType type, NodeSelection selection, List<NodeStatus> nodes) {
        if (!selection.hasGroups() || (type != OperationType.ADD && type != OperationType.RESUME)) {
            return List.of();
        }
        Set<String> names = new HashSet<>();
        for (OperationStatus operation : client.requireFreshOperations().reversed()) {
            if (operation.type() != type) {
                continue;
            }
            if (!operation.isFinished() || operation.state() == OperationState.CANCELLED) {
                names.addAll(operation.nodes());
            } else if (operation.state() == OperationState.DONE) {
                operation.nodes().forEach(names::remove);
            }
        }
        return selection.resolveNames(nodes, node -> node.state() == NodeState.ACTIVE && names.contains(node.name()));
    }

    /**
     * Decides which nodes of a rack or host are meant. A node that is named is always sent to the ledger. A removal also
     * includes a node in a state that only a newer release has, since the operator may stop the whole rack afterwards.
     */
    private static boolean isApplicable(OperationType type, NodeStatus node) {
        NodeState state = node.state();
        return switch (type) {
            case ADD -> state == NodeState.PENDING;
            case DRAIN -> state != NodeState.PENDING && state != NodeState.RETIRED;
            case MAINTENANCE -> state == null || state == NodeState.ACTIVE || state.isMaintenance();
            case RESUME -> ResumeSelection.isResumable(node);
            case RETIRE -> state != NodeState.RETIRED;
            case DECLARE_LOSS -> state != NodeState.RETIRED && node.health() != NodeHealth.UP;
            case RELABEL -> node.unapprovedLabels() != null;
            default -> false;
        };
    }

    private static String formatBatches(List<List<String>> batches) {
        return batches.stream()
                .map(names -> "\n  " + Formats.escapeText(String.join(" ", names)))
                .collect(Collectors.joining("", "dry run: the ledger would now accept each of these batches", ""));
    }

    private static String formatPreview(OperationStatus preview) {
        if (preview.relabel() != null) {
            return RelabelText.formatPreview(preview, preview.relabel());
        }
        if (preview.type() == OperationType.DECLARE_LOSS) {
            return "dry run: %s would be accepted; %d partitions may lose blobs"
                    .formatted(OperationText.formatRequest(preview), preview.affectedPartitions());
        }
        return "dry run: %s would be accepted; it affects %d partitions and moves about %s%s"
                .formatted(
                        OperationText.formatRequest(preview),
                        // The nodes of an add have no partitions yet.
                        Math.max(preview.affectedPartitions(), preview.partitionsLeft()),
                        Formats.formatBytes(preview.bytesLeft()),
                        OperationText.formatBlockers(preview.blockers()));
    }
}
