package io.epochstore.ledger.raft;

import io.epochstore.core.runtime.EventLoop;
import io.epochstore.ledger.log.LedgerLog;
import io.epochstore.ledger.log.LogListener;
import io.epochstore.ledger.log.LogStatus;
import io.epochstore.ledger.log.SubmitResult;
import io.epochstore.ledger.raft.ratis.RatisReplica;
import io.epochstore.ledger.raft.ratis.RatisStateMachine.AppliedState;
import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.Outcome;
import io.epochstore.ledger.state.Transition;
import java.io.IOException;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The coordinator's view of Raft. It hands applied entries to the event loop, and derives the member's status from what
 * the loop has received, so that the status never runs ahead of the coordinator's state.
 */
final class ReplicatedLog implements LedgerLog {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicatedLog.class);

    private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(8);

    private final EventLoop loop;
    private final RatisReplica replica;
    private final Proposer proposer;
    private final NavigableMap<Long, CompletableFuture<EntryId>> deliveriesByIndex = new TreeMap<>();

    /** Written on the loop, under this object's monitor. */
    private volatile EntryId deliveredEntry = EntryId.NONE;

    private volatile long catchUpIndex = Long.MAX_VALUE;
    private volatile boolean isCaughtUp;

    ReplicatedLog(EventLoop loop, RatisReplica replica, Proposer proposer) {
        this.loop = loop;
        this.replica = replica;
        this.proposer = proposer;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The callback receives every failure.
    public void submitCommand(Command command, Consumer<SubmitResult> callback) {
        if (!isLeader()) {
            loop.execute(() -> callback.accept(new SubmitResult.NotLeader()));
            return;
        }
        CompletableFuture<Outcome> outcome = command instanceof Command.Barrier
                ? proposer.commitBarrier().thenCompose(entry -> completeAfterDelivery(entry, Outcome.APPLIED))
                : proposer.proposeCommand(command)
                        .thenCompose(result -> completeAfterDelivery(result.entry(), result.outcome()));
        outcome.<SubmitResult>thenApply(SubmitResult.Committed::new)
                .exceptionally(failure -> failure.getCause() instanceof RatisReplica.NotAppendedException refusal
                        ? new SubmitResult.NotLeader(String.valueOf(refusal.getMessage()))
                        : new SubmitResult.Unknown(String.valueOf(failure.getCause())))
                .thenAccept(result -> loop.execute(() -> callback.accept(result)));
    }

    @Override
    public LogStatus getStatus() {
        Voter leader = replica.findLeader();
        return new LogStatus(
                replica.getSelf().name(),
                leader == null ? null : leader.name(),
                isLeader(),
                isCaughtUp(),
                replica.getDurableIndex(),
                replica.getMembership());
    }

    @Override
    public void yieldLeadership() {
        try {
            replica.yieldLeadership();
        } catch (IOException e) {
            LOG.warn("cannot step down: {}", e.getMessage());
        }
    }

    /** Whether this member is a voter and has applied an entry that was committed after its start. */
    boolean isCaughtUp() {
        if (!isCaughtUp
                && deliveredEntry.index() >= catchUpIndex
                && replica.getVoterSet().hasJoined(replica.getSelf())) {
            isCaughtUp = true;
        }
        return isCaughtUp;
    }

    /** Sets the index of an entry that was committed after this member's start. */
    void setCatchUpIndex(long index) {
        catchUpIndex = index;
    }

    /** Passes an applied entry to {@code listener} on the loop. Called in log order. */
    void deliverEntry(LogListener listener, AppliedState applied, @Nullable Transition transition) {
        loop.execute(() -> {
            if (transition != null) {
                listener.acceptTransition(applied.entry().index(), transition);
            } else {
                listener.acceptState(applied.entry().index(), applied.state());
            }
            synchronized (this) {
                deliveredEntry = applied.entry();
                notifyAll();
                while (!deliveriesByIndex.isEmpty()
                        && deliveriesByIndex.firstKey() <= applied.entry().index()) {
                    deliveriesByIndex.pollFirstEntry().getValue().complete(applied.entry());
                }
            }
        });
    }

    /** Waits until the loop has received the entry at {@code index}. Returns false at {@code deadlineNanos}. */
    synchronized boolean awaitDelivery(long index, long deadlineNanos) throws InterruptedException {
        while (deliveredEntry.index() < index) {
            long remainingNanos = deadlineNanos - loop.readNanos();
            if (remainingNanos <= 0) {
                return false;
            }
            TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
        }
        return true;
    }

    /** The coordinator expects a command's transition before its outcome, and the {@link PublicationGate} delays the former. */
    private synchronized CompletableFuture<Outcome> completeAfterDelivery(EntryId entry, Outcome outcome) {
        return deliveredEntry.index() >= entry.index()
                ? CompletableFuture.completedFuture(outcome)
                : deliveriesByIndex
                        .computeIfAbsent(entry.index(), _ -> new CompletableFuture<>())
                        .thenApply(_ -> outcome)
                        .orTimeout(DELIVERY_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    }

    private boolean isLeader() {
        return isCaughtUp() && replica.isLeader() && deliveredEntry.term() == replica.getTerm();
    }
}
