package io.epochstore.store;

import io.epochstore.core.Digest;
import io.epochstore.core.LogPage;
import io.epochstore.core.LogPosition;
import io.epochstore.core.PartitionUsage;
import io.epochstore.core.Payload;
import io.epochstore.core.map.LostDigest;
import io.epochstore.core.message.HighWaterMark;
import io.epochstore.store.index.CopyState;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * The blobs, digest logs and sync cursors on one node's disk.
 *
 * <p>Confined to one event loop. No method blocks on the disk. A callback runs exactly once, on the loop, possibly before
 * the method returns. The caller must not modify an array that it has passed in or received.
 */
public interface BlobStore {
    /** Returns the random ID that the data directory got when it was formatted. */
    UUID getStoreId();

    /**
     * Permits writes, whose log positions then carry {@code incarnation}. Called after each registration, with a rising
     * {@code incarnation} and always the same {@code partitionBits}. Reads work before the first call.
     */
    void activate(long incarnation, int partitionBits);

    /** Returns the highest incarnation of any stored log position, or 0. */
    long getLastIncarnation();

    /** Permits the formats of the committed {@code clusterVersion}, for good. A lower version is ignored. */
    void setClusterVersion(int clusterVersion);

    /** Returns the ledger's mark, as far as it is durable. */
    HighWaterMark getHighWaterMark();

    /** Merges {@code mark} into the stored one, durably. Works before {@link #activate}, and on a full disk. */
    void raiseHighWaterMark(HighWaterMark mark, Consumer<WriteResult> callback);

    /**
     * Returns what {@link #recordExclusiveIncarnation} last recorded in this very directory since the machine booted, or 0.
     * No other process of that incarnation can be running (P1).
     */
    long getExclusiveIncarnation();

    /** Records in the lock file, in the background, that the leases of all incarnations before this one have ended. */
    void recordExclusiveIncarnation(long incarnation);

    CopyState getCopyState(Digest digest);

    /** Returns a number that rises whenever some copy stops being {@link CopyState#DURABLE}. */
    long getRemovalCount();

    /** Returns a number that rises with each copy that becomes durable. */
    long getSequenceLimit();

    /** Whether the present copy of {@code digest} was already durable when {@link #getSequenceLimit} returned {@code limit}. */
    boolean precedesSequence(Digest digest, long limit);

    /** Returns the size of a durable or damaged copy, or -1. */
    long getBlobSize(Digest digest);

    /**
     * Reads up to {@code maxLength} bytes from {@code offset}, and verifies their checksum. A damaged copy is served only if
     * it passes a verification first.
     */
    void readBlob(Digest digest, long offset, int maxLength, Consumer<ReadResult> callback);

    /**
     * As {@link #readBlob}, for a reader that cannot compare the bytes with the digest, so the store verifies them by SHA-256. The
     * first such read of a large blob reads all of it, and answers {@link ReadResult.Miss#IN_PROGRESS} if that takes long.
     */
    void readHashedRange(Digest digest, long offset, int maxLength, Consumer<ReadResult> callback);

    /** As {@link #readBlob}, for a reader that verifies the bytes itself. A copy with undetected damage is served. */
    void readUnverified(Digest digest, long offset, int maxLength, Consumer<ReadResult> callback);

    /**
     * Reads the whole copy from the device, compares it with {@code digest}, and sets or clears its damage. Answers {@link
     * CopyState#DURABLE} only if it is intact, and {@link CopyState#PENDING} also if the store is too busy to tell.
     */
    void verifyBlob(Digest digest, Consumer<CopyState> callback);

    /**
     * Stores {@code content} of up to {@link Limits#CHUNK_BYTES}, which the caller has verified against {@code digest}.
     * The append is ordered at this call. It succeeds once a copy is durable and in the digest log; an existing
     * copy is read, and is replaced unless it is intact.
     */
    void appendBlob(Digest digest, Payload content, Consumer<WriteResult> callback);

    /** Begins to stage a blob that is larger than {@link Limits#CHUNK_BYTES}. */
    Upload beginUpload(Digest digest, long size);

    /**
     * Runs {@code callback} once every append and commit that was ordered before this call has completed: it is durable and
     * indexed, or it has failed. Costs no disk access if there is none.
     */
    void awaitWrites(Runnable callback);

