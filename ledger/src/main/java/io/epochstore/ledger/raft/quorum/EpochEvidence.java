package io.epochstore.ledger.raft.quorum;

import io.epochstore.core.message.Response;
import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.LogSummary;
import io.epochstore.ledger.raft.rpc.WitnessSet;
import java.util.List;
import java.util.Optional;

/** What the storage nodes' own {@code answers} say about epochs beyond {@code log}, if one of them may be false. */
public record EpochEvidence(LogSummary log, List<Response.Mark> answers) {
    /** No lost history of this length is known to one node only. A recovery skips as many epochs, but leaves its mark. */
    private static final long IMPLAUSIBLE_EPOCH_GAP = 100_000;

    private static final int MIN_REFUTING_NODE_COUNT = 2;

    /** Whether the epoch of {@code answer} is far beyond {@code log}, although its mark is not. */
    public static boolean isImplausible(Response.Mark answer, LogSummary log) {
        return answer.epoch() - log.epoch() >= IMPLAUSIBLE_EPOCH_GAP
                && EntryId.fromMark(answer.mark()).compareTo(log.lastEntry()) <= 0;
    }

    /** Returns the answers without an implausible one that no node supports, and that a majority of the nodes refutes. */
    public List<Response.Mark> listCredibleAnswers() {
        long aheadCount =
                answers.stream().filter(answer -> answer.epoch() > log.epoch()).count();
        return aheadCount == 1 && hasRefutingMajority()
                ? answers.stream().filter(answer -> !isImplausible(answer, log)).toList()
                : answers;
    }

    /** Returns the remedy for a node that alone is beyond the log, by its epoch but not its mark, while a majority refutes it. */
    public Optional<String> findFaultyNodeAdvice() {
        List<Response.Mark> aheadAnswers =
                answers.stream().filter(answer -> answer.epoch() > log.epoch()).toList();
        if (aheadAnswers.size() != 1
                || !hasRefutingMajority()
                || EntryId.fromMark(aheadAnswers.getFirst().mark()).compareTo(log.lastEntry()) > 0) {
            return Optional.empty();
        }
        return log.listWitnessNames(aheadAnswers.getFirst().storeId()::equals).stream()
                .findFirst()
                .map(
                        "only %1$s confirms that epoch, so unless a member's directory was restored or emptied, %1$s is faulty: stop it, and then restart every member"
                                ::formatted);
    }

    /** Returns the highest credible epoch, or 0. */
    public long findHighestEpoch() {
        return listCredibleAnswers().stream()
                .mapToLong(Response.Mark::epoch)
                .max()
                .orElse(0);
    }

    /** Whether a majority of the nodes knows of no epoch beyond the log. */
    public boolean hasRefutingMajority() {
        WitnessSet set = log.witnessSets().getLast();
        long count = set.countResponders(
                answers.stream().filter(answer -> answer.epoch() <= log.epoch()).toList());
        return count >= MIN_REFUTING_NODE_COUNT && 2 * count > set.storeIds().size();
    }
}
