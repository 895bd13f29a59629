package io.epochstore.ledger.raft;

import io.epochstore.ledger.raft.rpc.StateChecksum;
import io.epochstore.ledger.state.LedgerFormat;
import io.epochstore.ledger.state.LedgerState;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The checksums of this member's recent states, each computed on first use. A checksum covers the snapshot encoding at
 * the state's cluster version, on which all releases that support that version agree. Thread-safe.
 */
final class StateChecksums {
    /** A leader's checksum arrives a few entries after its index. A later one is not verified, but the next one is. */
    private static final int MAX_STATE_COUNT = 8;

    /** Other members ask for a checksum for a few seconds after they have found a difference. */
    private static final int MAX_RANGE_COUNT = 1024;

    /** Consecutive indexes with the same state. Its fields are guarded by the enclosing object. */
    private static final class Range {
        long lastIndex;

        @Nullable
        LedgerState state;

        @Nullable
        Long checksum;
    }

    private final NavigableMap<Long, Range> rangesByFirstIndex = new TreeMap<>();

    /** Called in log order. */
    @SuppressWarnings("ReferenceEquality") // An entry that changes nothing returns the same immutable state.
    synchronized void recordState(long index, LedgerState state) {
        Range range = rangesByFirstIndex.isEmpty()
                ? null
                : rangesByFirstIndex.lastEntry().getValue();
        if (range == null || range.state != state) {
            range = new Range();
            range.state = state;
            rangesByFirstIndex.put(index, range);
            rangesByFirstIndex.reversed().values().stream()
                    .skip(MAX_STATE_COUNT)
                    .findFirst()
                    .ifPresent(expired -> expired.state = null);
            if (rangesByFirstIndex.size() > MAX_RANGE_COUNT) {
                rangesByFirstIndex.pollFirstEntry();
            }
        }
        range.lastIndex = index;
    }

    /** Returns null if the state after {@code index} is not applied yet, or no longer known. */
    @Nullable
    StateChecksum computeChecksum(long index) {
        Range range;
        LedgerState state;
        synchronized (this) {
            Map.Entry<Long, Range> entry = rangesByFirstIndex.floorEntry(index);
            if (entry == null || entry.getValue().lastIndex < index) {
                return null;
            }
            range = entry.getValue();
            if (range.checksum != null) {
                return new StateChecksum(index, range.checksum);
            }
            state = range.state;
        }
        if (state == null) {
            return null;
        }
        // Outside the lock, which the event loop takes for each proposal.
        CRC32C crc = new CRC32C();
        crc.update(LedgerFormat.encodeSnapshot(state));
        synchronized (this) {
            range.checksum = crc.getValue();
        }
        return new StateChecksum(index, crc.getValue());
    }

    /** Returns the newest checksum that is already computed. */
    synchronized @Nullable StateChecksum findLatestChecksum() {
        for (Range range : rangesByFirstIndex.reversed().values()) {
            if (range.checksum != null) {
                return new StateChecksum(range.lastIndex, range.checksum);
            }
        }
        return null;
    }
}
