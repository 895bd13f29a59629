package io.epochstore.client;

import io.epochstore.client.ReplicaAnswers.Answer;
import io.epochstore.client.routing.Peer;
import io.epochstore.client.routing.Route;
import io.epochstore.core.message.BlobRequest.GetFreshEpoch;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.message.Response.FreshEpoch;
import io.epochstore.core.runtime.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** An operation that may have to prove a blob absent, and so may need a linearizable read of the ledger's epoch (P6). */
abstract class LookupOperation extends ClientOperation {
    static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The nodes with an unanswered {@link GetFreshEpoch}. While the ledger elects a leader, repeating it would only add load. */
    private final List<Peer> pendingPeers = new ArrayList<>();

    private long freshEpoch;

    /** The index in the route from which the next node for a ledger read is searched. */
    private int nextPeerIndex;

    /** The route epoch for which the ledger has been asked since the last tick, or 0. */
    private long requestedEpoch;

    LookupOperation(OperationContext context, TickQueue tickQueue) {
        super(context, tickQueue);
    }

    /** Whether {@code answers} prove the blob absent. Starts the ledger read at the first "absent", to overlap the other requests. */
    final boolean checkAbsence(ReplicaAnswers answers) {
        if (answers.getProof().provesAbsent(freshEpoch)) {
            context.router.recordMiss();
            // A node outside the cover may hold the only copy of a failed write, so its answer is awaited for one tick.
            return isOverdue() || !answers.expectsPromptAnswer();
        }
        long routeEpoch = answers.route.getEpoch();
        if (freshEpoch < routeEpoch && requestedEpoch != routeEpoch) {
            requestFreshEpoch(answers);
        }
        return false;
    }

    /** Lets the next {@link #checkAbsence} repeat a ledger read that has failed or is slow. */
    final void permitFreshEpochRetry() {
        requestedEpoch = 0;
    }

    /** Whether an answer at {@code answerEpoch} counts for {@code route}. If not, the operation needs a newer map. */
    final boolean checkEpoch(long answerEpoch, Route route) {
        if (answerEpoch > context.router.getEpoch()) {
            awaitNewMap();
        }
        return answerEpoch == route.getEpoch();
    }

    /** Returns the error of a lookup that could not be decided. */
    static Failed createLookupError(Failure failure) {
        ErrorCode code = isClientRefusal(failure.code()) ? failure.code() : ErrorCode.UNAVAILABLE;
        return new Failed(code, failure.message());
    }

    /** Asks the next node that has answered "absent", and so is known to be reachable, unless all of those are pending. */
    private void requestFreshEpoch(ReplicaAnswers answers) {
        Route route = answers.route;
        for (int step = 0; step < route.getPeerCount(); step++) {
            int index = (nextPeerIndex + step) % route.getPeerCount();
            Peer peer = route.getPeer(index);
            if (answers.getAnswer(index) == Answer.ABSENT && !pendingPeers.contains(peer)) {
                requestedEpoch = route.getEpoch();
                nextPeerIndex = index + 1;
                pendingPeers.add(peer);
                peer.sendRequest(
                        Lane.INTERACTIVE,
                        new GetFreshEpoch(),
                        REQUEST_TIMEOUT_NANOS,
                        response -> handleFreshEpoch(peer, response));
                return;
            }
        }
    }

    private void handleFreshEpoch(Peer peer, Response response) {
        pendingPeers.remove(peer);
        if (isFinished()) {
            return;
        }
        if (response instanceof FreshEpoch(long epoch)) {
            freshEpoch = Math.max(freshEpoch, epoch);
            if (epoch > context.router.getEpoch()) {
                awaitNewMap();
            }
            advance();
        } else {
            recordFailure(convertToFailure(response));
        }
    }
}
