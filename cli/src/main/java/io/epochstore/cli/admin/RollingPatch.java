package io.epochstore.cli.admin;

import io.epochstore.admin.api.LedgerStatus;
import io.epochstore.admin.api.NodeStatus;
import io.epochstore.admin.api.OperationRequest;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.admin.client.AdminException;
import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Output;
import io.epochstore.common.WaitTimeoutException;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.version.ProcessVersion;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Takes hosts through maintenance in batches that the ledger accepts, and runs the operator's command for each. */
final class RollingPatch {
    @Mixin
    final NodeSelection selection = new NodeSelection();

    @Mixin
    final OperationWaiter waiter = new OperationWaiter();

    @Option(
            names = "--command",
            paramLabel = "SCRIPT",
            description =
                    "Run by sh for each host once all its nodes are safe to stop, with EPOCHSTORE_HOST, EPOCHSTORE_RACK and EPOCHSTORE_NODES set.")
    String script = "";

    @Option(
            names = "--batch-size",
            paramLabel = "N",
            defaultValue = "1",
            description = "The most runs of the command at once. Default: 1.")
    int batchSize = 1;

    @Option(
            names = "--per-node",
            description = "Run the command for each node instead. It must not stop the host's other nodes.")
    boolean isPerNode;

    @Option(names = "--no-restart", description = "The command restarts no node, so do not wait for a restart.")
    boolean isRestartSkipped;

    @Option(
            names = "--restart-timeout",
            paramLabel = "DURATION",
            description = "How long a patched host's nodes and ledger members may take to return. Default: 20m.")
    Duration restartTimeout = Duration.ofMinutes(20);

    @Option(
            names = "--reason",
            paramLabel = "TEXT",
            defaultValue = "rolling patch",
            description = "Recorded in the history.")
    String reason = "";

    @Option(names = "--dry-run", description = "Run the safety checks and show the batches. Change nothing.")
    boolean isDryRun;

    private int clusterVersion;

    /** Returns the node names of each batch, if the cluster stayed as it is. Throws the refusal of an unsafe batch. */
    List<List<String>> planBatches(AdminClient client) {
        List<PatchTarget> remainingTargets = new ArrayList<>(selectTargets(client));
        Set<String> memberHosts = listMemberHosts(client);
        List<List<String>> batches = new ArrayList<>();
        while (!remainingTargets.isEmpty()) {
            List<PatchTarget> batch = selectBatch(client, remainingTargets, memberHosts);
            List<String> names = PatchTarget.listActiveNames(batch);
            client.previewOperation(OperationRequest.of(OperationType.MAINTENANCE, names));
            batches.add(names);
            remainingTargets.removeAll(batch);
        }
        return batches;
    }

    /** Returns the names of the patched nodes. Stops after the first batch in which the command fails. */
    List<String> patchNodes(AdminClient client) {
        if (script.isBlank()) {
            throw new CommandException(ExitCode.USAGE, "--command is required, except with --dry-run");
        }
        List<PatchTarget> allTargets = selectTargets(client);
        List<PatchTarget> remainingTargets = new ArrayList<>(allTargets);
        try {
            while (!remainingTargets.isEmpty()) {
                patchNextBatch(client, remainingTargets);
            }
        } catch (RuntimeException e) {
            Output.printProgress("not patched: " + String.join(" ", PatchTarget.listActiveNames(remainingTargets)));
            throw e;
        }
        return PatchTarget.listActiveNames(allTargets);
    }

