package io.epochstore.store;

import io.epochstore.core.Claim;
import io.epochstore.core.ClaimUsage;
import io.epochstore.core.Cutoffs;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.LogPosition;
import io.epochstore.core.PartitionUsage;
import io.epochstore.core.Payload;
import io.epochstore.core.codec.DecodeException;
import io.epochstore.core.disk.Disk;
import io.epochstore.core.map.LostDigest;
import io.epochstore.core.message.HighWaterMark;
import io.epochstore.core.message.LogPage;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.store.format.Checkpoint;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.FileNames;
import io.epochstore.store.format.Identity;
import io.epochstore.store.format.MirroredFile;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.index.BlobIndex;
import io.epochstore.store.index.CopyState;
import io.epochstore.store.index.DigestRangeScan;
import io.epochstore.store.index.Garbage;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The {@link BlobStore} of docs/storage.md: append-only segments, a file per large blob, and an index in memory. */
public final class SegmentStore implements BlobStore {
    private static final long MAINTENANCE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final UUID storeId;
    private final StoreContext context;
    private final BlobIndex index;
    private final BackgroundSaver checkpointSaver;
    private final BackgroundSaver metadataSaver;
    private final IdentitySaver identitySaver;
    private final LossDeclarations declarations;
    private final CommitQueue commits;
    private final FileHandles handles;
    private final BlobVerifier verifier;
    private final BlobVerifier bulkVerifier;
    private final VerificationHistory history;
    private final ReadWatchdog readWatchdog;
    private final BlobReader reader;
    private final DuplicateFilter duplicateFilter;
    private final RecordRestorer restorer;
    private final SegmentRescanner rescanner;
    private final LockRecord lockRecord;
    private final Reclaimer reclaimer;
    private final Scrubber scrubber;
    private final IndexTasks indexTasks;
    private final Set<LargeUpload> openUploads = new LinkedHashSet<>();
    private final byte[] recoveredMetadata;
    private byte[] metadata;
    private long metadataVersion;
    private long uploadCount;
    private volatile LongSupplier evictableBytes = () -> 0;
    private volatile long indexLimitBytes = Long.MAX_VALUE;
    private long cutoffVersion = Long.MIN_VALUE;
    private boolean isActive;
    private boolean isMeasuringSpace;