    /**
     * Returns up to {@code maxCount} entries after {@code cursor}, or from the beginning if the log lacks that position.
     * It returns only durable and damaged copies. A page without entries has the position at which it began.
     */
    LogPage readLog(int partition, LogPosition cursor, int maxCount);

    /** Returns the position of the last entry, or {@link LogPosition#START}. */
    LogPosition getLogEnd(int partition);

    /** Returns how far this node has pulled the log of {@code sourceId}, or {@link LogPosition#START}. */
    LogPosition getCursor(int partition, int sourceId);

    /**
     * Moves a cursor past blobs that are all durable here. It becomes durable within seconds. Recovery never returns a
     * cursor that is past a blob which the disk has lost.
     */
    void setCursor(int partition, int sourceId, LogPosition position);

    /** Forgets the cursors of {@code partition} whose source does not satisfy {@code isRetained}. */
    void retainCursors(int partition, IntPredicate isRetained);

    /**
     * Drops the partition's blobs, log and cursors at this call, as one step that recovery sees whole or not at all (P10).
     * The partition must have no pending write. Its space is reclaimed in the background.
     */
    void releasePartition(int partition);

    /**
     * As {@link #releasePartition}, but keeps the blobs whose {@link LogPosition#sequence} is above {@code lastSequence}, and
     * their log positions. The log lists the released blobs until the release is durable.
     */
    void releaseLogPrefix(int partition, long lastSequence);

    /** Lets the writes that {@code predicate} accepts exceed the capacity by a little, since their blob may have only one copy. */
    void setSecondCopyPredicate(Predicate<Digest> predicate);

    /** Returns the partitions that have a blob or a cursor, in ascending order. */
    List<PartitionUsage> listPartitionUsage();

    /**
     * Returns up to {@code maxCount} of the copies that were found corrupt or unreadable, from {@code offset} in the order of partition
     * and age. Storing one again repairs it.
     */
    List<LogPage.Entry> listDamagedCopies(long offset, int maxCount);

    /** Returns the partitions that have a damaged copy, in ascending order. */
    List<Integer> listDamagedPartitions();

    /**
     * Returns the partitions that may lack records which were durable and whose digests are unknown, in ascending order. If
     * even the number of partitions is unknown, it has every possible ID. Each start finds them again until {@link
     * #activate}, which must follow a registration that reported them.
     */
    List<Integer> listLostPartitions();

    /** Takes the declarations of each map, in the step that adopts it, and so before any write of its epoch. */
    void applyLossDeclarations(List<LostDigest> lostDigests);

    /** Returns whether the indexed copy predates a declaration of its loss, and has not been found intact since. */
    boolean isDeclaredLost(Digest digest);

    /**
     * Verifies a copy that {@link #isDeclaredLost}, and removes it if it is damaged. {@code callback} gets true in the same
     * step as the removal.
     */
    void discardDamagedCopy(Digest digest, Consumer<Boolean> callback);

    void setScrubRate(long bytesPerSecond);

    /** Returns what {@link #saveMetadata} last made durable before this store was opened, or an empty array. */
    byte[] getRecoveredMetadata();

    /** Atomically replaces the node's metadata, in the background. */
    void saveMetadata(byte[] metadata);

    StoreStatus getStatus();

    /** Whether the disk has neither failed nor stalled for {@code maxStallNanos}. Unlike {@link #getStatus}, it visits no partition. */
    boolean isDiskHealthy(long maxStallNanos);

    StoreActivity getActivity();

    /** A large blob on its way to its own file. Nothing of it is visible, or survives a restart, before its commit. */
    interface Upload {
        /** Returns {@code OK}, or the first failure, such as that the space for the blob could not be reserved. */
        WriteResult getStatus();

        /**
         * Appends the next chunk, which has {@link Limits#CHUNK_BYTES} unless it is the last. The caller bounds the calls that are
         * outstanding. The last chunk succeeds once the whole content matches the digest and is durable.
         */
        void writeChunk(Payload content, Consumer<WriteResult> callback);

        /**
         * As {@link BlobStore#appendBlob}, once the last chunk has succeeded. Ends the upload. The staged file is verified
         * and durable, so it replaces an existing copy, which costs less than reading that.
         */
        void commit(Consumer<WriteResult> callback);

        /** Deletes what was staged. Does nothing after a commit. */
        void abort();
    }
}
