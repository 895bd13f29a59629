package io.epochstore.ledger.state;

import io.epochstore.core.map.OperationState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Stores the result of each change that has an idempotency key, and answers its other attempts with that result. */
final class ChangeDeduplication {
    /** Applies to the refusals and to the other results separately, so that a retried refusal displaces only refusals. */
    static final int MAX_RECORDS = 4096;

    private static final int MAX_MESSAGE_LENGTH = 1024;

    private ChangeDeduplication() {}

    /** Applies {@code execution} of {@code command} unless {@code key} has a result, and stores its outcome. */
    static Transition executeOnce(LedgerState state, ChangeKey key, Command command, Supplier<Transition> execution) {
        ChangeResult stored = state.findChangeResult(key);
        if (stored != null
                && !(stored instanceof ChangeResult.Rejected rejected
                        && rejected.message().isEmpty())) {
            return replayResult(state, restoreDigests(stored, command));
        }
        Transition transition = isKeyReused(state, key) && !repeatsOperationKey(state, key, command)
                ? replayResult(state, createReuseRejection())
                : execution.get();
        ChangeResult result = switch (transition.outcome()) {
            case Outcome.Rejected rejection -> normalizeRejection(command, rejection);
            case Outcome.Decided(Operation operation) ->
                new ChangeResult.Decided(operation.id(), operation.state() == OperationState.REFUSED, null);
            default ->
                command instanceof Command.ChangeSettings
                        ? new ChangeResult.SettingsChanged(
                                transition.state().map().settings())
                        : new ChangeResult.Applied();
        };
        if (stored != null) {
            // The execution only supplies the message, if the cause still holds. Its state is discarded.
            return stored.equals(result)
                    ? Transition.createWithoutEpoch(state, transition.outcome())
                    : replayResult(state, stored);
        }
        return new Transition(
                storeResult(transition.state(), key, result),
                transition.outcome(),
                transition.delta(),
                transition.historyEntry());
    }

    /**
     * Members of two releases must store the same result. They may word a message differently, and a setting that one
     * rejects as unknown may need a newer cluster version in the other.
     */
    private static ChangeResult normalizeRejection(Command command, Outcome.Rejected rejection) {
        return new ChangeResult.Rejected(
                command instanceof Command.ChangeSettings ? RejectionCode.INVALID_STATE : rejection.code(), "");
    }

    /** The outcome is that of the result which the key has afterwards. */
    static Transition recordResult(LedgerState state, Command.RecordChangeResult command) {
        ChangeResult stored = state.findChangeResult(command.key());
        if (stored != null
                && (!(stored instanceof ChangeResult.Started) || command.result() instanceof ChangeResult.Started)) {
            return replayResult(state, stored);
        }
        ChangeResult result =
                stored == null && isKeyReused(state, command.key()) ? createReuseRejection() : command.result();
        return replayResult(storeResult(state, command.key(), result), result);
    }

    /** The key of a rejected request may serve again for the corrected request. */
    private static boolean isKeyReused(LedgerState state, ChangeKey key) {
        return state.changeRecords().stream()
                .anyMatch(record -> record.key().idempotencyKey().equals(key.idempotencyKey())
                        && !(record.result() instanceof ChangeResult.Rejected));
    }

    /** {@link OperationStart} compares the requests of such a key, and ignores their expected epochs. */
    private static boolean repeatsOperationKey(LedgerState state, ChangeKey key, Command command) {
        return command instanceof Command.SubmitOperation
                && state.operations().values().stream()
                        .anyMatch(operation ->
                                key.idempotencyKey().equals(operation.request().idempotencyKey()));
    }

    /** Returns {@code records} with a summary of each of the {@code dropped} operations that they name, by ID. */
    static List<ChangeRecord> addSummaries(List<ChangeRecord> records, Map<Long, Operation> dropped) {
        if (dropped.isEmpty()) {
            return records;
        }
        return records.stream()
                .map(record -> record.result() instanceof ChangeResult.Decided decided
                                && dropped.containsKey(decided.operationId())
                        ? new ChangeRecord(
                                record.key(),
                                new ChangeResult.Decided(
                                        decided.operationId(),
                                        decided.isRefused(),
                                        dropped.get(decided.operationId()).toSummary()))
                        : record)
                .toList();
    }

    /** A summary lacks the request's digests, which are a part of the key and so equal those of {@code command}. */
    private static ChangeResult restoreDigests(ChangeResult result, Command command) {
        return result instanceof ChangeResult.Decided(long operationId, boolean isRefused, Operation summary)
                        && summary != null
                        && command instanceof Command.SubmitOperation submission
                ? new ChangeResult.Decided(
                        operationId,
                        isRefused,
                        summary.withDigests(submission.request().digests()))
                : result;
    }

    private static ChangeResult createReuseRejection() {
        return new ChangeResult.Rejected(
                RejectionCode.IDEMPOTENCY_KEY_REUSED, "the idempotency key belongs to a different request");
    }

    private static Transition replayResult(LedgerState state, ChangeResult result) {
        Outcome outcome = switch (result) {
            case ChangeResult.Applied _,
                    ChangeResult.Started _,
                    ChangeResult.MembersChanged _,
                    ChangeResult.SettingsChanged _ -> Outcome.APPLIED;
            case ChangeResult.Rejected(RejectionCode code, String message) ->
                new Outcome.Rejected(
                        code,
                        message.isEmpty()
                                ? "an earlier attempt with this idempotency key was rejected; use a new key to try again"
                                : message);
            case ChangeResult.Decided(long operationId, boolean isRefused, Operation summary) -> {
                Operation operation = state.operations().getOrDefault(operationId, summary);
                yield operation != null
                        ? new Outcome.Decided(operation)
                        : new Outcome.Rejected(
                                RejectionCode.IDEMPOTENCY_KEY_REUSED,
                                "the idempotency key belongs to operation %d, which was %s and is no longer stored"
                                        .formatted(operationId, isRefused ? "refused" : "accepted"));
            }
        };
        return Transition.createWithoutEpoch(state, outcome);
    }

    private static LedgerState storeResult(LedgerState state, ChangeKey key, ChangeResult result) {
        List<ChangeRecord> newestFirst = new ArrayList<>();
        newestFirst.add(new ChangeRecord(key, truncateMessage(result)));
        int sameKindCount = 1;
        for (ChangeRecord record : state.changeRecords().reversed()) {
            if (!record.key().equals(key)
                    && (record.result().isRefusal() != result.isRefusal() || ++sameKindCount <= MAX_RECORDS)) {
                newestFirst.add(record);
            }
        }
        return state.withChangeRecords(List.copyOf(newestFirst.reversed()));
    }

    private static ChangeResult truncateMessage(ChangeResult result) {
        if (result instanceof ChangeResult.Rejected(RejectionCode code, String message)
                && message.codePointCount(0, message.length()) > MAX_MESSAGE_LENGTH) {
            return new ChangeResult.Rejected(
                    code, message.substring(0, message.offsetByCodePoints(0, MAX_MESSAGE_LENGTH)));
        }
        return result;
    }
}
