package io.epochstore.node.replica;

import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.map.EpochLease;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.message.Response.Stored;
import io.epochstore.node.membership.MajorityCheck;
import io.epochstore.node.membership.NodeContext;
import io.epochstore.store.QueueShedder;
import io.epochstore.store.WriteResult;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Answers an admitted write after its fsync and its majority check (P9), which overlap. */
public final class WriteAcknowledger {
    /** Half of the timeout of a {@code Put}. */
    private static final long TARGET_DISK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A large write starts a majority check of its own only this long after the last one. */
    private static final long LARGE_WRITE_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private final QueueShedder diskQueue = new QueueShedder(TARGET_DISK_DELAY_NANOS);
    private final NodeContext context;
    private final MajorityCheck majorityCheck;
    private final ConfirmedCopies confirmedCopies;
    private final TrafficMeter meter;
    private final LongConsumer latencyListener;

    /**
     * The large writes whose majority checks start together, at the latest when one of them is durable. They wait for the disk much
     * longer than for a probe, and arrive too far apart to share one otherwise. See {@code journal/one-pass-writes.md}.
     */
    private final Deque<Acknowledgment> uncheckedWrites = new ArrayDeque<>();

    private long lastCheckNanos;
    private long diskWaitNanos;
    private long majorityWaitNanos;
    private long totalWaitNanos;

    public WriteAcknowledger(
            NodeContext context,
            MajorityCheck majorityCheck,
            ConfirmedCopies confirmedCopies,
            TrafficMeter meter,
            LongConsumer latencyListener) {
        this.context = context;
        this.majorityCheck = majorityCheck;
        this.confirmedCopies = confirmedCopies;
        this.meter = meter;
        this.latencyListener = latencyListener;
        lastCheckNanos = context.loop().readNanos() - LARGE_WRITE_CHECK_INTERVAL_NANOS;
    }

    public WriteWaits getWaits() {
        return new WriteWaits(diskWaitNanos, majorityWaitNanos, totalWaitNanos);
    }

    /** Whether a new write would wait for the disk until its client has given up. */
    boolean shouldShedWrite() {
        return diskQueue.shouldShed(context.loop().readNanos());
    }

    /** Starts the majority check, and returns the callback for the store's result. */
    Consumer<WriteResult> beginAcknowledgment(
            Digest digest, Claim claim, long epoch, long size, boolean isPresent, Consumer<Response> responder) {
        // Within a request's timeout, sync may have brought the copy that this same write has stored on another member.
        boolean wasPresent = isPresent && !context.syncedBlobs().containsDigest(digest);
        var acknowledgment = new Acknowledgment(digest, claim, epoch, size, wasPresent, responder);
        diskQueue.recordEntry(acknowledgment.startNanos);
        if (size > Limits.MAX_INLINE_BYTES
                && acknowledgment.startNanos - lastCheckNanos < LARGE_WRITE_CHECK_INTERVAL_NANOS) {
            acknowledgment.isUnchecked = true;
            uncheckedWrites.add(acknowledgment);
        } else {
            startChecks(acknowledgment.startNanos);
            acknowledgment.checkMajority(acknowledgment.startNanos);
        }
        return acknowledgment;
    }

    private void startChecks(long nowNanos) {
        lastCheckNanos = nowNanos;
        while (!uncheckedWrites.isEmpty()) {
            Acknowledgment write = uncheckedWrites.removeFirst();
            write.isUnchecked = false;
            write.deferralNanos = nowNanos - write.startNanos;
            write.checkMajority(nowNanos);
        }
    }

    private final class Acknowledgment implements Consumer<WriteResult>, MajorityCheck.Callback {
        private final Digest digest;
        private final Claim claim;
        private final long epoch;
        private final long size;
        private final boolean wasPresent;
        private final Consumer<Response> responder;
        private final long startNanos = context.loop().readNanos();
        private final long startRemovalCount = context.store().getRemovalCount();
        private long checkStartNanos;
        private long storedNanos;
        private long checkedNanos;
        private @Nullable Failure failure;
        private int pendingCount = 1;
        private boolean isUnchecked;
        private long deferralNanos;

        Acknowledgment(
                Digest digest, Claim claim, long epoch, long size, boolean wasPresent, Consumer<Response> responder) {
            this.digest = digest;
            this.claim = claim;
            this.epoch = epoch;
            this.size = size;
            this.wasPresent = wasPresent;
            this.responder = responder;
        }

        void checkMajority(long nowNanos) {
            checkStartNanos = nowNanos;
            pendingCount++;
            majorityCheck.awaitMajority(nowNanos, this);
        }

        @Override
        public void accept(WriteResult result) {
            diskQueue.recordCompletion();
            storedNanos = context.loop().readNanos();
            if (result != WriteResult.OK) {
                failure = UploadRegistry.describeFailure(context.view(), result);
            } else if (size <= Limits.MAX_INLINE_BYTES) {
                latencyListener.accept(storedNanos - startNanos);
            }
            if (isUnchecked) {
                startChecks(storedNanos);
            }
            countCompletion(storedNanos);
        }

        @Override
        public void complete(boolean hasMajority) {
            if (!hasMajority) {
                failure = majorityCheck.createFailure();
            }
            checkedNanos = context.loop().readNanos();
            countCompletion(checkedNanos);
        }

        private void countCompletion(long nowNanos) {
            if (--pendingCount > 0) {
                return;
            }
            if (failure == null && nowNanos - checkStartNanos >= EpochLease.DURATION_NANOS) {
                // A pause or a stalled disk has lasted long enough for the node to be declared lost.
                checkMajority(nowNanos);
            } else {
                meter.recordRequest(size, nowNanos - startNanos);
                diskWaitNanos += storedNanos - startNanos;
                majorityWaitNanos += checkedNanos - startNanos - deferralNanos;
                totalWaitNanos += nowNanos - startNanos;
                responder.accept(failure == null ? finishWrite() : failure);
            }
        }

        private Response finishWrite() {
            Failure refusal = majorityCheck.getFence().findRefusal(epoch);
            if (refusal != null) {
                return refusal;
            }
            confirmedCopies.recordAcknowledgment(digest, claim);
            // A copy that failed its verification was replaced, and counts as a removal. In doubt, the blob is new.
            return new Stored(epoch, wasPresent && context.store().getRemovalCount() == startRemovalCount);
        }
    }
}
