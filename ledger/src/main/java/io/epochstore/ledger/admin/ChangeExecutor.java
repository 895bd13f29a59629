package io.epochstore.ledger.admin;

import io.epochstore.admin.api.AdminJson;
import io.epochstore.admin.api.ChangeProgress;
import io.epochstore.admin.api.ErrorResponse;
import io.epochstore.admin.api.OperationBlocker;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.admin.api.SettingList;
import io.epochstore.core.codec.VersionException;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.settings.Settings;
import io.epochstore.http.HttpException;
import io.epochstore.http.Json;
import io.epochstore.ledger.coordinator.AdminResult;
import io.epochstore.ledger.coordinator.LedgerAdmin;
import io.epochstore.ledger.raft.RaftMember;
import io.epochstore.ledger.state.OperationRequest;
import io.epochstore.ledger.state.Outcome;
import io.epochstore.ledger.state.RejectionCode;
import io.epochstore.ledger.state.VersionGate;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Takes a change to the leader, and serves it there.
 *
 * <p>A change is sent only after a barrier has shown that the leader has a majority, and is sent again only after a member
 * has refused it as a non-leader. So {@code NO_QUORUM} means that this attempt never takes effect.
 */
final class ChangeExecutor {
    /** Covers an election. */
    private static final Duration QUORUM_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration NEXT_LEADER_TIMEOUT = Duration.ofSeconds(8);
    private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

    /** {@code isFinal} says that every attempt with the change's idempotency key has this result, and no further effect. */
    record Result(Change.Reply reply, boolean isFinal) {}

    private final AdminContext context;
    private final MemberChange memberChange;

    ChangeExecutor(AdminContext context) {
        this.context = context;
        memberChange = new MemberChange(context);
    }