    /** Checks the whole selection first, so that a mistyped name does not end the patch halfway. */
    private List<PatchTarget> selectTargets(AdminClient client) {
        if (batchSize < 1) {
            throw new CommandException(ExitCode.USAGE, "--batch-size is %d, expected at least 1".formatted(batchSize));
        }
        clusterVersion = VersionCheck.checkClusterVersion(client);
        Predicate<NodeStatus> isActive = node -> node.state() == NodeState.ACTIVE;
        List<NodeStatus> nodes = client.listNodes();
        List<String> activeNames =
                nodes.stream().filter(isActive).map(NodeStatus::name).toList();
        List<String> names = selection.isEmpty() ? activeNames : selection.resolveNames(client, isActive);
        List<String> invalidNames =
                names.stream().filter(name -> !activeNames.contains(name)).toList();
        if (!invalidNames.isEmpty()) {
            throw new CommandException(ExitCode.ERROR, "nodes %s are unknown or not ACTIVE".formatted(invalidNames));
        }
        return PatchTarget.groupNodes(nodes, names, isPerNode);
    }

    private void patchNextBatch(AdminClient client, List<PatchTarget> remainingTargets) {
        Set<String> memberHosts = listMemberHosts(client);
        List<PatchTarget> batch = selectBatch(client, remainingTargets, memberHosts);
        if (batch.stream().anyMatch(target -> memberHosts.contains(target.name()))) {
            waitForRestart(client, "all ledger members to respond", () -> areAllMembersReady(client));
        }
        Map<String, NodeStatus> oldNodesByName = enterMaintenance(client, batch);

        List<PatchTarget> succeededTargets = runScripts(batch);
        if (!succeededTargets.isEmpty()) {
            List<String> names = PatchTarget.listActiveNames(succeededTargets);
            if (!isRestartSkipped) {
                // `reboot` returns before the nodes stop. Resuming them then would let the stop overlap the next batch.
                waitForRestart(client, names + " to restart", () -> haveRestarted(client, names, oldNodesByName));
            }
            remainingTargets.removeAll(succeededTargets);
            resumeNodes(client, names);
            Output.printProgress("patched %s; %d nodes left"
                    .formatted(
                            String.join(", ", names),
                            PatchTarget.listActiveNames(remainingTargets).size()));
        }
        List<String> failedNames = PatchTarget.listActiveNames(
                batch.stream().filter(remainingTargets::contains).toList());
        if (!failedNames.isEmpty()) {
            throw new CommandException(
                    ExitCode.ERROR,
                    "PATCH_FAILED",
                    "the command failed for %s; they stay in maintenance until `epochstore node resume`"
                            .formatted(failedNames));
        }
    }

    /**
     * Extends the batch while the ledger would accept it, with at most one host of a ledger member. The first target is
     * always included: if it is unsafe, its request is refused with the blockers, which the operator needs to see.
     */
    private List<PatchTarget> selectBatch(AdminClient client, List<PatchTarget> targets, Set<String> memberHosts) {
        int targetCount = 1;
        while (targetCount < Math.min(batchSize, targets.size())) {
            List<PatchTarget> batch = targets.subList(0, targetCount + 1);
            if (batch.stream()
                                    .map(PatchTarget::name)
                                    .filter(memberHosts::contains)
                                    .count()
                            > 1
                    || !isAccepted(client, OperationType.MAINTENANCE, PatchTarget.listActiveNames(batch))) {
                break;
            }
            targetCount++;
        }
        return List.copyOf(targets.subList(0, targetCount));
    }

    /** Returns the nodes of {@code batch} as they were once all were safe to stop. */
    private Map<String, NodeStatus> enterMaintenance(AdminClient client, List<PatchTarget> batch) {
        waiter.waitUntilDone(
                client, submitOperation(client, OperationType.MAINTENANCE, PatchTarget.listActiveNames(batch)));
        List<String> names = batch.stream()
                .flatMap(target -> target.listNodeNames().stream())
                .toList();
        return waitUntilSafeToStop(client, names);
    }

    /** Runs the script for all targets at once, and returns those for which it succeeded. */
    private List<PatchTarget> runScripts(List<PatchTarget> batch) {
        Map<PatchTarget, Process> processes = new LinkedHashMap<>();
        batch.forEach(target -> processes.put(target, target.startScript(script)));
        processes.values().removeIf(process -> process.onExit().join().exitValue() != 0);
        return List.copyOf(processes.keySet());
    }

