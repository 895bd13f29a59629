package io.epochstore.store.index;

import io.epochstore.store.format.Checkpoint;
import io.epochstore.store.format.CommitRange;
import io.epochstore.store.format.Copy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebuilds a {@link BlobIndex} from a checkpoint and from the copies that recovery finds, in any order of sequence. */
public final class IndexBuilder {
    /** What recovery knows of a copy's bytes. */
    public enum Condition {
        /** No fault is known. */
        PRESENT,
        /** The copy may have been acknowledged, and is corrupt, truncated or unreadable. */
        DAMAGED,
        /** The copy is incomplete, and nothing shows that its write ever completed. */
        TORN
    }

    /**
     * The rebuilt index.
     *
     * @param unindexedFiles the large blobs that were released or replaced. The caller must free these logs
     */
    public record Result(BlobIndex index, List<PartitionLog> unindexedFiles) {}

    private record BuiltPartition(
            Partition partition, boolean matchesCheckpoint, long sequenceLimit, PartitionLog unindexedFiles) {}

    private static final Logger LOG = LoggerFactory.getLogger(IndexBuilder.class);

    /** A smaller index is built on the calling thread alone. */
    private static final int MIN_PARALLEL_COPY_COUNT = 200_000;

    /** The most that a cluster can be created with. */
    private static final int MAX_PARTITION_BITS = 16;

    private final PagePool pool = new PagePool();
    private final Checkpoint checkpoint;
    private final BlobIndex index;
    private final Function<Copy, Condition> conditions;
    private final EntryArray[] foundByPartition;

    /** The copies that became durable after the checkpoint. */
    private final CommitRange recentRange;

    /** The found sequences of {@link #recentRange}, relative to its start. */
    private final BitSet foundRecentSequences = new BitSet();

    private long reservedSequenceCount;

    public IndexBuilder(
            Checkpoint checkpoint, CommitRange commitRange, long hashKey, Function<Copy, Condition> conditions) {
        this.checkpoint = checkpoint;
        this.conditions = conditions;
        index = new BlobIndex(pool, hashKey, checkpoint);
        index.raiseSequenceLimit(commitRange.endSequence());
        foundByPartition = new EntryArray[1 << checkpoint.partitionBits()];
        Arrays.setAll(foundByPartition, _ -> new EntryArray(pool));
        recentRange = new CommitRange(
                Math.max(commitRange.startSequence(), checkpoint.sequenceLimit()), commitRange.endSequence());
    }

    /** Marks every partition as lost, since records may be missing whose digests are unknown. */
    public void reportUnattributedLoss(String cause) {
        LOG.warn("any partition may lack blobs: {}", cause);
        int partitionBits = checkpoint.partitionBits() == 0 ? MAX_PARTITION_BITS : checkpoint.partitionBits();
        index.markPartitionsLost(0, 1 << partitionBits);
    }

    /** Leaves {@code count} sequences unused after the highest one, since unread records may have them. */
    public void reserveSequences(long count) {
        reservedSequenceCount += count;
    }

    /**
     * Of two intact copies with one sequence, which compaction leaves behind, the one that is added later wins. Several
     * threads may call this at once.
     */
    public void addCopy(Copy copy) {
        EntryArray found = foundByPartition[index.getPartitionId(copy.digest())];
        synchronized (found) {
            found.add(copy);
        }
        long recentIndex = copy.sequence() - recentRange.startSequence();
        if (recentIndex >= 0 && recentIndex < Math.min(recentRange.countSequences(), Integer.MAX_VALUE)) {
            synchronized (foundRecentSequences) {
                foundRecentSequences.set((int) recentIndex);
            }
        }
    }

    /** Passes each indexed copy to {@code indexedCopyConsumer}. */
    public Result build(Consumer<Copy> indexedCopyConsumer) {
        long copyCount =
                Arrays.stream(foundByPartition).mapToLong(EntryArray::getLength).sum();
        List<PartitionLog> unindexedFiles = new ArrayList<>();
        Map<Integer, Checkpoint.Partition> states = new TreeMap<>();
        checkpoint.partitions().forEach(state -> states.put(state.partition(), state));
        for (int partitionId = 0; partitionId < foundByPartition.length; partitionId++) {
            if (foundByPartition[partitionId].getLength() > 0) {
                states.putIfAbsent(
                        partitionId,
                        new Checkpoint.Partition(partitionId, 0, 0, 0, new TreeMap<>(), List.of(), List.of()));
            }
        }
        List<Checkpoint.Partition> orderedStates = List.copyOf(states.values());
        Stream<Checkpoint.Partition> stream =
                copyCount >= MIN_PARALLEL_COPY_COUNT ? orderedStates.parallelStream() : orderedStates.stream();
        for (BuiltPartition built : stream.map(this::buildPartition).toList()) {
            Partition partition = built.partition();
            index.putPartition(partition);
            index.raiseSequenceLimit(built.sequenceLimit());
            if (built.unindexedFiles().getLength() > 0) {
                unindexedFiles.add(built.unindexedFiles());
            }
            if (!built.matchesCheckpoint()) {
                LOG.warn("partition={} lacks blobs that its checkpoint lists; its sync starts again", partition.id);
                index.markPartitionsLost(partition.id, partition.id + 1);
            }
            for (int entryIndex = 0; entryIndex < partition.log.getLength(); entryIndex++) {
                Copy copy = partition.log.findCopyAt(entryIndex);
                if (copy != null) {
                    indexedCopyConsumer.accept(copy);
                }
            }
        }
        long missingCount = recentRange.countSequences() - foundRecentSequences.cardinality();
        if (missingCount > 0) {
            reportUnattributedLoss(
                    "%d records that were written after the checkpoint are missing".formatted(missingCount));
        }
        if (reservedSequenceCount > 0) {
            index.raiseSequenceLimit(index.findUnusedSequence() + reservedSequenceCount);
        }
        return new Result(index, unindexedFiles);
    }