    Result submitChange(Change change) throws InterruptedException {
        RaftMember member = context.member();
        long deadlineNanos = System.nanoTime() + QUORUM_TIMEOUT.toNanos();
        while (member.awaitFreshState(Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
            Result result = forwardChange(change);
            if (result != null && result.reply().statusCode() != HttpResponseStatus.MISDIRECTED_REQUEST.code()) {
                // Otherwise a stale read of this member could show a lower epoch than the reply.
                member.awaitFreshState(APPLY_TIMEOUT);
                return result;
            }
            Thread.sleep(RETRY_INTERVAL);
        }
        throw AdminErrors.createRejection(
                RejectionCode.NO_QUORUM,
                "member %s cannot reach a majority of the ledger; this attempt has no effect"
                        .formatted(member.getStatus().voter().name()));
    }

    /** Serves an encoded {@link Change} on this member, and returns the encoded reply. */
    byte[] serveChange(byte[] request) {
        Change.Reply reply;
        try {
            reply = executeFencedChange(Change.CODEC.decode(request));
        } catch (HttpException e) {
            reply = createErrorReply(e);
        } catch (MemberChange.InProgressException e) {
            String message = "this change of the members continues, and is " + e.getMessage();
            reply = createReply(
                    HttpResponseStatus.GATEWAY_TIMEOUT,
                    new ErrorResponse(RejectionCode.OUTCOME_UNKNOWN.name(), message),
                    new ChangeProgress(e.getMessage()));
        } catch (IOException e) {
            reply = createErrorReply(createUnknownOutcome(e));
        }
        return Change.Reply.CODEC.encode(reply);
    }

    private @Nullable Result forwardChange(Change change) {
        try {
            ClusterMap map = context.readState().map();
            byte[] encodedReply = context.member().forwardRequest(Change.CODEC.encode(change, map.clusterVersion()));
            if (encodedReply == null) {
                return null;
            }
            Change.Reply reply = Change.Reply.CODEC.decode(encodedReply);
            return new Result(reply, change.idempotencyKey() != null && reply.statusCode() < 500);
        } catch (VersionException e) {
            Outcome.Rejected rejection = VersionGate.createRejection(e);
            throw AdminErrors.createRejection(rejection.code(), rejection.message());
        } catch (IOException e) {
            throw createUnknownOutcome(e);
        }
    }

    private Change.Reply executeChange(Change change) throws IOException {
        return switch (change) {
            case Change.SubmitOperation(OperationRequest request, boolean isDryRun) -> {
                OperationStatus operation =
                        awaitValue((admin, callback) -> admin.submitOperation(request, isDryRun, callback));
                if (isDryRun && request.type() == OperationType.PURGE) {
                    operation = operation.withEffect(PurgePreview.countBlobs(context, request.digests()));
                }
                yield createOperationReply(operation, isDryRun);
            }
            case Change.CancelOperation(long operationId, String operator, var key) -> {
                OperationStatus operation =
                        awaitValue((admin, callback) -> admin.cancelOperation(operationId, operator, key, callback));
                yield createReply(HttpResponseStatus.OK, operation);
            }
            case Change.ChangeSettings(var values, String operator, String reason, var key) -> {
                Settings settings =
                        awaitValue((admin, callback) -> admin.changeSettings(values, operator, reason, key, callback));
                yield createReply(HttpResponseStatus.OK, SettingList.of(settings));
            }
            case Change.CommitVersion commit ->
                createReply(HttpResponseStatus.OK, VersionChange.commitVersion(context, commit));
            case Change.ChangeMembers members ->
                memberChange.changeMembers(members) || members.idempotencyKey() == null
                        ? createReply(HttpResponseStatus.OK, LedgerReport.collectStatus(context))
                        : repeatAtNextLeader(members);
        };
    }

    /** A result is final only once it is stored. The next leader finds no step left of {@code change}, and stores it. */
    private Change.Reply repeatAtNextLeader(Change.ChangeMembers change) throws IOException {
        byte[] request = Change.CODEC.encode(change, context.readState().map().clusterVersion());
        long deadlineNanos = System.nanoTime() + NEXT_LEADER_TIMEOUT.toNanos();
        while (System.nanoTime() - deadlineNanos < 0) {
            byte[] encodedReply = context.member().forwardToReportedLeader(request);
            Change.Reply reply = encodedReply == null ? null : Change.Reply.CODEC.decode(encodedReply);
            // This attempt has had its effect, so no reply that denies one may be passed on.
            if (reply != null
                    && reply.statusCode() != HttpResponseStatus.MISDIRECTED_REQUEST.code()
                    && reply.statusCode() != HttpResponseStatus.SERVICE_UNAVAILABLE.code()) {
                return reply;
            }
            LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
        }
        throw new IOException("the members have changed, but no leader has stored the result");
    }

    /** Reads the storage nodes' marks before {@code change}, and raises them before its result is known to the caller. */
    private Change.Reply executeFencedChange(Change change) throws IOException {
        List<String> lostNodeNames = change instanceof Change.SubmitOperation operation
                        && operation.request().type() == OperationType.DECLARE_LOSS
                ? operation.request().nodeNames()
                : List.of();
        try {
            context.member().checkNotSuperseded(lostNodeNames);
        } catch (IOException e) {
            throw AdminErrors.createRejection(RejectionCode.NO_QUORUM, e.getMessage() + "; this attempt has no effect");
        }
        Change.Reply reply = executeChange(change);
        if (!(change instanceof Change.SubmitOperation operation && operation.isDryRun())) {
            context.member().markAppliedEntry();
        }
        return reply;
    }

    private <T> T awaitValue(BiConsumer<LedgerAdmin, Consumer<AdminResult<T>>> call) throws IOException {
        return AdminErrors.unwrapResult(context.askCoordinator(call));
    }

    private static Change.Reply createOperationReply(OperationStatus operation, boolean isDryRun) {
        if (operation.state() != OperationState.REFUSED) {
            return createReply(isDryRun ? HttpResponseStatus.OK : HttpResponseStatus.ACCEPTED, operation);
        }
        String message =
                operation.blockers().stream().map(OperationBlocker::message).collect(Collectors.joining("; "));
        return createReply(HttpResponseStatus.CONFLICT, operation, new ErrorResponse("UNSAFE", message));
    }

    private static HttpException createUnknownOutcome(IOException cause) {
        return AdminErrors.createRejection(
                RejectionCode.OUTCOME_UNKNOWN,
                "no answer from the leader (%s); the request may still take effect".formatted(cause.getMessage()));
    }

    private static Change.Reply createErrorReply(HttpException failure) {
        return createReply(failure.getStatus(), new ErrorResponse(failure.getCode(), failure.getMessage()));
    }

    private static Change.Reply createReply(HttpResponseStatus status, Record... records) {
        return new Change.Reply(status.code(), Json.MAPPER.writeValueAsBytes(AdminJson.createDocument(records)));
    }
}
