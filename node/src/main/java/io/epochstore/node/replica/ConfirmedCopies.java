package io.epochstore.node.replica;

import io.epochstore.core.Digest;
import io.epochstore.core.LogPage;
import io.epochstore.core.LogPosition;
import io.epochstore.core.map.EpochLease;
import io.epochstore.node.membership.LeaseKeeper;
import io.epochstore.node.membership.LocalView;
import io.epochstore.node.membership.NodeContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which copies have passed a majority check (P9): those of acknowledged writes, and all from before the last renewal of
 * the epoch lease. Without a lease, only they count as acknowledgments in an existence check. A write that P9 refused is still
 * stored, and must not become "saved" on a minority side whose nodes may have been declared lost.
 */
public final class ConfirmedCopies {
    /** Bounds the work for one digest. If more copies than this follow a checkpoint, it confirms none of the partition. */
    private static final int MAX_LATER_COPIES = 256;

    /** Bounds the memory while writes succeed without a lease. */
    private static final int MAX_ACKNOWLEDGED_DIGESTS = 1 << 16;

    /**
     * The state of the logs at one time.
     *
     * @param partitions those of which the node was a current member, in ascending order
     * @param logEnds the end of each partition's log
     * @param acknowledgedDigests the writes that were acknowledged between this checkpoint and the next
     */
    private record Checkpoint(
            long timeNanos, int[] partitions, LogPosition[] logEnds, LazyDigestSet acknowledgedDigests) {}

    private final NodeContext context;
    private final LeaseKeeper lease;

    /** Oldest first, and never empty. */
    private final List<Checkpoint> checkpoints = new ArrayList<>();

    private long partitionsEpoch;

    /** The empty set of a removed checkpoint, for the next one. */
    private @Nullable LazyDigestSet spareDigests;

    public ConfirmedCopies(NodeContext context, LeaseKeeper lease) {
        this.context = context;
        this.lease = lease;
        addCheckpoint(new int[0]);
    }

    void start() {
        context.loop().scheduleRepeating(EpochLease.RENEWAL_INTERVAL_NANOS, this::renewCheckpoints);
    }

    void recordAcknowledgment(Digest digest) {
        checkpoints.getLast().acknowledgedDigests.addDigest(digest);
    }

    /** Whether the durable copy of {@code digest} is confirmed. */
    boolean containsCopy(Digest digest) {
        removeSupersededCheckpoints();
        return checkpoints.stream().anyMatch(checkpoint -> checkpoint.acknowledgedDigests.containsDigest(digest))
                || precedesCheckpoint(digest, checkpoints.getFirst());
    }

    private boolean precedesCheckpoint(Digest digest, Checkpoint checkpoint) {
        int partition = context.view().getMap().getPartition(digest);
        int index = Arrays.binarySearch(checkpoint.partitions, partition);
        if (index < 0) {
            return false;
        }
        LogPage later = context.store().readLog(partition, checkpoint.logEnds[index], MAX_LATER_COPIES);
        return later.isAtEnd()
                && later.entries().stream().noneMatch(entry -> entry.digest().equals(digest));
    }

    /** Makes the first checkpoint the newest one that precedes a renewal. */
    private void removeSupersededCheckpoints() {
        while (checkpoints.size() > 1 && lease.wasRenewedAfter(checkpoints.get(1).timeNanos)) {
            spareDigests = checkpoints.removeFirst().acknowledgedDigests;
            spareDigests.clear();
        }
    }

    private void renewCheckpoints() {
        LocalView view = context.view();
        if (!view.hasPlacement() || !lease.hasLease()) {
            return;
        }
        removeSupersededCheckpoints();
        int[] partitions = checkpoints.getLast().partitions;
        if (view.getMapEpoch() != partitionsEpoch) {
            partitionsEpoch = view.getMapEpoch();
            partitions = IntStream.range(0, view.getMap().getPartitionCount())
                    .filter(view::isCurrentMember)
                    .toArray();
        }
        addCheckpoint(partitions);
    }

    private void addCheckpoint(int[] partitions) {
        LogPosition[] logEnds =
                Arrays.stream(partitions).mapToObj(context.store()::getLogEnd).toArray(LogPosition[]::new);
        LazyDigestSet digests = spareDigests != null ? spareDigests : new LazyDigestSet(MAX_ACKNOWLEDGED_DIGESTS);
        spareDigests = null;
        checkpoints.add(new Checkpoint(context.loop().readNanos(), partitions, logEnds, digests));
    }
}
