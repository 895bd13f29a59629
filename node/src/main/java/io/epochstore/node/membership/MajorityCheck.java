package io.epochstore.node.membership;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerMembership;
import io.epochstore.core.message.LedgerRequest.ProbeMajority;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.ProbeAck;
import io.epochstore.core.runtime.BatchPacer;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.core.settings.Setting;
import io.epochstore.node.NodeContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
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
    private static final ProbeMajority PROBE = new ProbeMajority(0);

    /** Told whether the majority answered in time. */
    public interface Callback {
        void complete(boolean hasMajority);
    }

    private record WriteWaiter(long sequence, long arrivalNanos, Callback callback) {}

    private record EpochWaiter(long sequence, long arrivalNanos, LongConsumer callback) {}

    private static final class Member {
        long sentSequence;
        long ackedSequence;
        boolean isBusy;

        @Nullable
        ProbeAck lastAck;
    }

    private final NodeContext context;
    private final LedgerDirectory directory;
    private final MapWatcher mapWatcher;
    private final Map<Endpoint, Member> members = new LinkedHashMap<>();
    private final Deque<WriteWaiter> writeWaiters = new ArrayDeque<>();
    private final Deque<EpochWaiter> epochWaiters = new ArrayDeque<>();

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
    private boolean isCutOff;

    private long leaseNanos;
    private boolean hasLease;
    private long leaseStartNanos;

    public MajorityCheck(NodeContext context, LedgerDirectory directory, MapWatcher mapWatcher) {
        this.context = context;
        this.directory = directory;
        this.mapWatcher = mapWatcher;
        this.pacer = new BatchPacer(context.loop(), this::sendProbes);
        this.nextSendNanos = context.loop().readNanos();
        context.view().addListener(map -> leaseNanos = map.settings().getValue(Setting.LEASE_TIME));
    }

    /** Whether the latest check failed. A node that is cut off stores nothing, and keeps probing. */
    public boolean isCutOff() {
        return isCutOff;
    }

    public Response.Failure createFailure() {
        return context.view()
                .createFailure(ErrorCode.NO_QUORUM, "the node cannot reach a majority of the ledger's members");
    }

    public void awaitMajority(Callback callback) {
        long nowNanos = context.loop().readNanos();
        if (hasLease && nowNanos - leaseStartNanos < leaseNanos) {
            if (nowNanos - leaseStartNanos > leaseNanos / 2) {
                refresh();
            }
            callback.complete(true);
        } else if (isCutOff || writeWaiters.size() >= MAX_WAITERS) {
            callback.complete(false);
        } else {
            unprobedWriteCount++;
            writeWaiters.addLast(new WriteWaiter(requestProbe(), nowNanos, callback));
        }
    }

    /** Passes to {@code callback} an epoch that is at least every epoch committed before this call, or 0. */
    public void readFreshEpoch(LongConsumer callback) {
        if (isCutOff || epochWaiters.size() >= MAX_WAITERS) {
            callback.accept(0);
        } else {
            epochWaiters.addLast(new EpochWaiter(requestProbe(), context.loop().readNanos(), callback));
            scheduleSend();
        }
    }

    /** Starts a check unless one is in progress, to learn the membership or to renew the lease. */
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

    /** Writes also wait for a paced sync, so pacing their probes adds little latency. Reads of the epoch are not paced. */
    private boolean isPaced() {
        return epochWaiters.isEmpty() && !pacer.isDue(unprobedWriteCount);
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
        if (writeWaiters.isEmpty() && epochWaiters.isEmpty()) {
            return;
        }
        if (isPaced() || context.loop().readNanos() - nextSendNanos < 0) {
            scheduleSend();
            return;
        }
        long sequence = lastSequence + 1;
        List<Endpoint> endpoints = isCutOff ? directory.listMembersAndSeeds() : directory.listMembers();
        nextMemberIndex++;
        for (int offset = 0; offset < endpoints.size(); offset++) {
            Endpoint endpoint = endpoints.get(Math.floorMod(nextMemberIndex + offset, endpoints.size()));
            Member member = members.computeIfAbsent(endpoint, key -> new Member());
            if (member.isBusy || member.sentSequence >= requiredSequence) {
                continue;
            }
            if (!isCutOff && isMajority(probed -> probed.sentSequence == sequence)) {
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
        context.transport()
                .sendRequest(
                        endpoint,
                        Lane.INTERACTIVE,
                        PROBE,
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
        }
        spacingNanos = TimeUnit.MICROSECONDS.toNanos(ack.minSpacingMicros());
        mapWatcher.observeEpoch(ack.epoch(), endpoint);
        if (!ack.membership().equals(directory.getMembership())) {
            updateMembership();
        }
        completeWriteWaiters();
        completeEpochWaiters();
        if (member.sentSequence < requiredSequence) {
            scheduleSend();
        }
    }

    /**
     * Follows the newest membership among the members' latest answers. A version can fall, because a configuration counts
     * before it is committed. An outdated membership is safe: any majority of it includes a member that knows the next.
     */
    private void updateMembership() {
        LedgerMembership newest = LedgerDirectory.UNKNOWN_MEMBERSHIP;
        for (Member member : members.values()) {
            if (member.lastAck != null && member.lastAck.membership().version() >= newest.version()) {
                newest = member.lastAck.membership();
            }
        }
        if (!newest.voters().isEmpty() && !newest.equals(directory.getMembership())) {
            directory.setMembership(newest);
            members.keySet().retainAll(directory.listMembers());
            scheduleSend();
        }
    }

    private void completeWriteWaiters() {
        long confirmedSequence = 0;
        while (!writeWaiters.isEmpty()) {
            WriteWaiter waiter = writeWaiters.getFirst();
            if (waiter.sequence > confirmedSequence && !isMajority(member -> member.ackedSequence >= waiter.sequence)) {
                return;
            }
            confirmedSequence = waiter.sequence;
            writeWaiters.removeFirst();
            hasLease = true;
            leaseStartNanos = waiter.arrivalNanos;
            setCutOff(false);
            waiter.callback.complete(true);
        }
    }

    private void completeEpochWaiters() {
        while (!epochWaiters.isEmpty()) {
            long sequence = epochWaiters.getFirst().sequence;
            long epoch = findFreshEpoch(sequence);
            if (epoch == 0) {
                if (isMajority(member -> member.ackedSequence >= requiredSequence)) {
                    requestProbe(); // An entry is between append and apply.
                }
                return;
            }
            while (!epochWaiters.isEmpty() && epochWaiters.getFirst().sequence == sequence) {
                epochWaiters.removeFirst().callback.accept(epoch);
            }
        }
    }

    /** Returns the epoch of a member that has applied everything in the logs of a majority, or 0. */
    private long findFreshEpoch(long sequence) {
        for (Member candidate : members.values()) {
            ProbeAck applied = candidate.lastAck;
            if (applied != null
                    && applied.epoch() > 0
                    && isMajority(member -> member.ackedSequence >= sequence
                            && member.lastAck != null
                            && member.lastAck.epoch() > 0
                            && member.lastAck.lastLogIndex() <= applied.appliedIndex())) {
                return applied.epoch();
            }
        }
        return 0;
    }

    private boolean isMajority(Predicate<Member> condition) {
        return directory.getMembership().isMajority(endpoint -> {
            Member member = members.get(endpoint);
            return member != null && condition.test(member);
        });
    }

    private void expireWaiters() {
        isExpiryScheduled = false;
        long oldestNanos = context.loop().readNanos() - TIMEOUT_NANOS;
        while (!epochWaiters.isEmpty() && epochWaiters.getFirst().arrivalNanos - oldestNanos < 0) {
            epochWaiters.removeFirst().callback.accept(0);
        }
        while (!writeWaiters.isEmpty() && writeWaiters.getFirst().arrivalNanos - oldestNanos < 0) {
            setCutOff(true);
            writeWaiters.removeFirst().callback.complete(false);
        }
        if (isCutOff) {
            refresh();
        }
        if (!writeWaiters.isEmpty() || !epochWaiters.isEmpty()) {
            requestProbe();
        }
    }

    private void setCutOff(boolean newIsCutOff) {
        if (newIsCutOff != isCutOff) {
            isCutOff = newIsCutOff;
            LOG.info(
                    newIsCutOff
                            ? "cannot reach the ledger's majority; refusing writes"
                            : "reached the ledger's majority");
        }
    }
}