    private SegmentStore(
            Disk disk, EventLoop loop, StoreExecutors executors, StoreOptions options, RandomGenerator random)
            throws IOException {
        List<String> fileNames = disk.listDirectory(Disk.ROOT);
        disk.syncDirectory();
        UUID newStoreId = new UUID(random.nextLong(), random.nextLong());
        Identity.Stored storedIdentity = new Identity(
                        options.clusterId(), options.nodeName(), newStoreId, random.nextLong(), null, null)
                .loadOrFormat(disk, fileNames);
        Identity identity = storedIdentity.identity();
        storeId = identity.storeId();

        // By default 256 KiB, which holds all purges of a cluster's life.
        int reservedBytes = options.segmentBytes() / 1024;
        MirroredFile metadataFile = new MirroredFile(disk, FileNames.METADATA, reservedBytes);
        recoveredMetadata = Objects.requireNonNullElse(metadataFile.load(), new byte[0]);
        metadata = recoveredMetadata;
        MirroredFile checkpointFile = new MirroredFile(disk, FileNames.CHECKPOINT, reservedBytes);
        byte[] checkpointBytes = checkpointFile.load();
        Checkpoint checkpoint = checkpointBytes == null ? null : Checkpoint.decode(checkpointBytes);
        // The two files are saved independently, and a checkpoint in an older format would drop the cutoffs.
        FormatVersion version = new FormatVersion(
                Math.max(
                        storedIdentity.formatVersion(),
                        checkpointBytes == null ? 0 : Checkpoint.getVersion(checkpointBytes)),
                identity.tagKey());
        Recovery.Result recovered =
                new Recovery(disk, options, identity, checkpoint).recoverFiles(fileNames, version.hasClaims());

        index = recovered.index();
        SpaceAccount space = recovered.space();
        DiskTasks tasks = new DiskTasks(loop, () -> space.setFileSystemFreeBytes(0));
        RecordFormat format = new RecordFormat(identity.secret());
        space.setRenewableClaimCount(
                () -> version.hasClaims() ? recovered.index().getLiveClaimCount() : 0);
        context = new StoreContext(
                disk, loop, executors, options, format, version, index, recovered.segments(), space, tasks);
        // The checkpoint starts as unsaved: one mirror may be old, and nothing may depend on the other alone.
        checkpointSaver = new BackgroundSaver(context, checkpointFile, -1, index::getVersion, this::captureCheckpoint);
        // Until a registration has reported the lost partitions, the old checkpoint must stay as the evidence of them.
        checkpointSaver.setSuspended(index.hasLostPartitions());
        identitySaver = new IdentitySaver(context, storedIdentity, random);
        metadataSaver = new BackgroundSaver(context, metadataFile, 0, () -> metadataVersion, this::captureMetadata);
        commits = new CommitQueue(context, checkpointSaver);
        checkpointSaver.setListener(result -> {
            index.setSavedVersion(checkpointSaver.getSavedVersion());
            commits.handleCheckpointResult(result);
        });
        declarations = new LossDeclarations(index, checkpointSaver, checkpoint);
        handles = new FileHandles(context);
        readWatchdog = new ReadWatchdog(context);
        verifier = BlobVerifier.createForClients(context, declarations, readWatchdog);
        bulkVerifier = BlobVerifier.createForBulk(context, declarations, readWatchdog, commits);
        history = new VerificationHistory(context);
        scrubber = new Scrubber(
                context,
                verifier,
                history,
                readWatchdog,
                checkpoint == null
                        ? Scrubber.Position.START
                        : new Scrubber.Position(checkpoint.scrubPartition(), checkpoint.scrubSequence()));
        reader = new BlobReader(context, handles, verifier, readWatchdog);
        duplicateFilter = new DuplicateFilter(context, verifier, commits, declarations);
        restorer = new RecordRestorer(context, commits, duplicateFilter, declarations);
        rescanner = new SegmentRescanner(context, restorer, recovered.unreadPages());
        verifier.setRescanAction(rescanner::awaitPass);
        bulkVerifier.setRescanAction(rescanner::awaitPass);
        lockRecord = new LockRecord(context);
        reclaimer = new Reclaimer(context, commits, handles, checkpointSaver);
        boolean mayHaveUnreadClaims =
                version.hasClaims() && !recovered.unreadPages().isEmpty();
        recovered
                .unindexedFiles()
                .forEach(mayHaveUnreadClaims ? reclaimer::addUnclaimedFiles : reclaimer::addReleasedRecords);
        if (!index.getCutoffs().byDigest().isEmpty()) {
            reclaimer.prioritizePurges();
        }
        indexTasks = new IndexTasks(context);
    }

    /**
     * Recovers the store in {@code disk}, or formats it if it is empty. Blocks the caller, and draws from the loop's
     * random source; a node's process uses {@link LocalStore#open} instead.
     */
    public static SegmentStore open(Disk disk, EventLoop loop, StoreExecutors executors, StoreOptions options)
            throws IOException {
        return open(disk, loop, executors, options, loop.getRandom());
    }

    static SegmentStore open(
            Disk disk, EventLoop loop, StoreExecutors executors, StoreOptions options, RandomGenerator random)
            throws IOException {
        try {
            SegmentStore store = new SegmentStore(disk, loop, executors, options, random);
            loop.execute(store::scheduleMaintenance);
            return store;
        } catch (DecodeException e) {
            throw new IOException("cannot open data directory %s: %s".formatted(disk, e.getMessage()), e);
        }
    }

