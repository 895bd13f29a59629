package io.epochstore.ledger.raft;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.runtime.Lane;
import io.epochstore.ledger.raft.ratis.RatisReplica;
import io.epochstore.ledger.raft.ratis.RatisStateMachine;
import io.epochstore.ledger.raft.ratis.RatisStateMachine.AppliedState;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.MemberReply;
import io.epochstore.ledger.raft.rpc.MemberRequest;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import io.epochstore.ledger.state.Transition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Withholds applied entries from the coordinator until a majority of the voters has computed the same map. A diverged member
 * thus publishes no map of its own in the time that {@link DivergenceDetector} needs to stop it. Thread-safe.
 */
final class PublicationGate {
    private record Entry(AppliedState applied, @Nullable Transition transition) {}

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);
    private static final Duration ANNOUNCEMENT_INTERVAL = Duration.ofMillis(250);

    /** Each retains a state. A longer backlog is delivered as its last state, like a snapshot. */
    private static final int MAX_PENDING_ENTRIES = 128;

    private final RatisReplica replica;
    private final MemberClient client;
    private final MapChecksums checksums;
    private final RatisStateMachine.Observer observer;
    private final Deque<Entry> pendingEntries = new ArrayDeque<>();
    private @Nullable ClusterMap recordedMap;
    private @Nullable ClusterMap confirmedMap;
    private volatile MemberRequest.@Nullable ConfirmMap lastConfirmation;
    private long releasedIndex = -1;
    private boolean isLogLoaded;

    PublicationGate(
            RatisReplica replica, MemberClient client, MapChecksums checksums, RatisStateMachine.Observer observer) {
        this.replica = replica;
        this.client = client;
        this.checksums = checksums;
        this.observer = observer;
    }

    /** The member's own snapshot passes before this call, since a member publishes nothing until it has caught up. */
    synchronized void markLogLoaded() {
        isLogLoaded = true;
    }

    /** Called in log order. */
    @SuppressWarnings("ReferenceEquality") // An entry without an epoch keeps the same immutable map.
    void acceptApplied(AppliedState applied, @Nullable Transition transition) {
        ClusterMap map = applied.state().map();
        if (map.hasVersion3Rules() && map != recordedMap) {
            recordedMap = map;
            checksums.recordMap(map);
        }
        synchronized (this) {
            if (pendingEntries.isEmpty() && (!isLogLoaded || !map.hasVersion3Rules() || map == confirmedMap)) {
                observer.acceptApplied(applied, transition);
                return;
            }
            boolean isFull = pendingEntries.size() >= MAX_PENDING_ENTRIES;
            if (isFull) {
                pendingEntries.clear();
            }
            pendingEntries.addLast(new Entry(applied, isFull ? null : transition));
            notifyAll();
        }
    }

    /** Confirms the newest pending map, and delivers the entries up to it. Never returns. */
    void deliverEntries() throws InterruptedException {
        while (true) {
            AppliedState newest = awaitPendingState();
            if (confirmMap(newest.state().getEpoch())) {
                releaseEntries(newest);
            } else {
                Thread.sleep(RETRY_INTERVAL);
            }
        }
    }

    /** While this member leads, repeats its last confirmation for the followers that cannot call it. Never returns. */
    @SuppressWarnings("FutureReturnValueIgnored") // The next announcement replaces a lost one.
    void announceConfirmations() throws InterruptedException {
        while (true) {
            MemberRequest request = lastConfirmation;
            if (request != null && replica.isLeader()) {
                for (Voter voter : listOtherVoters(replica.getVoterSet())) {
                    client.startCall(
                            voter.address(), Lane.INTERACTIVE, request, MemberReply.Payload.class, CALL_TIMEOUT);
                }
            }
            Thread.sleep(ANNOUNCEMENT_INTERVAL);
        }
    }

    /** Delivers the entries up to the map of {@code epoch}, if that is pending and has {@code checksum}. */
    void acceptConfirmation(long epoch, long checksum) throws IOException {
        AppliedState pending = findPendingState(epoch);
        if (pending != null) {
            MemberReply.MapChecksum own = checksums.awaitChecksum(epoch);
            if (own.value() == checksum) {
                recordConfirmation(epoch, own);
                releaseEntries(pending);
            }
        }
    }

    private synchronized @Nullable AppliedState findPendingState(long epoch) {
        return pendingEntries.stream()
                .map(Entry::applied)
                .filter(applied -> applied.state().getEpoch() == epoch)
                .reduce((_, later) -> later)
                .orElse(null);
    }

    private synchronized void recordConfirmation(long epoch, MemberReply.MapChecksum own) {
        checksums.confirmChecksum(epoch, own);
        MemberRequest.ConfirmMap last = lastConfirmation;
        if (last == null || last.epoch() < epoch) {
            lastConfirmation = new MemberRequest.ConfirmMap(epoch, own.value());
        }
    }

    private List<Voter> listOtherVoters(VoterSet voterSet) {
        return voterSet.listAllVoters().stream()
                .filter(voter -> !voter.address().equals(replica.getSelf().address()))
                .toList();
    }

    private synchronized AppliedState awaitPendingState() throws InterruptedException {
        while (pendingEntries.isEmpty()) {
            wait();
        }
        return pendingEntries.getLast().applied;
    }

    @SuppressWarnings("ReferenceEquality") // An entry without an epoch keeps the same immutable map.
    private synchronized void releaseEntries(AppliedState confirmed) {
        long confirmedIndex = confirmed.entry().index();
        // This member's own confirmation and the leader's may overlap.
        if (confirmedIndex <= releasedIndex) {
            return;
        }
        releasedIndex = confirmedIndex;
        confirmedMap = confirmed.state().map();
        if (pendingEntries.getFirst().applied.entry().index() > confirmedIndex) {
            // The backlog was dropped during the confirmation.
            observer.acceptApplied(confirmed, null);
        }
        for (Entry entry; (entry = pendingEntries.peekFirst()) != null; pendingEntries.removeFirst()) {
            if (entry.applied.entry().index() > confirmedIndex
                    && entry.applied.state().map() != confirmedMap) {
                return;
            }
            observer.acceptApplied(entry.applied, entry.transition);
            releasedIndex = Math.max(releasedIndex, entry.applied.entry().index());
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Every outcome completes the result.
    private boolean confirmMap(long epoch) {
        VoterSet voterSet = replica.getVoterSet();
        try {
            MemberReply.MapChecksum own = checksums.awaitChecksum(epoch);
            Set<Voter> agreeingVoters = ConcurrentHashMap.newKeySet();
            agreeingVoters.add(replica.getSelf());
            CompletableFuture<Boolean> result = new CompletableFuture<>();
            MemberRequest request = new MemberRequest.GetMapChecksum(epoch);
            CompletableFuture<?>[] calls = listOtherVoters(voterSet).stream()
                    .map(voter -> client.startCall(
                                    voter.address(),
                                    Lane.INTERACTIVE,
                                    request,
                                    MemberReply.MapChecksum.class,
                                    CALL_TIMEOUT)
                            .thenAccept(answer -> {
                                if (answer.value() == own.value()) {
                                    agreeingVoters.add(voter);
                                    // A follower may reach only the leader.
                                    if (answer.isConfirmed() || voterSet.isMajority(agreeingVoters)) {
                                        result.complete(true);
                                    }
                                }
                            }))
                    .toArray(CompletableFuture<?>[]::new);
            CompletableFuture.allOf(calls).whenComplete((_, _) -> result.complete(voterSet.isMajority(agreeingVoters)));
            if (!MemberClient.awaitResult(result)) {
                return false;
            }
            recordConfirmation(epoch, own);
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
