package io.epochstore.node.membership;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerRequest.ProbeMajority;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.ProbeAck;
import io.epochstore.core.runtime.BatchPacer;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.node.membership.ProbedMembers.Member;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * P9: confirms that a majority of the ledger's members has answered a probe that was sent after a request arrived. The
 * same answers are the linearizable read of the epoch that P6 needs.
 *
 * <p>Probes are numbered. A waiter needs a number that no probe had when it arrived, and one probe serves every waiter
 * before it. Each member has at most one probe in flight, so a silent member costs nothing. A probe goes to a bare
 * majority, in rotation, and to the other members only if that has not answered within the spacing.
 */
public final class MajorityCheck {
    private static final Logger LOG = LoggerFactory.getLogger(MajorityCheck.class);
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long FAILURE_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_WAITERS = 65_536;

    /** Told whether the majority answered in time. */
    public interface Callback {
        void complete(boolean hasMajority);
    }

    private record WriteWaiter(long sequence, long arrivalNanos, Callback callback) {}

    private final NodeContext context;
    private final LedgerDirectory directory;
    private final MapWatcher mapWatcher;
    private final ProbedMembers members;
    private final Deque<WriteWaiter> writeWaiters = new ArrayDeque<>();
    private final EpochReads clientReads;
    private final EpochReads backgroundReads;
    private final BatchPacer pacer;

    /** The writes that have arrived since the last probe. */
    private int unprobedWriteCount;

    private long lastSequence;
    private long requiredSequence;
    private int nextMemberIndex;
    private long nextSendNanos;
    private long spacingNanos;
    private boolean isSendScheduled;
    private boolean isExpiryScheduled;
    private boolean isMajorityUnreachable;

    private ProbeMajority probe = new ProbeMajority(0);
    private long minWriteEpoch;

    public MajorityCheck(NodeContext context, LedgerDirectory directory, MapWatcher mapWatcher) {
        this.context = context;
        this.directory = directory;
        this.mapWatcher = mapWatcher;
        this.members = new ProbedMembers(directory);
        this.clientReads = new EpochReads(members);
        this.backgroundReads = new EpochReads(members);
        this.pacer = new BatchPacer(context.loop(), this::sendProbes);
        this.nextSendNanos = context.loop().readNanos();
    }

    /** Whether the latest check failed. The node then stores nothing, and keeps probing. */
    public boolean isMajorityUnreachable() {
        return isMajorityUnreachable;
    }

    public Response.Failure createFailure() {
        return context.view()
                .createFailure(ErrorCode.NO_QUORUM, "the node cannot reach a majority of the ledger's members");
    }

    /** Returns the lowest epoch in which the node may still acknowledge a write, by all answers so far. */
    public long getMinWriteEpoch() {
        return minWriteEpoch;
    }

    public void awaitMajority(long arrivalNanos, Callback callback) {
        if (isMajorityUnreachable || writeWaiters.size() >= MAX_WAITERS) {
            callback.complete(false);
        } else {
            unprobedWriteCount++;
            writeWaiters.addLast(new WriteWaiter(requestProbe(), arrivalNanos, callback));
        }
    }

    /** Passes to {@code callback} an epoch that is at least every epoch committed before this call, or 0. */
    public void readFreshEpoch(LongConsumer callback) {
        startRead(clientReads, callback);
    }

    /** As {@link #readFreshEpoch}, but repeats its probe only a few times a second while a log entry is not applied. */
    void readEpochInBackground(LongConsumer callback) {
        startRead(backgroundReads, callback);
    }

    private void startRead(EpochReads reads, LongConsumer callback) {
        if (isMajorityUnreachable || reads.getCount() >= MAX_WAITERS) {
            callback.accept(0);
        } else {
            reads.addRead(requestProbe(), context.loop().readNanos(), callback);
            scheduleSend();
        }
    }

    /** Starts a check unless one is in progress, to learn the membership and whether a majority is reachable. */
    public void refresh() {
        if (writeWaiters.isEmpty()) {
            writeWaiters.addLast(new WriteWaiter(requestProbe(), context.loop().readNanos(), hasMajority -> {}));
        }
    }

    private long requestProbe() {
        requiredSequence = lastSequence + 1;
        scheduleSend();
        if (!isExpiryScheduled) {
            isExpiryScheduled = true;
            context.loop().schedule(TIMEOUT_NANOS / 4, this::expireWaiters);
        }
        return requiredSequence;
    }

    /** Writes also wait for a paced sync, so pacing their probes adds little latency. Clients' reads are not paced. */
    private boolean isPaced() {
        return clientReads.isEmpty() && !pacer.isDue(unprobedWriteCount);
    }

