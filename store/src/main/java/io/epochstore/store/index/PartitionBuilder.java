package io.epochstore.store.index;

import io.epochstore.core.Digest;
import io.epochstore.store.format.Checkpoint;
import io.epochstore.store.format.Copy;
import io.epochstore.store.index.IndexBuilder.Condition;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Replays one partition's records in the order of their sequences. A digest's copy is its latest blob record, even if the
 * claim in that record is released or has ended.
 */
final class PartitionBuilder {
    record Result(Partition partition, boolean matchesCheckpoint, long sequenceLimit, Garbage unindexedFiles) {}

    private record DigestClaim(Digest digest, int claimId) {}

    private final IndexContext context;
    private final Checkpoint checkpoint;
    private final Checkpoint.Partition state;
    private final EntryArray found;
    private final Function<Copy, Condition> conditions;
    private final long[] foundSequences;

    /** The sequences of the copies that this recovery has found damaged. */
    private final Set<Long> newlyDamagedSequences = new HashSet<>();

    /** The sequences of the records that are not replayed. */
    private final Set<Long> removedSequences;

    /** {@code found} is freed by {@link #build}. */
    PartitionBuilder(
            IndexContext context,
            Checkpoint checkpoint,
            Checkpoint.Partition state,
            EntryArray found,
            Function<Copy, Condition> conditions) {
        this.context = context;
        this.checkpoint = checkpoint;
        this.state = state;
        this.found = found;
        this.conditions = conditions;
        removedSequences = new LinkedHashSet<>(state.removedSequences());
        foundSequences = new long[found.getLength()];
        Arrays.setAll(foundSequences, found::getSequence);
    }

    Result build() {
        int[] order = orderBySequence(selectRecords());
        Partition partition = new Partition(context, state.partition(), order.length, state.releasedBelow(), 0);
        partition.removedSequences.addAll(removedSequences);
        partition.discardedBelow.putAll(state.discardedBelow());
        // Recovery derives the segments' garbage from what is indexed in the end.
        GarbageList ignoredGarbage = new GarbageList(context);
        long checkpointedHash = replayRecords(partition, order, ignoredGarbage);
        if (removeSupersedingRecords(partition, order)) {
            ignoredGarbage.free();
            partition.log.free();
            return build();
        }
        boolean hasLostClaim = removeInvalidEntries(partition, ignoredGarbage);
        ignoredGarbage.free();
        Garbage unindexedFiles = collectUnindexedFiles(partition.log);
        found.free();
        if (partition.log.needsRebuild()) {
            partition.continueRebuild(Integer.MAX_VALUE);
        }
        boolean matchesCheckpoint = checkpointedHash == state.sequenceHash() && !hasLostClaim;
        // Otherwise a copy that no pass has read may have reappeared.
        partition.verification = matchesCheckpoint ? state.verification() : null;
        partition.minIncarnation = matchesCheckpoint ? state.minIncarnation() : Checkpoint.NEXT_INCARNATION;
        boolean hasFoundDamage = partition.listDamagedCopies().stream()
                .anyMatch(copy -> copy.isMissing() || newlyDamagedSequences.contains(copy.sequence()));
        if (matchesCheckpoint && !hasFoundDamage) {
            partition.cursors.putAll(state.cursors());
        }
        long sequenceLimit = 1 + Arrays.stream(foundSequences).max().orElse(0);
        return new Result(partition, matchesCheckpoint, sequenceLimit, unindexedFiles);
    }

    /** Returns the hash that the partition had at the checkpoint, by its records. */
    private long replayRecords(Partition partition, int[] order, GarbageList garbage) {
        Set<Long> damagedSequences = new HashSet<>(state.damagedSequences());
        long checkpointedHash = 0;
        for (int foundIndex : order) {
            IndexEntry record = found.get(foundIndex);
            Copy copy = record.copy();
            Condition condition = conditions.apply(copy);
            if (condition == Condition.TORN) {
                // A later scan would otherwise take it for damage, since its sequence is then below the limit.
                partition.removedSequences.add(copy.sequence());
                if (checkpoint.partitionBits() == 0) {
                    partition.unattributedTornCopies.add(copy);
                }
                continue;
            }
            partition.addRecord(hasLiveClaim(foundIndex) ? record : record.withClaimId(ClaimTable.VOID_ID), garbage);
            if (condition != Condition.PRESENT) {
                newlyDamagedSequences.add(copy.sequence());
            }
            if (condition != Condition.PRESENT
                    || (!damagedSequences.isEmpty()
                            && !copy.isMissing()
                            && damagedSequences.contains(copy.sequence()))) {
                partition.markDamaged(copy, 0);
            }
            if (record.sequence() < checkpoint.sequenceLimit()) {
                // Not computed at the end, since a later record may replace one that the checkpoint lists.
                checkpointedHash = partition.totals.getSequenceHash();
            }
        }
        return checkpointedHash;
    }

