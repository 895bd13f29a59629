package io.epochstore.client;

import io.epochstore.client.ReplicaAnswers.Answer;
import io.epochstore.client.routing.Route;
import io.epochstore.core.message.BlobRequest.GetFreshEpoch;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.message.Response.FreshEpoch;
import io.epochstore.core.runtime.Lane;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** An operation that may have to prove a blob absent, and so may need a linearizable read of the ledger's epoch (P6). */
abstract class LookupOperation extends ClientOperation {
    static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private long freshEpoch;

    /** The route epoch for which the ledger has been asked since the last tick, or 0. */
    private long requestedEpoch;

    LookupOperation(OperationContext context, TickQueue tickQueue) {
        super(context, tickQueue);
    }

    /** Whether {@code answers} prove the blob absent. Starts the ledger read as soon as the proof is likely to need it. */
    final boolean checkAbsence(ReplicaAnswers answers) {
        if (answers.getProof().provesAbsent(freshEpoch)) {
            return true;
        }
        long routeEpoch = answers.route.getEpoch();
        if (freshEpoch < routeEpoch
                && requestedEpoch != routeEpoch
                && answers.countAnswers(Answer.ABSENT) > 0
                && (isOverdue() || answers.needsLedgerRead())) {
            requestedEpoch = routeEpoch;
            // A node that has just answered is known to be reachable.
            int startIndex = context.loop.getRandom().nextInt(answers.route.getPeerCount());
            Objects.requireNonNull(answers.findPeer(Answer.ABSENT, startIndex))
                    .sendRequest(Lane.INTERACTIVE, new GetFreshEpoch(), REQUEST_TIMEOUT_NANOS, this::handleFreshEpoch);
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

    private void handleFreshEpoch(Response response) {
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