    private void scheduleSend() {
        if (isSendScheduled) {
            return;
        }
        if (isPaced()) {
            pacer.requestBatch(unprobedWriteCount);
            return;
        }
        isSendScheduled = true;
        context.loop().schedule(Math.max(0, nextSendNanos - context.loop().readNanos()), () -> {
            isSendScheduled = false;
            sendProbes();
        });
    }

    private void sendProbes() {
        if (!hasWaiters()) {
            return;
        }
        if (isPaced() || context.loop().readNanos() - nextSendNanos < 0) {
            scheduleSend();
            return;
        }
        long sequence = lastSequence + 1;
        List<Endpoint> endpoints = isMajorityUnreachable ? directory.listMembersAndSeeds() : directory.listMembers();
        nextMemberIndex++;
        for (int offset = 0; offset < endpoints.size(); offset++) {
            Endpoint endpoint = endpoints.get(Math.floorMod(nextMemberIndex + offset, endpoints.size()));
            Member member = members.getMember(endpoint);
            if (member.isBusy || member.sentSequence >= requiredSequence) {
                continue;
            }
            if (!isMajorityUnreachable && members.isMajority(probed -> probed.sentSequence == sequence)) {
                scheduleSend(); // Asks the other members if these have not answered by then.
                return;
            }
            sendProbe(endpoint, member, sequence);
        }
    }

    private void sendProbe(Endpoint endpoint, Member member, long sequence) {
        member.isBusy = true;
        member.sentSequence = sequence;
        lastSequence = sequence;
        if (unprobedWriteCount > 0) {
            pacer.recordBatch(unprobedWriteCount);
            unprobedWriteCount = 0;
        }
        nextSendNanos = context.loop().readNanos() + spacingNanos;
        if (probe.nodeId() != context.view().getNodeId()) {
            probe = new ProbeMajority(context.view().getNodeId());
        }
        context.transport()
                .sendRequest(
                        endpoint,
                        Lane.INTERACTIVE,
                        probe,
                        TIMEOUT_NANOS / 2,
                        response -> handleResponse(endpoint, member, response));
    }

    private void handleResponse(Endpoint endpoint, Member member, Response response) {
        if (!(response instanceof ProbeAck ack)) {
            member.sentSequence = 0;
            context.loop().schedule(FAILURE_BACKOFF_NANOS, () -> {
                member.isBusy = false;
                scheduleSend();
            });
            return;
        }
        member.isBusy = false;
        member.lastAck = ack;
        // Until it has caught up, a process may have an empty or old disk, and so may not be a voter at all.
        if (ack.epoch() > 0 && ack.memberName().equals(endpoint.name())) {
            member.ackedSequence = member.sentSequence;
            minWriteEpoch = Math.max(minWriteEpoch, ack.minWriteEpoch());
        }
        spacingNanos = TimeUnit.MICROSECONDS.toNanos(ack.minSpacingMicros());
        mapWatcher.observeEpoch(ack.epoch(), endpoint);
        if (!ack.membership().equals(directory.getMembership()) && members.updateMembership()) {
            scheduleSend();
        }
        completeWriteWaiters();
        backgroundReads.completeReads();
        clientReads.completeReads();
        if (!clientReads.isEmpty() && members.isAnswered(requiredSequence)) {
            requestProbe(); // An entry is between append and apply.
        }
        if (member.sentSequence < requiredSequence) {
            scheduleSend();
        }
    }

    private void completeWriteWaiters() {
        long confirmedSequence = 0;
        while (!writeWaiters.isEmpty()) {
            WriteWaiter waiter = writeWaiters.getFirst();
            if (waiter.sequence > confirmedSequence && !members.isAnswered(waiter.sequence)) {
                return;
            }
            confirmedSequence = waiter.sequence;
            writeWaiters.removeFirst();
            setMajorityUnreachable(false);
            waiter.callback.complete(true);
        }
    }

    private boolean hasWaiters() {
        return !writeWaiters.isEmpty() || !clientReads.isEmpty() || !backgroundReads.isEmpty();
    }

    private void expireWaiters() {
        isExpiryScheduled = false;
        long oldestNanos = context.loop().readNanos() - TIMEOUT_NANOS;
        clientReads.expireReads(oldestNanos);
        backgroundReads.expireReads(oldestNanos);
        while (!writeWaiters.isEmpty() && writeWaiters.getFirst().arrivalNanos - oldestNanos < 0) {
            setMajorityUnreachable(true);
            writeWaiters.removeFirst().callback.complete(false);
        }
        if (isMajorityUnreachable) {
            refresh();
        }
        if (hasWaiters()) {
            requestProbe();
        }
    }

    private void setMajorityUnreachable(boolean isUnreachable) {
        if (isUnreachable != isMajorityUnreachable) {
            isMajorityUnreachable = isUnreachable;
            LOG.info(
                    isUnreachable
                            ? "cannot reach the ledger's majority; refusing writes"
                            : "reached the ledger's majority");
        }
    }
}
