package io.epochstore.ledger.raft.quorum;

import io.epochstore.core.message.Response;
import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.LogSummary;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import io.epochstore.ledger.raft.rpc.WitnessSet;
import java.io.IOException;
import java.util.List;

/**
 * The rule by which a member is admitted without a leader. Every decision that counts is on a supermajority of the
 * members, or on a majority and a write quorum of the storage nodes. So it shows in the answers of a supermajority, or in
 * those of a majority and a read quorum, even if one member's disk is old.
 *
 * @param statuses the members' answers, requested after this member's start
 * @param bestLog the summary of the most advanced log among them
 * @param marks the answers of that log's witnesses, requested after this member's start
 */
public record AdmissionRule(List<MemberStatus> statuses, LogSummary bestLog, List<Response.Mark> marks) {
    /** Earlier versions decided by a bare majority, and left no marks. */
    private static final int FIRST_VERSION_WITH_MARKS = 2;

    private static final int MAX_LISTED_NODE_COUNT = 12;

    /** Throws if a node's epoch is beyond a log that ends at {@code logEpoch}. */
    public static void checkNodeEpoch(long nodeEpoch, long logEpoch) throws OutdatedLogException {
        if (nodeEpoch > logEpoch) {
            throw new OutdatedLogException("epoch=" + nodeEpoch, "epoch=" + logEpoch);
        }
    }

    /** Returns the bound for the {@link VotingGate}, or throws an {@link IOException} that names the missing evidence. */
    public VotingGate.Bound computeBound() throws IOException {
        long term = bestLog.lastEntry().term();
        for (MemberStatus status : statuses) {
            if (status.lastEntry().compareTo(bestLog.lastEntry()) > 0) {
                throw new IOException("the best log has changed since its member reported it");
            }
            term = Math.max(term, status.term());
        }
        // A higher bound would not be enough: the entries beyond the best log may have changed the voters or witnesses.
        for (Response.Mark answer : marks) {
            checkNodeEpoch(answer.epoch(), bestLog.epoch());
            EntryId markedEntry = EntryId.fromMark(answer.mark());
            if (markedEntry.compareTo(bestLog.lastEntry()) > 0) {
                throw new OutdatedLogException(
                        "the mark of " + markedEntry, bestLog.lastEntry().toString());
            }
            term = Math.max(term, answer.mark().term());
        }
        checkQuorums();
        return new VotingGate.Bound(term, bestLog.lastEntry());
    }

    /** Throws {@link IOException} unless {@code statuses} are from a majority of {@code voterSet}. */
    public static void checkMajority(List<MemberStatus> statuses, VoterSet voterSet) throws IOException {
        List<Voter> present = listVoters(statuses);
        if (!voterSet.isMajority(present)) {
            throw new IOException("no leader, and no majority of the voters: present=%s, voters=%s"
                    .formatted(listIds(present), listIds(voterSet.listAllVoters())));
        }
    }

    private void checkQuorums() throws IOException {
        VoterSet voterSet = bestLog.voterSet();
        checkMajority(statuses, voterSet);
        if (!voterSet.isSupermajority(listVoters(statuses))) {
            for (WitnessSet set : bestLog.witnessSets()) {
                if (set.storeIds().isEmpty() || bestLog.clusterVersion() < FIRST_VERSION_WITH_MARKS) {
                    throw new IOException(
                            "only a bare majority of the members answers, and no storage node keeps marks for a new or newly upgraded ledger yet; start another member");
                }
                if (!set.isReadQuorum(marks) && !(hasReplacedMachine(set) && set.isReadQuorumWithEmptyNode(marks))) {
                    throw createMissingMarksException(set, set.getReadQuorum(), describeRemedy(set));
                }
            }
        } else if (voterSet.listAllVoters().size() > 1 && statuses.stream().noneMatch(MemberStatus::isCaughtUp)) {
            // Only the nodes' epochs can show that all members were restored from old copies.
            WitnessSet set = bestLog.witnessSets().getLast();
            if (set.countResponders(marks) < set.getWriteQuorum()) {
                throw createMissingMarksException(
                        set, set.getWriteQuorum(), "start the nodes, or recover the ledger if they are lost");
            }
        }
    }

    /**
     * Whether a voter and a node of {@code set} answer from new directories. They are then the one faulty ledger disk and the one faulty mark,
     * and all other answers are from intact disks.
     */
    private boolean hasReplacedMachine(WitnessSet set) {
        List<Voter> voters = bestLog.voterSet().listAllVoters();
        boolean hasEmptyMember = listVoters(statuses).stream()
                .anyMatch(member -> !voters.contains(member)
                        && voters.stream().anyMatch(voter -> voter.address().equals(member.address())));
        return hasEmptyMember && bestLog.hasEmptyNode(set, marks);
    }

    private String describeRemedy(WitnessSet set) {
        List<Voter> present = listVoters(statuses);
        List<String> memberNames = bestLog.voterSet().listAllVoters().stream()
                .filter(voter -> !present.contains(voter))
                .map(Voter::name)
                .toList();
        List<String> nodeNames =
                bestLog.listWitnessNames(storeId -> set.storeIds().contains(storeId)
                        && marks.stream().noneMatch(answer -> answer.storeId().equals(storeId)));
        return "start another member, or the nodes, with their disks: absentMembers=%s, absentNodes=%s%s; if those are lost, run `epochstore ledger recover`"
                .formatted(
                        memberNames,
                        nodeNames.stream().limit(MAX_LISTED_NODE_COUNT).toList(),
                        nodeNames.size() > MAX_LISTED_NODE_COUNT ? " and more" : "");
    }

    private IOException createMissingMarksException(WitnessSet set, int requiredCount, String advice) {
        return new IOException("%d of %d storage nodes have reported their marks, expected at least %d; %s"
                .formatted(set.countResponders(marks), set.storeIds().size(), requiredCount, advice));
    }

    private static List<Voter> listVoters(List<MemberStatus> statuses) {
        return statuses.stream().map(MemberStatus::voter).toList();
    }

    private static List<String> listIds(List<Voter> voters) {
        return voters.stream().map(Voter::raftId).toList();
    }
}