    /** Waits for a quorum first, since the command may have restarted a ledger member too. */
    private void resumeNodes(AdminClient client, List<String> names) {
        AtomicLong operationId = new AtomicLong();
        waitUntil(client, "the ledger to accept the resume of " + names, waiter.timeout, () -> {
            boolean isAccepted = isAccepted(client, OperationType.RESUME, names);
            if (isAccepted) {
                operationId.set(submitOperation(client, OperationType.RESUME, names));
            }
            return isAccepted;
        });
        waiter.waitUntilDone(client, operationId.get());
    }

    /** Waits for a fresh list in which all of {@code names} are safe to stop, and returns those nodes by name. */
    private Map<String, NodeStatus> waitUntilSafeToStop(AdminClient client, List<String> names) {
        Map<String, NodeStatus> nodesByName = new LinkedHashMap<>();
        waitUntil(client, names + " to be safe to stop", waiter.timeout, () -> {
            nodesByName.clear();
            client.listFreshNodes().stream()
                    .filter(node -> names.contains(node.name()) && node.safeToStop())
                    .forEach(node -> nodesByName.put(node.name(), node));
            return nodesByName.keySet().containsAll(names);
        });
        return nodesByName;
    }

    private static boolean haveRestarted(
            AdminClient client, List<String> names, Map<String, NodeStatus> oldNodesByName) {
        VersionCheck.checkNodes(client, names);
        return client.listFreshNodes().stream()
                .filter(node -> {
                    NodeStatus old = oldNodesByName.get(node.name());
                    return old != null && node.incarnation() > old.incarnation();
                })
                .map(NodeStatus::name)
                .toList()
                .containsAll(names);
    }

    /** A process that cannot run the committed version exits, often before it has reached the ledger. */
    private void waitForRestart(AdminClient client, String description, BooleanSupplier condition) {
        try {
            waitUntil(client, description, Collections.min(List.of(restartTimeout, waiter.timeout)), condition);
        } catch (WaitTimeoutException e) {
            throw new CommandException(
                    ExitCode.TIMEOUT,
                    "%s; see their logs. Their release must support the committed version %d, as %s does"
                            .formatted(e.getMessage(), clusterVersion, ProcessVersion.CURRENT));
        }
    }

    /** Says what it waits for, unless {@code condition} holds at once. */
    private static void waitUntil(AdminClient client, String description, Duration timeout, BooleanSupplier condition) {
        AtomicBoolean isAnnounced = new AtomicBoolean();
        client.waitUntil(description, timeout, () -> {
            boolean isMet = condition.getAsBoolean();
            if (!isMet && !isAnnounced.getAndSet(true)) {
                Output.printProgress("waiting for " + description);
            }
            return isMet;
        });
    }

    /** Returns the operation's ID. */
    private long submitOperation(AdminClient client, OperationType type, List<String> names) {
        return client.submitOperation(OperationRequest.of(type, names).withReason(reason))
                .id();
    }

    private static boolean isAccepted(AdminClient client, OperationType type, List<String> names) {
        try {
            client.previewOperation(OperationRequest.of(type, names));
            return true;
        } catch (AdminException e) {
            if (!e.isRefusal()) {
                throw e;
            }
            return false;
        }
    }

    /** Returns the hosts on which the command may stop a ledger member. */
    private Set<String> listMemberHosts(AdminClient client) {
        if (isPerNode) {
            return Set.of();
        }
        return client.getLedgerStatus().members().stream()
                .map(member -> URI.create(member.adminUrl()).getHost())
                .collect(Collectors.toSet());
    }

    private static boolean areAllMembersReady(AdminClient client) {
        return client.getLedgerStatus().members().stream()
                .allMatch(member ->
                        member.role() == LedgerStatus.Role.LEADER || member.role() == LedgerStatus.Role.FOLLOWER);
    }
}
