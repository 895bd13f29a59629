package io.epochstore.client;

import io.epochstore.client.routing.Peer;
import io.epochstore.client.routing.Route;
import io.epochstore.client.routing.TrafficClass;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.rpc.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * P3: one write. It goes to every live member of the current set, and is saved once two of them have acknowledged it in
 * the same partition epoch. A new one repeats it, without the content where a member already has that.
 *
 * <p>The operation outlives its callback while the third copy is on its way. That copy is sent again only after a stale
 * epoch, and is left to sync if the node fails or has fallen far behind. An overloaded node gets most small third copies only if
 * the write is late without them.
 */
final class WriteOperation extends ClientOperation {
    /** For {@code fixedEpoch}: the write follows the newest map. */
    static final long NEWEST_EPOCH = -1;

    /** The deadline grows with the size as if the transfer ran at 4 MB/s. */
    static final long TIMEOUT_NANOS_PER_BYTE = 250;

    /** A write that makes no progress gets the deadline of a blob of at most this size. */
    private static final long MAX_STALL_BYTES = 32 << 20;

    private static final long MIN_BACKLOG_CHARGE_BYTES = 16 << 10;
    private static final long MAX_BACKLOG_CHARGE_BYTES = 2 << 20;

    final WriteTarget target;
    final Digest digest;
    final BlobSource source;
    boolean hasRetried;

    /** The ID that the namespace's name has in the newest map. */
    long namespaceId;

    /** The epoch that the next requests carry. */
    long mapEpoch;

    private final long fixedEpoch;
    private final Consumer<PutResult> callback;
    private final List<ReplicaWrite> replicas = new ArrayList<>(ReplicaSet.SIZE);
    private final WriteAdmission admission;
    private long lastUploadProgressNanos;
    private long lastPongNanos;
    private @Nullable UploadBarrier uploadBarrier;
    private boolean hasAcknowledgment;
    private long firstAcknowledgmentNanos;
    private boolean isSaved;

    /** The partition epoch of the acknowledgments that have saved the blob. */
    private long savedEpoch;

    /** The later of the epochs of the second acknowledgment and of its request. */
    private long reportedEpoch;

    private boolean isReported;
    private boolean hasFailedReplica;
    private boolean isContentVerified;

    /** The overloaded member that gets no copy while the others can be expected to save the blob. */
    private @Nullable Peer sparedPeer;

    /** Set while the content is being hashed. */
    private @Nullable Runnable hashCanceller;

    private Runnable verificationListener = this::advance;

    private WriteOperation(
            OperationContext context,
            WriteTarget target,
            BlobSource source,
            long fixedEpoch,
            Consumer<PutResult> callback) {
        super(context, context.writeTicks);
        this.target = target;
        digest = target.digest();
        this.source = source;
        isContentVerified = target.isDigestComputed();
        this.fixedEpoch = fixedEpoch;
        this.callback = callback;
        admission = new WriteAdmission(this, source.getSize());
        lastUploadProgressNanos = startNanos;
        lastPongNanos = startNanos;
    }

    /**
     * Starts a write.
     *
     * @param fixedEpoch the epoch of a write that is never retried, or {@link #NEWEST_EPOCH}
     */
    static void startWrite(
            OperationContext context,
            WriteTarget target,
            BlobSource source,
            long fixedEpoch,
            Consumer<PutResult> callback) {
        new WriteOperation(context, target, source, fixedEpoch, callback).start();
    }

