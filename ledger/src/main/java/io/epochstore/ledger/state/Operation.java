package io.epochstore.ledger.state;

import io.epochstore.core.Digest;
import io.epochstore.core.codec.Since;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import java.util.List;

/**
 * A request that the ledger has accepted or refused.
 *
 * @param nodeIds the request's nodes, except those that a later operation has taken over
 * @param epoch the epoch after the decision
 * @param endTimeMillis 0 while the operation is active
 * @param blockers why it was refused or superseded
 * @param affectedPartitionCount the partitions that were assigned to its nodes; for a declared loss, those that may lose blobs
 * @param isAwaitingFence whether it is a declared loss that has not taken effect yet; see {@link LossDeclaration}
 * @param endSequenceNumber orders the ends of operations; 0 if it is active or refused, or ended before version 3
 * @param labelChanges what a {@code RELABEL} has approved, and its cancellation reverts
 */
public record Operation(
        long id,
        OperationRequest request,
        List<Integer> nodeIds,
        OperationState state,
        long epoch,
        long startTimeMillis,
        long endTimeMillis,
        List<Blocker> blockers,
        int affectedPartitionCount,
        @Since(2) boolean isAwaitingFence,
        @Since(3) long endSequenceNumber,
        @Since(4) List<LabelChange> labelChanges) {

    public OperationType getType() {
        return request.type();
    }

    public boolean isActive() {
        return state == OperationState.RUNNING;
    }

    /** Returns this operation as a dry run shows it. */
    public Operation withoutId() {
        return new Operation(
                0,
                request,
                nodeIds,
                state,
                epoch,
                startTimeMillis,
                endTimeMillis,
                blockers,
                affectedPartitionCount,
                isAwaitingFence,
                endSequenceNumber,
                labelChanges);
    }

    Operation withNodeIds(List<Integer> newNodeIds) {
        return new Operation(
                id,
                request,
                newNodeIds,
                state,
                epoch,
                startTimeMillis,
                endTimeMillis,
                blockers,
                affectedPartitionCount,
                isAwaitingFence,
                endSequenceNumber,
                labelChanges);
    }

    Operation withEnd(OperationState endState, long timeMillis, List<Blocker> causes) {
        return new Operation(
                id,
                request,
                nodeIds,
                endState,
                epoch,
                startTimeMillis,
                timeMillis,
                causes,
                affectedPartitionCount,
                false,
                endSequenceNumber,
                labelChanges);
    }

    /** Returns this operation as cancelled by the later operation {@code otherId}. */
    Operation withSupersession(long otherId, OperationType otherType, long timeMillis) {
        String message = "superseded by operation %d (%s)".formatted(otherId, otherType.getKey());
        Blocker cause = Blocker.create(Blocker.Code.SUPERSEDED, message, List.of(), List.of());
        return withEnd(OperationState.CANCELLED, timeMillis, List.of(cause));
    }

    /** Returns this finished operation without its digests and further blockers, so that thousands of them fit into the state. */
    Operation toSummary() {
        List<Blocker> firstBlocker = blockers.stream()
                .limit(1)
                .map(blocker -> new Blocker(
                        blocker.code(),
                        blocker.message(),
                        blocker.nodes(),
                        blocker.partitionCount(),
                        List.of(),
                        List.of()))
                .toList();
        return withDigests(List.of()).withEnd(state, endTimeMillis, firstBlocker);
    }

    Operation withDigests(List<Digest> digests) {
        return new Operation(
                id,
                request.withDigests(digests),
                nodeIds,
                state,
                epoch,
                startTimeMillis,
                endTimeMillis,
                blockers,
                affectedPartitionCount,
                isAwaitingFence,
                endSequenceNumber,
                labelChanges);
    }

    Operation withFenceConfirmed() {
        return new Operation(
                id,
                request,
                nodeIds,
                state,
                epoch,
                startTimeMillis,
                endTimeMillis,
                blockers,
                affectedPartitionCount,
                false,
                endSequenceNumber,
                labelChanges);
    }

    Operation withEndSequenceNumber(long sequenceNumber) {
        return new Operation(
                id,
                request,
                nodeIds,
                state,
                epoch,
                startTimeMillis,
                endTimeMillis,
                blockers,
                affectedPartitionCount,
                isAwaitingFence,
                sequenceNumber,
                labelChanges);
    }
}
