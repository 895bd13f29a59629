package io.epochstore.node.replica;

import io.epochstore.core.Limits;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.BlobRequest.Write;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.rpc.WriteTargets;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.node.membership.NodeContext;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a client's write to the live members of the current set, this node included. Each member applies P3 to it as if
 * the client had sent it, so a stale map on this node can only make the write fail.
 */
public final class WriteForwarder {
    /** Covers the sync of the largest blob. */
    private static final int MAX_TIMEOUT_MILLIS = 600_000;

    private final NodeContext context;
    private final RequestHandler localHandler;

    public WriteForwarder(NodeContext context, RequestHandler localHandler) {
        this.context = context;
        this.localHandler = localHandler;
    }

    public void forwardWrite(Write write, int timeoutMillis, Consumer<Response> responder) {
        if (write instanceof BlobRequest.OpenUpload) {
            // This node's grants pace the upload. Grants of all members would rarely be valid at the same time.
            localHandler.handleRequest(write, responder);
            return;
        }
        ClusterMap map = context.view().findMap();
        if (map == null || !context.view().isRegistered() || !map.hasPlacement()) {
            responder.accept(context.view().createLagFailure(0));
            return;
        }
        Assignment assignment = map.getAssignment(map.getPartition(write.digest()));
        List<NodeInfo> members = assignment.current().listNodeIds().stream()
                .map(map::getNode)
                .filter(NodeInfo::isLive)
                .toList();
        if (members.size() < ReplicaSet.WRITE_QUORUM) {
            responder.accept(context.view().createFailure(ErrorCode.UNAVAILABLE, "too few replicas are live"));
            return;
        }
        List<Endpoint> endpoints = members.stream().map(NodeInfo::endpoint).toList();
        WriteTargets targets = write instanceof StageChunk
                ? new WriteTargets(endpoints, true)
                : WriteTargets.selectTargets(context.transport(), endpoints, write.getLane());
        Tally tally = new Tally(assignment, targets, responder);
        int selfId = context.view().getSelf().id();
        for (NodeInfo member : members) {
            // Every acknowledgment is a response on the wire, where the simulator checks it. A chunk has none.
            if (member.id() == selfId && write instanceof StageChunk) {
                localHandler.handleRequest(write, response -> tally.addLocalResponse(selfId, response));
            } else if (targets.endpoints().contains(member.endpoint())) {
                context.transport()
                        .sendRequest(
                                member.endpoint(),
                                write.getLane(),
                                write,
                                TimeUnit.MILLISECONDS.toNanos(Math.clamp(timeoutMillis, 1, MAX_TIMEOUT_MILLIS)),
                                response -> tally.addResponse(member.id(), response));
            }
        }
    }

    /** Answers at the quorum of acknowledgments, which all have the write's partition epoch, or else once all members have. */
    private final class Tally {
        private final Assignment assignment;
        private final Consumer<Response> responder;
        private final boolean awaitsAll;
        private int pendingCount;
        private int storedCount;
        private int presentCount;
        private long storedEpoch;
        private long firstStoredNanos;

        /** Whether a member that should have the partition's earlier blobs has lacked this one. */
        private boolean wasAbsentFromHolder;

        private boolean isAnswered;
        private Response localResponse = Response.DONE;
        private @Nullable Response failure;

        Tally(Assignment assignment, WriteTargets targets, Consumer<Response> responder) {
            this.assignment = assignment;
            pendingCount = targets.endpoints().size();
            awaitsAll = targets.awaitsAll();
            this.responder = responder;
        }

        void addLocalResponse(int nodeId, Response response) {
            localResponse = response;
            addResponse(nodeId, response);
        }

        void addResponse(int nodeId, Response response) {
            pendingCount--;
            if (response instanceof Response.Stored(long epoch, boolean wasPresent)) {
                presentCount += wasPresent ? 1 : 0;
                wasAbsentFromHolder |= !wasPresent && !assignment.mayLackEarlierBlobs(nodeId);
                storedEpoch = Math.max(storedEpoch, epoch);
                if (++storedCount == 1) {
                    firstStoredNanos = context.loop().readNanos();
                }
            } else if (failure == null && response instanceof Response.Failure refusal) {
                // The client would attribute another member's transport error to this node.
                failure =
                        refusal.epoch() > 0 ? refusal : new Response.Failure(ErrorCode.UNAVAILABLE, refusal.message());
            }
            if (storedCount >= ReplicaSet.WRITE_QUORUM && !(awaitsAll && pendingCount > 0)) {
                long waitNanos = firstStoredNanos
                        + Limits.MAX_TIE_BREAK_NANOS
                        - context.loop().readNanos();
                if (presentCount == 1 && pendingCount > 0 && waitNanos > 0) {
                    context.loop().schedule(waitNanos, this::answerSaved);
                } else {
                    answerSaved();
                }
            } else if (pendingCount == 0) {
                responder.accept(failure == null ? localResponse : failure);
            }
        }

        private void answerSaved() {
            if (!isAnswered) {
                isAnswered = true;
                boolean wasPresent = presentCount >= (wasAbsentFromHolder ? ReplicaSet.WRITE_QUORUM : 1);
                responder.accept(new Response.Saved(storedEpoch, wasPresent));
            }
        }
    }
}
