package io.epochstore.ledger.raft;

import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.Response;
import io.epochstore.ledger.raft.ratis.RatisReplica;
import io.epochstore.ledger.raft.rpc.LogSummary;
import io.epochstore.ledger.raft.rpc.WitnessSet;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the mark of a recovery that has replaced this ledger while it was paused or cut off. A supermajority, and so a sole
 * voter, decides without storing marks, and the nodes no longer report to it. Thread-safe.
 */
final class SupersessionCheck {
    /** A later recovery may have missed one node. */
    private static final int WITNESS_COUNT = 2;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final RatisReplica replica;
    private final WitnessClient witnesses;
    private final int markedNodeCount;
    private volatile long markedTerm;
    private volatile @Nullable String missingEvidence;

    /** {@code markedNodeCount} nodes stored the mark of the recovery that created this member; 0 if none did. */
    SupersessionCheck(RatisReplica replica, WitnessClient witnesses, int markedNodeCount) {
        this.replica = replica;
        this.witnesses = witnesses;
        this.markedNodeCount = markedNodeCount;
    }

    /** Reads the marks while this member leads. Never returns. */
    void pollMarks() throws InterruptedException {
        while (true) {
            if (replica.isLeader()) {
                readMarks();
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** A recovered sole voter reads the marks for each entry, since its pause alone prompts another recovery. May block. */
    void prepareAppend() {
        if (isRecoveredSoleVoter() && findObstacle() == null) {
            readMarks();
        }
    }

    /** Returns why this member must decide nothing, by the last marks that it has read, or null. */
    @Nullable
    String findObstacle() {
        long term = markedTerm;
        if (term > replica.getTerm()) {
            return "storage nodes hold the mark of term=%d, above this member's; another leader or a recovery has replaced it"
                    .formatted(term);
        }
        return isRecoveredSoleVoter() ? missingEvidence : null;
    }

    /** Throws {@link IOException} if a recovered sole voter has too few {@code marks} from its {@code nodeCount} witnesses. */
    void checkAnswerCount(List<Response.Mark> marks, int nodeCount) throws IOException {
        int requiredCount = countRequiredAnswers(nodeCount);
        long count = marks.stream().map(Response.Mark::storeId).distinct().count();
        if (isRecoveredSoleVoter() && count < requiredCount) {
            throw new IOException(
                    "%d storage nodes have reported their marks to the recovered member, expected at least %d; start the nodes"
                            .formatted(count, requiredCount));
        }
    }

    private synchronized void readMarks() {
        List<LogSummary.Witness> nodes = replica.getApplied().state().map().nodes().stream()
                .filter(WitnessSet::isWitness)
                .sorted(Comparator.comparing((NodeInfo node) -> !node.isLive()))
                .map(node -> new LogSummary.Witness(node.storeId(), node.endpoint()))
                .toList();
        List<Response.Mark> marks = witnesses.readFirstMarks(nodes, countRequiredAnswers(nodes.size()));
        // One node with a false mark must not stop a redundant ledger.
        markedTerm = marks.stream()
                .map(answer -> answer.mark().entryTerm())
                .sorted(Comparator.reverseOrder())
                .skip(isRecoveredSoleVoter() ? 0 : 1)
                .findFirst()
                .orElse(markedTerm);
        try {
            checkAnswerCount(marks, nodes.size());
            missingEvidence = null;
        } catch (IOException e) {
            missingEvidence = e.getMessage();
        }
    }

    private int countRequiredAnswers(int nodeCount) {
        return Math.min(WITNESS_COUNT, isRecoveredSoleVoter() ? Math.min(markedNodeCount, nodeCount) : nodeCount);
    }

    private boolean isRecoveredSoleVoter() {
        return markedNodeCount > 0 && replica.getVoterSet().listAllVoters().size() == 1;
    }
}
