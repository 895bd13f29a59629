package io.epochstore.node.sync;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.LogPage;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.node.NodeContext;
import io.epochstore.store.CopyState;
import io.epochstore.store.WriteResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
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
 * Copies blobs to this node from whichever peer has them. Several logs list the same blob, and it is fetched once.
 * Callers check the store afterwards: a fetch only tries.
 */
public final class BlobFetcher {
    private static final int MAX_BATCH_BLOBS = 256;
    private static final int MAX_BATCH_BYTES = 256 << 10;
    private static final int MAX_UNAVAILABLE_DIGESTS = 64;
    private static final long UNAVAILABLE_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** What transfers report to. */
    interface Observer {
        void recordStoredBytes(long byteCount);

        void recordSourceFailure(int sourceId);
    }

    private final NodeContext context;
    private final TransferScheduler scheduler;
    private final Predicate<Digest> isReceiving;
    private final Map<Digest, Job> jobsByDigest = new HashMap<>();
    private final Map<Digest, Long> unavailableSinceNanos = new LinkedHashMap<>();
    private final SourcePenalties penalties;
    private long movedBytes;

    public BlobFetcher(NodeContext context, RepairThrottle throttle, Predicate<Digest> isReceiving) {
        this.context = context;
        this.scheduler = new TransferScheduler(context.loop(), throttle, this::countLiveCopies);
        this.isReceiving = isReceiving;
        this.penalties = new SourcePenalties(context.loop());
        context.view().addListener(map -> {
            scheduler.refreshPriorities();
            penalties.retainNodes(map);
        });
    }

    /** Returns the bytes fetched for backfill and repair. */
    public long getMovedBytes() {
        return movedBytes;
    }

    public void resetMovedBytes() {
        movedBytes = 0;
    }

    /** Returns blobs that every reachable holder recently failed to supply. */
    public List<Digest> listUnavailableDigests() {
        long nowNanos = context.loop().readNanos();
        unavailableSinceNanos
                .entrySet()
                .removeIf(entry -> nowNanos - entry.getValue() > UNAVAILABLE_EXPIRY_NANOS
                        || !isLacking(entry.getKey())
                        || isDeclaredLost(entry.getKey()));
        return List.copyOf(unavailableSinceNanos.keySet());
    }

    /**
     * Returns the entries of which this node has no durable, intact copy. A declared loss is no exception, since a client
     * may have written the blob again. It stops blocking sync once the sources have discarded their damaged copies.
     */
    List<LogPage.Entry> listLacking(List<LogPage.Entry> entries) {
        List<LogPage.Entry> lacking = new ArrayList<>();
        for (LogPage.Entry entry : entries) {
            if (isLacking(entry.digest())) {
                lacking.add(entry);
            }
        }
        return lacking;
    }

    private boolean isLacking(Digest digest) {
        return context.store().getCopyState(digest) != CopyState.DURABLE;
    }

    private boolean isDeclaredLost(Digest digest) {
        return context.view().getMap().lostDigests().stream()
                .anyMatch(lost -> lost.digest().equals(digest));
    }

    /**
     * Tries to store {@code entries} of one partition, and runs {@code callback} when no write of them is pending.
     *
     * @param firstSourceId the node to ask before the others that the partition names
     * @param isRepair whether the bytes count as moved, as opposed to third copies of new writes
     */
    void fetchBlobs(
            int partition, List<LogPage.Entry> entries, int firstSourceId, boolean isRepair, Runnable callback) {
        var countdown = new Countdown(() -> context.store().awaitWrites(callback));
        Set<Job> jobs = new LinkedHashSet<>();
        Job batch = null;
        for (LogPage.Entry entry : entries) {
            Job job = jobsByDigest.get(entry.digest());
            if (job == null) {
                boolean isLarge = entry.size() > Limits.CHUNK_BYTES;
                if (context.store().getCopyState(entry.digest()) == CopyState.PENDING
                        || (entry.size() > Limits.MAX_INLINE_BYTES && isReceiving.test(entry.digest()))) {
                    continue;
                }
                job = batch != null && batch.hasRoomFor(entry) ? batch : new Job(partition, firstSourceId, isRepair);
                job.addEntry(entry);
                batch = isLarge ? batch : job;
            }
            jobs.add(job);
        }
        for (Job job : jobs) {
            countdown.increment();
            job.callbacks.add(countdown::decrement);
            if (job.callbacks.size() == 1) {
                job.tryNextSource();
            }
        }
        countdown.decrement();
    }

