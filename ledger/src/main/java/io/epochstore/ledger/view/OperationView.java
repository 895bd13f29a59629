package io.epochstore.ledger.view;

import io.epochstore.core.Digest;
import io.epochstore.core.map.OperationType;
import io.epochstore.ledger.state.Blocker;
import io.epochstore.ledger.state.OperationState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operation and its progress.
 *
 * @param endTimeMillis null while it is active
 * @param blockers why it is refused, blocked or superseded, or for what it waits while it is running
 * @param affectedPartitions the partitions that were assigned to its nodes; for a declared loss, those that may lose blobs
 * @param bytesTotal the highest {@code bytesLeft} that this member has seen
 * @param bytesLeft an estimate, in whole partitions, of the data still to copy
 * @param bytesPerSecond the backfill rate of the whole cluster
 * @param estimatedSecondsLeft null if no data is moving
 */
public record OperationView(
        long id,
        OperationType type,
        OperationState state,
        List<String> nodes,
        List<Digest> digests,
        String operator,
        String reason,
        long epoch,
        long startTimeMillis,
        @Nullable Long endTimeMillis,
        List<Blocker> blockers,
        int affectedPartitions,
        int partitionsLeft,
        long bytesTotal,
        long bytesLeft,
        long bytesPerSecond,
        @Nullable Long estimatedSecondsLeft) {}
