package io.epochstore.store;

import io.epochstore.core.Claim;
import io.epochstore.core.ClaimUsage;
import io.epochstore.core.Cutoffs;
import io.epochstore.core.Digest;
import io.epochstore.core.LogPosition;
import io.epochstore.core.PartitionUsage;
import io.epochstore.core.Payload;
import io.epochstore.core.map.LostDigest;
import io.epochstore.core.message.HighWaterMark;
import io.epochstore.core.message.LogPage;
import io.epochstore.store.index.CopyState;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The blobs, claims, digest logs and sync cursors on one node's disk. A blob is present while it has a live claim in any
 * namespace. Any claim but {@link Claim#DEFAULT} needs cluster version 4.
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

    /**
     * Returns the state of the copy if it has a durable, live claim that {@link Claim#covers} {@code claim}, so {@link
     * CopyState#DURABLE} means that the node holds it. Otherwise returns {@link CopyState#PENDING} if such a claim is being written.
     */
    CopyState getClaimState(Digest digest, Claim claim);

    /** Returns the durable, live claim of {@code digest} in a namespace, even if its copy is damaged. */
    @Nullable
    Claim findClaim(Digest digest, long namespaceId);

    /** Returns whether a live claim of {@code digest} in a namespace is being written. */
    boolean hasPendingClaim(Digest digest, long namespaceId);

    /** Returns the durable, live claims of {@code digest}, at most one for each namespace. */
    List<Claim> listClaims(Digest digest);

    /** Returns the highest cutoffs that the store has been given, durable or not. */
    Cutoffs getCutoffs();

    /** Returns whether the store's own cutoffs end {@code claim}. */
    default boolean hasEnded(Digest digest, Claim claim) {
        return getCutoffs().hasEnded(digest, claim);
    }

    /**
     * Ends the claims below {@code cutoffs} at this call (R5), and lowers no cutoff. {@code callback} succeeds once the cutoffs are
     * durable, and only then is space reclaimed. Works before {@link #activate}. Any cutoff shows that cluster version 4 is committed.
     */
    void raiseCutoffs(Cutoffs cutoffs, Consumer<WriteResult> callback);

    /** Returns a number that rises whenever some copy or claim may have stopped being {@link CopyState#DURABLE}. */
    long getRemovalCount();

    /** Returns a number that rises with each copy and claim that becomes durable. */
    long getSequenceLimit();

    /**
     * Whether the present copy of {@code digest}, and a claim that covers {@code claim}, were already durable when {@link
     * #getSequenceLimit} returned {@code limit}.
     */
    boolean precedesSequence(Digest digest, Claim claim, long limit);

    /** Returns the size of a durable or damaged copy, or -1. */
    long getBlobSize(Digest digest);

    /**
     * Reads up to {@code maxLength} bytes from {@code offset}, and verifies them by {@code check}. A damaged copy is served only if
     * it passes a verification first.
     */
    void readRange(Digest digest, long offset, int maxLength, ReadCheck check, Consumer<ReadResult> callback);

    /** Calls {@link #readRange} with {@link ReadCheck#CHECKSUM}. */
    default void readBlob(Digest digest, long offset, int maxLength, Consumer<ReadResult> callback) {
        readRange(digest, offset, maxLength, ReadCheck.CHECKSUM, callback);
    }

    /** Returns an alternative to {@link #readRange} if the bytes are many, within one chunk and in the page cache, or else null. */
    @Nullable
    CachedRead findCachedRead(Digest digest, long offset, int maxLength, ReadCheck check);

    /**
     * Reads the whole copy from the device, compares it with its tags or else with {@code digest}, and sets or clears its damage. Answers {@link
     * CopyState#DURABLE} only if it is intact, and {@link CopyState#PENDING} also if the store is too busy to tell.
     */
    void verifyBlob(Digest digest, Consumer<CopyState> callback);

    /** As {@link #verifyBlob}, but ignores the tags. For a copy that a reader has found not to match {@code digest}. */
    void verifyBlobByDigest(Digest digest, Consumer<CopyState> callback);

    /**
     * As {@link #verifyBlob}, for the copies that no client waits for. They have a queue of their own, and adjacent ones share a
     * read. {@code callback} runs once for each digest.
     */
    void verifyBlobs(List<Digest> digests, BiConsumer<Digest, CopyState> callback);

    /** Returns a scan that passes each partition that it has completed to {@code completionListener}. */
    VerificationScan createVerificationScan(IntConsumer completionListener);

    /**
     * Whether the copy is not known to be damaged, and is known to be verified or written within {@code maxAgeNanos}. Always false
     * for an age of 0, and before {@link #setReferenceTime}.
     */
    boolean isVerifiedWithin(Digest digest, long maxAgeNanos);

    /** As {@link #isVerifiedWithin(Digest, long)}, for all copies of {@code partition} that are not known to be damaged. */
    boolean isVerifiedWithin(int partition, long maxAgeNanos);

    /** Gives the present time of another machine, in Unix milliseconds. An age must be within its limit by both clocks. */
    void setReferenceTime(long referenceMillis);

    /**
     * Stores {@code content} of up to {@link Limits#CHUNK_BYTES}, which the caller has verified against {@code digest}.
     * The append is ordered at this call. It succeeds once a copy and a claim that covers {@code claim} are durable and in the
     * digest log. An existing copy is read, and is replaced unless it is intact; its other claims stay.
     */
    void appendBlob(Digest digest, Claim claim, Payload content, Consumer<WriteResult> callback);

    /** Any thread may call this method, and use its result. */
    ContentPreparer getContentPreparer();

    /** Appends with {@link Claim#DEFAULT}. */
    default void appendBlob(Digest digest, Payload content, Consumer<WriteResult> callback) {
        appendBlob(digest, Claim.DEFAULT, content, callback);
    }

    /**
     * Adds {@code claim} to the copy of {@code digest}, which may be pending or damaged, and is not read. The append is ordered at
     * this call, and pins the copy. It succeeds once a claim that covers {@code claim} is durable, and supersedes an earlier generation.
     */
    void appendClaim(Digest digest, Claim claim, Consumer<WriteResult> callback);

    /** Begins to stage a blob that is larger than {@link Limits#CHUNK_BYTES}. */
    Upload beginUpload(Digest digest, long size);

    /**
     * Runs {@code callback} once every append and commit that was ordered before this call has completed: it is durable and
     * indexed, or it has failed. Costs no disk access if there is none.
     */
    void awaitWrites(Runnable callback);

    /**
     * Returns up to {@code maxCount} entries after {@code cursor}, or from the beginning if the log lacks that position.
     * It returns the live claims of durable and damaged copies. A page without entries has the position at which it began.
     */
    LogPage readLog(int partition, LogPosition cursor, int maxCount);

    /**
     * Passes to {@code callback} the lowest {@code maxCount} digests above {@code afterDigest} that have a live claim in a
     * namespace, in ascending order. They include every such blob whose claim is live from this call until the callback. Each call
     * scans the partition's log.
     */
    void listBlobs(
            int partition,
            long namespaceId,
            @Nullable Digest afterDigest,
            int maxCount,
            Consumer<List<LogPage.Entry>> callback);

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
     * The partition must have no pending copy; a pending claim stops the release before its blob's last entry. Its space is reclaimed in the background.
     */
    void releasePartition(int partition);

    /**
     * As {@link #releasePartition}, but keeps the claims whose {@link LogPosition#sequence} is above {@code lastSequence}, and
     * their copies and log positions. The log lists the released claims until the release is durable.
     */
    void releaseLogPrefix(int partition, long lastSequence);

    /** Lets the writes that {@code predicate} accepts exceed the capacity by a little, since their blob may have only one copy. */
    void setSecondCopyPredicate(Predicate<Digest> predicate);

    /** Returns the partitions that have a blob or a cursor, in ascending order. A blob counts for some seconds after its last claim has ended. */
    List<PartitionUsage> listPartitionUsage();

    /** Returns the live generations that have a blob, in ascending order. */
    List<ClaimUsage> listClaimUsage();

    /** As {@link #listClaimUsage()}, for one partition and in no order. */
    List<ClaimUsage> listClaimUsage(int partition);

    /**
     * Returns up to {@code maxCount} of the copies that were found corrupt or unreadable, from {@code offset} in the order of partition
     * and age, each with one of its claims. Storing one again repairs it.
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
     * Verifies a copy that {@link #isDeclaredLost}, and removes it with all its claims if it is damaged. {@code callback} gets true in the same
     * step as the removal.
     */
    void discardDamagedCopy(Digest digest, Consumer<Boolean> callback);

    void setScrubRate(long bytesPerSecond);

    /** Unless the scrub is stopped, raises its rate as far as {@code maxBytesPerSecond} to verify each copy within {@code maxAgeNanos}, if that is not 0. */
    void setScrubMaxAge(long maxAgeNanos, long maxBytesPerSecond);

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
        void commit(Claim claim, Consumer<WriteResult> callback);

        /** Commits with {@link Claim#DEFAULT}. */
        default void commit(Consumer<WriteResult> callback) {
            commit(Claim.DEFAULT, callback);
        }

        /** Deletes what was staged. Does nothing after a commit. */
        void abort();
    }
}
