package io.epochstore.ledger.admin;

import io.epochstore.http.HttpException;
import io.epochstore.ledger.coordinator.AdminResult;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.raft.rpc.MembershipException;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import io.epochstore.ledger.state.ChangeKey;
import io.epochstore.ledger.state.ChangeRecord;
import io.epochstore.ledger.state.ChangeResult;
import io.epochstore.ledger.state.RejectionCode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Serves {@link Change.ChangeMembers} on the leader. Thread-safe.
 *
 * <p>Raft changes the voters in steps outside the state machine, so the change and its result cannot be one entry. The first
 * attempt stores that it has started. An attempt takes steps only in the term in which it has read that, and only until
 * another change starts. So no step follows a stored result, or undoes a later change.
 */
final class MemberChange {
    /** An earlier attempt with the same key is running. The message is its current step. */
    static final class InProgressException extends IOException {
        InProgressException(String progress) {
            super(progress);
        }
    }

    private static final Set<RejectionCode> UNDECIDED_CODES =
            Set.of(RejectionCode.NOT_LEADER, RejectionCode.NO_QUORUM, RejectionCode.OUTCOME_UNKNOWN);

    private final AdminContext context;
    private final Map<ChangeKey, String> progressByRunningKey = new ConcurrentHashMap<>();

    MemberChange(AdminContext context) {
        this.context = context;
    }

    /** Returns false if the change is complete, but this member no longer leads, and may not have stored that result. */
    boolean changeMembers(Change.ChangeMembers change) throws IOException {
        // A change without a key is stored too, since it ends any interrupted one.
        String idempotencyKey = Objects.requireNonNullElseGet(
                change.idempotencyKey(), () -> UUID.randomUUID().toString());
        ChangeKey key = Objects.requireNonNull(
                ChangeKey.of(idempotencyKey, "members", change.additions(), change.removedNames()));
        String progress = progressByRunningKey.putIfAbsent(key, "checking the members");
        if (progress != null) {
            throw new InProgressException(progress);
        }
        try {
            return executeOnce(change, key);
        } finally {
            progressByRunningKey.remove(key);
        }
    }

    private boolean executeOnce(Change.ChangeMembers change, ChangeKey key) throws IOException {
        boolean isRepeat = context.readState().findChangeResult(key) != null;
        MemberStatus status = context.member().getStatus();
        ChangeResult start = new ChangeResult.Started(status.voterSet().computeFingerprint());
        ChangeResult stored = AdminErrors.unwrapResult(context.recordResult(key, start));
        if (stored instanceof ChangeResult.MembersChanged) {
            return true;
        }
        // A later change may have restored the voters that the first attempt found.
        if (!stored.equals(start) || (isRepeat && hasLaterChange(key))) {
            continueChange(change, key, status);
        } else if (executeChange(change, key, status) instanceof ChangeResult.Rejected rejected) {
            recordRejection(key, rejected, isRepeat);
            return true;
        }
        // This fails on a leader that has removed itself. A repeat then finds no step left.
        AdminResult<ChangeResult> result = context.recordResult(key, new ChangeResult.MembersChanged());
        if (result instanceof AdminResult.Failure<ChangeResult>(RejectionCode code, String _)
                && UNDECIDED_CODES.contains(code)) {
            return false;
        }
        AdminErrors.unwrapResult(result);
        return true;
    }

    /** Takes the remaining steps. The voters may have changed since the first attempt, so no failure may deny an effect. */
    private void continueChange(Change.ChangeMembers change, ChangeKey key, MemberStatus status) throws IOException {
        VoterSet voterSet = status.voterSet();
        if (voterSet.getEntryNumber() != context.member().getStatus().voterSet().getEntryNumber()) {
            throw createUnknownOutcome("the members are changing");
        }
        if (isReflectedIn(change, voterSet)) {
            return;
        }
        List<String> remainingNames = voterSet.voters().stream()
                .map(Voter::name)
                .distinct()
                .filter(change.removedNames()::contains)
                .toList();
        var remainder = new Change.ChangeMembers(change.additions(), remainingNames, change.idempotencyKey());
        if (hasLaterChange(key)) {
            String message =
                    "another change of the members has followed this one, which may have taken some of its steps; list the members";
            AdminErrors.unwrapResult(
                    context.recordResult(key, new ChangeResult.Rejected(RejectionCode.SUPERSEDED, message)));
        } else if (executeChange(remainder, key, status) instanceof ChangeResult.Rejected rejected) {
            throw createUnknownOutcome("it was interrupted, and cannot continue now: " + rejected.message());
        }
    }

    private boolean hasLaterChange(ChangeKey key) throws IOException {
        return context.readState().changeRecords().reversed().stream()
                .takeWhile(record -> !record.key().equals(key))
                .map(ChangeRecord::result)
                .anyMatch(result ->
                        result instanceof ChangeResult.Started || result instanceof ChangeResult.MembersChanged);
    }

    /** Throws, unless another attempt has succeeded. */
    private void recordRejection(ChangeKey key, ChangeResult.Rejected rejected, boolean isRepeat) throws IOException {
        RejectionCode code = rejected.code();
        if (code == RejectionCode.NOT_LEADER || code == RejectionCode.OUTCOME_UNKNOWN) {
            throw AdminErrors.createRejection(code, rejected.message());
        }
        if (code == RejectionCode.CHANGE_IN_PROGRESS && isRepeat) {
            throw createUnknownOutcome("an earlier attempt may be in progress");
        }
        AdminErrors.unwrapResult(context.recordResult(key, rejected));
    }

    private ChangeResult executeChange(Change.ChangeMembers change, ChangeKey key, MemberStatus expectedStatus) {
        try {
            context.member()
                    .changeMembers(
                            change.additions(),
                            change.removedNames(),
                            expectedStatus,
                            progress -> progressByRunningKey.put(key, progress));
            return new ChangeResult.MembersChanged();
        } catch (MembershipException e) {
            RejectionCode code = switch (e.getKind()) {
                case INVALID_REQUEST -> RejectionCode.INVALID_REQUEST;
                case UNSAFE -> RejectionCode.UNSAFE;
                case CHANGE_IN_PROGRESS -> RejectionCode.CHANGE_IN_PROGRESS;
                case NOT_LEADER -> RejectionCode.NOT_LEADER;
                case OUTCOME_UNKNOWN -> RejectionCode.OUTCOME_UNKNOWN;
            };
            return new ChangeResult.Rejected(code, String.valueOf(e.getMessage()));
        }
    }

    private static boolean isReflectedIn(Change.ChangeMembers change, VoterSet voterSet) {
        List<MemberAddress> addresses =
                voterSet.voters().stream().map(Voter::address).toList();
        return voterSet.oldVoters().isEmpty()
                && addresses.stream().map(MemberAddress::name).distinct().count() == addresses.size()
                && addresses.containsAll(change.additions())
                && addresses.stream()
                        .noneMatch(address -> change.removedNames().contains(address.name())
                                && !change.additions().contains(address));
    }

    private static HttpException createUnknownOutcome(String cause) {
        return AdminErrors.createRejection(
                RejectionCode.OUTCOME_UNKNOWN, "the outcome of this change of the members is unknown: " + cause);
    }
}