    private BuiltPartition buildPartition(Checkpoint.Partition state) {
        EntryArray found = foundByPartition[state.partition()];
        long[] foundSequences = new long[found.getLength()];
        Arrays.setAll(foundSequences, found::getSequence);
        int[] order = orderBySequence(found, foundSequences, state);
        PartitionLog log = index.createLog(order.length);
        Partition partition = new Partition(state.partition(), log, state.releasedBelow(), 0);
        partition.removedSequences.addAll(state.removedSequences());
        Set<Long> damagedSequences = new HashSet<>(state.damagedSequences());
        boolean hasFoundDamage = false;
        long checkpointedHash = 0;
        for (int foundIndex : order) {
            Copy copy = found.get(foundIndex);
            Condition condition = conditions.apply(copy);
            if (condition == Condition.TORN) {
                // A later scan would otherwise take it for damage, since its sequence is then below the limit.
                partition.removedSequences.add(copy.sequence());
                if (checkpoint.partitionBits() == 0) {
                    partition.unattributedTornCopies.add(copy);
                }
                continue;
            }
            partition.addCopy(copy);
            hasFoundDamage |= condition == Condition.DAMAGED;
            if (condition == Condition.DAMAGED
                    || (!damagedSequences.isEmpty() && damagedSequences.contains(copy.sequence()))) {
                log.setDamaged(log.getLength() - 1, true);
            }
            if (copy.sequence() < checkpoint.sequenceLimit()) {
                // Not computed at the end, since a later copy may replace one that the checkpoint lists.
                checkpointedHash = log.getSequenceHash();
            }
        }
        long sequenceLimit = 1 + Arrays.stream(foundSequences).max().orElse(0);
        PartitionLog unindexedFiles = collectUnindexedFiles(found, log);
        found.free();
        boolean matchesCheckpoint = checkpointedHash == state.sequenceHash();
        partition.minIncarnation = matchesCheckpoint ? state.minIncarnation() : Checkpoint.NEXT_INCARNATION;
        if (matchesCheckpoint && !hasFoundDamage) {
            partition.cursors.putAll(state.cursors());
        }
        return new BuiltPartition(partition, matchesCheckpoint, sequenceLimit, unindexedFiles);
    }

    /** Returns a log rather than a list, since a drained node may have millions of such files, and a log is off-heap. */
    private PartitionLog collectUnindexedFiles(EntryArray found, PartitionLog log) {
        PartitionLog unindexedFiles = index.createLog(0);
        if (found.getLength() == log.getBlobCount()) {
            return unindexedFiles;
        }
        for (int foundIndex = 0; foundIndex < found.getLength(); foundIndex++) {
            Copy copy = found.get(foundIndex);
            if (copy.hasOwnFile()) {
                int entryIndex = log.findIndex(copy.digest());
                if (entryIndex < 0 || log.getSequence(entryIndex) != copy.sequence()) {
                    unindexedFiles.append(copy);
                }
            }
        }
        return unindexedFiles;
    }

    /** Returns an index into {@code found} for each distinct sequence that is not released or removed, ascending. */
    private int[] orderBySequence(EntryArray found, long[] foundSequences, Checkpoint.Partition state) {
        Set<Long> removedSequences = new HashSet<>(state.removedSequences());
        int[] kept = IntStream.range(0, found.getLength())
                .filter(foundIndex -> foundSequences[foundIndex] >= state.releasedBelow()
                        && (removedSequences.isEmpty() || !removedSequences.contains(foundSequences[foundIndex])))
                .toArray();
        long[] sequences = Arrays.stream(kept)
                .mapToLong(foundIndex -> foundSequences[foundIndex])
                .toArray();
        if (IntStream.range(1, kept.length).allMatch(rank -> sequences[rank - 1] < sequences[rank])) {
            return kept;
        }
        Arrays.sort(sequences);
        int[] order = new int[kept.length];
        Arrays.fill(order, -1);
        for (int foundIndex : kept) {
            // The search returns the same rank for every occurrence of a sequence.
            int rank = Arrays.binarySearch(sequences, found.getSequence(foundIndex));
            if (order[rank] < 0 || conditions.apply(found.get(foundIndex)) == Condition.PRESENT) {
                order[rank] = foundIndex;
            }
        }
        return Arrays.stream(order).filter(foundIndex -> foundIndex >= 0).toArray();
    }
}
