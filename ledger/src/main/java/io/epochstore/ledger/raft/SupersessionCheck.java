package io.epochstore.ledger.raft;

import static io.epochstore.ledger.raft.quorum.SupersessionRule.WITNESS_COUNT;

import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.message.Response;
import io.epochstore.ledger.raft.quorum.SupersessionRule;
import io.epochstore.ledger.raft.ratis.RatisReplica;
import io.epochstore.ledger.raft.rpc.LogSummary;
import io.epochstore.ledger.raft.rpc.WitnessSet;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the mark of a recovery that has replaced this ledger while it was paused or cut off. A supermajority, and so a sole
 * voter, decides without storing marks, and the nodes no longer report to it. Thread-safe.
 */
final class SupersessionCheck {
    private static final Logger LOG = LoggerFactory.getLogger(SupersessionCheck.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final RatisReplica replica;
    private final WitnessClient witnesses;
    private final int markedNodeCount;
    private final AtomicLong markedTerm = new AtomicLong();
    private final BarrierBatcher<Optional<String>> sharedChecks =
            new BarrierBatcher<>(() -> CompletableFuture.supplyAsync(this::runCheck, Thread::startVirtualThread));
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
     * health, which promises nothing to anybody, but makes an operator's change only after this check.
     *
     * @param lostNodeNames the nodes whose loss the change declares
     */
    void checkBeforeChange(Collection<String> lostNodeNames) throws IOException {
        SupersessionRule rule = createRule(lostNodeNames);
        if (!isRuleRequired(rule)) {
            return;
        }
        List<Response.Mark> marks = collectMarks(WITNESS_COUNT, rule::isConfirmedBy);
        findMarkedTerm(marks).ifPresent(this::raiseMarkedTerm);
        String obstacle = findObstacle();
        if (obstacle != null) {
            throw new IOException(obstacle);
        }
        createRule(lostNodeNames).checkAnswers(marks);
    }

    /** Completes with the obstacle, if any, of a {@link #checkBeforeChange} that starts after this call. Does not block. */
    CompletableFuture<Optional<String>> startCheck() {
        return sharedChecks.commitBarrier();
    }

    /** As {@link #startCheck}, for a node's new process, which may have lost a recovery's mark. */
    CompletableFuture<Optional<String>> startRegistrationCheck() {
        if (!createRule(List.of()).toleratesOldDisk()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return startCheck().thenApply(obstacle -> {
            obstacle.ifPresent(cause -> LOG.warn("cannot register a storage node: {}", cause));
            return obstacle;
        });
    }

    private Optional<String> runCheck() {
        try {
            checkBeforeChange(List.of());
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    private SupersessionRule createRule(Collection<String> lostNodeNames) {
        return new SupersessionRule(replica.getApplied().state().map(), replica.getTerm(), lostNodeNames);
    }

    /** A recovered sole voter has {@link #prepareAppend}, and must not need more nodes than its recovery had. */
    private boolean isRuleRequired(SupersessionRule rule) {
        return rule.map().hasPlacement()
                && (!isRecoveredSoleVoter() || (rule.toleratesOldDisk() && markedNodeCount > WITNESS_COUNT));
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
        int requiredCount = countRequiredAnswers(nodeCount);
        List<Response.Mark> marks = collectMarks(requiredCount, answers -> answers.size() >= requiredCount);
        findMarkedTerm(marks).ifPresent(isRecoveredSoleVoter() ? markedTerm::set : this::raiseMarkedTerm);
        try {
            checkAnswerCount(marks, nodeCount);
            missingEvidence = null;
        } catch (IOException e) {
            missingEvidence = e.getMessage();
        }
    }

    /** Reads marks until they are {@code isSufficient}, as {@code count} usually are. One superseding mark makes it read all. */
    private List<Response.Mark> collectMarks(int count, Predicate<Collection<Response.Mark>> isSufficient) {
        List<LogSummary.Witness> nodes = streamNodes()
                .sorted(Comparator.comparing((NodeInfo node) -> !node.isLive()))
                .map(node -> new LogSummary.Witness(node.storeId(), node.endpoint()))
                .toList();
        return witnesses.readFirstMarks(nodes, Math.max(1, count), answers -> {
            long supersedingCount = countSupersedingMarks(answers);
            return supersedingCount == 0 ? isSufficient.test(answers) : supersedingCount > countToleratedMarks();
        });
    }

    private Optional<Long> findMarkedTerm(List<Response.Mark> marks) {
        return marks.stream()
                .map(answer -> answer.mark().entryTerm())
                .sorted(Comparator.reverseOrder())
                .skip(countToleratedMarks())
                .findFirst();
    }

    /** Never lowers the term, since later answers may come from nodes that the recovery has missed. */
    private void raiseMarkedTerm(long term) {
        markedTerm.accumulateAndGet(term, Math::max);
    }

    /** One node with a false mark must not stop a redundant ledger. */
    private int countToleratedMarks() {
        return isRecoveredSoleVoter() ? 0 : 1;
    }

    private long countSupersedingMarks(Collection<Response.Mark> marks) {
        long term = replica.getTerm();
        return marks.stream().filter(answer -> answer.mark().entryTerm() > term).count();
    }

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
