package io.epochstore.ledger.raft.quorum;

import io.epochstore.core.message.HighWaterMark;
import io.epochstore.core.message.Response;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.LogSummary;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import io.epochstore.ledger.raft.rpc.WitnessSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Elections, commits and admissions by the real rules, in a random order, under changing partitions and with one disk that
 * is exchanged for older copies. A request and its reply are one step, and a procedure may pause between any two steps.
 * Log entries replace storage nodes and voters, and one storage node repeatedly loses its mark.
 */
final class QuorumSimulation {
    /** A deviation from the rules or from their failure model. */
    enum Mutation {
        NONE,
        NO_MARKS,
        NO_SECOND_ANSWER,
        LAST_MAP_ONLY,
        TWO_OLD_DISKS
    }

    private static final int PROCEDURE_COUNT = 60;
    private static final int NODE_COUNT = 6;

    /** {@code serial} tells apart two entries of one term and index. */
    private record Entry(long term, int serial, int committedIndex, WitnessSet witnesses, VoterSet voterSet) {}

    private record Disk(long term, Voter vote, List<Entry> log) {
        EntryId getLastEntry() {
            return new EntryId(log.getLast().term, log.size() - 1);
        }
    }

    /** The memory of one process. */
    private final class Member {
        final Voter voter;
        final UUID startId = new UUID(0, ++serial);
        final int startSerial = serial;
        final VotingGate gate = new VotingGate();
        Disk disk;
        int committedIndex;
        boolean isAdmitted;
        boolean isLeader;
        Acknowledgments acknowledgments;
        Confirmation confirmation;
        List<MemberStatus> statuses;
        LogSummary bestLog;

        Member(Voter voter, Disk disk) {
            this.voter = voter;
            this.disk = disk;
        }

        VoterSet getVoterSet() {
            return disk.log.getLast().voterSet;
        }

        long getPendingIndex() {
            return isLeader ? disk.log.size() - 1 : 0;
        }

        HighWaterMark getPendingMark() {
            return isLeader ? disk.getLastEntry().toMark() : Decision.createElectionMark(disk.term);
        }

        MemberStatus getStatus() {
            return new MemberStatus(
                    voter,
                    startId,
                    ProcessVersion.CURRENT,
                    getVoterSet(),
                    disk.term,
                    disk.getLastEntry(),
                    committedIndex,
                    -1,
                    isLeader,
                    null,
                    false,
                    null);
        }

        LogSummary summarizeLog() {
            int firstIndex = mutation == Mutation.LAST_MAP_ONLY
                    ? disk.log.size() - 1
                    : Math.max(committedIndex, disk.log.getLast().committedIndex);
            List<WitnessSet> sets =
                    disk.log.stream().skip(firstIndex).map(Entry::witnesses).toList();
            return new LogSummary(disk.getLastEntry(), getVoterSet(), 2, 0, sets, List.of());
        }

        void startDecision() {
            acknowledgments = new Acknowledgments();
            acknowledgments.recordSuccess(voter, startId, getPendingIndex());
            confirmation = null;
        }
    }

    private interface Step {
        /** Throws {@link IOException} if a rule refuses the step. */
        void runStep(Member member) throws IOException;
    }

    private final SplittableRandom random;
    private final Mutation mutation;
    private final List<Member> members = new ArrayList<>();
    private final List<Disk> diskCopies = new ArrayList<>();
    private final List<UUID> storeIds =
            IntStream.range(0, NODE_COUNT).mapToObj(node -> new UUID(1, node)).toList();
    private final Map<UUID, HighWaterMark> marks = new HashMap<>();
    private final List<Voter> faultyVoters;
    private List<Voter> connectedVoters;
    private List<UUID> connectedStoreIds;
    private List<Entry> committedLog;
    private int serial;
    private boolean hasForked;

    QuorumSimulation(long seed, int voterCount, Mutation mutation) {
        this.mutation = mutation;
        random = new SplittableRandom(seed);
        List<Voter> voters = IntStream.rangeClosed(0, voterCount)
                .mapToObj(index -> Voter.createFounder(new MemberAddress("member-" + index, "localhost", 1, 2, 3)))
                .toList();
        faultyVoters = voters.subList(0, mutation == Mutation.TWO_OLD_DISKS ? 2 : 1);
        committedLog = List.of(new Entry(
                1, 0, 0, new WitnessSet(storeIds), new VoterSet(0, voters.subList(0, voterCount), List.of())));
        for (Voter voter : voters) {
            diskCopies.add(new Disk(1, null, committedLog));
            members.add(new Member(voter, diskCopies.getLast()));
            members.getLast().gate.addBound(new VotingGate.Bound(0, EntryId.NONE));
        }
    }

    int getCommittedEntryCount() {
        return committedLog.size() - 1;
    }