    @Override
    void advance() {
        Route route = context.router.findRoute(digest);
        if (route == null || (!isSaved && !isOverdue() && fixedEpoch > route.getEpoch())) {
            awaitNewMap();
            return;
        }
        Namespace namespace = target.findNamespace(route.getMap());
        if (namespace == null) {
            if (isSaved || checkFreshness(route)) {
                abort(target.createRefusal(route.getMap()));
            }
            return;
        }
        namespaceId = namespace.id();
        if (!admission.tryAdmit(route)) {
            return;
        }
        mapEpoch = fixedEpoch == NEWEST_EPOCH ? route.getEpoch() : fixedEpoch;
        long epoch = getFencingEpoch(route);
        for (int index = 0; index < ReplicaSet.SIZE && !isFinished(); index++) {
            if (route.isLive(index)) {
                advanceMember(route, route.getPeer(index), epoch);
            }
        }
        if (!isFinished()) {
            finishIfIdle(route, epoch);
        }
    }

    /** Whether the requests carry the partition epoch too, and so are accepted in other epochs. */
    boolean isFencedByPartition() {
        return fixedEpoch == NEWEST_EPOCH;
    }

    /** Returns the epoch that two acknowledgments must share. */
    private long getFencingEpoch(Route route) {
        return fixedEpoch == NEWEST_EPOCH ? route.getPartitionEpoch() : fixedEpoch;
    }

    @Override
    void handleTick() {
        permitFreshEpochRetry();
        if (!isSaved && fixedEpoch == NEWEST_EPOCH) {
            replicas.forEach(ReplicaWrite::permitRetry);
        }
        if (source.getSize() > MAX_STALL_BYTES) {
            replicas.forEach(ReplicaWrite::checkCommitProgress);
        }
        advance();
    }

    @Override
    boolean isWaiting() {
        boolean hasQueuedReplica = false;
        for (ReplicaWrite replica : replicas) {
            if (replica.hasFailed()) {
                return false;
            }
            hasQueuedReplica |= replica.isQueued();
        }
        return hasQueuedReplica || admission.isWaiting();
    }

    @Override
    boolean hasResult() {
        return isSaved;
    }

    @Override
    boolean isAdmitted() {
        return admission.isAdmitted();
    }

    @Override
    boolean canFinishWithoutSlot() {
        int sentCount = 0;
        for (ReplicaWrite replica : replicas) {
            sentCount += replica.isQueued() || replica.hasFailed() ? 0 : 1;
        }
        return !isSaved && sentCount >= ReplicaSet.WRITE_QUORUM;
    }

    /** The time counts from the last progress of an upload, so that a write in a queue that moves does not time out. */
    @Override
    long getDeadlineNanos() {
        if (hashCanceller != null) {
            recordUploadProgress(context.loop.readNanos());
        }
        for (ReplicaWrite replica : replicas) {
            StagedUpload upload = replica.findUpload();
            if (upload != null) {
                recordUploadProgress(upload.getLastProgressNanos());
            } else if (replica.isWaitingForBuffer()) {
                replica.recordQueueProgress();
            }
        }
        long size = source.getSize();
        long totalNanos = size * TIMEOUT_NANOS_PER_BYTE;
        long stallNanos = Math.max(0, lastPongNanos - lastUploadProgressNanos)
                + Math.min(size, MAX_STALL_BYTES) * TIMEOUT_NANOS_PER_BYTE;
        return lastUploadProgressNanos + context.timeoutNanos + Math.min(totalNanos, stallNanos);
    }

    @Override
    void checkTransfers() {
        long nowNanos = context.loop.readNanos();
        for (ReplicaWrite replica : replicas) {
            if (replica.isInLongTransfer() && nowNanos - startNanos < Transport.MAX_EXTENSION_NANOS) {
                recordUploadProgress(nowNanos);
            }
        }
    }

    @Override
    void handleDeadline(Failure failure) {
        ErrorCode code = switch (failure.code()) {
            case NO_QUORUM -> failure.code();
            // With one full member, the cause is whatever has kept the other two from saving the blob.
            case NO_SPACE ->
                replicas.stream().filter(ReplicaWrite::lacksSpace).count() >= ReplicaSet.WRITE_QUORUM
                        ? failure.code()
                        : ErrorCode.UNAVAILABLE;
            // A silent member may have the blob, whose write no quota refuses.
            case QUOTA_EXCEEDED -> isRefusedByQuota() ? failure.code() : ErrorCode.UNAVAILABLE;
            default -> isClientRefusal(failure.code()) ? failure.code() : ErrorCode.UNAVAILABLE;
        };
        abort(new Failed(code, failure.message()));
    }

