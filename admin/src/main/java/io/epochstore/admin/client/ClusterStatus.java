package io.epochstore.admin.client;

import org.jspecify.annotations.Nullable;

/**
 * The main fields of {@code GET /v1/cluster}.
 *
 * @param epoch null while the member that answered has not caught up
 * @param stale whether that member cannot reach the majority, and shows its last known state
 */
public record ClusterStatus(
        @Nullable Long epoch,
        String health,
        Ledger ledger,
        int unsettledPartitions,
        int minLiveCopies,
        long bytesMoved,
        boolean stale) {
    public record Ledger(@Nullable String leader) {}

    /** Whether every blob has 3 live copies and no data is waiting to move. */
    public boolean isSettled() {
        return epoch != null && !stale && unsettledPartitions == 0 && minLiveCopies >= 3;
    }
}
