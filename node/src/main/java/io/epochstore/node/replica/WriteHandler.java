package io.epochstore.node.replica;

import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.admission.Deadline;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.BlobRequest.Commit;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Holding;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.node.membership.LocalView;
import io.epochstore.node.membership.MajorityCheck;
import io.epochstore.node.membership.NodeContext;
import io.epochstore.store.ContentPreparer;
import io.epochstore.store.WriteResult;
import io.epochstore.store.index.CopyState;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The replica's side of P3. The epoch check and the append run in one step of the event loop, which is the fence (P2).
 * That includes the claim of a blob that the node already has (R2). A duplicate is acknowledged only after its stored copy has been read.
 */
public final class WriteHandler {
    private final NodeContext context;
    private final MajorityCheck majorityCheck;
    private final UploadRegistry uploads;
    private final WriteAcknowledger acknowledger;
    private final RetryMeter retryMeter;

    public WriteHandler(
            NodeContext context,
            MajorityCheck majorityCheck,
            UploadRegistry uploads,
            WriteAcknowledger acknowledger,
            RetryMeter retryMeter) {
        this.context = context;
        this.majorityCheck = majorityCheck;
        this.uploads = uploads;
        this.acknowledger = acknowledger;
        this.retryMeter = retryMeter;
    }

    /** Whether this node's durable copy of {@code digest} counts as an acknowledgment in the node's epoch. */
    static boolean isWritableReplica(LocalView view, Digest digest) {
        return view.isCurrentMember(view.getMap().getPartition(digest))
                && view.getSelf().isLive();
    }

    public void handlePut(Put request, long deadlineNanos, Consumer<Response> responder) {
        Payload content = request.payload();
        if (content.getLength() > Limits.CHUNK_BYTES) {
            responder.accept(context.view()
                    .createFailure(
                            ErrorCode.TOO_LARGE,
                            "size=%d exceeds the limit of %d bytes for one message"
                                    .formatted(content.getLength(), Limits.CHUNK_BYTES)));
        } else if (acknowledger.shouldShedWrite()) {
            responder.accept(UploadRegistry.describeFailure(context.view(), WriteResult.OVERLOADED));
        } else if (content.getLength() <= Limits.MAX_INLINE_BYTES) {
            putVerified(request, Digest.compute(content.toArray()), content.retainUntil(responder));
        } else {
            hashAndPut(request, deadlineNanos, content.retainUntil(responder));
        }
    }

    /** Hashes on a worker, unless the receiving thread has. Drops a write that has expired in the queue of the workers. */
    private void hashAndPut(Put request, long deadlineNanos, Consumer<Response> responder) {
        Digest contentDigest = ContentPreparer.findContentDigest(request.payload());
        if (contentDigest != null) {
            putVerified(request, contentDigest, responder);
            return;
        }
        EventLoop loop = context.loop();
        ContentPreparer preparer = context.store().getContentPreparer();
        loop.offload(
                () -> Deadline.isExpired(deadlineNanos, loop.readNanos())
                        ? Optional.<Put>empty()
                        : Optional.of((Put) preparer.prepareWrite(request)),
                result -> result.ifPresentOrElse(
                        prepared -> hashAndPut(prepared, deadlineNanos, responder),
                        () -> responder.accept(context.view()
                                .createFailure(ErrorCode.EXPIRED, "the write expired before it was hashed"))));
    }

    private void putVerified(Put request, Digest contentDigest, Consumer<Response> responder) {
        Digest digest = request.digest();
        if (!contentDigest.equals(digest)) {
            responder.accept(context.view()
                    .createFailure(
                            ErrorCode.DIGEST_MISMATCH,
                            "the content has digest=%s, expected %s".formatted(contentDigest, digest)));
            return;
        }
        admitWrite(request.epoch(), request.partitionEpoch(), request.namespaceId(), digest, responder, claim -> {
            boolean isPresent = hasLiveClaim(digest, claim.namespaceId())
                    && context.store().getCopyState(digest) == CopyState.DURABLE;
            Payload content = request.payload();
            var acknowledgment = acknowledger.beginAcknowledgment(
                    digest, claim, context.view().getMapEpoch(), content.getLength(), isPresent, responder);
            context.store().appendBlob(digest, claim, content, acknowledgment);
        });
    }