    /**
     * Completes the accepted writes, saves the cursors and the metadata, closes all files, and runs {@code callback}.
     * Later writes, and reads that need the disk, are refused as unavailable. A store that is never closed loses nothing.
     */
    public void close(Runnable callback) {
        DiskTasks tasks = context.tasks();
        tasks.drain(() -> commits.awaitWrites(() -> {
            List.copyOf(openUploads).forEach(LargeUpload::abort);
            commits.close();
            handles.evictAll();
            scrubber.savePosition();
            history.saveProgress();
            checkpointSaver.requestSave();
            metadataSaver.requestSave();
            tasks.drain(callback);
        }));
    }

    /**
     * Lets a large read of cached content return a file range, which raises the rate of 1 MiB reads by
     * over a third. Off by default, since only a socket without TLS can send a range; a node turns it on if it has no
     * credentials. See {@code journal/large-blobs.md}.
     */
    public void enableFileRanges() {
        reader.enableFileRanges();
    }

    /** Has {@link #findCachedRead} offer reads. It is off by default, since only a node with TLS has a transport that completes them. */
    public void enableCachedReads() {
        reader.enableCachedReads();
    }

    /** Sets the index memory at which the store is full. It is checked once a second. May be called on any thread. */
    public void setIndexLimit(long limitBytes) {
        indexLimitBytes = limitBytes;
    }

    /**
     * Counts as free the space of other files, whose owner deletes them as {@link #getFreeBytes} falls. Any thread may call this
     * method and {@code byteCount}.
     */
    public void setEvictableBytes(LongSupplier byteCount) {
        evictableBytes = byteCount;
    }

    /** Returns {@link StoreStatus#freeBytes}, without computing the other gauges. */
    public long getFreeBytes() {
        return context.space().getFreeBytes();
    }

    @Override
    public UUID getStoreId() {
        return storeId;
    }

    @Override
    public void activate(long incarnation, int partitionBits) {
        index.activate(incarnation, partitionBits, commits.getNextSequence());
        declarations.recordActivation(incarnation);
        history.restartSampling();
        checkpointSaver.setSuspended(false);
        isActive = true;
        restorer.enableWrites();
        saveCheckpoint();
    }

    @Override
    public long getLastIncarnation() {
        return index.getLastIncarnation();
    }

    @Override
    public void setClusterVersion(int clusterVersion) {
        boolean hadClaims = context.version().hasClaims();
        identitySaver.raiseFormatVersion(clusterVersion);
        if (context.version().hasClaims() && !hadClaims) {
            // An older release would ignore the new records, so they wait for a checkpoint that it refuses.
            index.raiseWriteBarrier();
        }
    }

    @Override
    public HighWaterMark getHighWaterMark() {
        return identitySaver.getDurableMark();
    }

    @Override
    public void raiseHighWaterMark(HighWaterMark mark, Consumer<WriteResult> callback) {
        identitySaver.raiseMark(mark, callback);
    }

    @Override
    public long getExclusiveIncarnation() {
        return lockRecord.getIncarnation();
    }

    @Override
    public void recordExclusiveIncarnation(long incarnation) {
        lockRecord.saveIncarnation(incarnation);
    }

    @Override
    public CopyState getCopyState(Digest digest) {
        CopyState state = index.getCopyState(digest);
        return state == CopyState.ABSENT && commits.isPending(digest) ? CopyState.PENDING : state;
    }

    @Override
    public CopyState getClaimState(Digest digest, Claim claim) {
        CopyState state = index.getClaimLookup().getClaimState(digest, claim);
        return state == CopyState.ABSENT && commits.hasPendingClaim(digest, pending -> pending.covers(claim))
                ? CopyState.PENDING
                : state;
    }

    @Override
    public @Nullable Claim findClaim(Digest digest, long namespaceId) {
        return index.getClaimLookup().findClaim(digest, namespaceId);
    }

    @Override
    public boolean hasPendingClaim(Digest digest, long namespaceId) {
        return commits.hasPendingClaim(digest, pending -> pending.namespaceId() == namespaceId);
    }

    @Override
    public List<Claim> listClaims(Digest digest) {
        return index.getClaimLookup().listClaims(digest);
    }

