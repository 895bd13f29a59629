package io.epochstore.simulator;

import java.util.Optional;

/** Mistakes that an implementation of the protocol could plausibly make. The simulator must notice each. */
enum SeededDefect {
    NO_FENCE("node.replica.WriteHandler", "if (epoch < view.getReportedEpoch())", "if (false)"),
    ACKNOWLEDGMENT_BEFORE_FSYNC(
            "node.replica.WriteHandler",
            "majorityCheck.awaitMajority(acknowledgment);",
            "majorityCheck.awaitMajority(ok -> { acknowledgment.complete(ok); acknowledgment.countCompletion(); });"),
    NO_FSYNC("store.ActiveSegment", "file.write(position, parts); file.sync();", "file.write(position, parts);"),
    NO_MAJORITY_CHECK(
            "node.replica.WriteHandler",
            "majorityCheck.awaitMajority(acknowledgment);",
            "acknowledgment.complete(true);"),
    ACKNOWLEDGMENTS_OF_MIXED_EPOCHS(
            "client.operation.WriteOperation", "other.getAcknowledgedEpoch() == epoch", "other.hasAcknowledged()"),
    NOT_FOUND_FROM_ONE_REPLICA(
            "client.operation.ReplicaAnswers",
            "return isMapFresh && isCoveredByAbsent();",
            "return countAnswers(Answer.ABSENT) > 0;"),
    NOT_FOUND_FROM_STALE_MAP(
            "client.operation.ReplicaAnswers",
            "return isMapFresh && isCoveredByAbsent();",
            "return isCoveredByAbsent();"),
    NOT_FOUND_WITH_TWO_LOST_MEMBERS("core.map.CoverRule", "lostCount <= 1", "lostCount <= 2"),
    SETTLING_FROM_ONE_SOURCE(
            "node.sync.PartitionSync",
            "!CoverRule.coversPreviousSets(map, assignment, pulledSourceIds::contains)",
            "sourceId == selfId"),
    CURSOR_PASSES_MISSING_BLOB("node.sync.LogPuller", "source.hasGap |= !holdsEveryBlob", "source.hasGap |= false"),
    PULL_OVERTAKES_FSYNC(
            "node.sync.LogServer",
            "context.store().awaitWrites(() -> responder.accept(readPages(",
            "context.loop().execute(() -> responder.accept(readPages("),
    RELEASE_WITHOUT_CONFIRMATION(
            "node.sync.Releaser", "if (page.entries().isEmpty() && page.isAtEnd())", "if (page.isAtEnd())"),
    EPOCH_REPORTED_BEFORE_REGISTRATION(
            "node.membership.LocalView", "return self == null ? 0 : history.getEpoch();", "return history.getEpoch();"),
    RESTART_KEEPS_SYNCED_EPOCH("ledger.state.Registration", "!registeredIds.contains(entry.nodeId())", "true"),
    NO_REPLACEMENT_GATE("ledger.state.ReplacementGate", "return gate == null ||", "return true ||"),
    SAFE_TO_STOP_WITH_ONE_COPY("ledger.state.SafetyCheck", "return count >= MIN_LIVE_COPIES;", "return count >= 1;"),
    ADMISSION_WITHOUT_PROBES("ledger.state.SafetyCheck", "&& evidence.hasResponded(map.getNode(id))", "");

    private final String className;
    private final String original;
    private final String replacement;

    SeededDefect(String className, String original, String replacement) {
        this.className = className;
        this.original = original;
        this.replacement = replacement;
    }

    /** Returns the counterexample that exposes a defect for which random runs may need many seeds. */
    Optional<String> findScheduleName() {
        return Optional.ofNullable(
                switch (this) {
                    case NOT_FOUND_FROM_STALE_MAP -> "two old members answer a reader on the old map";
                    case NOT_FOUND_WITH_TWO_LOST_MEMBERS -> "both acknowledging nodes fail";
                    case SETTLING_FROM_ONE_SOURCE -> "a new member pulls only from the member that did not acknowledge";
                    case PULL_OVERTAKES_FSYNC -> "a pull overtakes an fsync";
                    case RELEASE_WITHOUT_CONFIRMATION ->
                        "a former member holds the third copy of a blob that was saved after it left";
                    case NO_REPLACEMENT_GATE -> "two replacements that no old member has adopted";
                    case SAFE_TO_STOP_WITH_ONE_COPY -> "only one member syncs after a maintenance request";
                    default -> null;
                });
    }

    SourcePatch getPatch() {
        return new SourcePatch(className, original, replacement);
    }
}