    /**
     * Removes the ended claims, and those whose only record is a copy that was replaced, and so is garbage. Returns whether there
     * was one of the latter. The record that superseded it must be lost.
     */
    private static boolean removeInvalidEntries(Partition partition, GarbageList garbage) {
        PartitionLog log = partition.log;
        boolean hasLostClaim = false;
        for (int index = 0; index < log.getLength(); index++) {
            if (log.isRemoved(index)) {
                continue;
            }
            if (partition.hasEnded(index)) {
                partition.removeEntry(index, garbage);
            } else if (isOnlyInReplacedCopy(log, index)) {
                partition.removedSequences.add(log.getSequence(index));
                partition.removeEntry(index, garbage);
                hasLostClaim = true;
            }
        }
        return hasLostClaim;
    }

    private static boolean isOnlyInReplacedCopy(PartitionLog log, int index) {
        return !log.hasClaimRecord(index) && log.getEntry(index).copy().sequence() != log.getSequence(index);
    }

    /**
     * Excludes each replaced copy that has superseded a record of its own claim, and returns whether there was one. A start that could not
     * read such a copy has relied on that record, which the next replay then keeps.
     */
    private boolean removeSupersedingRecords(Partition partition, int[] order) {
        PartitionLog log = partition.log;
        Map<DigestClaim, Long> sequencesByClaim = new HashMap<>();
        for (int index = 0; index < log.getLength(); index++) {
            if (!log.isRemoved(index) && !partition.hasEnded(index) && isOnlyInReplacedCopy(log, index)) {
                sequencesByClaim.put(
                        new DigestClaim(log.getEntry(index).getDigest(), log.getClaimId(index)),
                        log.getSequence(index));
            }
        }
        boolean hasRemovedRecord = false;
        for (int rank = 0; rank < order.length && !sequencesByClaim.isEmpty(); rank++) {
            int foundIndex = order[rank];
            if (isClaimRecord(foundIndex) && hasLiveClaim(foundIndex)) {
                Long sequence = sequencesByClaim.remove(
                        new DigestClaim(found.getDigest(foundIndex), found.getClaimId(foundIndex)));
                hasRemovedRecord |= sequence != null && removedSequences.add(sequence);
            }
        }
        return hasRemovedRecord;
    }

    private Garbage collectUnindexedFiles(PartitionLog log) {
        GarbageList unindexedFiles = new GarbageList(context);
        if (found.getLength() == log.getBlobCount()) {
            return unindexedFiles;
        }
        for (int foundIndex = 0; foundIndex < found.getLength(); foundIndex++) {
            Copy copy = found.get(foundIndex).copy();
            if (copy.hasOwnFile() && !copy.isMissing()) {
                int entryIndex = log.findIndex(copy.digest());
                if (entryIndex < 0 || log.getCopy(entryIndex, copy.digest()).sequence() != copy.sequence()) {
                    unindexedFiles.addCopy(copy);
                }
            }
        }
        return unindexedFiles;
    }

    /** Returns the indexes into {@link #found} of the records with a live claim, and of the copies that such a claim may need. */
    private int[] selectRecords() {
        boolean hasLiveClaimRecord = IntStream.range(0, found.getLength())
                .anyMatch(foundIndex -> isClaimRecord(foundIndex) && hasLiveClaim(foundIndex));
        return IntStream.range(0, found.getLength())
                .filter(foundIndex -> (hasLiveClaim(foundIndex) || (hasLiveClaimRecord && !isClaimRecord(foundIndex)))
                        && (removedSequences.isEmpty() || !removedSequences.contains(foundSequences[foundIndex]))
                        && !isDiscarded(foundIndex))
                .toArray();
    }

    /** Returns one of {@code foundIndexes} for each distinct sequence, ascending. */
    private int[] orderBySequence(int[] foundIndexes) {
        long[] sequences = Arrays.stream(foundIndexes)
                .mapToLong(foundIndex -> foundSequences[foundIndex])
                .toArray();
        if (IntStream.range(1, sequences.length).allMatch(rank -> sequences[rank - 1] < sequences[rank])) {
            return foundIndexes;
        }
        Arrays.sort(sequences);
        int[] order = new int[sequences.length];
        Arrays.fill(order, -1);
        for (int foundIndex : foundIndexes) {
            // The search returns the same rank for every occurrence of a sequence.
            int rank = Arrays.binarySearch(sequences, foundSequences[foundIndex]);
            if (order[rank] < 0 || isPreferred(foundIndex, order[rank])) {
                order[rank] = foundIndex;
            }
        }
        return Arrays.stream(order).filter(foundIndex -> foundIndex >= 0).toArray();
    }

    /** Chooses between two records with one sequence. The other becomes garbage, so one that may be intact beats a damaged one. */
    private boolean isPreferred(int laterIndex, int earlierIndex) {
        Condition later = conditions.apply(found.get(laterIndex).copy());
        return later == Condition.PRESENT
                || (later == Condition.UNOPENED
                        && conditions.apply(found.get(earlierIndex).copy()) != Condition.PRESENT);
    }

    private boolean hasLiveClaim(int foundIndex) {
        return foundSequences[foundIndex] >= state.releasedBelow()
                && !context.claims().hasEnded(found.getClaimId(foundIndex));
    }

    private boolean isClaimRecord(int foundIndex) {
        return found.getClaimSegmentId(foundIndex) != Copy.NO_SEGMENT;
    }

    private boolean isDiscarded(int foundIndex) {
        return !state.discardedBelow().isEmpty()
                && foundSequences[foundIndex] < state.discardedBelow().getOrDefault(found.getDigest(foundIndex), 0L);
    }
}
