package io.epochstore.ledger.raft;

import io.epochstore.core.message.Majority;
import io.epochstore.ledger.raft.ratis.RatisReplica;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.raft.rpc.MembershipException;
import io.epochstore.ledger.raft.rpc.MembershipException.Kind;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks and commits changes of the voters, on the leader. Its methods block. */
final class MembershipChanger {
    private static final class StalledVoterException extends IOException {
        StalledVoterException(String message) {
            super(message);
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(MembershipChanger.class);
    private static final int MAX_VOTER_COUNT = 7;

    /** A new member has just started, and loads its code for the first answer. Its silence is a final refusal. */
    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(20);

    /** Below the timeout of a forwarded request, so that a refusal reaches its caller. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(8);

    private static final Duration PROGRESS_POLL_INTERVAL = Duration.ofMillis(20);

    private final RatisReplica replica;
    private final MemberClient client;

    MembershipChanger(RatisReplica replica, MemberClient client) {
        this.replica = replica;
        this.client = client;
    }

    /** Adds running processes and removes members. An addition under a member's name replaces that member. */
    void changeMembers(
            List<MemberAddress> additions,
            List<String> removedNames,
            MemberStatus expectedStatus,
            Consumer<String> progressListener)
            throws MembershipException {
        List<Voter> current = getStableVoters();
        // An interrupted replacement leaves two voters with one name. Both stay unless the request has that name.
        List<Voter> next = new ArrayList<>(current);
        for (String name : removedNames) {
            if (!next.removeIf(voter -> voter.name().equals(name))) {
                throw new MembershipException(
                        Kind.INVALID_REQUEST,
                        "unknown member '%s', expected one of %s"
                                .formatted(
                                        name,
                                        next.stream().map(Voter::name).sorted().toList()));
            }
        }
        List<Voter> responders = collectResponders(Stream.concat(next.stream().map(Voter::address), additions.stream())
                .distinct()
                .toList());
        for (MemberAddress address : additions) {
            next.removeIf(voter -> voter.name().equals(address.name()));
            next.add(getResponder(responders, address));
        }
        next.sort(Comparator.comparing(Voter::name));
        checkVoters(current, next, responders);
        awaitProgress(current, next, responders);
        if (replica.getTerm() != expectedStatus.term()) {
            throw new MembershipException(Kind.NOT_LEADER, "term=%d has ended".formatted(expectedStatus.term()));
        }
        if (replica.getVoterSet().getEntryNumber() != expectedStatus.voterSet().getEntryNumber()) {
            throw new MembershipException(Kind.CHANGE_IN_PROGRESS, "the members have changed during this request");
        }
        commitVoters(current, next, progressListener);
    }

    /** Swaps in a member that has come back at a voter's address with another disk. */
    void replaceDisk(Voter voter) throws MembershipException {
        List<Voter> current = getStableVoters();
        if (!collectResponders(List.of(voter.address())).contains(voter)) {
            throw new MembershipException(
                    Kind.INVALID_REQUEST, "%s does not answer at %s".formatted(voter.raftId(), voter.address()));
        }
        List<Voter> next = current.stream()
                .map(member -> member.address().equals(voter.address()) ? voter : member)
                .toList();
        commitVoters(current, next, _ -> {});
    }

    private List<Voter> getStableVoters() throws MembershipException {
        if (!replica.isLeader() || replica.isAbsentFromVoters()) {
            throw new MembershipException(Kind.NOT_LEADER, replica.getSelf().name() + " is not the leader");
        }
        VoterSet voterSet = replica.getVoterSet();
        if (!voterSet.oldVoters().isEmpty()) {
            throw new MembershipException(Kind.CHANGE_IN_PROGRESS, "another change of the members is in progress");
        }
        return voterSet.voters();
    }

    /** A member whose build cannot write the committed version would stop at its first entry. */
    private List<Voter> collectResponders(List<MemberAddress> addresses) throws MembershipException {
        int clusterVersion = replica.getApplied().state().map().clusterVersion();
        List<MemberStatus> statuses = client.collectStatuses(addresses, ANSWER_TIMEOUT);
        for (MemberStatus status : statuses) {
            if (!status.isCaughtUp() && !status.version().supportsVersion(clusterVersion)) {
                throw new MembershipException(
                        Kind.INVALID_REQUEST,
                        status.version().describeMismatch(status.voter().name(), clusterVersion));
            }
        }
        return statuses.stream().map(MemberStatus::voter).toList();
    }

    private static Voter getResponder(List<Voter> responders, MemberAddress address) throws MembershipException {
        return responders.stream()
                .filter(voter -> voter.address().equals(address))
                .findFirst()
                .orElseThrow(() -> new MembershipException(
                        Kind.INVALID_REQUEST,
                        "no ledger process of this cluster answers as %s; start it with an empty data directory first"
                                .formatted(address)));
    }

    private static void checkVoters(List<Voter> current, List<Voter> next, List<Voter> responders)
            throws MembershipException {
        if (next.size() > MAX_VOTER_COUNT) {
            throw new MembershipException(
                    Kind.INVALID_REQUEST,
                    "the ledger would have %d members, expected at most %d".formatted(next.size(), MAX_VOTER_COUNT));
        }
        if (next.size() < Math.min(VoterSet.MIN_REDUNDANT_VOTER_COUNT, current.size())) {
            throw new MembershipException(
                    Kind.UNSAFE,
                    "the ledger would have %d members and tolerate no failure; add the replacement in the same request"
                            .formatted(next.size()));
        }
        if (!Majority.isMajority(next, responders::contains)) {
            List<String> silentNames = next.stream()
                    .filter(voter -> !responders.contains(voter))
                    .map(Voter::name)
                    .toList();
            throw new MembershipException(
                    Kind.UNSAFE, "the new members would have no majority: %s do not answer".formatted(silentNames));
        }
    }

    /**
     * A voter whose disk has stalled still answers. So it counts only once it has applied the leader's last applied entry, which is at
     * least the one that started this change. Ratis awaits the progress of a new voter itself.
     */
    private void awaitProgress(List<Voter> current, List<Voter> next, List<Voter> responders)
            throws MembershipException {
        long appliedIndex = replica.getApplied().entry().index();
        long deadlineNanos = System.nanoTime() + PROGRESS_TIMEOUT.toNanos();
        List<Voter> laggingVoters = new ArrayList<>(next.stream()
                .filter(current::contains)
                .filter(responders::contains)
                .toList());
        while (!Majority.isMajority(next, voter -> responders.contains(voter) && !laggingVoters.contains(voter))) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new MembershipException(
                        Kind.UNSAFE,
                        "the new members would have no majority: %s answer, but have not applied log index=%d"
                                .formatted(
                                        laggingVoters.stream().map(Voter::name).toList(), appliedIndex));
            }
            LockSupport.parkNanos(PROGRESS_POLL_INTERVAL.toNanos());
            client.collectStatuses(laggingVoters.stream().map(Voter::address).toList()).stream()
                    .filter(status -> status.appliedIndex() >= appliedIndex)
                    .forEach(status -> laggingVoters.remove(status.voter()));
        }
    }