    /**
     * Whether {@code staged} may commit its upload. Once a member lacks space, that needs a second member with the content. A member
     * that cannot fetch an unsaved blob never completes its sync.
     */
    boolean mayCommitUpload(ReplicaWrite staged) {
        boolean hasRefusal = false;
        for (ReplicaWrite other : replicas) {
            if (!other.equals(staged) && (other.hasAcknowledged() || other.isStagedCommitNext())) {
                return true;
            }
            hasRefusal |= other.lacksSpace();
        }
        return !hasRefusal;
    }

    /** Whether the content may add or renew a claim without being sent. */
    boolean isContentTrusted() {
        return isContentVerified || (source.isTrusted() && !target.mustVerifyContent());
    }

    /** Called once a replica or this client has compared the whole content with the digest. */
    void recordVerification() {
        isContentVerified = true;
        source.recordVerification();
    }

    /** Returns whether the content is known to match the digest. If not, hashes it, and then advances or aborts the write. */
    boolean tryVerifyContent() {
        if (!isContentVerified && hashCanceller == null) {
            // The source may fail a read at once, and the write must not end within a replica's step.
            hashCanceller = context.loop.schedule(0, this::hashContent)::cancel;
        }
        return isContentVerified;
    }

    private void hashContent() {
        hashCanceller = new Transfers(context)
                .computeDigest(
                        source,
                        contentDigest -> {
                            hashCanceller = null;
                            if (contentDigest.equals(digest)) {
                                recordVerification();
                                recordUploadProgress(context.loop.readNanos());
                                verificationListener.run();
                            } else {
                                abort(WriteTarget.createMismatch(contentDigest, digest));
                            }
                        },
                        this::abort);
    }

    UploadBarrier getUploadBarrier() {
        if (uploadBarrier == null) {
            uploadBarrier = new UploadBarrier(context);
        }
        return uploadBarrier;
    }

    void recordUploadProgress(long timeNanos) {
        lastUploadProgressNanos += Math.max(0, timeNanos - lastUploadProgressNanos);
    }

    void recordPong() {
        lastPongNanos = context.loop.readNanos();
    }

    void handleAcknowledgment(ReplicaWrite replica, long storedEpoch) {
        long epoch = replica.getAcknowledgedEpoch();
        if (!hasAcknowledgment) {
            hasAcknowledgment = true;
            firstAcknowledgmentNanos = context.loop.readNanos();
        }
        if (!isSaved && countAcknowledgments(epoch, false) >= ReplicaSet.WRITE_QUORUM) {
            if (target.mustVerifyContent() && !tryVerifyContent()) {
                verificationListener = () -> handleAcknowledgment(replica, storedEpoch);
                return;
            }
            isSaved = true;
            if (source.getSize() <= Limits.MAX_INLINE_BYTES) {
                context.router.getWriteLatency().recordSavedWrite(context.loop.readNanos() - startNanos);
            }
            savedEpoch = epoch;
            reportedEpoch = storedEpoch;
        }
        advance();
        if (!isSaved || isReported) {
            return;
        }
        // A substitute lacks the old blobs, so the third member can best tell whether the blob was saved before.
        long waitNanos = countAcknowledgments(savedEpoch, true) == 1 && !hasRetried
                ? firstAcknowledgmentNanos + Limits.MAX_TIE_BREAK_NANOS - context.loop.readNanos()
                : 0;
        if (waitNanos > 0) {
            context.loop.schedule(waitNanos, this::reportSaved);
        } else {
            reportSaved();
        }
    }