    private int countLiveCopies(int partition) {
        ClusterMap map = context.view().getMap();
        return map.countLiveCopies(map.getAssignment(partition));
    }

    private boolean isDoubtful(NodeInfo source) {
        return source.health() != NodeHealth.UP
                || context.suspicion().isSuspected(source.id())
                || penalties.isPenalized(source.id());
    }

    /** A batch of small blobs, or one large blob, and the sources tried for it. */
    private final class Job implements Observer {
        final List<Runnable> callbacks = new ArrayList<>(2);
        private final List<LogPage.Entry> entries = new ArrayList<>();
        private final Set<Integer> triedSourceIds = new HashSet<>();
        private final int partition;
        private final int firstSourceId;
        private final boolean isRepair;
        private long byteCount;
        private boolean hasInconclusiveSource;

        Job(int partition, int firstSourceId, boolean isRepair) {
            this.partition = partition;
            this.firstSourceId = firstSourceId;
            this.isRepair = isRepair;
        }

        boolean hasRoomFor(LogPage.Entry entry) {
            return entries.size() < MAX_BATCH_BLOBS && byteCount + entry.size() <= MAX_BATCH_BYTES;
        }

        void addEntry(LogPage.Entry entry) {
            entries.add(entry);
            byteCount += entry.size();
            jobsByDigest.put(entry.digest(), this);
        }

        @Override
        public void recordStoredBytes(long storedBytes) {
            movedBytes += isRepair ? storedBytes : 0;
        }

        @Override
        public void recordSourceFailure(int sourceId) {
            penalties.recordFailure(sourceId);
            NodeInfo source = context.view().getMap().findNode(sourceId);
            hasInconclusiveSource |= source != null && source.health() == NodeHealth.UP;
        }

        void tryNextSource() {
            List<LogPage.Entry> lacking = listLacking(entries);
            if (lacking.isEmpty() || !context.view().isNamedBy(partition)) {
                finish();
                return;
            }
            NodeInfo source = pickSource(context.view().getMap());
            if (source == null) {
                recordUnavailable(lacking);
                finish();
                return;
            }
            triedSourceIds.add(source.id());
            var route = new TransferRoute(context, scheduler, partition, source, this);
            Consumer<WriteResult> completion = result -> {
                if (result == WriteResult.OK || result == WriteResult.DIGEST_MISMATCH) {
                    tryNextSource();
                } else {
                    finish(); // The local disk is the obstacle, so another source would not help.
                }
            };
            if (byteCount > Limits.CHUNK_BYTES) {
                new LargeBlobTransfer(route, lacking.getFirst(), completion).start();
            } else {
                new BatchTransfer(route, lacking, completion).start();
            }
        }

        private @Nullable NodeInfo pickSource(ClusterMap map) {
            int selfId = context.view().getSelf().id();
            return Stream.concat(Stream.of(firstSourceId), map.getAssignment(partition).listNamedNodeIds().stream())
                    .filter(nodeId ->
                            nodeId != selfId && !triedSourceIds.contains(nodeId) && map.findNode(nodeId) != null)
                    .map(map::getNode)
                    .min(Comparator.comparing(BlobFetcher.this::isDoubtful))
                    .orElse(null);
        }

        private void recordUnavailable(List<LogPage.Entry> lacking) {
            for (LogPage.Entry entry : lacking) {
                boolean hasRoom = unavailableSinceNanos.size() < MAX_UNAVAILABLE_DIGESTS
                        || unavailableSinceNanos.containsKey(entry.digest());
                if (hasInconclusiveSource || context.store().getCopyState(entry.digest()) == CopyState.PENDING) {
                    continue;
                }
                if (isDeclaredLost(entry.digest())) {
                    context.store().discardDamagedCopy(entry.digest());
                } else if (hasRoom) {
                    unavailableSinceNanos.put(entry.digest(), context.loop().readNanos());
                }
            }
        }

        private void finish() {
            entries.forEach(entry -> jobsByDigest.remove(entry.digest()));
            context.loop().execute(() -> callbacks.forEach(Runnable::run));
        }
    }
}
