package io.epochstore.node.sync;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.LogPage;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Lane;
import io.epochstore.node.membership.NodeContext;
import io.epochstore.store.BlobStore;
import io.epochstore.store.WriteResult;
import io.epochstore.store.index.CopyState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives this node the claims that its peers list, and fetches the content from whichever peer has it. Several logs and claims may
 * name the same blob, and it is fetched once.
 * Callers check the store afterwards: a fetch only tries.
 */
final class BlobFetcher {
    private static final long PING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** At the full budget. It limits the batches that join several partitions. */
    private static final int MIN_BATCHES_PER_SECOND = 4;

    /** What transfers report to. */
    interface Observer {
        void recordRequest(BlobSource source);

        void recordStoredBytes(long byteCount);

        void recordSourceFailure(BlobSource source);
    }

    /** The jobs that may share a {@link BatchTransfer}. */
    private record BatchKey(BlobSource source, TransferKind kind, int rank) {}

    private final NodeContext context;
    private final RepairThrottle throttle;
    private final TransferScheduler scheduler;
    private final Predicate<Digest> isReceiving;
    private final Map<Digest, Job> jobsByDigest = new HashMap<>();
    private final Map<BatchKey, BatchTransfer> openBatches = new HashMap<>();
    private final CopyVerifier verifier;
    private final UnavailableBlobs unavailableBlobs;
    private final SourcePenalties penalties;
    private final SpaceRefusals spaceRefusals;
    private long movedBytes;

    /** Set during an append of a claim without content. */
    private @Nullable Digest claimedDigest;

    BlobFetcher(
            NodeContext context,
            RepairThrottle throttle,
            CopyVerifier verifier,
            UnavailableBlobs unavailableBlobs,
            Predicate<Digest> isReceiving) {
        this.context = context;
        this.throttle = throttle;
        this.verifier = verifier;
        this.unavailableBlobs = unavailableBlobs;
        this.scheduler = new TransferScheduler(context.loop(), throttle);
        this.isReceiving = isReceiving;
        this.penalties = new SourcePenalties(context.loop());
        this.spaceRefusals = new SpaceRefusals(context);
        context.view().addListener(map -> {
            scheduler.refreshPriorities();
            penalties.retainNodes(map);
        });
        context.store().setSecondCopyPredicate(this::isFetchingSecondCopy);
    }

    /** Returns the bytes fetched for backfill and repair. */
    long getMovedBytes() {
        return movedBytes;
    }

    List<Integer> listSpacelessPartitions() {
        return spaceRefusals.listPartitions();
    }

    void resetMovedBytes() {
        movedBytes = 0;
    }

    /**
     * R4: whether {@code store} neither holds the claim of {@code entry}, nor has a cutoff that ends it. A declared loss is no exception,
     * since a client may have written the blob again. It stops blocking sync once the sources have discarded their damaged copies.
     */
    static boolean isLacking(BlobStore store, LogPage.Entry entry) {
        return store.getClaimState(entry.digest(), entry.claim()) != CopyState.DURABLE
                && !store.hasEnded(entry.digest(), entry.claim());
    }

    /** Returns the entries that this node {@linkplain #isLacking lacks}. */
    List<LogPage.Entry> listLacking(List<LogPage.Entry> entries) {
        List<LogPage.Entry> lacking = new ArrayList<>();
        for (LogPage.Entry entry : entries) {
            if (isLacking(context.store(), entry)) {
                lacking.add(entry);
            }
        }
        return lacking;
    }

    /**
     * Tries to store {@code entries} of one partition, and runs {@code callback} when no write of them is pending.
     *
     * @param firstSource the source to ask before the partition's assigned nodes and former holders, if any
     */
    void fetchBlobs(
            int partition,
            List<LogPage.Entry> entries,
            @Nullable BlobSource firstSource,
            TransferKind kind,
            Runnable callback) {
        // A job stores one claim with the content, so the other claims of that blob follow it.
        var countdown = new Countdown(() -> awaitPendingEntries(entries, () -> {
            if (appendClaims(partition, entries)) {
                context.store().awaitWrites(callback);
            } else {
                callback.run();
            }
        }));
        appendClaims(partition, entries);
        Set<Job> jobs = new LinkedHashSet<>();
        Job batch = null;
        for (LogPage.Entry entry : entries) {
            if (!isValidEntry(partition, entry)) {
                continue;
            }
            Job job = jobsByDigest.get(entry.digest());
            boolean isLarge = entry.size() > Limits.CHUNK_BYTES;
            // A third copy does not wait in the backfill's queue. That job then finds the blob present.
            if (job == null
                    || (job.kind == TransferKind.BACKFILL
                            && kind != TransferKind.BACKFILL
                            && !job.hasSentRequest
                            && !isLarge)) {
                CopyState state = context.store().getCopyState(entry.digest());
                if (state == CopyState.PENDING
                        || state == CopyState.DURABLE
                        || (entry.size() > Limits.MAX_INLINE_BYTES && isReceiving.test(entry.digest()))) {
                    continue;
                }
                job = batch != null && batch.hasRoomFor(entry) ? batch : new Job(partition, kind);
                job.addEntry(entry);
                batch = isLarge ? batch : job;
            }
            jobs.add(job);
        }
        for (Job job : jobs) {
            countdown.increment();
            job.callbacks.add(countdown::decrement);
            if (firstSource != null) {
                job.preferredSources.add(firstSource);
            }
            if (job.callbacks.size() == 1) {
                job.start();
            }
        }
        countdown.decrement();
    }

