package io.epochstore.ledger.raft;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.message.Response;
import io.epochstore.ledger.raft.ratis.RatisReplica;
import io.epochstore.ledger.raft.rpc.LogSummary;
import io.epochstore.ledger.raft.rpc.WitnessSet;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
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
    private final AtomicLong markedTerm = new AtomicLong();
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

    /**
     * Throws {@link IOException} unless enough nodes show that no recovery has preceded this call. Blocks.
     *
     * <p>A ledger cannot tell nodes that are down from a partition behind which they were recovered. So it still records their
     * health and registers nodes, which promises nothing to anybody, but makes an operator's change only after this check.
     *
     * @param lostNodeNames the nodes whose loss the change declares
     */
    void checkBeforeChange(Collection<String> lostNodeNames) throws IOException {
        ClusterMap map = replica.getApplied().state().map();
        if (isRecoveredSoleVoter() || !map.hasPlacement()) {
            return;
        }
        int requiredCount = (int) streamNodes()
                .filter(node -> !node.isLossDeclared() && !lostNodeNames.contains(node.name()))
                .limit(WITNESS_COUNT)
                .count();
        List<Response.Mark> marks = collectMarks(requiredCount);
        String obstacle = findObstacle();
        if (obstacle != null) {
            throw new IOException(obstacle);
        }
        long unmarkedCount = marks.size() - countSupersedingMarks(marks);
        int expectedCount = unmarkedCount < marks.size() ? WITNESS_COUNT : requiredCount;
        if (unmarkedCount < expectedCount) {
            throw new IOException(
                    "%d storage nodes confirm that no recovery has replaced this ledger, expected at least %d; start a node, even a new one, or declare the loss of all silent nodes in one request"
                            .formatted(unmarkedCount, expectedCount));
        }
    }

    /** Returns why this member must decide nothing, by the last marks that it has read, or null. */
    @Nullable
    String findObstacle() {
        long term = markedTerm.get();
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
        int nodeCount = (int) streamNodes().filter(WitnessSet::isWitness).count();
        List<Response.Mark> marks = collectMarks(countRequiredAnswers(nodeCount));
        try {
            checkAnswerCount(marks, nodeCount);
            missingEvidence = null;
        } catch (IOException e) {
            missingEvidence = e.getMessage();
        }
    }

    /** Reads the marks of {@code count} nodes, and of all if one has a superseding mark. Updates {@link #markedTerm}. */
    private List<Response.Mark> collectMarks(int count) {
        List<LogSummary.Witness> nodes = streamNodes()
                .sorted(Comparator.comparing((NodeInfo node) -> !node.isLive()))
                .map(node -> new LogSummary.Witness(node.storeId(), node.endpoint()))
                .toList();
        // One node with a false mark must not stop a redundant ledger.
        int toleratedCount = isRecoveredSoleVoter() ? 0 : 1;
        List<Response.Mark> marks = witnesses.readFirstMarks(nodes, Math.max(1, count), answers -> {
            long supersedingCount = countSupersedingMarks(answers);
            return supersedingCount == 0 ? answers.size() >= count : supersedingCount > toleratedCount;
        });
        marks.stream()
                .map(answer -> answer.mark().entryTerm())
                .sorted(Comparator.reverseOrder())
                .skip(toleratedCount)
                .findFirst()
                // Later answers may come from nodes that the recovery has missed.
                .ifPresent(term -> markedTerm.updateAndGet(old -> toleratedCount == 0 ? term : Math.max(old, term)));
        return marks;
    }

    private long countSupersedingMarks(Collection<Response.Mark> marks) {
        long term = replica.getTerm();
        return marks.stream().filter(answer -> answer.mark().entryTerm() > term).count();
    }

    /** Includes the {@code FAILED} nodes, since a ledger that is cut off gives that health to those that a recovery reaches. */
    private Stream<NodeInfo> streamNodes() {
        return replica.getApplied().state().map().nodes().stream().filter(node -> node.state() != NodeState.RETIRED);
    }

    private int countRequiredAnswers(int nodeCount) {
        return Math.min(WITNESS_COUNT, isRecoveredSoleVoter() ? Math.min(markedNodeCount, nodeCount) : nodeCount);
    }

    private boolean isRecoveredSoleVoter() {
        return markedNodeCount > 0 && replica.getVoterSet().listAllVoters().size() == 1;
    }
}
