package io.epochstore.cli.admin;

import io.epochstore.admin.api.AdminRoute;
import io.epochstore.admin.api.LedgerStatus;
import io.epochstore.admin.api.NodeStatus;
import io.epochstore.admin.api.OperationRequest;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.admin.client.AdminException;
import io.epochstore.admin.client.AdminResponse;
import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Output;
import io.epochstore.common.WaitTimeoutException;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.process.BootId;
import io.epochstore.core.settings.Unit;
import io.epochstore.core.version.ProcessVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Takes hosts through maintenance in batches that the ledger accepts, and runs the operator's command for each. */
final class RollingPatch {
    @Mixin
    final NodeSelection selection = new NodeSelection();

    @Mixin
    final OperationWaiter waiter = new OperationWaiter();

    @Mixin
    final VerificationOption verification = new VerificationOption();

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
            names = "--no-reboot",
            description = "The command restarts the nodes, but not their machine, so do not wait for a reboot.")
    boolean isRebootSkipped;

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

    /** The selected nodes whose target has no {@code ACTIVE} node, so that the command does not run for them. */
    private List<String> omittedNames = List.of();

    /** Returns the node names of each batch, if the cluster stayed as it is. Throws the refusal of an unsafe batch. */
    List<List<String>> planBatches(AdminClient client) {
        List<PatchTarget> remainingTargets = new ArrayList<>(selectTargets(client));
        MemberLocations members = locateMembers(client);
        List<List<String>> batches = new ArrayList<>();
        while (!remainingTargets.isEmpty()) {
            List<PatchTarget> batch = selectBatch(client, remainingTargets, members);
            List<String> names = PatchTarget.listActiveNames(batch);
            client.previewOperation(
                    verification.completeRequest(OperationRequest.of(OperationType.MAINTENANCE, names)));
            batches.add(names);
            remainingTargets.removeAll(batch);
        }
        if (!omittedNames.isEmpty()) {
            Output.printProgress("dry run: " + describeOmission());
        }
        return batches;
    }

    /** Returns the names of the patched nodes. Stops after the first batch in which the command fails. */
    List<String> patchNodes(AdminClient client) {
        if (script.isBlank()) {
            throw new CommandException(ExitCode.USAGE, "--command is required, except with --dry-run");
        }
        List<PatchTarget> remainingTargets = new ArrayList<>(selectTargets(client));
        List<String> patchedNames = new ArrayList<>();
        try {
            while (!remainingTargets.isEmpty()) {
                patchedNames.addAll(patchNextBatch(client, remainingTargets));
                refreshTargets(client, remainingTargets);
            }
        } catch (RuntimeException e) {
            Output.printProgress("not patched: "
                    + Stream.concat(PatchTarget.listActiveNames(remainingTargets).stream(), omittedNames.stream())
                            .collect(Collectors.joining(" ")));
            throw e;
        }
        if (!omittedNames.isEmpty()) {
            throw new CommandException(
                    ExitCode.ERROR,
                    "PATCH_INCOMPLETE",
                    "patched %d nodes, but %s".formatted(patchedNames.size(), describeOmission()));
        }
        return patchedNames;
    }

    private String describeOmission() {
        return "the command does not run for %s, which are not ACTIVE; `epochstore node resume` or `add` and then patch them, or run it yourself once they are safe to stop"
                .formatted(omittedNames);
    }

    /** Checks the whole selection first, so that a mistyped name does not end the patch halfway. */
    private List<PatchTarget> selectTargets(AdminClient client) {
        if (batchSize < 1) {
            throw new CommandException(ExitCode.USAGE, "--batch-size is %d, expected at least 1".formatted(batchSize));
        }
        clusterVersion = VersionCheck.checkClusterVersion(client);
        Predicate<NodeStatus> isActive = node -> node.state() == NodeState.ACTIVE;
        List<NodeStatus> nodes = client.requireFreshNodes();
        Predicate<NodeStatus> isPresent = node -> node.state() != NodeState.RETIRED;
        selection.checkUnambiguous(nodes, isPresent);
        List<String> activeNames =
                nodes.stream().filter(isActive).map(NodeStatus::name).toList();
        List<String> names = selection.isEmpty() ? activeNames : selection.resolveNames(nodes, isActive);
        List<String> invalidNames =
                names.stream().filter(name -> !activeNames.contains(name)).toList();
        if (!invalidNames.isEmpty()) {
            throw new CommandException(ExitCode.ERROR, "nodes %s are unknown or not ACTIVE".formatted(invalidNames));
        }
        if (names.isEmpty()) {
            throw new CommandException(
                    ExitCode.ERROR, "no selected node is ACTIVE; `epochstore node resume` those in maintenance first");
        }
        List<PatchTarget> targets = PatchTarget.groupNodes(nodes, names, isPerNode);
        PatchTarget.checkHostsApproved(targets, nodes);
        Set<String> targetNames =
                PatchTarget.streamNodes(targets).map(NodeStatus::name).collect(Collectors.toSet());
        List<String> selectedNames = selection.isEmpty()
                ? nodes.stream().filter(isPresent).map(NodeStatus::name).toList()
                : selection.resolveNames(nodes, isPresent);
        omittedNames = selectedNames.stream()
                .filter(name -> !targetNames.contains(name))
                .toList();
        return targets;
    }

    /** Gives {@code targets} their present nodes, and removes those that have none left. */
    private void refreshTargets(AdminClient client, List<PatchTarget> targets) {
        OperationWaiter.waitUntil(client, "a majority of the ledger", waiter.timeout, () -> {
            List<NodeStatus> nodes = targets.isEmpty() ? List.of() : client.requireFreshNodes();
            targets.replaceAll(target -> target.selectNodes(nodes, isPerNode));
            targets.removeIf(target -> target.nodes().isEmpty());
            PatchTarget.checkHostsApproved(targets, nodes);
            return true;
        });
    }

    /** Returns the names of the patched nodes. */
    private List<String> patchNextBatch(AdminClient client, List<PatchTarget> remainingTargets) {
        List<PatchTarget> batch = new ArrayList<>(selectBatch(client, remainingTargets, locateMembers(client)));
        Set<String> maintainedNames = prepareStop(client, batch);

        List<PatchTarget> succeededTargets = runScripts(batch);
        List<String> names = PatchTarget.streamNodes(succeededTargets)
                .map(NodeStatus::name)
                .filter(maintainedNames::contains)
                .toList();
        if (!succeededTargets.isEmpty()) {
            if (!isRestartSkipped) {
                // `reboot` returns before the nodes stop. Resuming them then would let the stop overlap the next batch.
                waitForNodes(client, succeededTargets, maintainedNames);
            }
            succeededTargets.forEach(
                    patched -> remainingTargets.removeIf(target -> target.name().equals(patched.name())));
            resumeNodes(client, succeededTargets, names);
            Output.printProgress("patched %s; %d nodes left"
                    .formatted(
                            String.join(", ", names),
                            PatchTarget.listActiveNames(remainingTargets).size()));
        }
        batch.removeAll(succeededTargets);
        List<String> failedNames =
                PatchTarget.streamNodes(batch).map(NodeStatus::name).toList();
        if (!failedNames.isEmpty()) {
            throw new CommandException(
                    ExitCode.ERROR,
                    "PATCH_FAILED",
                    "the command failed for %s; they stay in maintenance until `epochstore node resume`"
                            .formatted(failedNames));
        }
        return names;
    }

    /**
     * Extends the batch while the ledger would accept it, with at most one host of a ledger member. The first target is
     * always included: if it is unsafe, its request is refused with the blockers, which the operator needs to see.
     */
    private List<PatchTarget> selectBatch(AdminClient client, List<PatchTarget> targets, MemberLocations members) {
        int targetCount = 1;
        while (targetCount < Math.min(batchSize, targets.size())) {
            List<PatchTarget> batch = targets.subList(0, targetCount + 1);
            if (batch.stream()
                                    .map(members::listMemberNames)
                                    .filter(names -> !names.isEmpty())
                                    .distinct()
                                    .count()
                            > 1
                    || !isMaintenanceAccepted(client, PatchTarget.listActiveNames(batch))) {
                break;
            }
            targetCount++;
        }
        return List.copyOf(targets.subList(0, targetCount));
    }

    /**
     * Waits until the script may stop {@code batch}, and updates its nodes to that moment. Returns the names of those for
     * which it has requested maintenance.
     */
    private Set<String> prepareStop(AdminClient client, List<PatchTarget> batch) {
        Set<String> maintainedNames = new HashSet<>();
        do {
            waitForRestart(client, "all ledger members to respond", () -> canLedgerTolerateStop(client, batch));
            List<String> names = listUnmaintainedNames(batch, maintainedNames);
            if (!names.isEmpty()) {
                waiter.waitUntilDone(client, requestMaintenance(client, names));
                maintainedNames.addAll(names);
            }
            waitUntilSafeToStop(client, batch, maintainedNames);
        } while (!listUnmaintainedNames(batch, maintainedNames).isEmpty() || !canLedgerTolerateStop(client, batch));
        return maintainedNames;
    }

    private static List<String> listUnmaintainedNames(List<PatchTarget> batch, Set<String> maintainedNames) {
        return PatchTarget.listActiveNames(batch).stream()
                .filter(name -> !maintainedNames.contains(name))
                .toList();
    }

    /** Also returns once {@code batch} has another node that needs maintenance. */
    private void waitUntilSafeToStop(AdminClient client, List<PatchTarget> batch, Set<String> maintainedNames) {
        List<String> names =
                PatchTarget.streamNodes(batch).map(NodeStatus::name).toList();
        OperationWaiter.waitUntil(client, names + " to be safe to stop", waiter.timeout, () -> {
            refreshTargets(client, batch);
            List<NodeStatus> unsafeNodes = PatchTarget.streamNodes(batch)
                    .filter(node -> !node.safeToStop())
                    .toList();
            unsafeNodes.stream()
                    .filter(node -> maintainedNames.contains(node.name()))
                    .forEach(StopCheck::checkNotActive);
            return (unsafeNodes.isEmpty() && PatchTarget.streamNodes(batch).noneMatch(this::awaitsBootId))
                    || !listUnmaintainedNames(batch, maintainedNames).isEmpty();
        });
    }

    /** A member that has just started learns the boot ID from the node's next heartbeat. */
    private boolean awaitsBootId(NodeStatus node) {
        return !isPerNode
                && !isRebootSkipped
                && !isRestartSkipped
                && node.health() == NodeHealth.UP
                && node.bootId() == null
                && node.heartbeatAgeMillis() == null;
    }

    /** Runs the script for all targets at once, and returns those for which it succeeded. */
    private List<PatchTarget> runScripts(List<PatchTarget> batch) {
        Map<PatchTarget, Process> processes = new LinkedHashMap<>();
        batch.forEach(target -> processes.put(target, target.startScript(script)));
        processes.values().removeIf(process -> process.onExit().join().exitValue() != 0);
        return List.copyOf(processes.keySet());
    }

    /**
     * Resumes those of {@code names} that nobody has drained or retired meanwhile. Waits for a quorum first, since the
     * command may have restarted a ledger member too.
     */
    private void resumeNodes(AdminClient client, List<PatchTarget> targets, List<String> names) {
        Set<NodeState> removedStates = EnumSet.of(NodeState.DRAINING, NodeState.DRAINED, NodeState.RETIRED);
        List<PatchTarget> refreshedTargets = new ArrayList<>(targets);
        refreshTargets(client, refreshedTargets);
        List<String> resumedNames = PatchTarget.streamNodes(refreshedTargets)
                .filter(node -> names.contains(node.name()) && !removedStates.contains(node.state()))
                .map(NodeStatus::name)
                .toList();
        if (resumedNames.isEmpty()) {
            return;
        }
        AtomicLong operationId = new AtomicLong();
        // With a key for each attempt, a delayed one could end a later maintenance.
        String idempotencyKey = UUID.randomUUID().toString();
        OperationRequest request =
                OperationRequest.of(OperationType.RESUME, resumedNames).withReason(reason);
        OperationWaiter.waitUntil(client, "the ledger to accept the resume of " + resumedNames, waiter.timeout, () -> {
            operationId.set(client.submitOperation(request, idempotencyKey).id());
            return true;
        });
        waiter.waitUntilDone(client, operationId.get());
    }

    /** Waits for the nodes in {@code maintainedNames}, or for the running ones of a target that has none of those. */
    private void waitForNodes(AdminClient client, List<PatchTarget> targets, Set<String> maintainedNames) {
        long startNanos = System.nanoTime();
        Map<String, NodeStatus> oldNodesByName = new LinkedHashMap<>();
        for (PatchTarget target : targets) {
            boolean isMaintained = !Collections.disjoint(target.listNodeNames(), maintainedNames);
            target.nodes().stream()
                    .filter(node ->
                            isMaintained ? maintainedNames.contains(node.name()) : node.health() == NodeHealth.UP)
                    .forEach(node -> oldNodesByName.put(node.name(), node));
        }
        List<String> names = List.copyOf(oldNodesByName.keySet());
        String suffix = oldNodesByName.values().stream().anyMatch(this::expectsReboot)
                ? " after a reboot (use --no-reboot for a command that does not reboot)"
                : "";
        waitForRestart(client, names + " to restart" + suffix, () -> {
            VersionCheck.checkNodes(client, names);
            return testNodes(client, oldNodesByName, this::hasRestarted);
        });
        if (!isRebootSkipped) {
            waitForUnobservableReboots(client, oldNodesByName, startNanos);
        }
    }

    /**
     * Without a boot ID to wait for, a restart may precede a reboot that the script has scheduled. Such nodes stay in
     * maintenance for all the time that a host has for its reboot, unless a new boot ID appears anyway.
     */
    private void waitForUnobservableReboots(
            AdminClient client, Map<String, NodeStatus> oldNodesByName, long startNanos) {
        long timeoutNanos = getRestartTimeout().toNanos();
        String description =
                "%s for a possible reboot of %s, which no boot ID shows (use --no-reboot for a command that does not reboot)"
                        .formatted(Unit.DURATION.formatValue(timeoutNanos), oldNodesByName.keySet());
        if (!oldNodesByName.values().stream().allMatch(this::expectsReboot)) {
            OperationWaiter.waitUntil(
                    client,
                    description,
                    OperationWaiter.MAX_TIMEOUT,
                    () -> System.nanoTime() - startNanos >= timeoutNanos
                            || testNodes(client, oldNodesByName, RollingPatch::hasRebooted));
        }
    }

    /** Whether {@code condition} holds between each of the old nodes and its present status. */
    private static boolean testNodes(
            AdminClient client, Map<String, NodeStatus> oldNodesByName, BiPredicate<NodeStatus, NodeStatus> condition) {
        return client.listFreshNodes().stream()
                        .filter(node -> {
                            NodeStatus old = oldNodesByName.get(node.name());
                            return old != null && condition.test(old, node);
                        })
                        .count()
                == oldNodesByName.size();
    }

    /** A script can restart a node before the reboot that it has scheduled, so only a new boot ID shows that reboot. */
    private boolean hasRestarted(NodeStatus old, NodeStatus node) {
        return node.incarnation() > old.incarnation() && (!expectsReboot(old) || hasRebooted(old, node));
    }

    private static boolean hasRebooted(NodeStatus old, NodeStatus node) {
        return old.bootId() != null && node.bootId() != null && !node.bootId().equals(old.bootId());
    }

    private Duration getRestartTimeout() {
        return Collections.min(List.of(restartTimeout, waiter.timeout));
    }

    /** This process would not outlast a reboot of its own machine, which runs the nodes of a local cluster. */
    private boolean expectsReboot(NodeStatus node) {
        UUID bootId = node.bootId();
        return !isPerNode && !isRebootSkipped && bootId != null && !bootId.equals(BootId.CURRENT);
    }

    /** A process that cannot run the committed version exits, often before it has reached the ledger. */
    private void waitForRestart(AdminClient client, String description, BooleanSupplier condition) {
        try {
            OperationWaiter.waitUntil(client, description, getRestartTimeout(), condition);
        } catch (WaitTimeoutException e) {
            throw new CommandException(
                    ExitCode.TIMEOUT,
                    "%s; see their logs. Their release must support the committed version %d, as %s does"
                            .formatted(e.getMessage(), clusterVersion, ProcessVersion.CURRENT));
        }
    }

    /** Returns the operation's ID. */
    private long requestMaintenance(AdminClient client, List<String> names) {
        return client.submitOperation(verification
                        .completeRequest(OperationRequest.of(OperationType.MAINTENANCE, names))
                        .withReason(reason))
                .id();
    }

    private static boolean isMaintenanceAccepted(AdminClient client, List<String> names) {
        try {
            if (!names.isEmpty()) {
                client.previewOperation(OperationRequest.of(OperationType.MAINTENANCE, names));
            }
            return true;
        } catch (AdminException e) {
            if (!e.isRefusal()) {
                throw e;
            }
            return false;
        }
    }

    private MemberLocations locateMembers(AdminClient client) {
        return new MemberLocations(
                isPerNode ? List.of() : client.getLedgerStatus().members());
    }

    /** Whether {@code batch} has no ledger member, or all members respond. */
    private boolean canLedgerTolerateStop(AdminClient client, List<PatchTarget> batch) {
        if (isPerNode) {
            return true;
        }
        AdminResponse<LedgerStatus> response = client.sendRequest(AdminRoute.MEMBERS);
        LedgerStatus ledger = response.value();
        MemberLocations members = new MemberLocations(ledger.members());
        boolean areAllReady = !ledger.changing()
                && ledger.members().stream()
                        .allMatch(member -> member.role() == LedgerStatus.Role.LEADER
                                || member.role() == LedgerStatus.Role.FOLLOWER);
        return !response.isStale()
                && (areAllReady || batch.stream().map(members::listMemberNames).allMatch(List::isEmpty));
    }
}
