package io.epochstore.node.membership;

import io.epochstore.core.codec.DecodeException;
import io.epochstore.core.codec.VersionedCodec;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.message.LedgerMembership;
import io.epochstore.core.version.ProcessVersion;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a recent map and the ledger's membership on disk. After a restart they route reads and locate the ledger. Safety
 * never depends on them, because a starting node states no epoch until it has registered (P1).
 */
public final class ViewPersister {
    private static final Logger LOG = LoggerFactory.getLogger(ViewPersister.class);
    private static final VersionedCodec<StoredView> CODEC = new VersionedCodec<>("stored map", StoredView.class);
    private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A larger map is written less often, which bounds the bytes per second. */
    private static final int PARTITIONS_PER_INTERVAL = 2048;

    private record StoredView(ClusterMap map, LedgerMembership membership) {}

    private final NodeContext context;
    private final LedgerDirectory directory;
    private final ProcessVersion version;

    private @Nullable StoredView savedView;
    private long nextSaveNanos;
    private boolean isEncoding;

    public ViewPersister(NodeContext context, LedgerDirectory directory, ProcessVersion version) {
        this.context = context;
        this.directory = directory;
        this.version = version;
    }

    /** Adopts the stored view, and saves newer ones from now on. */
    public void start() {
        byte[] metadata = context.store().getRecoveredMetadata();
        if (metadata.length > 0) {
            restoreView(metadata);
        }
        nextSaveNanos = context.loop().readNanos();
        context.loop().scheduleRepeating(MIN_INTERVAL_NANOS, this::saveIfChanged);
        context.view().addListener(_ -> saveIfUrgent());
    }

    private void saveIfUrgent() {
        ClusterMap map = context.view().findLedgerMap();
        if (map != null && isSaveUrgent(map)) {
            saveIfChanged();
        }
    }

    /** A ledger's recovery finds the blobs of every node that a stored map lists, provided that it has a placement. */
    private boolean isSaveUrgent(ClusterMap map) {
        return savedView == null
                || map.hasPlacement() != savedView.map.hasPlacement()
                || (!map.nodes().isEmpty()
                        && savedView.map.findNode(map.nodes().getLast().id()) == null);
    }

    private void restoreView(byte[] metadata) {
        StoredView view;
        try {
            view = CODEC.decode(metadata);
        } catch (DecodeException e) {
            LOG.warn("ignoring the stored map: {}", e.getMessage());
            return;
        }
        savedView = view;
        directory.setMembership(view.membership);
        context.view().adoptStoredMap(view.map);
    }

    private void saveIfChanged() {
        ClusterMap map = context.view().findLedgerMap();
        long nowNanos = context.loop().readNanos();
        boolean isDue = nowNanos - nextSaveNanos >= 0;
        if (map == null
                || map.clusterVersion() > version.maxVersion()
                || isEncoding
                || (!isDue && !isSaveUrgent(map))) {
            return;
        }
        long intervalNanos = MIN_INTERVAL_NANOS * (map.assignments().size() / PARTITIONS_PER_INTERVAL);
        if (savedView != null
                && savedView.map.epoch() == map.epoch()
                && savedView.membership.equals(directory.getMembership())) {
            // A random phase, or after a quiet period all nodes would encode the next epoch at once.
            nextSaveNanos = nowNanos + context.loop().getRandom().nextLong(intervalNanos + 1);
            return;
        }
        StoredView view = new StoredView(map, directory.getMembership());
        savedView = view;
        nextSaveNanos = nowNanos + intervalNanos;
        isEncoding = true;
        context.loop().offload(() -> CODEC.encode(view, map.clusterVersion()), bytes -> {
            isEncoding = false;
            context.store().saveMetadata(bytes);
            saveIfUrgent();
        });
    }
}
