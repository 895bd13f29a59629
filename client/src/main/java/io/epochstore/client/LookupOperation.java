package io.epochstore.client;

import io.epochstore.client.ReplicaAnswers.Answer;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response.Failure;
import java.util.concurrent.TimeUnit;

/** An operation that may have to prove a blob absent, and so may need a linearizable read of the ledger's epoch (P6). */
abstract class LookupOperation extends ClientOperation {
    static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    LookupOperation(OperationContext context, TickQueue tickQueue) {
        super(context, tickQueue);
        context.epochReads.recordLookup();
    }

    /** Whether {@code answers} prove the blob absent. Starts the ledger read at the first "absent", to overlap the other requests. */
    final boolean checkAbsence(ReplicaAnswers answers) {
        FreshEpochRead read = getFreshEpochRead();
        if (answers.provesAbsent(read.getEpoch())) {
            context.router.recordMiss();
            // A node outside the cover may hold the only copy of a failed write, so its answer is awaited for one tick.
            return isOverdue() || !answers.expectsPromptAnswer();
        }
        if (!isOverdue()) {
            // Such a node is asked next, and gets both requests in one packet.
            read.requestEpoch(
                    answers.route,
                    index -> answers.getAnswer(index) == Answer.UNASKED
                            && answers.countAnswers(Answer.ABSENT) > 0
                            && !answers.route.isAvoided(index));
        }
        // A node that has answered "absent" is known to be reachable.
        read.requestEpoch(answers.route, index -> answers.getAnswer(index) == Answer.ABSENT);
        return false;
    }

    /** Has the operation advanced by the next map, if an answer is ahead of the client's. */
    final void awaitAnswerEpoch(long answerEpoch) {
        if (answerEpoch > context.router.getEpoch()) {
            awaitNewMap();
        }
    }

    /** Returns the error of a lookup that could not be decided. */
    static Failed createLookupError(Failure failure) {
        ErrorCode code = isClientRefusal(failure.code()) ? failure.code() : ErrorCode.UNAVAILABLE;
        return new Failed(code, failure.message());
    }
}
