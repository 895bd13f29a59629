package io.epochstore.ledger.coordinator;

import io.epochstore.core.Names;
import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.message.LedgerRequest;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps values out of the log that other processes cannot use. These are not rules of the state machine, which replays the logs of
 * releases that accepted them.
 */
final class RegistrationValidation {
    /** 8 PiB, so that the sum over a thousand nodes does not overflow. */
    private static final long MAX_CAPACITY_BYTES = 1L << 53;

    private static final int MAX_RELEASE_LENGTH = 255;

    /** A store that has lost its checkpoints does not know the cluster's partition count, and reports all of these as lost. */
    private static final int MAX_PARTITION_COUNT = 1 << CoordinatorConfig.MAX_PARTITION_BITS;

    private RegistrationValidation() {}

    /** Returns why {@code request} is invalid, or null. */
    static @Nullable String findError(LedgerRequest.Register request) {
        NodeProfile profile = request.profile();
        String release = request.version() == null ? "" : request.version().release();
        if (release.length() > MAX_RELEASE_LENGTH) {
            return "release has %d characters, expected at most %d".formatted(release.length(), MAX_RELEASE_LENGTH);
        }
        if (profile.capacityBytes() > MAX_CAPACITY_BYTES) {
            return "capacityBytes=%d, expected at most %d; set capacity"
                    .formatted(profile.capacityBytes(), MAX_CAPACITY_BYTES);
        }
        if (request.lostPartitions().size() > MAX_PARTITION_COUNT
                || request.lostPartitions().stream()
                        .anyMatch(partition -> partition < 0 || partition >= MAX_PARTITION_COUNT)) {
            return "lostPartitions is not a subset of the %d possible partitions".formatted(MAX_PARTITION_COUNT);
        }
        return Stream.of(
                        Names.findNodeError(profile.endpoint().name(), profile.rack(), profile.host()),
                        profile.endpoint().findAddressError(),
                        Names.findError("httpUrl", profile.httpUrl()),
                        Names.findError("release", release))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }
}
