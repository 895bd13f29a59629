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
            // The incarnation must be a real epoch: the next start reports it, and a higher one would stop the ledger.
            context.store().activate(map.epoch(), map.partitionBits());
        }
        releaser.releaseAllPartitions(endpoint);
        context.store().awaitWrites(this::checkProgress);
    }

    private void checkProgress() {
        StoreStatus status = context.store().getStatus();
        if (status.blobCount() == 0) {
            completion.run();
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