    /** Under load some write is always pending, and waiting for it would cost each page a further fsync. */
    private void awaitPendingEntries(List<LogPage.Entry> entries, Runnable callback) {
        if (entries.stream().anyMatch(entry -> isLacking(context.store(), entry))) {
            context.store().awaitWrites(callback);
        } else {
            callback.run();
        }
    }

    private void submitBatch(TransferRoute route, List<LogPage.Entry> entries, Consumer<WriteResult> callback) {
        var key = new BatchKey(route.source(), route.kind(), route.computeRank());
        BatchTransfer batch = openBatches.get(key);
        // A partition that becomes urgent waits for the batch under way, and takes all of its own batch along.
        if (batch != null && batch.hasRoomFor(entries, throttle.getBudgetBytesPerSecond() / MIN_BATCHES_PER_SECOND)) {
            batch.addEntries(route, entries, callback);
            return;
        }
        batch = new BatchTransfer(started -> openBatches.remove(key, started));
        batch.addEntries(route, entries, callback);
        openBatches.put(key, batch);
        scheduler.submit(route.kind(), batch);
    }

    /** Appends the lacking claims of the blobs that this node has a copy of, and returns whether there was one. */
    private boolean appendClaims(int partition, List<LogPage.Entry> entries) {
        BlobStore store = context.store();
        boolean hasAppended = false;
        for (LogPage.Entry entry : entries) {
            Digest digest = entry.digest();
            if (store.getCopyState(digest) == CopyState.DURABLE
                    && isLacking(store, entry)
                    && isValidEntry(partition, entry)
                    && context.view().isAssignedTo(partition)) {
                if (store.findClaim(digest, entry.claim().namespaceId()) == null) {
                    context.syncedBlobs().renewDigest(digest);
                }
                hasAppended = true;
                claimedDigest = digest;
                store.appendClaim(digest, entry.claim(), _ -> {});
                claimedDigest = null;
            }
        }
        return hasAppended;
    }

    /** Whether a true log of {@code partition} could list {@code entry}, which is from a peer. */
    boolean isValidEntry(int partition, LogPage.Entry entry) {
        return context.view().getMap().getPartition(entry.digest()) == partition
                && entry.size() >= 0
                && entry.size() <= Limits.MAX_BLOB_BYTES
                && entry.claim().namespaceId() >= 0
                && entry.claim().generation() >= entry.claim().namespaceId();
    }

    /** The ping takes the lane of small messages, and so waits in the network's queues as a client's request does. */
    private void measureRoundTrip(BlobSource source) {
        long startNanos = context.loop().readNanos();
        context.transport()
                .sendRequest(source.endpoint(), Lane.INTERACTIVE, new Request.Ping(), PING_TIMEOUT_NANOS, response -> {
                    if (response instanceof Response.Pong) {
                        throttle.recordRoundTrip(source.nodeId(), context.loop().readNanos() - startNanos);
                    }
                });
    }

    private int computeRank(int partition) {
        ClusterMap map = context.view().getMap();
        return SyncRank.computeRank(map, map.getAssignment(partition));
    }

    /**
     * A restarted member is no live copy until it has fetched every listed blob, even a write that it had refused for lack of space.
     * A member that is being backfilled would gain little from the store's reserve.
     */
    private boolean isFetchingSecondCopy(Digest digest) {
        if (!jobsByDigest.containsKey(digest) && !digest.equals(claimedDigest)) {
            return false;
        }
        int partition = context.view().getMap().getPartition(digest);
        return context.view().isCurrentMember(partition)
                && SyncRank.isUrgent(computeRank(partition))
                && context.view()
                        .getMap()
                        .getAssignment(partition)
                        .hasEverSynced(context.view().getSelf().id());
    }

    private boolean isLikelyToFail(BlobSource source) {
        return !source.isRetired()
                && (!PeerHealth.isResponsive(context, source.nodeId()) || penalties.isPenalized(source.nodeId()));
    }

