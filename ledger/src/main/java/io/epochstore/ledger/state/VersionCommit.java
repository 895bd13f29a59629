package io.epochstore.ledger.state;

import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.version.ProcessVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Raises the cluster's committed version. The nodes' versions are part of the state, so a registration is ordered either
 * before the commit, which it then prevents, or after it, and is then refused. The leader checks the members.
 */
public final class VersionCommit {
    private VersionCommit() {}

    static Transition commitVersion(Draft draft, Command.CommitVersion command) {
        int oldVersion = draft.getBase().map().clusterVersion();
        if (command.version() == oldVersion) {
            return draft.discard();
        }
        if (command.version() < oldVersion) {
            return draft.reject(
                    RejectionCode.INVALID_STATE,
                    "cannot commit version %d: the cluster has committed version %d, which is irreversible"
                            .formatted(command.version(), oldVersion));
        }
        // No process of version 1 can connect to a member that proposes this command.
        if (!draft.isVersion1()) {
            String error = findError(collectNodeVersions(draft.getBase()), command.version());
            if (error != null) {
                return draft.reject(RejectionCode.INVALID_STATE, error);
            }
        }
        VersionGate.checkSupported(command.version());
        return raiseVersion(draft.getBase(), command);
    }

    /** A {@link Command.CommitVersion} cannot do this: old logs contain its refusal for nodes that last ran an older release. */
    static Transition migrateState(Draft draft, Command.MigrateState command) {
        int oldVersion = draft.getBase().map().clusterVersion();
        // Release 0.4.0, whose entries have version=4, serves at version 3 and leaves such a state unchanged.
        if (oldVersion != 2 && (oldVersion != 3 || command.version() < 5)) {
            return draft.discard();
        }
        VersionGate.checkSupported(command.version());
        return raiseVersion(
                draft.getBase(),
                new Command.CommitVersion(
                        command.timeMillis(), command.version(), HistoryEntry.LEDGER_OPERATOR, "after a full stop"));
    }

    /**
     * Starts from {@code state} as its snapshot stores it. A newer component that was set before the commit exists only on
     * members that have loaded no snapshot since, so keeping it would make the members diverge.
     */
    private static Transition raiseVersion(LedgerState state, Command.CommitVersion command) {
        Draft draft = new Draft(LedgerFormat.decodeSnapshot(LedgerFormat.encodeSnapshot(state)));
        if (draft.isVersion1()) {
            Version1Rules.convertState(draft);
        } else {
            state.map().nodes().forEach(node -> draft.setRetiring(node.id(), state.isBeingRetired(node)));
        }
        draft.setClusterVersion(command.version());
        String reason = "version=" + command.version() + " " + command.reason();
        return draft.commitEpoch(
                Outcome.APPLIED, command.timeMillis(), "version", List.of(), command.operator(), reason.strip());
    }

    /** Returns a message that names the processes that do not support {@code version}, or null if all do. */
    public static @Nullable String findError(Map<String, ProcessVersion> versionsByName, int version) {
        Map<String, List<String>> namesByRelease = new TreeMap<>();
        versionsByName.forEach((name, processVersion) -> {
            if (!processVersion.supportsVersion(version)) {
                namesByRelease
                        .computeIfAbsent(processVersion.toString(), _ -> new ArrayList<>())
                        .add(name);
            }
        });
        return namesByRelease.isEmpty()
                ? null
                : namesByRelease.entrySet().stream()
                        .map(entry -> entry.getKey() + " runs on " + String.join(", ", entry.getValue()))
                        .collect(Collectors.joining("; ", "cannot commit version " + version + ": ", ""));
    }

    private static Map<String, ProcessVersion> collectNodeVersions(LedgerState state) {
        Map<String, ProcessVersion> versionsByName = new TreeMap<>();
        for (NodeInfo node : state.map().nodes()) {
            if (node.state() != NodeState.RETIRED) {
                versionsByName.put(
                        node.name(),
                        Objects.requireNonNullElse(
                                state.getNodeRecord(node.id()).version(), ProcessVersion.FIRST));
            }
        }
        return versionsByName;
    }
}
