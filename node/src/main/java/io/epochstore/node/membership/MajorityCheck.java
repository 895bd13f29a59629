package io.epochstore.node.membership;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.probe.ProbeSocket;
import io.epochstore.core.runtime.BatchPacer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * P9: confirms that a majority of the ledger's members has answered a probe that was sent after a request arrived. The
 * same answers are the linearizable read of the epoch that P6 needs.
 *
 * <p>Probes are numbered. A waiter needs a number that no probe had when it arrived, and one probe serves every waiter
 * before it. Writes and clients' reads use datagrams ({@link DatagramProber}), and RPC ({@link RpcProber}) while those fail.
 * Lease renewals use RPC, which keeps the keys of the datagrams current, and datagrams while that fails. See {@code
 * journal/majority-check.md}.
 */
public final class MajorityCheck {
    private static final Logger LOG = LoggerFactory.getLogger(MajorityCheck.class);
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A write waits for this many runs of the timer too. A slow or paused loop has then read the answers that have arrived. */
    private static final int EXPIRY_RUNS_PER_TIMEOUT = 4;

    private static final int MAX_WAITERS = 65_536;

    /** Told whether the majority answered in time. */
    public interface Callback {
        void complete(boolean hasMajority);
    }

    private record WriteWaiter(long sequence, long arrivalNanos, long arrivalRunCount, Callback callback) {}

    private final NodeContext context;
    private final WriteFence fence;
    private final ProbedMembers members;
    private final Deque<WriteWaiter> writeWaiters = new ArrayDeque<>();
    private final EpochReads clientReads;
    private final EpochReads backgroundReads;
    private final BatchPacer pacer;
    private final RpcProber rpcProber;
    private final DatagramProber datagramProber;

    /** The writes that have arrived since the last probe. */
    private int unprobedWriteCount;

    private long lastSequence;
    private long requiredSequence;

    /** The sequence that the newest read of a client needs. */
    private long readSequence;

    private long expiryRunCount;
    private boolean isExpiryScheduled;
    private boolean isMajorityUnreachable;

    public MajorityCheck(NodeContext context, LedgerDirectory directory, MapWatcher mapWatcher, ProbeSocket socket) {
        this.context = context;
        fence = new WriteFence(context);
        members = new ProbedMembers(directory, mapWatcher, fence);
        clientReads = new EpochReads(members);
        backgroundReads = new EpochReads(members);
        pacer = new BatchPacer(context.loop(), this::sendProbe);
        var listener = new Listener();
        rpcProber = new RpcProber(context, directory, members, listener, this::isMajorityUnreachable);
        datagramProber = new DatagramProber(context, directory, members, socket, listener);
    }

    /** Whether the latest check failed. The node then stores nothing, and keeps probing. */
    public boolean isMajorityUnreachable() {
        return isMajorityUnreachable;
    }

    /** Returns whether the node's own connections reach no majority, and probes so that the next call can tell. */
    public boolean testLedgerSilence() {
        requestRpcProbe();
        return isMajorityUnreachable || rpcProber.isMajoritySilent();
    }

    public Response.Failure createFailure() {
        return context.view()
                .createFailure(ErrorCode.NO_QUORUM, "the node cannot reach a majority of the ledger's members");
    }

    public WriteFence getFence() {
        return fence;
    }

    public void awaitMajority(long arrivalNanos, Callback callback) {
        if (isMajorityUnreachable || writeWaiters.size() >= MAX_WAITERS) {
            callback.complete(false);
        } else {
            unprobedWriteCount++;
            writeWaiters.addLast(new WriteWaiter(requestProbe(), arrivalNanos, expiryRunCount, callback));
        }
    }

    /** Records how long a small write has waited for the disk, which a probe may take too. */
    public void recordDiskWait(long waitNanos) {
        datagramProber.recordDiskWait(waitNanos);
    }

    /** Passes to {@code callback} an epoch that is at least every epoch committed before this call, or 0. */
    public void readFreshEpoch(LongConsumer callback) {
        startRead(clientReads, this::requestReadProbe, callback);
        pacer.requestBatch(getPacedCount());
    }

