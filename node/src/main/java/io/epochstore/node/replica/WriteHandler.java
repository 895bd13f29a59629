package io.epochstore.node.replica;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.admission.Deadline;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.BlobRequest.Commit;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.node.membership.LocalView;
import io.epochstore.node.membership.MajorityCheck;
import io.epochstore.node.membership.NodeContext;
import io.epochstore.store.WriteResult;
import io.epochstore.store.index.CopyState;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The replica's side of P3. The epoch check and the append run in one step of the event loop, which is the fence (P2).
 * A duplicate is acknowledged only after its stored copy has been read.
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

    /** Drops a write that has expired in the queue of the workers. */
    private void hashAndPut(Put request, long deadlineNanos, Consumer<Response> responder) {
        EventLoop loop = context.loop();
        loop.offload(
                () -> Deadline.isExpired(deadlineNanos, loop.readNanos())
                        ? Optional.<Digest>empty()
                        : Optional.of(Digest.compute(request.payload())),
                result -> result.ifPresentOrElse(
                        digest -> putVerified(request, digest, responder),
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
        admitWrite(request.epoch(), digest, responder, () -> {
            boolean isPresent = context.store().getCopyState(digest) == CopyState.DURABLE;
            Payload content = request.payload();
            var acknowledgment = acknowledger.beginAcknowledgment(
                    request.digest(), request.epoch(), content.getLength(), isPresent, responder);
            context.store().appendBlob(digest, content, acknowledgment);
        });
    }

    public void handleCommit(Commit request, Consumer<Response> responder) {
        admitWrite(request.epoch(), request.digest(), responder, () -> {
            CopyState state = context.store().getCopyState(request.digest());
            if (state == CopyState.PENDING) {
                context.store().awaitWrites(() -> handleCommit(request, responder));
                return;
            }
            ChunkedUpload upload = uploads.removeCompleteUpload(request.uploadId(), request.digest());
            if (upload != null) {
                upload.commit(acknowledger.beginAcknowledgment(
                        request.digest(), request.epoch(), upload.getSize(), false, responder));
            } else if (state == CopyState.DURABLE
                    && (request.verifiedEpoch() < context.view().getSelf().incarnation()
                            || context.store().isDeclaredLost(request.digest()))) {
                context.store().verifyBlob(request.digest(), result -> commitStoredCopy(request, result, responder));
            } else {
                commitStoredCopy(request, state, responder);
            }
        });
    }

    /**
     * Appends nothing, so the epoch is not checked again: the copy was indexed when the commit was admitted, which is all
     * that the fence needs. A second check would refuse every verification that lasts longer than an epoch.
     */
    private void commitStoredCopy(Commit request, CopyState state, Consumer<Response> responder) {
        LocalView view = context.view();
        switch (state) {
            case DURABLE -> {
                uploads.abortUpload(request.uploadId());
                acknowledger
                        .beginAcknowledgment(request.digest(), request.epoch(), 0, true, responder)
                        .accept(WriteResult.OK);
            }
            case PENDING ->
                responder.accept(view.createFailure(ErrorCode.OVERLOADED, "the node is too busy to verify its copy"));
            case ABSENT, DAMAGED -> {
                uploads.expectContent(request.digest());
                responder.accept(view.createFailure(ErrorCode.CONTENT_NEEDED, "no intact copy or staged upload"));
            }
        }
    }

    public void handleOpenUpload(BlobRequest.OpenUpload request, Consumer<Response> responder) {
        admitStaging(responder, () -> uploads.openUpload(request, responder));
    }

    public void handleStageChunk(StageChunk request, Consumer<Response> responder) {
        admitStaging(responder, () -> uploads.stageChunk(request, responder));
    }

    /** Staging needs no epoch, but is refused early where its commit would be. */
    private void admitStaging(Consumer<Response> responder, Runnable step) {
        if (majorityCheck.isMajorityUnreachable()) {
            responder.accept(majorityCheck.createFailure());
        } else if (!context.view().isRegistered()) {
            responder.accept(context.view().createLagFailure(0));
        } else {
            step.run();
        }
    }

    /** Runs {@code append} in the same step as the checks that permit it, or refuses the write. */
    private void admitWrite(long epoch, Digest digest, Consumer<Response> responder, Runnable append) {
        context.view().awaitEpoch(epoch, () -> {
            Failure refusal = findRefusal(epoch, digest);
            if (refusal == null) {
                append.run();
                return;
            }
            if (refusal.code() == ErrorCode.STALE_EPOCH) {
                retryMeter.recordStaleWrite(digest, epoch, refusal.epoch());
            }
            responder.accept(refusal);
        });
    }

    private @Nullable Failure findRefusal(long epoch, Digest digest) {
        LocalView view = context.view();
        if (epoch < view.getReportedEpoch()) {
            return view.createFailure(
                    ErrorCode.STALE_EPOCH,
                    "the write has epoch=" + epoch + ", and the replica is at epoch=" + view.getReportedEpoch());
        }
        if (majorityCheck.isMajorityUnreachable()) {
            return majorityCheck.createFailure();
        }
        if (!view.isAtLeast(epoch)) {
            return view.createLagFailure(epoch);
        }
        if (!isWritableReplica(view, digest)) {
            return view.createFailure(
                    ErrorCode.NOT_REPLICA,
                    "node=%s is not a live replica of digest=%s at epoch=%d"
                            .formatted(view.getSelf().name(), digest, epoch));
        }
        if (isOnlyReplicaWithSpace(digest) && context.store().getCopyState(digest) == CopyState.ABSENT) {
            // The write would not be saved, and yet they would have to fetch it before they count as copies.
            return view.createFailure(ErrorCode.NO_SPACE, "the disks of both other replicas are full");
        }
        return null;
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
