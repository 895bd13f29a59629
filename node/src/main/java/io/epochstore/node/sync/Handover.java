package io.epochstore.node.sync;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.node.membership.NodeContext;
import io.epochstore.store.StoreStatus;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Empties a retired node's data directory by P10. Its process follows the maps without being registered. */
final class Handover {
    private static final Logger LOG = LoggerFactory.getLogger(Handover.class);
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int POLLS_PER_LOG_MESSAGE = 40;

    /** Above the time that the deletion of one segment takes on a slow disk. */
    private static final long RECLAIM_STALL_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final NodeContext context;
    private final Releaser releaser;
    private final Endpoint endpoint;
    private final long retiredEpoch;
    private final Runnable completion;
    private int pollCount;

    Handover(NodeContext context, Releaser releaser, Endpoint endpoint, long retiredEpoch, Runnable completion) {
        this.context = context;
        this.releaser = releaser;
        this.endpoint = endpoint;
        this.retiredEpoch = retiredEpoch;
        this.completion = completion;
    }

    void start() {
        ClusterMap map = context.view().findMap();
        // The stored map may be from a time when this node was a member.
        if (map == null || map.epoch() < retiredEpoch) {
            context.loop().schedule(POLL_INTERVAL_NANOS, this::start);
            return;
        }
        if (context.store().getStatus().blobCount() > 0
                && context.store().listPartitionUsage().isEmpty()) {
            // A store that has lost its checkpoint lists no partition until it learns their number.
            activateStore();
        }
        releaser.releaseAllPartitions(endpoint);
        context.store().awaitWrites(this::checkProgress);
    }

    private void activateStore() {
        ClusterMap map = context.view().getMap();
        // The incarnation must be a real epoch: the next start reports it, and a higher one would stop the ledger.
        context.store().activate(map.epoch(), map.partitionBits());
    }

    /** Completes once the files of the released blobs are deleted, or the disk does not permit that. */
    private void awaitReclamation(long previousBytes, long lastProgressNanos) {
        StoreStatus status = context.store().getStatus();
        long nowNanos = context.loop().readNanos();
        long progressNanos = status.reclaimableBytes() == previousBytes ? lastProgressNanos : nowNanos;
        if (status.reclaimableBytes() == 0) {
            completion.run();
        } else if (status.hasFailed() || nowNanos - progressNanos >= RECLAIM_STALL_TIMEOUT_NANOS) {
            LOG.warn("cannot delete reclaimableBytes={} of blobs that were handed over", status.reclaimableBytes());
            completion.run();
        } else {
            context.loop()
                    .schedule(POLL_INTERVAL_NANOS, () -> awaitReclamation(status.reclaimableBytes(), progressNanos));
        }
    }

    private void checkProgress() {
        StoreStatus status = context.store().getStatus();
        if (status.blobCount() == 0) {
            if (!context.store().listLostPartitions().isEmpty()) {
                // Until its activation, such a store saves no checkpoint, and so deletes no file.
                activateStore();
            }
            awaitReclamation(status.reclaimableBytes(), context.loop().readNanos());
            return;
        }
        if (pollCount++ % POLLS_PER_LOG_MESSAGE == 0) {
            LOG.info(
                    "handing over blobCount={} (damagedCount={}); each needs a verified copy on all 3 current members",
                    status.blobCount(),
                    status.damagedBlobCount());
        }
        context.loop().schedule(POLL_INTERVAL_NANOS, this::checkProgress);
    }
}
