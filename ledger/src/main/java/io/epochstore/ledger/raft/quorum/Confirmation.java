package io.epochstore.ledger.raft.quorum;

import io.epochstore.core.message.Response;
import io.epochstore.ledger.raft.rpc.LogSummary;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.raft.rpc.WitnessSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * The rule by which a {@link Decision} counts without a supermajority. First a write quorum of storage nodes stores its
 * mark, and then the same processes of its majority answer again. A member that restarts after its second answer finds the
 * mark at its admission. One that restarted earlier may have been admitted without the mark, and so does not count.
 */
public final class Confirmation {
    private final Decision decision;
    private final LogSummary log;
    private final List<Response.Mark> answers = new ArrayList<>();

    /** {@code log} is that of the candidate or leader. */
    public Confirmation(Decision decision, LogSummary log) {
        this.decision = decision;
        this.log = log;
    }

    /**
     * Records that a node has stored the mark. One with an implausible epoch counts as silent.
     *
     * @throws IOException if the node knows of a later leader, such as that of a recovered ledger
     */
    public void recordMark(Response.Mark answer) throws IOException {
        if (EpochEvidence.isImplausible(answer, log)) {
            return;
        }
        AdmissionRule.checkNodeEpoch(answer.epoch(), log.epoch());
        if (answer.mark().entryTerm() > decision.mark().term()) {
            throw new IOException("a storage node has the mark of an entry of term=%d, above this member's term=%d"
                    .formatted(answer.mark().entryTerm(), decision.mark().term()));
        }
        answers.add(answer);
    }

    public boolean hasWriteQuorum() {
        return findUnmarkedSet().isEmpty();
    }

    /** Throws {@link IOException} unless {@link #hasWriteQuorum}. */
    public void checkWriteQuorum() throws IOException {
        WitnessSet set = findUnmarkedSet().orElse(null);
        if (set != null && set.countResponders(answers) >= set.getWriteQuorum()) {
            throw new IOException(
                    "the storage nodes that answer a bare majority of the members are all in one rack or host, except at most one that has restarted; start the other members or nodes");
        }
        if (set != null) {
            throw new IOException(
                    "a bare majority of the members needs %d of %d storage nodes to store its decisions, and %d answer; start the other members or the nodes"
                            .formatted(set.getWriteQuorum(), set.storeIds().size(), set.countResponders(answers)));
        }
    }

    /** Whether the decision counts, given {@code statuses} that were requested after {@link #hasWriteQuorum} held. */
    public boolean isConfirmedBy(Collection<MemberStatus> statuses) {
        return decision.voterSet()
                .isMajority(statuses.stream()
                        .filter(status ->
                                status.startId().equals(decision.startIds().get(status.voter())))
                        .map(MemberStatus::voter)
                        .toList());
    }

    private Optional<WitnessSet> findUnmarkedSet() {
        return log.witnessSets().stream()
                .filter(set -> !set.isWriteQuorum(answers, log.hasEmptyNode(set, answers)))
                .findFirst();
    }
}
