package io.epochstore.ledger.coordinator;

import io.epochstore.core.Limits;
import io.epochstore.core.settings.Settings;
import java.util.UUID;

/** The identity of the cluster. {@code partitionBits} and {@code initialSettings} apply only to an empty ledger. */
public record CoordinatorConfig(UUID clusterId, int partitionBits, Settings initialSettings) {
    public static final int MAX_PARTITION_BITS = Limits.MAX_PARTITION_BITS;

    public CoordinatorConfig {
        if (partitionBits < 1 || partitionBits > MAX_PARTITION_BITS) {
            throw new IllegalArgumentException(
                    "partitionBits=%d is not in the range 1 to %d".formatted(partitionBits, MAX_PARTITION_BITS));
        }
    }
}
