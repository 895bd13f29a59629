package io.epochstore.node.replica;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.message.BlobRequest.Commit;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.message.Response.Stored;
import io.epochstore.node.NodeContext;
import io.epochstore.node.membership.LocalView;
import io.epochstore.node.membership.MajorityCheck;
import io.epochstore.store.CopyState;
import io.epochstore.store.WriteResult;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The replica's side of P3. The epoch check and the append run in one step of the event loop, which is the fence (P2).
 * The acknowledgment waits for the fsync and for the majority check (P9), which overlap.
 */
public final class WriteHandler {
    private final NodeContext context;
    private final MajorityCheck majorityCheck;
    private final UploadRegistry uploads;
    private final TrafficMeter meter;
    private final RetryMeter retryMeter;
    private final LongConsumer latencyListener;

    public WriteHandler(
            NodeContext context,
            MajorityCheck majorityCheck,
            UploadRegistry uploads,
            TrafficMeter meter,
            RetryMeter retryMeter,
            LongConsumer latencyListener) {
        this.context = context;
        this.majorityCheck = majorityCheck;
        this.uploads = uploads;
        this.meter = meter;
        this.retryMeter = retryMeter;
        this.latencyListener = latencyListener;
    }

    /** Whether this node's durable copy of {@code digest} counts as an acknowledgment in the node's epoch. */
    static boolean isWritableReplica(LocalView view, Digest digest) {
        return view.isCurrentMember(view.getMap().getPartition(digest))
                && view.getSelf().isLive();
    }

    public void handlePut(Put request, Consumer<Response> responder) {
        Payload content = request.payload();
        if (content.getLength() > Limits.CHUNK_BYTES) {
            responder.accept(context.view()
                    .createFailure(
                            ErrorCode.TOO_LARGE,
                            "size=%d exceeds the limit of %d bytes for one message"
                                    .formatted(content.getLength(), Limits.CHUNK_BYTES)));
        } else if (content.getLength() <= Limits.MAX_INLINE_BYTES) {
            putVerified(request, Digest.compute(content.toArray()), responder);
        } else {
            context.loop().offload(() -> Digest.compute(content), digest -> putVerified(request, digest, responder));
        }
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
            context.store()
                    .appendBlob(
                            digest,
                            request.payload(),
                            beginAcknowledgment(
                                    request.epoch(), request.payload().getLength(), isPresent, responder));
        });
    }

    public void handleCommit(Commit request, Consumer<Response> responder) {
        admitWrite(request.epoch(), request.digest(), responder, () -> {
            CopyState state = context.store().getCopyState(request.digest());
            if (state == CopyState.DURABLE) {
                uploads.abortUpload(request.uploadId());
                beginAcknowledgment(request.epoch(), 0, true, responder).accept(WriteResult.OK);
            } else if (state == CopyState.PENDING) {
                context.store().awaitWrites(() -> handleCommit(request, responder));
            } else {
                ChunkedUpload upload = uploads.removeCompleteUpload(request.uploadId(), request.digest());
                if (upload == null) {
                    uploads.expectContent(request.digest());
                    responder.accept(
                            context.view().createFailure(ErrorCode.CONTENT_NEEDED, "no copy or staged upload"));
                } else {
                    upload.commit(beginAcknowledgment(request.epoch(), upload.getSize(), false, responder));
                }
            }
        });
    }

    public void handleStageChunk(StageChunk request, Consumer<Response> responder) {
        if (majorityCheck.isCutOff()) {
            responder.accept(majorityCheck.createFailure());
        } else if (!context.view().isRegistered()) {
            responder.accept(context.view().createLagFailure(0));
        } else {
            uploads.stageChunk(request, responder);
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
        if (majorityCheck.isCutOff()) {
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
        return null;
    }

    private Acknowledgment beginAcknowledgment(
            long epoch, long size, boolean wasPresent, Consumer<Response> responder) {
        var acknowledgment = new Acknowledgment(new Stored(epoch, wasPresent), size, responder);
        majorityCheck.awaitMajority(acknowledgment);
        return acknowledgment;
    }

    /** Answers once both the store and the majority check have completed. */
    private final class Acknowledgment implements Consumer<WriteResult>, MajorityCheck.Callback {
        private final long size;
        private final Consumer<Response> responder;
        private final long startNanos = context.loop().readNanos();
        private Response response;
        private int pendingCount = 2;

        Acknowledgment(Stored success, long size, Consumer<Response> responder) {
            this.response = success;
            this.size = size;
            this.responder = responder;
        }

        @Override
        public void accept(WriteResult result) {
            if (result != WriteResult.OK) {
                response = UploadRegistry.describeFailure(context.view(), result);
            } else if (size <= Limits.MAX_INLINE_BYTES) {
                latencyListener.accept(context.loop().readNanos() - startNanos);
            }
            countCompletion();
        }

        @Override
        public void complete(boolean hasMajority) {
            if (!hasMajority) {
                response = majorityCheck.createFailure();
            }
            countCompletion();
        }

        private void countCompletion() {
            if (--pendingCount == 0) {
                meter.recordRequest(size, context.loop().readNanos() - startNanos);
                responder.accept(response);
            }
        }
    }
}