    @Override
    public Cutoffs getCutoffs() {
        return index.getCutoffs();
    }

    @Override
    public void raiseCutoffs(Cutoffs cutoffs, Consumer<WriteResult> callback) {
        Cutoffs previous = index.getCutoffs();
        if (index.raiseCutoffs(cutoffs)) {
            setClusterVersion(RecordFormat.CLAIMS_VERSION);
            cutoffVersion = index.getVersion();
            if (!index.getCutoffs().byDigest().equals(previous.byDigest())) {
                reclaimer.prioritizePurges();
            }
            indexTasks.startSweep();
        }
        checkpointSaver.awaitSave(cutoffVersion, callback);
    }

    @Override
    public long getRemovalCount() {
        return index.getRemovalCount();
    }

    @Override
    public long getSequenceLimit() {
        return index.getSequenceLimit();
    }

    @Override
    public boolean precedesSequence(Digest digest, Claim claim, long limit) {
        return index.getClaimLookup().precedesSequence(digest, claim, limit);
    }

    @Override
    public long getBlobSize(Digest digest) {
        Copy copy = index.findCopy(digest);
        return copy == null ? -1 : copy.size();
    }

    @Override
    public void readRange(Digest digest, long offset, int maxLength, ReadCheck check, Consumer<ReadResult> callback) {
        reader.readBlob(digest, offset, maxLength, check, callback);
    }

    @Override
    public @Nullable CachedRead findCachedRead(Digest digest, long offset, int maxLength, ReadCheck check) {
        return reader.findCachedRead(digest, offset, maxLength, check);
    }

    @Override
    public void verifyBlob(Digest digest, Consumer<CopyState> callback) {
        verifier.verifyBlob(digest, true, createVerificationHandler(digest, callback));
    }

    @Override
    public void verifyBlobByDigest(Digest digest, Consumer<CopyState> callback) {
        verifier.verifyBlob(digest, false, createVerificationHandler(digest, callback));
    }

    @Override
    public void verifyBlobs(List<Digest> digests, BiConsumer<Digest, CopyState> callback) {
        bulkVerifier.verifyBlobs(
                digests, digest -> createVerificationHandler(digest, state -> callback.accept(digest, state)));
    }

    @Override
    public VerificationScan createVerificationScan(IntConsumer completionListener) {
        return new VerificationScan(index, history, completionListener);
    }

    @Override
    public boolean isVerifiedWithin(Digest digest, long maxAgeNanos) {
        Copy copy = maxAgeNanos == 0 ? null : index.findCopy(digest);
        // Only a read exempts a copy from a declaration of its loss.
        return copy != null
                && !index.isDamaged(copy)
                && !isDeclaredLost(digest)
                && declarations.areExemptionsDurable()
                && history.isVerifiedWithin(copy, maxAgeNanos);
    }

    @Override
    public boolean isVerifiedWithin(int partition, long maxAgeNanos) {
        return history.isVerifiedWithin(partition, maxAgeNanos);
    }

    @Override
    public void setReferenceTime(long referenceMillis) {
        history.setReferenceTime(referenceMillis);
    }

    private Consumer<CopyState> createVerificationHandler(Digest digest, Consumer<CopyState> callback) {
        return state -> {
            if (state == CopyState.DURABLE) {
                declarations.awaitExemptions(
                        result -> callback.accept(result == WriteResult.OK ? getCopyState(digest) : CopyState.PENDING));
            } else {
                callback.accept(state == CopyState.ABSENT ? getCopyState(digest) : state);
            }
        };
    }

    @Override
    public void appendBlob(Digest digest, Claim claim, Payload content, Consumer<WriteResult> callback) {
        checkWrite(content.getLength(), Limits.CHUNK_BYTES);
        duplicateFilter.appendBlob(digest, claim, content, content.retainUntil(callback));
    }

    @Override
    public ContentPreparer getContentPreparer() {
        return new ContentPreparer(context.version());
    }

