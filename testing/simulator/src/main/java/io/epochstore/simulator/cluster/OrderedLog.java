package io.epochstore.simulator.cluster;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.message.LedgerMembership;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.ledger.coordinator.CoordinatorConfig;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerFormat;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Operation;
import io.epochstore.ledger.state.Outcome;
import io.epochstore.ledger.state.RetentionRecovery;
import io.epochstore.ledger.state.StateMachine;
import io.epochstore.ledger.state.Transition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for Raft: one committed sequence of commands, and members that follow it late.
 *
 * <p>An entry commits only while its leader can reach a majority. A deposed leader learns of that late, and a random
 * prefix of its uncommitted entries survives, so submitters see every outcome that Raft can give.
 */
public final class OrderedLog {
    /** An entry that the leader has appended. */
    record Proposal(byte[] command, Consumer<Transition> commitListener) {}

    /** A committed entry. */
    record Entry(byte[] command, Transition transition, long commitNanos) {}

    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** An election, a step down and the end of a joint change each wait for a random number of ticks. */
    private static final double ACTION_PROBABILITY_PER_TICK = 0.25;

    private final Environment environment;
    private final List<ClusterListener> listeners;
    private final List<LedgerMember> members = new ArrayList<>();
    private final CoordinatorConfig config;

    /** Each membership, by the index of the entry that introduced it. */
    private final NavigableMap<Integer, LedgerMembership> memberships = new TreeMap<>();

    private final List<Entry> entries = new ArrayList<>();

    /** The entry that made each epoch. */
    private final List<Entry> epochEntries = new ArrayList<>();

    private final Deque<Proposal> proposals = new ArrayDeque<>();
    private UnaryOperator<Command> commandFilter = UnaryOperator.identity();
    private @Nullable LedgerMember leader;

    /** The entry that has the first state of the latest recovery, or 0. No member replays it or an earlier one. */
    private int recoveryIndex;

    OrderedLog(Environment environment, ClusterShape shape, List<ClusterListener> listeners) {
        this.environment = environment;
        this.listeners = listeners;
        config = new CoordinatorConfig(Cluster.CLUSTER_ID, shape.partitionBits(), shape.settings());
        List<Endpoint> voters = Stream.generate(this::addMember)
                .limit(shape.memberCount())
                .map(LedgerMember::getEndpoint)
                .toList();
        memberships.put(0, new LedgerMembership(1, voters, List.of()));
    }

    public void start() {
        members.forEach(LedgerMember::start);
        electLeader();
        runTick();
    }

    /** Returns the members, and those that were replaced and may still run. */
    public List<LedgerMember> listMembers() {
        return Collections.unmodifiableList(members);
    }

    public List<Endpoint> listEndpoints() {
        return members.stream().map(LedgerMember::getEndpoint).toList();
    }

    public LedgerMembership getMembership() {
        return memberships.lastEntry().getValue();
    }

    /** Returns the memberships that have been in effect at some time since {@code startNanos}. */
    public Collection<LedgerMembership> listMembershipsSince(long startNanos) {
        int firstIndex = memberships.lastKey();
        while (firstIndex > 0 && getEntry(firstIndex).commitNanos() >= startNanos) {
            firstIndex = memberships.lowerKey(firstIndex);
        }
        return memberships.tailMap(firstIndex).values();
    }

    /** Begins a joint change that replaces {@code old} by a new member, if the ledger can commit one now. */
    public void replaceMember(LedgerMember old) {
        LedgerMembership membership = getMembership();
        List<Endpoint> voters = new ArrayList<>(membership.voters());
        // A node with an empty disk knows only its seeds, so one of the first members stays.
        boolean keepsSeed = members.size() < 2 * voters.size() - 1;
        if (keepsSeed && isLeaderWorking() && membership.oldVoters().isEmpty() && voters.remove(old.getEndpoint())) {
            LedgerMember added = addMember();
            added.start();
            voters.add(added.getEndpoint());
            commitMembership(new LedgerMembership(membership.version() + 1, List.copyOf(voters), membership.voters()));
        }
    }

    public @Nullable LedgerMember findLeader() {
        return leader;
    }

    /** Returns the state after the last committed entry, which no member need have applied yet. */
    public LedgerState getState() {
        return getStateAt(entries.size());
    }

    public ClusterMap getMapAt(long epoch) {
        return epochEntries.get(Math.toIntExact(epoch - 1)).transition.state().map();
    }

    public long getCommitNanos(long epoch) {
        return epochEntries.get(Math.toIntExact(epoch - 1)).commitNanos;
    }