    private int countAcknowledgments(long epoch, boolean mustHaveBeenPresent) {
        int count = 0;
        for (ReplicaWrite replica : replicas) {
            count += replica.getAcknowledgedEpoch() == epoch && (replica.wasPresent() || !mustHaveBeenPresent) ? 1 : 0;
        }
        return count;
    }

    private void reportSaved() {
        if (isSaved && !isReported) {
            isReported = true;
            boolean wasAlreadySaved = wasPresent() && !mayHaveFoundOwnCopies(savedEpoch);
            if (source.getSize() > Limits.MAX_INLINE_BYTES) {
                context.duplicatePredictor.recordWrite(wasAlreadySaved);
            }
            callback.accept(new PutResult.Saved(digest, source.getSize(), reportedEpoch, wasAlreadySaved));
        }
    }

    /** One copy suffices if the members that lacked the blob may lack any earlier one, so that the third may be slow or fail. */
    private boolean wasPresent() {
        int presentCount = countAcknowledgments(savedEpoch, true);
        Route route = presentCount == 1 ? context.router.findRoute(digest) : null;
        if (route == null) {
            return presentCount >= ReplicaSet.WRITE_QUORUM;
        }
        return replicas.stream()
                .filter(ReplicaWrite::wasAbsent)
                .allMatch(replica -> route.getAssignment()
                        .mayLackEarlierBlobs(replica.getPeer().getNodeId()));
    }

    /**
     * Before a retry, sync can spread a copy that this write has stored on one member to the two others. They
     * deny such a copy for the length of a request's timeout.
     */
    private boolean mayHaveFoundOwnCopies(long epoch) {
        if (!hasRetried || replicas.stream().noneMatch(replica -> replica.mayHaveAddedCopy(epoch))) {
            return false;
        }
        return context.loop.readNanos() - startNanos >= WriteSequence.REQUEST_TIMEOUT_NANOS;
    }

    void handleFailure(Failure failure, Peer peer) {
        ErrorCode code = failure.code();
        boolean isStale = code == ErrorCode.STALE_EPOCH;
        if (code == ErrorCode.DIGEST_MISMATCH
                || code == ErrorCode.TOO_LARGE
                || (code == ErrorCode.QUOTA_EXCEEDED && isRefusedByQuota())
                || (code == ErrorCode.NO_SPACE && isRefusedByFullCluster())
                || checkRefusal(failure, peer, context.router.findRoute(digest))
                || (isStale && fixedEpoch != NEWEST_EPOCH)) {
            abort(new Failed(code, failure.message()));
            return;
        }
        recordFailure(failure);
        resumeTicks();
        hasFailedReplica |= !isStale;
        if (isStale && context.router.isMapBehind()) {
            awaitNewMap();
        }
        advance();
    }

    /**
     * Whether the blob is new to the namespace at every live member, and at two or more. If one has it, sync may bring it to another before the
     * deadline, and the write is then a renewal.
     */
    private boolean isRefusedByQuota() {
        Route route = context.router.findRoute(digest);
        return route != null
                && IntStream.range(0, ReplicaSet.SIZE).filter(route::isLive).count() >= ReplicaSet.WRITE_QUORUM
                && IntStream.range(0, ReplicaSet.SIZE).filter(route::isLive).allMatch(index -> {
                    ReplicaWrite replica = findReplica(route.getPeer(index));
                    return replica != null && replica.isOverQuota(getFencingEpoch(route));
                });
    }

    /** Whether every member lacks space, and no later map can offer a substitute. */
    private boolean isRefusedByFullCluster() {
        Route route = context.router.findRoute(digest);
        return route != null
                && IntStream.range(0, ReplicaSet.SIZE)
                        .mapToObj(index -> findReplica(route.getPeer(index)))
                        .allMatch(replica -> replica != null && replica.lacksSpace())
                && route.getMap().isFull();
    }

    /** Ends the write, with {@code error} unless it is already saved. */
    void abort(Failed error) {
        finish();
        if (!isSaved) {
            callback.accept(error);
        }
    }