    private boolean isRunning(BlobSource source) {
        NodeInfo node = context.view().getMap().findNode(source.nodeId());
        return source.isRetired() || (node != null && node.health() == NodeHealth.UP);
    }

    /** Small blobs of one partition, or one large blob, and the sources tried for it. */
    private final class Job implements Observer {
        final List<Runnable> callbacks = new ArrayList<>(2);
        final Set<BlobSource> preferredSources = new LinkedHashSet<>();
        private final List<LogPage.Entry> entries = new ArrayList<>();
        private final Set<BlobSource> triedSources = new HashSet<>();
        private final Set<BlobSource> failedSources = new HashSet<>();
        private final int partition;
        private final long startNanos = context.loop().readNanos();
        private final TransferKind kind;
        private long byteCount;
        private boolean hasSentRequest;

        Job(int partition, TransferKind kind) {
            this.partition = partition;
            this.kind = kind;
        }

        boolean hasRoomFor(LogPage.Entry entry) {
            return entries.size() < BatchTransfer.MAX_BLOBS && byteCount + entry.size() <= BatchTransfer.MAX_BYTES;
        }

        void addEntry(LogPage.Entry entry) {
            entries.add(entry);
            byteCount += entry.size();
            jobsByDigest.put(entry.digest(), this);
        }

        @Override
        public void recordRequest(BlobSource source) {
            hasSentRequest = true;
            if (kind == TransferKind.BACKFILL && throttle.startNetworkSample()) {
                measureRoundTrip(source);
            }
        }

        @Override
        public void recordStoredBytes(long storedBytes) {
            movedBytes += kind == TransferKind.BACKFILL ? storedBytes : 0;
        }

        @Override
        public void recordSourceFailure(BlobSource source) {
            penalties.recordFailure(source.nodeId());
            failedSources.add(source);
        }

        /** Verifies damaged copies again first. The error may have been transient, and the copy may be the last one. */
        void start() {
            List<LogPage.Entry> damaged = entries.stream()
                    .filter(entry -> context.store().getCopyState(entry.digest()) == CopyState.DAMAGED)
                    .toList();
            verifier.verifyCopies(damaged, () -> false, _ -> tryNextSource());
        }

        private void tryNextSource() {
            List<LogPage.Entry> lacking = listLacking(entries).stream()
                    .filter(entry -> context.store().getCopyState(entry.digest()) != CopyState.DURABLE
                            && TransferRoute.isStorable(context, partition, entry))
                    .toList();
            if (lacking.isEmpty()) {
                finish();
                return;
            }
            BlobSource source = pickSource(context.view().getMap());
            if (source == null) {
                recordUnavailable(lacking);
                finish();
                return;
            }
            triedSources.add(source);
            var route = new TransferRoute(context, scheduler, partition, kind, source, this);
            Consumer<WriteResult> completion = result -> {
                if (result == WriteResult.OK || result == WriteResult.DIGEST_MISMATCH || result == WriteResult.ENDED) {
                    tryNextSource();
                } else {
                    lacking.forEach(entry -> unavailableBlobs.clearFailure(entry.digest()));
                    if (result == WriteResult.NO_SPACE) {
                        listLacking(lacking).forEach(entry -> spaceRefusals.recordRefusal(partition, entry));
                    }
                    finish(); // The local write failed, so another source would not help.
                }
            };
            if (byteCount > Limits.CHUNK_BYTES) {
                new LargeBlobTransfer(route, lacking.getFirst(), completion).start();
            } else {
                submitBatch(route, lacking, completion);
            }
        }

        private @Nullable BlobSource pickSource(ClusterMap map) {
            int selfId = context.view().getSelf().id();
            return Stream.concat(preferredSources.stream(), BlobSource.listHolders(map, partition).stream())
                    .filter(source -> source.nodeId() != selfId && !triedSources.contains(source))
                    .min(Comparator.comparing(BlobFetcher.this::isLikelyToFail))
                    .orElse(null);
        }

        private void recordUnavailable(List<LogPage.Entry> lacking) {
            if (failedSources.stream().anyMatch(BlobFetcher.this::isRunning)) {
                return; // That source may have the blobs.
            }
            for (LogPage.Entry entry : lacking) {
                if (context.store().getCopyState(entry.digest()) != CopyState.PENDING) {
                    unavailableBlobs.recordFailedFetch(entry, startNanos);
                }
            }
        }

        private void finish() {
            entries.forEach(entry -> jobsByDigest.remove(entry.digest(), this));
            context.loop().execute(() -> callbacks.forEach(Runnable::run));
        }
    }
}