    /** Returns whether two different entries were committed at one index. */
    boolean findFork() {
        List<Step> election = List.of(this::startElection, this::sendRequests, this::raiseMarks, this::finishDecision);
        List<Step> commit = List.of(this::appendEntry, this::sendRequests, this::raiseMarks, this::finishDecision);
        List<Step> failover = Stream.concat(election.stream(), commit.stream()).toList();
        List<Step> admission = List.of(this::collectStatuses, this::admitMember);
        drawPartition();
        for (int count = 0; count < PROCEDURE_COUNT && !hasForked; count++) {
            Member member = drawElement(listConnectedMembers());
            Member decider = listConnectedMembers().stream()
                    .filter(other -> other.isLeader || other.acknowledgments != null)
                    .findFirst()
                    .orElse(member);
            switch (random.nextInt(12)) {
                case 0 -> drawPartition();
                case 1, 2, 3 -> switchSides();
                case 4, 5, 6 -> runSteps(failover, member);
                case 7, 8 -> runSteps(commit, decider);
                case 9, 10 -> runSteps(commit.subList(1 + random.nextInt(3), 4), decider);
                default -> restartMember(member);
            }
            if (random.nextInt(3) == 0) {
                exchangeDisk(members.get(random.nextInt(faultyVoters.size())));
            }
            if (mutation == Mutation.NONE && random.nextInt(3) == 0) {
                marks.remove(storeIds.getFirst());
            }
            listConnectedMembers().stream()
                    .filter(other -> !other.isAdmitted || random.nextInt(8) == 0)
                    .forEach(other -> runSteps(admission, other));
        }
        return hasForked;
    }

    /** Connects about half of the members and nodes. The member with the old disk is on both sides of a partition. */
    private void drawPartition() {
        connectedVoters =
                drawSubset(members.stream().map(member -> member.voter).toList(), 1);
        connectedStoreIds = drawSubset(storeIds, 0);
    }

    private void switchSides() {
        connectedVoters = members.stream()
                .map(member -> member.voter)
                .filter(voter -> !connectedVoters.contains(voter))
                .toList();
        connectedStoreIds = storeIds.stream()
                .filter(storeId -> !connectedStoreIds.contains(storeId) || random.nextBoolean())
                .toList();
    }

    /** Runs all of {@code steps}, or only the first ones. */
    private void runSteps(List<Step> steps, Member member) {
        int stepCount = random.nextBoolean() ? steps.size() : 1 + random.nextInt(steps.size());
        steps.subList(0, stepCount).forEach(step -> tryStep(step, member));
    }

    private void tryStep(Step step, Member member) {
        try {
            if (!hasForked) {
                step.runStep(member);
            }
        } catch (IOException _) {
            // A refused step has no effect.
        }
    }

    private void startElection(Member member) throws IOException {
        long term = Math.max(member.disk.term, member.gate.getBound().term()) + 1;
        member.gate.checkCandidate(term, member.disk.getLastEntry(), false);
        member.disk = new Disk(term, member.voter, member.disk.log);
        member.isLeader = false;
        member.startDecision();
    }

    private void appendEntry(Member leader) {
        if (!leader.isLeader) {
            return;
        }
        List<Entry> log = new ArrayList<>(leader.disk.log);
        Entry committed = log.get(leader.committedIndex);
        boolean canChangeVoters = committed.term == leader.disk.term && committed.voterSet.equals(leader.getVoterSet());
        log.add(new Entry(
                leader.disk.term,
                ++serial,
                leader.committedIndex,
                random.nextInt(3) == 0 ? drawWitnesses() : log.getLast().witnesses,
                canChangeVoters ? drawNextVoterSet(leader.getVoterSet()) : leader.getVoterSet()));
        leader.disk = new Disk(leader.disk.term, leader.voter, log);
        leader.startDecision();
    }

    /** The node with the old disk is never the only witness. */
    private WitnessSet drawWitnesses() {
        List<UUID> subset = drawSubset(storeIds, 0);
        return subset.equals(storeIds.subList(0, 1)) ? drawWitnesses() : new WitnessSet(subset);
    }

    private VoterSet drawNextVoterSet(VoterSet current) {
        return current.oldVoters().isEmpty() && random.nextInt(4) == 0
                ? new VoterSet(
                        0,
                        drawSubset(members.stream().map(member -> member.voter).toList(), 3),
                        current.voters())
                : new VoterSet(0, current.voters(), List.of());
    }

    private void sendRequests(Member sender) {
        for (Member target : listConnectedMembers()) {
            if (sender.acknowledgments != null && !target.equals(sender) && target.disk.term <= sender.disk.term) {
                tryStep(_ -> handleRequest(sender, target), target);
            }
        }
    }

