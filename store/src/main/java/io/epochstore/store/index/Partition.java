package io.epochstore.store.index;

import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.LogPosition;
import io.epochstore.core.message.LogPage;
import io.epochstore.store.format.Checkpoint;
import io.epochstore.store.format.Copy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a store knows of one partition. A release of all of it replaces the whole object.
 *
 * <p>An entry whose claim has ended stays in the log until it is removed, and until then its copy is not garbage. Methods with a
 * {@link GarbageList} add the records to it that they leave unused.
 */
public final class Partition {
    final int id;
    final ClaimTotals totals;
    final NavigableMap<Integer, LogPosition> cursors = new TreeMap<>();
    final List<Long> removedSequences = new ArrayList<>();
    final NavigableMap<Digest, Long> discardedBelow = new TreeMap<>();
    PartitionLog log;
    long releasedBelow;

    /** The torn records among {@link #removedSequences}, while the store does not know which partition each belongs to. */
    final List<Copy> unattributedTornCopies = new ArrayList<>();

    /** The index version that the last release or discard made. */
    long releaseVersion;

    /** The first sequence that a release which may not be durable has removed. */
    long unsavedReleaseStart;

    /** The sequences of the entries that a discard which may not be durable has removed. */
    final Set<Long> unsavedDiscards = new HashSet<>();

    /** Raising it gives every entry a new position, so that peers pull the log from its beginning. */
    long minIncarnation;

    Checkpoint.@Nullable VerificationProgress verification;

    private final ClaimTable claims;

    /** By sequence, for the damaged copies in which a chunk other than the first has failed. */
    private final Map<Long, Integer> damagedChunkIndexes = new TreeMap<>();

    Partition(IndexContext context, int id, int expectedCount, long releasedBelow, long releaseVersion) {
        this.id = id;
        this.releasedBelow = releasedBelow;
        this.releaseVersion = releaseVersion;
        claims = context.claims();
        totals = new ClaimTotals(claims);
        log = new PartitionLog(context, expectedCount);
    }

    public int getId() {
        return id;
    }

    /** Returns the log, which a rebuild replaces. It must not be kept beyond a step of the loop. */
    public PartitionLog getLog() {
        return log;
    }

    public Checkpoint.@Nullable VerificationProgress findVerification() {
        return verification;
    }

    public void setVerification(Checkpoint.VerificationProgress progress) {
        verification = progress;
    }

    boolean hasEnded(int index) {
        return claims.hasEnded(log.getClaimId(index));
    }

    Claim getClaim(int index) {
        return claims.getClaim(log.getClaimId(index));
    }

    /** Returns the state of an entry's copy, or {@link CopyState#ABSENT} if {@code index} is negative. */
    CopyState getCopyState(int index) {
        if (index < 0) {
            return CopyState.ABSENT;
        }
        return log.isDamaged(index) ? CopyState.DAMAGED : CopyState.DURABLE;
    }

    LogPage.Entry createPageEntry(int index) {
        Copy copy = log.getEntry(index).copy();
        return new LogPage.Entry(copy.digest(), copy.size(), getClaim(index));
    }

    /** Returns the index of the latest live claim of {@code digest}, or -1. */
    int findLiveIndex(Digest digest) {
        return totals.getEndedCount() == 0 ? log.findIndex(digest) : findLiveIndex(digest, _ -> true);
    }

    /** Returns the index of the live claim of {@code digest} in a namespace, or -1. */
    int findClaimIndex(Digest digest, long namespaceId) {
        return findLiveIndex(digest, index -> getClaim(index).namespaceId() == namespaceId);
    }

    /** Returns the index of the latest live claim of {@code digest} whose index satisfies {@code filter}, or -1. */
    int findLiveIndex(Digest digest, IntPredicate filter) {
        int index = log.findIndex(digest);
        while (index >= 0 && (hasEnded(index) || !filter.test(index))) {
            index = log.findOlderIndex(index);
        }
        return index;
    }

    /** Returns the index of the entry with the digest and sequence of {@code record}, or -1 if there is none or it is removed. */
    int findIndexOfRecord(Copy record) {
        int index = log.findIndex(record.digest());
        while (index >= 0 && log.getSequence(index) != record.sequence()) {
            index = log.findOlderIndex(index);
        }
        return index;
    }

    /** Returns the live claims of {@code digest}, latest first. */
    List<Claim> listClaims(Digest digest) {
        return streamIndexes(digest)
                .filter(index -> !hasEnded(index))
                .mapToObj(this::getClaim)
                .toList();
    }