    public void handleCommit(Commit request, Consumer<Response> responder) {
        Digest digest = request.digest();
        admitWrite(request.epoch(), request.partitionEpoch(), request.namespaceId(), digest, responder, claim -> {
            CopyState state = context.store().getCopyState(digest);
            boolean isInNamespace = hasLiveClaim(digest, claim.namespaceId());
            if (state == CopyState.PENDING
                    || (!isInNamespace && context.store().hasPendingClaim(digest, claim.namespaceId()))) {
                context.store().awaitWrites(() -> handleCommit(request, responder));
                return;
            }
            ChunkedUpload upload = uploads.removeCompleteUpload(request.uploadId(), digest);
            if (upload != null) {
                upload.commit(
                        claim,
                        acknowledger.beginAcknowledgment(
                                digest, claim, context.view().getMapEpoch(), upload.getSize(), false, responder));
            } else if (state == CopyState.DURABLE
                    && isInNamespace
                    && request.isContentUnverified()
                    && context.store().getClaimState(digest, claim) != CopyState.DURABLE) {
                responder.accept(context.view()
                        .createFailure(
                                ErrorCode.HASH_NEEDED,
                                "unverified content cannot renew the claim of digest=" + digest));
            } else if (state == CopyState.DURABLE && (isInNamespace || request.mayAddClaim())) {
                claimStoredCopy(request, claim, isInNamespace, responder);
            } else {
                requestContent(digest, responder);
            }
        });
    }

    /**
     * The claim is appended in the step that admits the commit, which is all that the fence needs, and pins the copy. A second check
     * of the epoch would refuse every verification that lasts longer than an epoch.
     */
    private void claimStoredCopy(Commit request, Claim claim, boolean wasPresent, Consumer<Response> responder) {
        Digest digest = request.digest();
        boolean needsVerification =
                request.verifiedEpoch() < context.view().getSelf().incarnation()
                        || context.store().isDeclaredLost(digest);
        long epoch = context.view().getMapEpoch();
        Consumer<CopyState> completion = state -> commitStoredCopy(request, epoch, claim, wasPresent, state, responder);
        context.store().appendClaim(digest, claim, result -> {
            if (result != WriteResult.OK) {
                responder.accept(UploadRegistry.describeFailure(context.view(), result));
            } else if (needsVerification) {
                context.store().verifyBlob(digest, completion);
            } else {
                completion.accept(CopyState.DURABLE);
            }
        });
    }

    private void commitStoredCopy(
            Commit request,
            long epoch,
            Claim claim,
            boolean wasPresent,
            CopyState verifiedState,
            Consumer<Response> responder) {
        Digest digest = request.digest();
        switch (verifiedState == CopyState.DURABLE ? context.store().getClaimState(digest, claim) : verifiedState) {
            case DURABLE -> {
                uploads.abortUpload(request.uploadId());
                acknowledger
                        .beginAcknowledgment(digest, claim, epoch, 0, wasPresent, responder)
                        .accept(WriteResult.OK);
            }
            case PENDING ->
                responder.accept(
                        context.view().createFailure(ErrorCode.OVERLOADED, "the node is too busy to verify its copy"));
            case ABSENT, DAMAGED -> requestContent(digest, responder);
        }
    }

    private void requestContent(Digest digest, Consumer<Response> responder) {
        uploads.expectContent(digest);
        responder.accept(context.view().createFailure(ErrorCode.CONTENT_NEEDED, "no intact copy or staged upload"));
    }

    public void handleOpenUpload(BlobRequest.OpenUpload request, Consumer<Response> responder) {
        admitStaging(request.digest(), responder, () -> uploads.openUpload(request, responder));
    }