    private void advanceMember(Route route, Peer peer, long epoch) {
        ReplicaWrite replica = findReplica(peer);
        if (replica == null) {
            if ((peer.isBacklogFull() && (isSaved || canSkipMember(route, peer))) || trySpareMember(route, peer)) {
                return;
            }
            replica = new ReplicaWrite(this, peer);
            replicas.add(replica);
        }
        if (isSaved) {
            if (replica.hasAcknowledged()) {
                return;
            }
            if (replica.isQueued() && peer.isBacklogFull()) {
                replicas.remove(replica);
                replica.release();
                return;
            }
            replica.chargeBacklog(Math.clamp(source.getSize(), MIN_BACKLOG_CHARGE_BYTES, MAX_BACKLOG_CHARGE_BYTES));
        }
        replica.advance(peer, epoch);
    }

    /** Whether the two other members can be expected to save the blob. */
    private boolean canSkipMember(Route route, Peer peer) {
        for (int index = 0; index < ReplicaSet.SIZE; index++) {
            Peer other = route.getPeer(index);
            if (!other.equals(peer) && (!route.isLive(index) || other.isBacklogFull())) {
                return false;
            }
        }
        return !hasFailedReplica && !isStalled() && !isWaiting();
    }

    /** Returns whether {@code peer} is overloaded and the write does without it, for now. */
    private boolean trySpareMember(Route route, Peer peer) {
        if (isSaved) {
            // With one copy present, the third member tells whether the blob was saved before.
            return peer.equals(sparedPeer) && countAcknowledgments(savedEpoch, true) != 1;
        }
        if (!peer.getThirdCopyFilter().isOverloaded()
                || source.getSize() > Limits.MAX_INLINE_BYTES
                || hasFailedReplica
                || context.loop.readNanos() - startNanos
                        >= context.router.getWriteLatency().getLateNanos()) {
            return false;
        }
        for (int index = 0; index < ReplicaSet.SIZE; index++) {
            Peer other = route.getPeer(index);
            if (!other.equals(peer) && (!route.isLive(index) || !canAcknowledgePromptly(other))) {
                return false;
            }
        }
        if (sparedPeer == null && peer.getThirdCopyFilter().trySkipCopy()) {
            sparedPeer = peer;
            context.skippedCopyCount++;
        }
        return peer.equals(sparedPeer);
    }

    /** A copy that waits for a full window, as that of a dead member, neither fails nor lets the write have ticks. */
    private static boolean canAcknowledgePromptly(Peer peer) {
        return !peer.isBacklogFull()
                && !peer.getWindow(TrafficClass.SMALL_WRITE).isFull()
                && !peer.getThirdCopyFilter().isOverloaded();
    }

    /** Ends a saved write, or one that may not be retried, once no writable member has an attempt in progress. */
    private void finishIfIdle(Route route, long epoch) {
        boolean isInProgress = hashCanceller != null;
        for (ReplicaWrite replica : replicas) {
            if (!route.isWritable(replica.getPeer())) {
                replica.cancelAttempt();
            } else if (!isSaved || !replica.hasAcknowledged()) {
                isInProgress |= replica.isInProgress(epoch);
            }
        }
        if (!isInProgress && isSaved) {
            finish();
        } else if (!isInProgress && fixedEpoch != NEWEST_EPOCH) {
            handleDeadline(getMostSpecificFailure());
        }
    }

    private @Nullable ReplicaWrite findReplica(Peer peer) {
        for (ReplicaWrite replica : replicas) {
            if (replica.getPeer().getNodeId() == peer.getNodeId()) {
                return replica;
            }
        }
        return null;
    }

    private void finish() {
        markFinished();
        if (hashCanceller != null) {
            hashCanceller.run();
        }
        admission.leaveQueues();
        replicas.forEach(ReplicaWrite::release);
        source.close();
        reportSaved();
    }
}