    /** Rewrites the leader's commands before they are appended, so that a scenario can make the decisions. */
    public void setCommandFilter(UnaryOperator<Command> filter) {
        commandFilter = filter;
    }

    /** Commits {@code command} at once, as if a leader had decided it. */
    public Transition injectCommand(Command command) {
        Transition transition = commitEntry(encodeCommand(command));
        members.forEach(member -> member.setLastLogIndex(entries.size()));
        replicateEntries();
        return transition;
    }

    /**
     * Replaces the ledger, as {@code ledger recover} does if {@code backup} and the responding nodes lack the later changes of
     * namespaces, purges and settings. The placement is the newest, and the next epoch stands for the recovery's higher one.
     */
    public void recoverFromBackup(LedgerState backup) {
        environment.trace(() -> "recover the ledger from the backup of epoch=" + backup.getEpoch());
        environment.countPath("ledger.recovery");
        members.forEach(LedgerMember::stop);
        proposals.clear();
        LedgerState lost = getState();
        LedgerState recovered = RetentionRecovery.restartRetention(revertRetention(lost, backup), Map.of());
        byte[] barrier = encodeCommand(new Command.Barrier());
        entries.add(
                new Entry(barrier, new Transition(recovered, Outcome.APPLIED, null, null), environment.readNanos()));
        epochEntries.add(entries.getLast());
        recoveryIndex = entries.size();
        listeners.forEach(listener -> listener.observeRecovery(lost, recovered));
        members.forEach(LedgerMember::start);
        electLeader();
    }

    /** Elects a member that can reach a majority, if there is one. It may be the present leader. */
    public void electLeader() {
        List<LedgerMember> candidates = members.stream().filter(this::hasQuorum).toList();
        if (candidates.isEmpty()) {
            return;
        }
        LedgerMember winner = environment.pickElement(candidates);
        environment.trace(() -> "elect " + winner);
        environment.countPath("ledger.election");
        leader = winner;
        for (int remaining = environment.random.nextInt(proposals.size() + 1); remaining > 0; remaining--) {
            environment.countPath("ledger.commit_after_election");
            commitEntry(proposals.removeFirst().command);
        }
        proposals.clear();
        commitEntry(encodeCommand(new Command.Barrier()));
        acknowledgeEntries(winner);
        winner.beginTerm();
        replicateEntries();
    }

    int getCommitIndex() {
        return entries.size();
    }

    int getRecoveryIndex() {
        return recoveryIndex;
    }

    LedgerMembership getMembershipAt(int logIndex) {
        return memberships.floorEntry(logIndex).getValue();
    }

    boolean isMember(LedgerMember member) {
        LedgerMembership membership = getMembership();
        return membership.voters().contains(member.getEndpoint())
                || membership.oldVoters().contains(member.getEndpoint());
    }

    Entry getEntry(int logIndex) {
        return entries.get(logIndex - 1);
    }

    LedgerState getStateAt(int logIndex) {
        return logIndex == 0 ? LedgerState.EMPTY : getEntry(logIndex).transition.state();
    }

    /** Appends to the log of {@code member}. If that member has been deposed, the entry never commits. */
    void appendCommand(LedgerMember member, Command command, Consumer<Transition> commitListener) {
        if (member.equals(leader)) {
            Command accepted = commandFilter.apply(command);
            proposals.addLast(new Proposal(encodeCommand(accepted), commitListener));
            member.setLastLogIndex(entries.size() + proposals.size());
            environment.scheduler.schedule(environment.drawNanos(0.5, 30), this::commitNextProposal);
        }
    }

    private static LedgerState revertRetention(LedgerState state, LedgerState backup) {
        ClusterMap map = state.map();
        NavigableMap<Long, Operation> operations = new TreeMap<>(state.operations());
        state.listRetentionOperations().forEach(operation -> operations.remove(operation.id()));
        backup.listRetentionOperations().forEach(operation -> operations.put(operation.id(), operation));
        return new LedgerState(
                new ClusterMap(
                        map.clusterId(),
                        map.epoch() + 1,
                        map.partitionBits(),
                        backup.map().settings(),
                        map.nodes(),
                        map.assignments(),
                        map.lostDigests(),
                        map.clusterVersion(),
                        backup.map().namespaces()),
                state.nodeRecords(),
                state.partitionRecords(),
                operations,
                state.recentHistory(),
                state.retiredStoreIds(),
                state.lastNodeId(),
                state.lastOperationId(),
                state.movedBytes(),
                state.changeRecords(),
                backup.retention(),
                null);
    }

    private LedgerMember addMember() {
        members.add(
                new LedgerMember(environment, this, Cluster.createEndpoint("ledger" + (members.size() + 1)), config));
        return members.getLast();
    }