    /**
     * Lists the claim of a new record, in place of any other of that namespace. A blob's record also replaces the copy of all
     * claims. Returns whether the digest had an entry.
     */
    boolean addRecord(IndexEntry record, GarbageList garbage) {
        Digest digest = record.getDigest();
        int olderIndex = log.findIndex(digest);
        if (olderIndex < 0) {
            appendEntry(record, olderIndex);
            if (record.hasClaimRecord()) {
                log.setDamaged(digest, true);
            }
            return false;
        }
        Copy oldCopy = log.getCopy(olderIndex, digest);
        if (record.hasClaimRecord()) {
            appendEntry(record.withCopy(oldCopy), olderIndex);
        } else {
            // Duplicate uploads must not grow the checkpoint. Of two files of one blob, recovery takes the later
            // anyway.
            if (findLiveIndex(digest) >= 0
                    && !oldCopy.isMissing()
                    && (log.isDamaged(olderIndex) || !oldCopy.hasOwnFile())) {
                removedSequences.add(oldCopy.sequence());
            }
            clearDamage(oldCopy);
            garbage.addCopy(oldCopy);
            log.replaceCopy(record.copy());
            appendEntry(record, olderIndex);
        }
        long namespaceId = claims.getClaim(record.claimId()).namespaceId();
        removeEntries(olderIndex, index -> hasEnded(index) || getClaim(index).namespaceId() == namespaceId, garbage);
        return true;
    }

    /** As {@link PartitionLog#append}. */
    void appendEntry(IndexEntry entry, int olderIndex) {
        log.append(entry, olderIndex);
        totals.addEntry(entry);
    }

    void removeEntry(int index, GarbageList garbage) {
        IndexEntry entry = log.getEntry(index);
        totals.removeEntry(entry);
        boolean wasLast = log.remove(index);
        garbage.addEntry(entry, wasLast);
        if (wasLast) {
            damagedChunkIndexes.remove(entry.copy().sequence());
        }
    }

    /** Removes the entries of one digest that satisfy {@code filter}, from {@code latestIndex} back. */
    void removeEntries(int latestIndex, IntPredicate filter, GarbageList garbage) {
        for (int index = latestIndex; index >= 0; ) {
            int olderIndex = log.findOlderIndex(index);
            if (filter.test(index)) {
                removeEntry(index, garbage);
            }
            index = olderIndex;
        }
    }

    /** Ends the claims of {@code digest} whose generation is below {@code cutoff}. */
    void endClaims(Digest digest, long cutoff) {
        for (int index = log.findIndex(digest); index >= 0; index = log.findOlderIndex(index)) {
            if (!hasEnded(index) && getClaim(index).generation() < cutoff) {
                IndexEntry entry = log.getEntry(index);
                IndexEntry ended = entry.withClaimId(ClaimTable.VOID_ID);
                totals.removeEntry(entry);
                totals.addEntry(ended);
                log.replaceEntry(index, ended);
            }
        }
    }

    /** Removes an indexed blob with all its claims, and the cursors that may have passed them. */
    void discardCopy(Digest digest, GarbageList garbage) {
        int index = log.findIndex(digest);
        Copy copy = log.getCopy(index, digest);
        if (!copy.isMissing()) {
            removedSequences.add(copy.sequence());
        }
        discardedBelow.put(digest, log.getSequence(log.getLength() - 1) + 1);
        streamIndexes(digest).forEach(next -> unsavedDiscards.add(log.getSequence(next)));
        removeEntries(index, _ -> true, garbage);
        cursors.clear();
    }

    /** Removes the claims up to {@code lastSequence}, and the cursors, which may have passed them. */
    void releasePrefix(long lastSequence, GarbageList garbage) {
        int endIndex = log.findIndexAfter(lastSequence);
        for (int index = log.findIndexAfter(releasedBelow - 1); index < endIndex; index++) {
            if (!log.isRemoved(index)) {
                removeEntry(index, garbage);
            }
        }
        releasedBelow = lastSequence + 1;
        if (log.getClaimRecordCount() == 0) {
            // Otherwise recovery could take such a record for the content of a later claim.
            removedSequences.removeIf(sequence -> sequence < releasedBelow);
        }
        discardedBelow.values().removeIf(limit -> limit <= releasedBelow);
        cursors.clear();
    }

    void markDamaged(Copy copy, int chunkIndex) {
        log.setDamaged(copy.digest(), true);
        damagedChunkIndexes.compute(copy.sequence(), (_, _) -> chunkIndex == 0 ? null : chunkIndex);
    }

    void clearDamage(Copy copy) {
        log.setDamaged(copy.digest(), false);
        damagedChunkIndexes.remove(copy.sequence());
    }

    int getDamagedChunkIndex(Copy copy) {
        return damagedChunkIndexes.getOrDefault(copy.sequence(), 0);
    }

    List<Copy> listDamagedCopies() {
        return log.streamDamagedIndexes()
                .mapToObj(index -> log.getEntry(index).copy())
                .toList();
    }

    /** As {@link PartitionLog#continueRebuild}. */
    void continueRebuild(int maxCount) {
        PartitionLog rebuilt = log.continueRebuild(maxCount);
        log = rebuilt == null ? log : rebuilt;
    }

    Checkpoint.Partition createCheckpoint() {
        return new Checkpoint.Partition(
                id,
                releasedBelow,
                totals.getSequenceHash(),
                minIncarnation,
                new TreeMap<>(cursors),
                List.copyOf(removedSequences),
                log.getDamagedCount() == 0
                        ? List.of()
                        : listDamagedCopies().stream().map(Copy::sequence).toList(),
                new TreeMap<>(discardedBelow),
                verification);
    }

    private IntStream streamIndexes(Digest digest) {
        return IntStream.iterate(log.findIndex(digest), index -> index >= 0, log::findOlderIndex);
    }
}