    private void handleRequest(Member sender, Member target) throws IOException {
        Disk source = sender.disk;
        Voter vote = target.disk.term == source.term ? target.disk.vote : null;
        List<Entry> log = target.disk.log;
        if (sender.isLeader) {
            target.gate.checkLeader(source.term);
            int matchCount = 0;
            while (matchCount < Math.min(log.size(), source.log.size())
                    && log.get(matchCount).term == source.log.get(matchCount).term) {
                matchCount++;
            }
            if (matchCount < source.log.size()) {
                hasForked |= matchCount <= target.committedIndex;
                log = Stream.concat(
                                log.stream().limit(matchCount),
                                source.log.stream().skip(matchCount))
                        .toList();
            }
            target.committedIndex = Math.max(target.committedIndex, sender.committedIndex);
        } else {
            target.gate.checkCandidate(source.term, source.getLastEntry(), false);
            if (vote == null && source.getLastEntry().compareTo(target.disk.getLastEntry()) >= 0) {
                vote = sender.voter;
            }
        }
        target.disk = new Disk(source.term, vote, log);
        target.isLeader = false;
        target.acknowledgments = null;
        if (sender.isLeader || sender.voter.equals(vote)) {
            sender.acknowledgments.recordSuccess(target.voter, target.startId, sender.getPendingIndex());
        }
    }

    private void raiseMarks(Member member) throws IOException {
        if (member.acknowledgments == null || member.acknowledgments.findMajorityIndex(member.getVoterSet()) < 0) {
            return;
        }
        if (member.confirmation == null) {
            Decision decision = member.acknowledgments.createDecision(
                    member.getPendingMark(), member.getVoterSet(), member.getPendingIndex());
            member.confirmation = new Confirmation(decision, member.summarizeLog());
        }
        for (Response.Mark answer :
                sendMark(mutation == Mutation.NO_MARKS ? HighWaterMark.NONE : member.getPendingMark())) {
            member.confirmation.recordMark(answer);
        }
    }

    private void finishDecision(Member member) {
        if (member.acknowledgments == null) {
            return;
        }
        boolean isConfirmed = member.confirmation != null
                && member.confirmation.hasWriteQuorum()
                && (mutation == Mutation.NO_SECOND_ANSWER || member.confirmation.isConfirmedBy(listStatuses()));
        if (!isConfirmed && member.acknowledgments.findSupermajorityIndex(member.getVoterSet()) < 0) {
            return;
        }
        if (member.isLeader) {
            List<Entry> log = member.disk.log;
            int commonCount = Math.min(log.size(), committedLog.size());
            hasForked |= !log.subList(0, commonCount).equals(committedLog.subList(0, commonCount));
            committedLog = log.size() > commonCount ? log : committedLog;
            member.committedIndex = log.size() - 1;
        }
        member.isLeader = true;
        member.acknowledgments = null;
    }

    private void restartMember(Member member) {
        members.set(members.indexOf(member), new Member(member.voter, member.disk));
    }

    /** Copies the disk, and may restart the member on the previous copy. */
    private void exchangeDisk(Member member) {
        int index = members.indexOf(member);
        Disk copy = diskCopies.set(index, member.disk);
        if (random.nextBoolean()) {
            member.disk = copy;
            restartMember(member);
        }
    }

    private void collectStatuses(Member member) {
        member.statuses = listStatuses();
        member.bestLog = Collections.max(
                        listConnectedMembers(), Comparator.comparing(other -> other.disk.getLastEntry()))
                .summarizeLog();
    }

    private void admitMember(Member member) throws IOException {
        Entry barrier = committedLog.getLast();
        if (barrier.serial > member.startSerial) {
            member.gate.addBound(
                    new VotingGate.Bound(barrier.term, new EntryId(barrier.term, committedLog.size() - 1)));
        } else {
            member.gate.addBound(
                    new AdmissionRule(member.statuses, member.bestLog, sendMark(HighWaterMark.NONE)).computeBound());
        }
        member.isAdmitted = true;
    }

    private List<Response.Mark> sendMark(HighWaterMark mark) {
        return connectedStoreIds.stream()
                .map(storeId -> new Response.Mark(storeId, marks.merge(storeId, mark, HighWaterMark::merge), 0))
                .toList();
    }

    private List<Member> listConnectedMembers() {
        return members.stream()
                .filter(member -> connectedVoters.contains(member.voter) || faultyVoters.contains(member.voter))
                .toList();
    }

    private List<MemberStatus> listStatuses() {
        return listConnectedMembers().stream().map(Member::getStatus).toList();
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private <T> List<T> drawSubset(List<T> elements, int minSize) {
        List<T> subset = elements.stream().filter(_ -> random.nextBoolean()).toList();
        return subset.size() >= minSize ? subset : drawSubset(elements, minSize);
    }
}
