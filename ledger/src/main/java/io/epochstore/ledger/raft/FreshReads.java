package io.epochstore.ledger.raft;

import io.epochstore.core.runtime.Lane;
import io.epochstore.ledger.raft.ratis.RatisReplica;
import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.MemberReply;
import io.epochstore.ledger.raft.rpc.MemberRequest;
import io.epochstore.ledger.raft.rpc.Voter;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Linearizable reads on any member: the leader commits an empty entry, and the reader waits for its delivery. Thread-safe. */
final class FreshReads {
    /** A barrier that was requested from the leader of {@code term}. */
    private record RemoteBarrier(long term, CompletableFuture<EntryId> entry) {}

    private static final Logger LOG = LoggerFactory.getLogger(FreshReads.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);
    private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(3);

    /** A request, a heartbeat in progress, an append and a confirmation. */
    private static final int ROUND_TRIPS_PER_BARRIER = 4;

    /** A read may first wait for the barrier of an earlier one. */
    private static final int ROUND_TRIPS_PER_READ = 2 * ROUND_TRIPS_PER_BARRIER;

    private final RatisReplica replica;
    private final Proposer proposer;
    private final ReplicatedLog log;
    private final MemberClient client;
    private final SupersessionCheck supersession;
    private final BarrierBatcher<EntryId> leaderBarriers = new BarrierBatcher<>(this::commitLeaderBarrier);
    private volatile @Nullable RemoteBarrier remoteBarrier;
    private volatile @Nullable String lastRefusal;

    FreshReads(
            RatisReplica replica,
            Proposer proposer,
            ReplicatedLog log,
            MemberClient client,
            SupersessionCheck supersession) {
        this.replica = replica;
        this.proposer = proposer;
        this.log = log;
        this.client = client;
        this.supersession = supersession;
    }

    /** See {@link RaftMember#awaitFreshState}. */
    boolean awaitFreshState(Duration timeout) throws InterruptedException {
        long deadlineNanos = computeDeadlineNanos(timeout);
        for (long remaining = timeout.toNanos(); remaining > 0; remaining = deadlineNanos - System.nanoTime()) {
            try {
                EntryId barrier = leaderBarriers.commitBarrier().get(remaining, TimeUnit.NANOSECONDS);
                lastRefusal = null;
                if (log.awaitDelivery(barrier.index(), deadlineNanos) && log.isCaughtUp()) {
                    return true;
                }
            } catch (ExecutionException e) {
                lastRefusal = e.getCause() == null ? null : e.getCause().getMessage();
                LOG.debug("no barrier was committed", e);
            } catch (TimeoutException e) {
                LOG.debug("no barrier was committed in time", e);
            }
            Thread.sleep(RETRY_INTERVAL);
        }
        return false;
    }

    /** See {@link RaftMember#awaitConfirmedState}. */
    boolean awaitConfirmedState(Duration timeout) throws InterruptedException {
        long deadlineNanos = computeDeadlineNanos(timeout);
        CompletableFuture<Optional<String>> obstacle = supersession.startCheck();
        try {
            return awaitFreshState(timeout)
                    && obstacle.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
                            .isEmpty();
        } catch (ExecutionException | TimeoutException e) {
            LOG.debug("the storage nodes have not confirmed this ledger", e);
            return false;
        }
    }

    /** Returns why a barrier last failed, or null if one has been committed since. */
    @Nullable
    String findLastRefusal() {
        return lastRefusal;
    }

    /** On the leader, commits the barrier that another member has requested. Blocks. */
    EntryId serveBarrier() throws IOException {
        return MemberClient.awaitResult(proposer.commitBarrier());
    }

    /** Fails a barrier that was requested from the leader of a term before {@code appliedTerm}. */
    void abandonBarrierBefore(long appliedTerm) {
        RemoteBarrier barrier = remoteBarrier;
        if (barrier != null && barrier.term() < appliedTerm) {
            // The former leader may be paused. Readers retry with the new one now, not after the call's timeout.
            barrier.entry().completeExceptionally(new IOException("the leader has changed"));
            remoteBarrier = null;
        }
    }

    private long computeDeadlineNanos(Duration timeout) {
        return System.nanoTime()
                + timeout.plus(client.getRoundTrip().multipliedBy(ROUND_TRIPS_PER_READ))
                        .toNanos();
    }

    private CompletableFuture<EntryId> commitLeaderBarrier() {
        long term = replica.getTerm();
        Voter leader = replica.findLeader();
        if (leader == null || leader.equals(replica.getSelf())) {
            return proposer.commitBarrier();
        }
        MemberRequest request = new MemberRequest.CommitBarrier();
        CompletableFuture<EntryId> entry = client.startCall(
                        leader.address(), Lane.INTERACTIVE, request, MemberReply.Barrier.class, BARRIER_TIMEOUT)
                .thenApply(MemberReply.Barrier::entry);
        remoteBarrier = new RemoteBarrier(term, entry);
        return entry;
    }
}
