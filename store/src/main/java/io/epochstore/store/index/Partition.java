package io.epochstore.store.index;

import io.epochstore.core.LogPosition;
import io.epochstore.store.format.Checkpoint;
import io.epochstore.store.format.Copy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a store knows of one partition. A release of all of it replaces the whole object. */
public final class Partition {

    final int id;
    final PartitionLog log;
    final NavigableMap<Integer, LogPosition> cursors = new TreeMap<>();
    final List<Long> removedSequences = new ArrayList<>();
    long releasedBelow;

    /** The torn records among {@link #removedSequences}, while the store does not know which partition each belongs to. */
    final List<Copy> unattributedTornCopies = new ArrayList<>();

    /** The index version that the last release made. */
    long releaseVersion;

    /** The first sequence that a release which may not be durable has removed. */
    long unsavedReleaseStart;

    /** Raising it gives every entry a new position, so that peers pull the log from its beginning. */
    long minIncarnation;

    /** By sequence, for the damaged copies in which a chunk other than the first has failed. */
    private final Map<Long, Integer> damagedChunkIndexes = new TreeMap<>();

    Partition(int id, PartitionLog log, long releasedBelow, long releaseVersion) {
        this.id = id;
        this.log = log;
        this.releasedBelow = releasedBelow;
        this.releaseVersion = releaseVersion;
    }

    public int getId() {
        return id;
    }

    public PartitionLog getLog() {
        return log;
    }

    /** Lists {@code copy}, and returns the copy of the same blob that it replaces. */
    @Nullable
    Copy addCopy(Copy copy) {
        int index = log.findIndex(copy.digest());
        Copy replaced = index < 0 ? null : removeCopy(index);
        log.append(copy);
        return replaced;
    }

    Copy removeCopy(int index) {
        boolean isDamaged = log.isDamaged(index);
        Copy copy = log.remove(index);
        damagedChunkIndexes.remove(copy.sequence());
        // Duplicate uploads must not grow the checkpoint. Of two files of one blob, recovery takes the later anyway.
        if (isDamaged || !copy.hasOwnFile()) {
            removedSequences.add(copy.sequence());
        }
        return copy;
    }

    /** Moves the copies up to {@code lastSequence} into {@code released}, and drops the cursors, which may have passed them. */
    void releasePrefix(long lastSequence, PartitionLog released) {
        int endIndex = log.findIndexAfter(lastSequence);
        for (int index = log.findIndexAfter(releasedBelow - 1); index < endIndex; index++) {
            if (log.findCopyAt(index) != null) {
                released.append(log.remove(index));
            }
        }
        releasedBelow = lastSequence + 1;
        removedSequences.removeIf(sequence -> sequence < releasedBelow);
        damagedChunkIndexes.keySet().removeIf(sequence -> sequence < releasedBelow);
        cursors.clear();
    }

    void markDamaged(Copy copy, int chunkIndex) {
        log.setDamaged(log.findIndex(copy.digest()), true);
        damagedChunkIndexes.compute(copy.sequence(), (_, _) -> chunkIndex == 0 ? null : chunkIndex);
    }

    void clearDamage(Copy copy) {
        log.setDamaged(log.findIndex(copy.digest()), false);
        damagedChunkIndexes.remove(copy.sequence());
    }

    int getDamagedChunkIndex(Copy copy) {
        return damagedChunkIndexes.getOrDefault(copy.sequence(), 0);
    }

    Checkpoint.Partition createCheckpoint() {
        return new Checkpoint.Partition(
                id,
                releasedBelow,
                log.getSequenceHash(),
                minIncarnation,
                new TreeMap<>(cursors),
                List.copyOf(removedSequences),
                log.listDamagedSequences());
    }
}
