package io.epochstore.store.index;

import io.epochstore.core.Claim;
import io.epochstore.store.format.Checkpoint;
import io.epochstore.store.format.CommitRange;
import io.epochstore.store.format.Copy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebuilds a {@link BlobIndex} from a checkpoint and from the records that recovery finds, in any order of sequence. */
public final class IndexBuilder {
    /** What recovery knows of a copy's bytes. */
    public enum Condition {
        /** No fault is known. */
        PRESENT,
        /** The segment cannot be opened now. The copy counts as damaged, but may be intact. */
        UNOPENED,
        /** The copy may have been acknowledged, and is corrupt, truncated or unreadable. */
        DAMAGED,
        /** The copy is incomplete, and nothing shows that its write ever completed. */
        TORN
    }

    /**
     * The rebuilt index.
     *
     * @param unindexedFiles the large blobs that are garbage. The caller must free these lists
     */
    public record Result(BlobIndex index, List<Garbage> unindexedFiles) {}

    private static final Logger LOG = LoggerFactory.getLogger(IndexBuilder.class);

    /** A smaller index is built on the calling thread alone. */
    private static final int MIN_PARALLEL_COPY_COUNT = 200_000;

    /** The most that a cluster can be created with. */
    private static final int MAX_PARTITION_BITS = 16;

    private final IndexContext context;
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
        context = new IndexContext(new PagePool(), hashKey, new ClaimTable(checkpoint.cutoffs()));
        index = new BlobIndex(context, checkpoint);
        index.raiseSequenceLimit(commitRange.endSequence());
        foundByPartition = new EntryArray[1 << checkpoint.partitionBits()];
        Arrays.setAll(foundByPartition, _ -> new EntryArray(context));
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
     * Adds a copy with its first claim, or a claim record. Of two intact records with one sequence, which compaction leaves behind, the one that is added later wins. Several
     * threads may call this at once.
     */
    public void addRecord(Copy copy, Claim claim) {
        IndexEntry entry = IndexEntry.fromRecord(copy, context.claims().getId(copy.digest(), claim));
        EntryArray found = foundByPartition[index.getPartitionId(copy.digest())];
        synchronized (found) {
            found.add(entry, EntryArray.NO_LINK);
        }
        long recentIndex = copy.sequence() - recentRange.startSequence();
        if (recentIndex >= 0 && recentIndex < Math.min(recentRange.countSequences(), Integer.MAX_VALUE)) {
            synchronized (foundRecentSequences) {
                foundRecentSequences.set((int) recentIndex);
            }
        }
    }

    /** Passes each indexed copy and claim record to {@code recordConsumer}. */
    public Result build(Consumer<Copy> recordConsumer) {
        long copyCount =
                Arrays.stream(foundByPartition).mapToLong(EntryArray::getLength).sum();
        List<Garbage> unindexedFiles = new ArrayList<>();
        Map<Integer, Checkpoint.Partition> states = new TreeMap<>();
        checkpoint.partitions().forEach(state -> states.put(state.partition(), state));
        for (int partitionId = 0; partitionId < foundByPartition.length; partitionId++) {
            if (foundByPartition[partitionId].getLength() > 0) {
                states.putIfAbsent(partitionId, Checkpoint.Partition.createEmpty(partitionId));
            }
        }
        List<Checkpoint.Partition> orderedStates = List.copyOf(states.values());
        Stream<Checkpoint.Partition> stream =
                copyCount >= MIN_PARALLEL_COPY_COUNT ? orderedStates.parallelStream() : orderedStates.stream();
        for (PartitionBuilder.Result built : stream.map(this::buildPartition).toList()) {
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
                    recordConsumer.accept(copy);
                }
                Copy claimRecord = partition.log.findClaimRecordAt(entryIndex);
                if (claimRecord != null) {
                    recordConsumer.accept(claimRecord);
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

    private PartitionBuilder.Result buildPartition(Checkpoint.Partition state) {
        return new PartitionBuilder(context, checkpoint, state, foundByPartition[state.partition()], conditions)
                .build();
    }
}