    private void commitMembership(LedgerMembership next) {
        if (leader != null && reachesMajority(leader, next)) {
            environment.trace(() -> "commit " + next);
            environment.countPath("ledger.membership_change");
            commitEntry(encodeCommand(new Command.Barrier()));
            memberships.put(entries.size(), next);
            acknowledgeEntries(leader);
        }
    }

    private void runTick() {
        environment.scheduler.schedule(TICK_NANOS, this::runTick);
        if (isLeaderWorking()) {
            while (!proposals.isEmpty()) {
                commitNextProposal();
            }
            LedgerMembership membership = getMembership();
            if (!membership.oldVoters().isEmpty() && environment.drawChance(ACTION_PROBABILITY_PER_TICK)) {
                commitMembership(new LedgerMembership(membership.version() + 1, membership.voters(), List.of()));
            }
        } else if (environment.drawChance(ACTION_PROBABILITY_PER_TICK)) {
            electLeader();
        }
        for (LedgerMember member : members) {
            boolean isUnsupported = member.isLeading() && !(member.equals(leader) && hasQuorum(member));
            if (isUnsupported && environment.drawChance(ACTION_PROBABILITY_PER_TICK)) {
                member.stepDown();
            }
        }
        replicateEntries();
    }

    private boolean isLeaderWorking() {
        return leader != null && leader.isLeading() && hasQuorum(leader);
    }

    private void commitNextProposal() {
        if (leader != null && isLeaderWorking() && !proposals.isEmpty()) {
            Proposal proposal = proposals.removeFirst();
            Transition transition = commitEntry(proposal.command);
            acknowledgeEntries(leader);
            leader.deliverEntries(entries.size(), leader, 0);
            proposal.commitListener.accept(transition);
            replicateEntries();
        }
    }

    /** Puts the entries in the logs of a bare majority, which is the worst case for a reader of log indexes. */
    private void acknowledgeEntries(LedgerMember sender) {
        List<LedgerMember> followers = members.stream()
                .filter(member -> !member.equals(sender) && isMember(member) && isLinked(sender, member))
                .toList();
        List<Endpoint> holders = new ArrayList<>(List.of(sender.getEndpoint()));
        for (LedgerMember follower : environment.pickElements(followers, followers.size())) {
            if (!getMembership().isMajority(holders::contains)) {
                holders.add(follower.getEndpoint());
                follower.setLastLogIndex(entries.size());
            }
        }
        sender.setLastLogIndex(entries.size() + proposals.size());
    }

    private void replicateEntries() {
        if (leader == null || !leader.isLeading()) {
            return;
        }
        for (LedgerMember member : members) {
            if (member.isBehind(entries.size(), leader) && isMember(member) && isLinked(leader, member)) {
                member.deliverEntries(
                        entries.size(), leader, member.equals(leader) ? 0 : environment.drawNanos(0.2, 80));
            }
        }
    }

    private byte[] encodeCommand(Command command) {
        return LedgerFormat.encodeCommand(command, getState().map().clusterVersion());
    }

    private Transition commitEntry(byte[] encodedCommand) {
        LedgerState oldState = getState();
        Command command = LedgerFormat.decodeCommand(encodedCommand);
        Transition transition = StateMachine.applyCommand(oldState, command);
        entries.add(new Entry(encodedCommand, transition, environment.readNanos()));
        if (transition.delta() != null) {
            epochEntries.add(entries.getLast());
        }
        if (command instanceof Command.SubmitOperation
                && transition.outcome() instanceof Outcome.Decided(Operation operation)
                && operation.id() > oldState.lastOperationId()
                && operation.state() != OperationState.REFUSED) {
            listeners.forEach(listener -> listener.observeAcceptance(oldState, operation));
        }
        listeners.forEach(listener -> listener.observeCommit(oldState, command, transition));
        return transition;
    }

    private boolean hasQuorum(LedgerMember candidate) {
        return isMember(candidate) && reachesMajority(candidate, getMembership());
    }

    private boolean reachesMajority(LedgerMember sender, LedgerMembership membership) {
        List<Endpoint> linked = new ArrayList<>();
        for (LedgerMember member : members) {
            if (isLinked(sender, member)) {
                linked.add(member.getEndpoint());
            }
        }
        return membership.isMajority(linked::contains);
    }

    private boolean isLinked(LedgerMember member, LedgerMember other) {
        return member.isResponsive()
                && other.isResponsive()
                && environment.network.isLinkOpen(member.getEndpoint(), other.getEndpoint())
                && environment.network.isLinkOpen(other.getEndpoint(), member.getEndpoint());
    }
}