    @Override
    public void appendClaim(Digest digest, Claim claim, Consumer<WriteResult> callback) {
        checkWrite(0, 0);
        commits.submitClaim(digest, claim, callback);
    }

    @Override
    public Upload beginUpload(Digest digest, long size) {
        checkWrite(size, Limits.MAX_BLOB_BYTES);
        LargeUpload upload = new LargeUpload(context, commits, openUploads, uploadCount++, digest, size);
        upload.start();
        return upload;
    }

    @Override
    public void awaitWrites(Runnable callback) {
        duplicateFilter.awaitWrites(callback);
    }

    @Override
    public LogPage readLog(int partition, LogPosition cursor, int maxCount) {
        return index.getLogReader().readLog(partition, cursor, maxCount);
    }

    @Override
    public void listBlobs(
            int partition,
            long namespaceId,
            @Nullable Digest afterDigest,
            int maxCount,
            Consumer<List<LogPage.Entry>> callback) {
        indexTasks.runScan(new DigestRangeScan(index, partition, namespaceId, afterDigest, maxCount), callback);
    }

    @Override
    public LogPosition getLogEnd(int partition) {
        return index.getLogReader().getLogEnd(partition);
    }

    @Override
    public LogPosition getCursor(int partition, int sourceId) {
        return index.getCursor(partition, sourceId);
    }

    @Override
    public void setCursor(int partition, int sourceId, LogPosition position) {
        index.setCursor(partition, sourceId, position);
    }

    @Override
    public void retainCursors(int partition, IntPredicate isRetained) {
        index.retainCursors(partition, isRetained);
    }

    @Override
    public void releasePartition(int partition) {
        Garbage released = index.releasePartition(partition);
        if (released != null) {
            reclaimer.addReleasedRecords(released);
        }
        saveRemovals();
    }

    @Override
    public void releaseLogPrefix(int partition, long lastSequence) {
        index.releaseLogPrefix(partition, lastSequence);
        saveRemovals();
    }

    @Override
    public void setSecondCopyPredicate(Predicate<Digest> predicate) {
        context.space().setSecondCopyPredicate(predicate);
    }

    @Override
    public List<PartitionUsage> listPartitionUsage() {
        return index.listPartitionUsage();
    }

    @Override
    public List<ClaimUsage> listClaimUsage() {
        return index.listClaimUsage();
    }

    @Override
    public List<ClaimUsage> listClaimUsage(int partition) {
        return index.listClaimUsage(partition);
    }

    @Override
    public List<LogPage.Entry> listDamagedCopies(long offset, int maxCount) {
        return index.listDamagedCopies(offset, maxCount);
    }

    @Override
    public List<Integer> listDamagedPartitions() {
        return index.listDamagedPartitions();
    }

    @Override
    public List<Integer> listLostPartitions() {
        return index.listLostPartitions();
    }

    @Override
    public void applyLossDeclarations(List<LostDigest> lostDigests) {
        // Sync may have fetched a new upload before this node's map had the declaration. A verification exempts it.
        declarations.applyDeclarations(lostDigests, digest -> verifier.verifyBlob(digest, _ -> {}));
    }

    @Override
    public boolean isDeclaredLost(Digest digest) {
        return declarations.isDeclaredLost(digest);
    }

    @Override
    public void discardDamagedCopy(Digest digest, Consumer<Boolean> callback) {
        if (!isDeclaredLost(digest)) {
            callback.accept(false);
            return;
        }
        rescanner.awaitPass(() -> verifier.verifyBlob(digest, state -> {
            boolean shouldRemove = state == CopyState.DAMAGED
                    && isDeclaredLost(digest)
                    && !index.isPinned(digest)
                    && !restorer.hasPendingContent(digest);
            if (shouldRemove) {
                index.discardCopy(digest);
                saveRemovals();
            }
            callback.accept(shouldRemove);
        }));
    }

    @Override
    public void setScrubRate(long bytesPerSecond) {
        scrubber.setRate(bytesPerSecond);
    }