    public void handleStageChunk(StageChunk request, Consumer<Response> responder) {
        admitStaging(request.digest(), responder, () -> uploads.stageChunk(request, responder));
    }

    /** Staging needs no epoch, but is refused early where its commit would be. */
    private void admitStaging(Digest digest, Consumer<Response> responder, Runnable step) {
        if (majorityCheck.isMajorityUnreachable()) {
            responder.accept(majorityCheck.createFailure());
        } else if (!context.view().isRegistered()) {
            responder.accept(context.view().createLagFailure(0));
        } else if (context.view().getNamespaces().isPurged(digest)) {
            responder.accept(createPurgeFailure(digest));
        } else {
            step.run();
        }
    }

    /** Passes the write's claim to {@code append} in the same step as the checks that permit it, or refuses the write. */
    private void admitWrite(
            long epoch,
            long partitionEpoch,
            long namespaceId,
            Digest digest,
            Consumer<Response> responder,
            Consumer<Claim> append) {
        if (partitionEpoch == 0 || context.view().isAtLeast(epoch)) {
            context.view()
                    .awaitEpoch(
                            epoch,
                            () -> decideWrite(epoch, partitionEpoch, namespaceId, digest, null, responder, append));
            return;
        }
        // A node that is behind may accept the write. It refuses only by the client's map, which may have lifted a
        // quota, for example.
        context.view()
                .awaitEpoch(
                        partitionEpoch,
                        () -> decideWrite(
                                epoch,
                                partitionEpoch,
                                namespaceId,
                                digest,
                                null,
                                _ -> context.view()
                                        .awaitEpoch(
                                                epoch,
                                                () -> decideWrite(
                                                        epoch,
                                                        partitionEpoch,
                                                        namespaceId,
                                                        digest,
                                                        null,
                                                        responder,
                                                        append)),
                                append));
    }

    /** {@code peerHolding} is the result of a {@link ClaimLookup}, or null before one. */
    private void decideWrite(
            long epoch,
            long partitionEpoch,
            long namespaceId,
            Digest digest,
            @Nullable Holding peerHolding,
            Consumer<Response> refusalHandler,
            Consumer<Claim> append) {
        Namespace namespace = context.view().getNamespaces().findOpenById(namespaceId);
        Failure refusal = findRefusal(epoch, partitionEpoch, digest);
        if (refusal == null) {
            refusal = namespace == null
                    ? context.view().createNamespaceFailure(epoch, namespaceId)
                    : findPurgeRefusal(digest);
        }
        if (refusal == null && peerHolding != Holding.HELD) {
            refusal = findNewBlobRefusal(Objects.requireNonNull(namespace), digest);
            if (refusal != null && peerHolding == null && mayLackEarlierBlobs(digest)) {
                ClaimLookup.lookUpClaim(
                        context,
                        digest,
                        namespaceId,
                        holding -> decideWrite(
                                epoch, partitionEpoch, namespaceId, digest, holding, refusalHandler, append));
                return;
            }
            if (refusal != null && peerHolding == Holding.UNKNOWN) {
                refusal = context.view()
                        .createFailure(
                                ErrorCode.UNAVAILABLE,
                                refusal.message() + ", and too few replicas answer to tell whether the blob is new");
            }
        }
        if (refusal == null) {
            if (peerHolding == null) {
                renewOnOtherHolders(Objects.requireNonNull(namespace), digest);
            }
            append.accept(Objects.requireNonNull(namespace).getOpenClaim());
            return;
        }
        if (refusal.code() == ErrorCode.STALE_EPOCH) {
            retryMeter.recordStaleWrite(digest, epoch, refusal.epoch());
        }
        refusalHandler.accept(refusal);
    }

    /** A full member cannot store a blob that only previous sets have. The write then fails, but must keep that blob from expiring. */
    private void renewOnOtherHolders(Namespace namespace, Digest digest) {
        if (context.view().getSelf().isFull()
                && namespace.hasFencedChecks()
                && isNewToNamespace(digest, namespace.id())
                && mayLackEarlierBlobs(digest)) {
            ClaimLookup.lookUpClaim(context, digest, namespace.id(), _ -> {});
        }
    }

