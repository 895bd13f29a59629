package io.epochstore.node.cache;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.settings.Setting;
import io.epochstore.node.cache.store.EntryStore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Limits the entries to {@code cache_size}, and to half of the space that is free for blobs. The blob store counts the entries'
 * space as free, so it refuses no blob because of them. As it reserves or fills the other half, entries are evicted.
 */
public final class SpaceGovernor {
    static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** By then the blob store has measured its free space with all entries counted. */
    static final long MEASUREMENT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final EventLoop loop;
    private final EntryServer server;
    private final EntryStore store;
    private final LongSupplier blobFreeBytes;

    /** Negative until the first map. */
    private long settingBytes = -1;

    private boolean isFreeSpaceComplete;
    private boolean isReclaiming;

    public SpaceGovernor(EventLoop loop, EntryServer server, LongSupplier blobFreeBytes) {
        this.loop = loop;
        this.server = server;
        this.blobFreeBytes = blobFreeBytes;
        store = server.getStore();
    }

    public void start() {
        server.runOnDiskThread(
                store::loadEntries, () -> loop.schedule(MEASUREMENT_DELAY_NANOS, () -> isFreeSpaceComplete = true));
        loop.scheduleRepeating(INTERVAL_NANOS, this::enforceLimit);
        scheduleSave();
    }

    public void adoptMap(ClusterMap map) {
        if (map.clusterVersion() >= 5) {
            store.setQuotas(map.namespaces().listNamespaces().stream()
                    .filter(namespace -> namespace.quotaBytes() != 0)
                    .collect(Collectors.toMap(Namespace::id, Namespace::quotaBytes)));
        }
        long oldSettingBytes = settingBytes;
        settingBytes = map.settings().getValue(Setting.CACHE_SIZE);
        if (settingBytes != oldSettingBytes) {
            enforceLimit();
        }
    }

    private void scheduleSave() {
        loop.schedule(SAVE_INTERVAL_NANOS, () -> server.runOnDiskThread(store::saveEvictions, this::scheduleSave));
    }

    private void enforceLimit() {
        if (settingBytes < 0) {
            return;
        }
        long usedBytes = store.getUsage().usedBytes();
        long availableBytes = Math.max(blobFreeBytes.getAsLong() / 2, isFreeSpaceComplete ? 0 : usedBytes);
        store.setLimit(Math.min(settingBytes, availableBytes));
        if (isFreeSpaceComplete && usedBytes > 0 && !isReclaiming) {
            isReclaiming = true;
            server.runOnDiskThread(store::reclaimSpace, () -> isReclaiming = false);
        }
    }
}