    private void commitVoters(List<Voter> initial, List<Voter> next, Consumer<String> progressListener)
            throws MembershipException {
        List<Voter> current = initial;
        try {
            do {
                List<Voter> step = planStep(current, next);
                if (step.size() < current.size()) {
                    HistoryHandover.awaitCopies(client, current, next, progressListener);
                }
                progressListener.accept("changing the voters to "
                        + step.stream().map(Voter::name).sorted().toList());
                commitStep(current, step);
                current = step;
            } while (!Set.copyOf(current).equals(Set.copyOf(next)));
            LOG.info(
                    "changed the voters to {}", next.stream().map(Voter::raftId).toList());
        } catch (IOException e) {
            Kind kind = e instanceof HistoryHandover.IncompleteException || e instanceof StalledVoterException
                    ? Kind.UNSAFE
                    : RatisReplica.classifyChangeFailure(e);
            throw new MembershipException(
                    current.equals(initial) ? kind : Kind.OUTCOME_UNKNOWN,
                    "the change of members did not complete: " + e.getMessage());
        }
    }

    /**
     * Ratis abandons a new voter that accepts no entry for 5 s, which is the case until its admission. That has no effect, so the
     * step is repeated while the new voter still answers.
     */
    private void commitStep(List<Voter> current, List<Voter> step) throws IOException {
        long term = replica.getTerm();
        long deadlineNanos = System.nanoTime() + ADMISSION_TIMEOUT.toNanos();
        List<MemberAddress> newAddresses = step.stream()
                .filter(voter -> !current.contains(voter))
                .map(Voter::address)
                .toList();
        while (!replica.tryChangeVoters(current, step)) {
            if (System.nanoTime() - deadlineNanos >= 0
                    || client.collectStatuses(newAddresses, ANSWER_TIMEOUT).isEmpty()
                    || replica.getTerm() != term) {
                throw new StalledVoterException(
                        "%s accepts no entries; its /readyz names the cause".formatted(newAddresses));
            }
        }
    }

    /**
     * Returns {@code current} with one address changed: additions first, then the removal of silent and lagging members, and the leader's
     * last. A new Ratis leader leaves a joint configuration before that is committed, which is safe only if every old majority
     * overlaps every new one.
     */
    private List<Voter> planStep(List<Voter> current, List<Voter> next) {
        List<Voter> step = new ArrayList<>(current);
        List<Voter> incoming =
                next.stream().filter(voter -> !current.contains(voter)).toList();
        List<Voter> outgoing =
                current.stream().filter(voter -> !next.contains(voter)).toList();
        if (!incoming.isEmpty()) {
            Voter added =
                    Collections.max(incoming, Comparator.comparing(voter -> hasAddress(outgoing, voter.address())));
            step.removeIf(voter -> voter.address().equals(added.address()));
            step.add(added);
        } else if (!outgoing.isEmpty()) {
            Map<Voter, Long> appliedIndexes =
                    client.collectStatuses(outgoing.stream().map(Voter::address).toList()).stream()
                            .collect(Collectors.toMap(MemberStatus::voter, MemberStatus::appliedIndex, Math::max));
            step.remove(Collections.min(
                    outgoing,
                    Comparator.<Voter, Boolean>comparing(replica.getSelf()::equals)
                            .thenComparingLong(voter -> appliedIndexes.getOrDefault(voter, Long.MIN_VALUE))));
        }
        return step;
    }

    private static boolean hasAddress(List<Voter> voters, MemberAddress address) {
        return voters.stream().anyMatch(voter -> voter.address().equals(address));
    }
}
