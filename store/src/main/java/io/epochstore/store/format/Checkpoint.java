package io.epochstore.store.format;

import io.epochstore.core.LogPosition;
import io.epochstore.core.codec.Codec;
import io.epochstore.core.codec.Codecs;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Everything that the blobs' own records do not say.
 *
 * @param partitionBits 0 before the first activation
 * @param sequenceLimit above the sequence of every blob that had been listed
 * @param incarnations the incarnation of the log positions from each sequence onward
 * @param scrubPartition where the scrub continues
 */
public record Checkpoint(
        int partitionBits,
        long sequenceLimit,
        NavigableMap<Long, Long> incarnations,
        int scrubPartition,
        List<Partition> partitions) {
    /** Stands for the incarnation of the next activation. */
    public static final long NEXT_INCARNATION = -1;

    public static final Codec<Checkpoint> CODEC = Codecs.derive(Checkpoint.class);

    /**
     * The state of one partition.
     *
     * @param releasedBelow its blobs with a lower sequence are released
     * @param sequenceHash the sum of a hash of each listed sequence. If recovery gets another sum, a blob is lost or has
     *     reappeared, so {@code cursors} and the log's positions are void
     * @param minIncarnation the least incarnation of its log positions, or {@link #NEXT_INCARNATION}
     * @param removedSequences the damaged copies that were replaced or discarded
     */
    public record Partition(
            int partition,
            long releasedBelow,
            long sequenceHash,
            long minIncarnation,
            NavigableMap<Integer, LogPosition> cursors,
            List<Long> removedSequences,
            List<Long> damagedSequences) {}

    public static Checkpoint createEmpty() {
        return new Checkpoint(0, 1, new TreeMap<>(), 0, List.of());
    }
}
