package io.epochstore.ledger.admin;

import io.epochstore.http.HttpException;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.raft.rpc.MembershipException;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import io.epochstore.ledger.state.ChangeKey;
import io.epochstore.ledger.state.ChangeResult;
import io.epochstore.ledger.state.RejectionCode;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Serves {@link Change.ChangeMembers} on the leader. Thread-safe.
 *
 * <p>Raft changes the voters outside the state machine, so the change and its result cannot be one entry. The first attempt
 * binds its key to the present voter set, and every attempt changes only that set, in the term in which it read the key.
 * So the change happens at most once, and never after a stored refusal.
 */
final class MemberChange {
    private final AdminContext context;
    private final Set<ChangeKey> runningKeys = ConcurrentHashMap.newKeySet();

    MemberChange(AdminContext context) {
        this.context = context;
    }

    void changeMembers(Change.ChangeMembers change) throws IOException {
        ChangeKey key = ChangeKey.of(change.idempotencyKey(), "members", change.additions(), change.removedNames());
        if (key == null) {
            if (executeChange(change, context.member().getStatus()) instanceof ChangeResult.Rejected rejected) {
                throw AdminErrors.createRejection(rejected.code(), rejected.message());
            }
            return;
        }
        if (!runningKeys.add(key)) {
            throw createUnknownOutcome("an earlier attempt is in progress");
        }
        try {
            executeOnce(change, key);
        } finally {
            runningKeys.remove(key);
        }
    }

    private void executeOnce(Change.ChangeMembers change, ChangeKey key) throws IOException {
        boolean isRepeat = context.readState().findChangeResult(key) != null;
        MemberStatus status = context.member().getStatus();
        ChangeResult start = new ChangeResult.Started(status.voterSet().getEntryNumber());
        ChangeResult stored = AdminErrors.unwrapResult(context.recordResult(key, start));
        if (stored instanceof ChangeResult.Applied) {
            return;
        }
        if (!stored.equals(start)) {
            if (!isReflectedIn(change, status.voterSet())
                    || status.voterSet().getEntryNumber()
                            != context.member().getStatus().voterSet().getEntryNumber()) {
                throw createUnknownOutcome(
                        "the members have changed since an earlier attempt; list them, and use a new idempotency key");
            }
        } else if (executeChange(change, status) instanceof ChangeResult.Rejected rejected) {
            recordRejection(key, rejected, isRepeat);
            return;
        }
        // This fails on a leader that has removed itself. The new voter set prevents a repeat all the same.
        context.recordResult(key, new ChangeResult.Applied());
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

    private ChangeResult executeChange(Change.ChangeMembers change, MemberStatus expectedStatus) {
        try {
            context.member().changeMembers(change.additions(), change.removedNames(), expectedStatus);
            return new ChangeResult.Applied();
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