    private @Nullable Failure findRefusal(long epoch, long partitionEpoch, Digest digest) {
        LocalView view = context.view();
        if (isStale(epoch, partitionEpoch, digest)) {
            return view.createFailure(
                    ErrorCode.STALE_EPOCH,
                    "the write has epoch=" + epoch + ", and the replica is at epoch=" + view.getReportedEpoch());
        }
        if (majorityCheck.isMajorityUnreachable()) {
            return majorityCheck.createFailure();
        }
        if (!view.isAtLeast(partitionEpoch == 0 ? epoch : partitionEpoch)) {
            return view.createLagFailure(epoch);
        }
        if (!isWritableReplica(view, digest)) {
            return view.createFailure(
                    ErrorCode.NOT_REPLICA,
                    "node=%s is not a live replica of digest=%s at epoch=%d"
                            .formatted(view.getSelf().name(), digest, epoch));
        }
        return null;
    }

    private boolean isStale(long epoch, long partitionEpoch, Digest digest) {
        LocalView view = context.view();
        if (partitionEpoch == 0 || !view.hasPlacement()) {
            return epoch < view.getReportedEpoch();
        }
        return partitionEpoch < view.getMap().getPartitionEpoch(view.getMap().getPartition(digest));
    }

    private @Nullable Failure findPurgeRefusal(Digest digest) {
        return context.view().getNamespaces().isPurged(digest) ? createPurgeFailure(digest) : null;
    }

    private boolean mayLackEarlierBlobs(Digest digest) {
        ClusterMap map = context.view().getMap();
        return map.getAssignment(map.getPartition(digest))
                .mayLackEarlierBlobs(context.view().getSelf().id());
    }

    /** Returns why this node refuses a blob that its own index lacks in {@code namespace}, or null. */
    private @Nullable Failure findNewBlobRefusal(Namespace namespace, Digest digest) {
        LocalView view = context.view();
        if (namespace.isOverQuota() && isNewToNamespace(digest, namespace.id())) {
            // A map that the node cannot get may have lifted the quota.
            Failure fenceRefusal = majorityCheck.getFence().findRefusal(view.getMapEpoch());
            return fenceRefusal != null
                    ? fenceRefusal
                    : view.createFailure(
                            ErrorCode.QUOTA_EXCEEDED,
                            "the namespace '%s' exceeds its quota of %d bytes"
                                    .formatted(namespace.name(), namespace.quotaBytes()));
        }
        if (isOnlyReplicaWithSpace(digest) && isNewToNamespace(digest, namespace.id())) {
            // The write would not be saved, and yet they would have to fetch it before they count as copies.
            return view.createFailure(ErrorCode.NO_SPACE, "the disks of both other replicas are full");
        }
        return null;
    }

    private Failure createPurgeFailure(Digest digest) {
        return context.view().createFailure(ErrorCode.PURGED, "an operator has purged digest=" + digest);
    }

    private boolean hasLiveClaim(Digest digest, long namespaceId) {
        return context.store().findClaim(digest, namespaceId) != null;
    }

    private boolean isNewToNamespace(Digest digest, long namespaceId) {
        return !hasLiveClaim(digest, namespaceId) && !context.store().hasPendingClaim(digest, namespaceId);
    }

    /** A full node may only have refused a large blob. So this is false if this node is full too, or a full one needs it for the quorum. */
    private boolean isOnlyReplicaWithSpace(Digest digest) {
        ClusterMap map = context.view().getMap();
        ReplicaSet members = map.getAssignment(map.getPartition(digest)).current();
        for (int index = 0; index < ReplicaSet.SIZE; index++) {
            NodeInfo member = map.getNode(members.getNodeId(index));
            if (!member.isLive()
                    || member.isFull()
                            == (member.id() == context.view().getSelf().id())) {
                return false;
            }
        }
        return true;
    }
}