    /** As {@link #readFreshEpoch}, but repeats its probe only a few times a second while a log entry is not applied. */
    void readEpochInBackground(LongConsumer callback) {
        startRead(backgroundReads, this::requestRpcProbe, callback);
    }

    private void startRead(EpochReads reads, LongSupplier probeRequest, LongConsumer callback) {
        if (isMajorityUnreachable || reads.getCount() >= MAX_WAITERS) {
            callback.accept(0);
        } else {
            reads.addRead(probeRequest.getAsLong(), context.loop().readNanos(), callback);
        }
    }

    /** Probes over RPC, to learn the membership and whether a majority is reachable. */
    public void refresh() {
        long sequence = requestRpcProbe();
        if (writeWaiters.isEmpty()) {
            writeWaiters.addLast(
                    new WriteWaiter(sequence, context.loop().readNanos(), expiryRunCount, hasMajority -> {}));
        }
    }

    /** Returns a sequence that no probe has yet, and has such a probe sent after the present task. */
    private long requestProbe() {
        requiredSequence = lastSequence + 1;
        pacer.requestBatch(getPacedCount());
        scheduleExpiry();
        return requiredSequence;
    }

    private long requestReadProbe() {
        readSequence = lastSequence + 1;
        return requestProbe();
    }

    private boolean hasUnprobedRead() {
        return readSequence > datagramProber.getSentSequence() && !clientReads.isEmpty();
    }

    private long requestRpcProbe() {
        long sequence = lastSequence + 1;
        rpcProber.requestProbe(sequence);
        scheduleExpiry();
        return sequence;
    }

    /** Writes also wait for a paced sync, so pacing their probes adds little latency. A client's read makes a probe due. */
    private int getPacedCount() {
        return hasUnprobedRead() ? Integer.MAX_VALUE : unprobedWriteCount;
    }

    private void sendProbe() {
        if (!hasWaiters() || members.isAnswered(requiredSequence)) {
            return;
        }
        if (!pacer.isDue(getPacedCount())) {
            pacer.requestBatch(getPacedCount());
            return;
        }
        datagramProber.requestProbe(requiredSequence, hasUnprobedRead());
        if (!datagramProber.isWorking()) {
            rpcProber.requestProbe(requiredSequence);
        }
    }

    private void scheduleExpiry() {
        if (!isExpiryScheduled) {
            isExpiryScheduled = true;
            context.loop().schedule(TIMEOUT_NANOS / EXPIRY_RUNS_PER_TIMEOUT, this::expireWaiters);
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
        expiryRunCount++;
        long oldestNanos = context.loop().readNanos() - TIMEOUT_NANOS;
        clientReads.expireReads(oldestNanos);
        backgroundReads.expireReads(oldestNanos);
        while (!writeWaiters.isEmpty()
                && writeWaiters.getFirst().arrivalNanos - oldestNanos < 0
                && expiryRunCount - writeWaiters.getFirst().arrivalRunCount >= EXPIRY_RUNS_PER_TIMEOUT) {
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

    private final class Listener implements ProbeListener {
        @Override
        public long startProbe() {
            if (unprobedWriteCount > 0) {
                pacer.recordBatch(unprobedWriteCount);
                unprobedWriteCount = 0;
            }
            return ++lastSequence;
        }

        @Override
        public void handleAnswers() {
            completeWriteWaiters();
            backgroundReads.completeReads();
            clientReads.completeReads();
            if (!clientReads.isEmpty() && members.isAnswered(requiredSequence)) {
                requestReadProbe(); // An entry is between append and apply.
            }
        }

        @Override
        public void handleDatagramTimeout() {
            // The RPC probe also replaces keys that are no longer valid.
            long sequence = requestRpcProbe();
            if (hasWaiters()) {
                datagramProber.requestProbe(sequence, true);
            }
        }

        @Override
        public void handleMembershipChange() {
            datagramProber.discardPlan();
        }
    }
}
