package io.epochstore.store.index;

import io.epochstore.store.format.Checkpoint;
import io.epochstore.store.format.Copy;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebuilds a {@link BlobIndex} from a checkpoint and from the copies that recovery finds, in any order of sequence. */
public final class IndexBuilder {
    private static final Logger LOG = LoggerFactory.getLogger(IndexBuilder.class);

    /** A smaller index is built on the calling thread alone. */
    private static final int MIN_PARALLEL_COPY_COUNT = 200_000;

    private final PagePool pool = new PagePool();
    private final Checkpoint checkpoint;
    private final BlobIndex index;
    private final Predicate<Copy> isTruncated;
    private final @Nullable EntryArray[] foundByPartition;
    private long copyCount;

    /** {@code isTruncated} tells whether a copy's record lies beyond the end of its file. */
    public IndexBuilder(Checkpoint checkpoint, long hashKey, Predicate<Copy> isTruncated) {
        this.checkpoint = checkpoint;
        this.isTruncated = isTruncated;
        index = new BlobIndex(pool, hashKey, checkpoint);
        foundByPartition = new EntryArray[1 << checkpoint.partitionBits()];
    }

    /** Of two intact copies with one sequence, which compaction leaves behind, the one that is added later wins. */
    public void addCopy(Copy copy) {
        index.raiseSequenceLimit(copy.sequence() + 1);
        int partitionId = index.getPartitionId(copy.digest());
        EntryArray found = foundByPartition[partitionId];
        if (found == null) {
            found = new EntryArray(pool);
            foundByPartition[partitionId] = found;
        }
        found.add(copy);
        copyCount++;
    }

    /** Passes each listed copy to {@code listedCopyConsumer}. */
    public BlobIndex build(Consumer<Copy> listedCopyConsumer) {
        Map<Integer, Checkpoint.Partition> states = new TreeMap<>();
        checkpoint.partitions().forEach(state -> states.put(state.partition(), state));
        for (int partitionId = 0; partitionId < foundByPartition.length; partitionId++) {
            if (foundByPartition[partitionId] != null) {
                states.putIfAbsent(
                        partitionId,
                        new Checkpoint.Partition(partitionId, 0, 0, 0, new TreeMap<>(), List.of(), List.of()));
            }
        }
        List<Checkpoint.Partition> orderedStates = List.copyOf(states.values());
        Stream<Checkpoint.Partition> stream =
                copyCount >= MIN_PARALLEL_COPY_COUNT ? orderedStates.parallelStream() : orderedStates.stream();
        for (Partition partition : stream.map(this::buildPartition).toList()) {
            index.putPartition(partition);
            for (int entryIndex = 0; entryIndex < partition.log.getLength(); entryIndex++) {
                Copy copy = partition.log.findCopyAt(entryIndex);
                if (copy != null) {
                    listedCopyConsumer.accept(copy);
                }
            }
        }
        return index;
    }

    private Partition buildPartition(Checkpoint.Partition state) {
        EntryArray found = Objects.requireNonNullElse(foundByPartition[state.partition()], new EntryArray(pool));
        int[] order = orderBySequence(found, state);
        PartitionLog log = index.createLog(order.length);
        Partition partition = new Partition(state.partition(), log, state.releasedBelow(), 0);
        partition.removedSequences.addAll(state.removedSequences());
        Set<Long> damagedSequences = new HashSet<>(state.damagedSequences());
        boolean hasLostBlob = false;
        for (int foundIndex : order) {
            Copy copy = found.get(foundIndex);
            partition.addCopy(copy);
            boolean isLost = isTruncated.test(copy);
            hasLostBlob |= isLost;
            if (isLost || (!damagedSequences.isEmpty() && damagedSequences.contains(copy.sequence()))) {
                log.setDamaged(log.getLength() - 1, true);
            }
        }
        found.free();
        boolean isUnchanged = log.computeSequenceHash(checkpoint.sequenceLimit()) == state.sequenceHash();
        partition.minIncarnation = isUnchanged ? state.minIncarnation() : Checkpoint.NEXT_INCARNATION;
        if (isUnchanged && !hasLostBlob) {
            partition.cursors.putAll(state.cursors());
        } else if (!state.cursors().isEmpty()) {
            LOG.warn("partition={} lacks blobs that its checkpoint lists; its sync starts again", state.partition());
        }
        return partition;
    }

    /** Returns an index into {@code found} for each distinct sequence that is not released or removed, ascending. */
    private int[] orderBySequence(EntryArray found, Checkpoint.Partition state) {
        Set<Long> removedSequences = new HashSet<>(state.removedSequences());
        int[] kept = IntStream.range(0, found.getLength())
                .filter(foundIndex -> found.getSequence(foundIndex) >= state.releasedBelow()
                        && (removedSequences.isEmpty() || !removedSequences.contains(found.getSequence(foundIndex))))
                .toArray();
        long[] sequences = Arrays.stream(kept).mapToLong(found::getSequence).toArray();
        if (IntStream.range(1, kept.length).allMatch(rank -> sequences[rank - 1] < sequences[rank])) {
            return kept;
        }
        Arrays.sort(sequences);
        int[] order = new int[kept.length];
        Arrays.fill(order, -1);
        for (int foundIndex : kept) {
            // The search returns the same rank for every occurrence of a sequence.
            int rank = Arrays.binarySearch(sequences, found.getSequence(foundIndex));
            if (order[rank] < 0 || !isTruncated.test(found.get(foundIndex))) {
                order[rank] = foundIndex;
            }
        }
        return Arrays.stream(order).filter(foundIndex -> foundIndex >= 0).toArray();
    }
}
