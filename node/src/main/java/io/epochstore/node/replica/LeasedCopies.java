package io.epochstore.node.replica;

import io.epochstore.core.Digest;
import io.epochstore.core.LogPage;
import io.epochstore.core.LogPosition;
import io.epochstore.core.map.EpochLease;
import io.epochstore.node.membership.LeaseKeeper;
import io.epochstore.node.membership.LocalView;
import io.epochstore.node.membership.NodeContext;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Tells which copies the node already had while it held an epoch lease. Only those count as acknowledgments in an existence
 * check, which skips P9: a write that P9 refused is still stored, possibly after the node was declared lost and its set
 * settled. The older copies keep counting, so that saved blobs are found without the ledger's majority.
 */
final class LeasedCopies {
    /** Bounds the work for one digest. If more copies than this follow the recorded end, none of the partition counts. */
    private static final int MAX_UNLEASED_COPIES = 256;

    private final NodeContext context;
    private final LeaseKeeper lease;

    /** The partitions of which the node is a current member at {@link #epoch}, in ascending order. */
    private int[] partitions = {};

    /** For each of {@link #partitions}, an end of its log from before the lease expired. */
    private LogPosition[] logEnds = {};

    private long epoch;

    LeasedCopies(NodeContext context, LeaseKeeper lease) {
        this.context = context;
        this.lease = lease;
    }

    void start() {
        context.loop().scheduleRepeating(EpochLease.RENEWAL_INTERVAL_NANOS, this::recordLogEnds);
    }

    /** Whether the durable copy of {@code digest} is from before the last lease expired. */
    boolean containsCopy(Digest digest) {
        int partition = context.view().getMap().getPartition(digest);
        int index = Arrays.binarySearch(partitions, partition);
        if (index < 0) {
            return false;
        }
        LogPage unleased = context.store().readLog(partition, logEnds[index], MAX_UNLEASED_COPIES);
        return unleased.isAtEnd()
                && unleased.entries().stream().noneMatch(entry -> entry.digest().equals(digest));
    }

    private void recordLogEnds() {
        LocalView view = context.view();
        if (!view.hasPlacement() || !lease.hasLease()) {
            return;
        }
        if (view.getMapEpoch() != epoch) {
            epoch = view.getMapEpoch();
            partitions = IntStream.range(0, view.getMap().getPartitionCount())
                    .filter(view::isCurrentMember)
                    .toArray();
        }
        logEnds = Arrays.stream(partitions).mapToObj(context.store()::getLogEnd).toArray(LogPosition[]::new);
    }
}
