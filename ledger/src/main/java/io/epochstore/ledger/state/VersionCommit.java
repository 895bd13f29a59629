package io.epochstore.ledger.state;

import java.util.List;

/** Raises the cluster's committed version. */
final class VersionCommit {
    private VersionCommit() {}

    static Transition commitVersion(Draft draft, Command.CommitVersion command) {
        if (command.version() <= draft.getBase().map().clusterVersion()) {
            return draft.discard();
        }
        if (draft.isVersion1()) {
            Version1Rules.convertState(draft);
        }
        draft.setClusterVersion(command.version());
        return draft.commitEpoch(
                Outcome.APPLIED, command.timeMillis(), "version", List.of(), command.operator(), command.reason());
    }
}
