package io.epochstore.simulator.cluster;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.message.LedgerMembership;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.ledger.coordinator.CoordinatorConfig;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerFormat;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.StateMachine;
import io.epochstore.ledger.state.Transition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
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
    record Entry(byte[] command, Transition transition) {}

    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final double ELECTION_PROBABILITY_PER_TICK = 0.25;

    private final Environment environment;
    private final List<ClusterListener> listeners;
    private final List<LedgerMember> members = new ArrayList<>();
    private final LedgerMembership membership;
    private final List<Entry> entries = new ArrayList<>();
    private final List<ClusterMap> maps = new ArrayList<>(List.of(LedgerState.EMPTY.map()));
    private final List<Long> commitNanos = new ArrayList<>(List.of(0L));
    private final Deque<Proposal> proposals = new ArrayDeque<>();
    private UnaryOperator<Command> commandFilter = UnaryOperator.identity();
    private @Nullable LedgerMember leader;

    OrderedLog(Environment environment, ClusterShape shape, List<ClusterListener> listeners) {
        this.environment = environment;
        this.listeners = listeners;
        CoordinatorConfig config = new CoordinatorConfig(Cluster.CLUSTER_ID, shape.partitionBits(), shape.settings());
        for (int index = 1; index <= shape.memberCount(); index++) {
            members.add(new LedgerMember(environment, this, Cluster.createEndpoint("ledger" + index), config));
        }
        membership = new LedgerMembership(
                1, members.stream().map(LedgerMember::getEndpoint).toList(), List.of());
    }

    public void start() {
        members.forEach(LedgerMember::start);
        electLeader();
        runTick();
    }

    public List<LedgerMember> listMembers() {
        return Collections.unmodifiableList(members);
    }

    public List<Endpoint> listEndpoints() {
        return membership.voters();
    }

    public @Nullable LedgerMember findLeader() {
        return leader;
    }

    /** Returns the state after the last committed entry, which no member need have applied yet. */
    public LedgerState getState() {
        return getStateAt(entries.size());
    }

    public ClusterMap getMapAt(long epoch) {
        return maps.get(Math.toIntExact(epoch));
    }

    public long getCommitNanos(long epoch) {
        return commitNanos.get(Math.toIntExact(epoch));
    }

    /** Rewrites the leader's commands before they are appended, so that a scenario can make the decisions. */
    public void setCommandFilter(UnaryOperator<Command> filter) {
        commandFilter = filter;
    }

    /** Commits {@code command} at once, as if a leader had decided it. */
    public Transition injectCommand(Command command) {
        Transition transition = commitEntry(LedgerFormat.encodeCommand(command));
        members.forEach(member -> member.setLastLogIndex(entries.size()));
        replicateEntries();
        return transition;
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
        commitEntry(LedgerFormat.encodeCommand(new Command.Barrier()));
        acknowledgeEntries(winner);
        winner.beginTerm();
        replicateEntries();
    }

    int getCommitIndex() {
        return entries.size();
    }

    LedgerMembership getMembership() {
        return membership;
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
            proposals.addLast(new Proposal(LedgerFormat.encodeCommand(accepted), commitListener));
            member.setLastLogIndex(entries.size() + proposals.size());
            environment.scheduler.schedule(environment.drawNanos(0.5, 30), this::commitNextProposal);
        }
    }

    private void runTick() {
        environment.scheduler.schedule(TICK_NANOS, this::runTick);
        if (isLeaderWorking()) {
            while (!proposals.isEmpty()) {
                commitNextProposal();
            }
        } else if (environment.drawChance(ELECTION_PROBABILITY_PER_TICK)) {
            electLeader();
        }
        for (LedgerMember member : members) {
            boolean isUnsupported = member.isLeading() && !(member.equals(leader) && hasQuorum(member));
            if (isUnsupported && environment.drawChance(ELECTION_PROBABILITY_PER_TICK)) {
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
                .filter(member -> !member.equals(sender) && isLinked(sender, member))
                .toList();
        environment
                .pickElements(followers, members.size() / 2)
                .forEach(member -> member.setLastLogIndex(entries.size()));
        sender.setLastLogIndex(entries.size() + proposals.size());
    }

    private void replicateEntries() {
        if (leader == null || !leader.isLeading()) {
            return;
        }
        for (LedgerMember member : members) {
            if (isLinked(leader, member) && member.isBehind(entries.size(), leader)) {
                member.deliverEntries(
                        entries.size(), leader, member.equals(leader) ? 0 : environment.drawNanos(0.2, 80));
            }
        }
    }

    private Transition commitEntry(byte[] encodedCommand) {
        LedgerState oldState = getState();
        Command command = LedgerFormat.decodeCommand(encodedCommand);
        Transition transition = StateMachine.applyCommand(oldState, command);
        entries.add(new Entry(encodedCommand, transition));
        if (transition.delta() != null) {
            maps.add(transition.state().map());
            commitNanos.add(environment.readNanos());
        }
        listeners.forEach(listener -> listener.observeCommit(oldState, command, transition));
        return transition;
    }

    private boolean hasQuorum(LedgerMember candidate) {
        int linkedCount = 0;
        for (LedgerMember member : members) {
            linkedCount += isLinked(candidate, member) ? 1 : 0;
        }
        return 2 * linkedCount > members.size();
    }

    private boolean isLinked(LedgerMember member, LedgerMember other) {
        return member.isResponsive()
                && other.isResponsive()
                && environment.network.isLinkOpen(member.getEndpoint(), other.getEndpoint())
                && environment.network.isLinkOpen(other.getEndpoint(), member.getEndpoint());
    }
}