    @Override
    public void setScrubMaxAge(long maxAgeNanos, long maxBytesPerSecond) {
        scrubber.setMaxAge(maxAgeNanos, maxBytesPerSecond);
    }

    @Override
    public byte[] getRecoveredMetadata() {
        return recoveredMetadata;
    }

    @Override
    public void saveMetadata(byte[] metadata) {
        this.metadata = metadata;
        metadataVersion++;
        if (!context.tasks().isClosing()) {
            metadataSaver.requestSave();
        }
    }

    @Override
    public StoreStatus getStatus() {
        BlobIndex.Totals totals = index.computeTotals();
        return new StoreStatus(
                totals.blobCount(),
                totals.byteCount(),
                context.space().getFreeBytes(),
                context.space().getAllocatedAndReservedBytes(),
                reclaimer.computeReclaimableBytes(),
                totals.damagedCount(),
                index.getMemoryBytes(),
                indexLimitBytes,
                context.tasks().hasFailed(),
                getStallNanos());
    }

    @Override
    public boolean isDiskHealthy(long maxStallNanos) {
        return !context.tasks().hasFailed() && getStallNanos() < maxStallNanos;
    }

    private long getStallNanos() {
        return Math.max(context.tasks().getStallNanos(), readWatchdog.getStallNanos());
    }

    @Override
    public StoreActivity getActivity() {
        return new StoreActivity(index.getAddedBytes(), index.getAddedDiskBytes(), scrubber.computeProgress());
    }

    private void checkWrite(long size, long maxSize) {
        if (!isActive) {
            throw new IllegalStateException("the store is not activated");
        }
        if (size < 0 || size > maxSize) {
            throw new IllegalArgumentException("size=%d is not between 0 and %d".formatted(size, maxSize));
        }
    }

    private void saveRemovals() {
        reclaimer.collectGarbage();
        if (!checkpointSaver.isSaved(index.getRemovalVersion())) {
            saveCheckpoint();
        }
    }

    private void saveCheckpoint() {
        if (!context.tasks().isClosing()) {
            checkpointSaver.requestSave();
        }
    }

    private Supplier<byte[]> captureCheckpoint() {
        Scrubber.Position scrubPosition = scrubber.getPosition();
        Checkpoint checkpoint = index.createCheckpoint(
                scrubPosition.partition(),
                scrubPosition.sequence(),
                declarations.getAppliedEpoch(),
                declarations.captureSequences());
        int formatVersion = context.version().getNumber();
        return () -> checkpoint.encode(formatVersion);
    }

    private Supplier<byte[]> captureMetadata() {
        byte[] bytes = metadata;
        return () -> bytes;
    }

    private void scheduleMaintenance() {
        context.loop().schedule(MAINTENANCE_INTERVAL_NANOS, () -> {
            if (!context.tasks().isClosing()) {
                if (isActive) {
                    history.poll(scrubber.hasMaxAge());
                }
                scrubber.updateRate();
                checkpointSaver.requestSave();
                metadataSaver.requestSave();
                context.space().setIndexUsage((double) index.getMemoryBytes() / (double) indexLimitBytes);
                measureFreeSpace();
                indexTasks.startSweep();
                reclaimer.poll();
                rescanner.poll();
                if (!rescanner.hasWork()) {
                    reclaimer.releaseUnclaimedContent();
                }
                readWatchdog.checkProgress(MAINTENANCE_INTERVAL_NANOS);
                handles.closeIdleDescriptors();
                scheduleMaintenance();
            }
        });
    }

    /** Other programs, and other nodes, may share the file system. */
    private void measureFreeSpace() {
        if (isMeasuringSpace) {
            return;
        }
        isMeasuringSpace = true;
        context.tasks()
                .submit(
                        context.executors().background(),
                        () -> context.disk().getFreeBytes() + evictableBytes.getAsLong(),
                        freeBytes -> {
                            isMeasuringSpace = false;
                            context.space().setFileSystemFreeBytes(freeBytes);
                        },
                        context.tasks()::recordWriteFailure);
    }
}
