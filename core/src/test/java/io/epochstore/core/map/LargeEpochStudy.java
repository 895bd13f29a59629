package io.epochstore.core.map;

import com.sun.management.ThreadMXBean;
import io.epochstore.core.codec.NestedValue;
import io.epochstore.core.message.MapHistory;
import io.epochstore.core.message.Response.MapUpdate;
import io.epochstore.core.settings.Settings;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;

/** Prints what the maintenance of 12 of 250 nodes costs each of 40 clients in one JVM. See {@code journal/large-epochs.md}. */
final class LargeEpochStudy {
    private static final int NODE_COUNT = 250;
    private static final int PARTITION_BITS = 14;
    private static final int CHANGE_COUNT = 2400;
    private static final int CLIENT_COUNT = 40;
    private static final int EPOCH_COUNT = 12;
    private static final long FIRST_EPOCH = 150;

    private final Random random = new Random(1);

    void main() {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        var snapshot = new MapUpdate(FIRST_EPOCH, ClusterMap.CODEC.encode(createMap()), List.of());
        long emptyHeapBytes = measureLiveBytes();
        List<MapHistory> histories = new ArrayList<>();
        for (long epoch = FIRST_EPOCH; epoch <= FIRST_EPOCH + EPOCH_COUNT; epoch++) {
            MapUpdate update = epoch == FIRST_EPOCH ? snapshot : createUpdate(epoch);
            long startNanos = threads.getCurrentThreadCpuTime();
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            for (int index = 0; index < CLIENT_COUNT; index++) {
                if (index == histories.size()) {
                    histories.add(new MapHistory());
                }
                if (!histories.get(index).applyUpdate(update)) {
                    throw new IllegalStateException("the update of epoch=%d was ignored".formatted(epoch));
                }
            }
            System.out.printf(
                    "epoch %d: %d us and %d KiB a client%n",
                    epoch,
                    (threads.getCurrentThreadCpuTime() - startNanos) / CLIENT_COUNT / 1000,
                    (threads.getCurrentThreadAllocatedBytes() - startBytes) / CLIENT_COUNT / 1024);
        }
        long collectionStartNanos = System.nanoTime();
        long liveBytes = measureLiveBytes() - emptyHeapBytes;
        System.out.printf(
                "%d KiB live a client; a collection takes %d ms%n",
                liveBytes / histories.size() / 1024, (System.nanoTime() - collectionStartNanos) / 1_000_000);
    }

    private static long measureLiveBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private ClusterMap createMap() {
        List<NodeInfo> nodes = IntStream.rangeClosed(1, NODE_COUNT)
                .mapToObj(id -> TestMaps.createNode(id, 1, 1, NodeHealth.UP))
                .toList();
        List<Assignment> assignments = IntStream.range(0, 1 << PARTITION_BITS)
                .mapToObj(_ -> createAssignment(FIRST_EPOCH, false))
                .toList();
        return new ClusterMap(
                new UUID(0, 0), FIRST_EPOCH, PARTITION_BITS, Settings.DEFAULTS, nodes, assignments, List.of());
    }

    private MapUpdate createUpdate(long epoch) {
        List<MapDelta.Change> changes = random.ints(0, 1 << PARTITION_BITS)
                .distinct()
                .limit(CHANGE_COUNT)
                .sorted()
                .mapToObj(partition -> new MapDelta.Change(partition, createAssignment(epoch, epoch % 2 == 1)))
                .toList();
        var delta = new MapDelta(epoch, List.of(), List.of(), changes, null, null, 0);
        return new MapUpdate(epoch, NestedValue.EMPTY, List.of(MapDelta.CODEC.encode(delta)));
    }

    private Assignment createAssignment(long epoch, boolean hasSubstitute) {
        List<Integer> nodeIds =
                random.ints(1, NODE_COUNT + 1).distinct().limit(4).boxed().toList();
        List<Integer> homeIds = nodeIds.subList(0, 3);
        List<SyncedEpoch> syncedEpochs =
                homeIds.stream().map(id -> new SyncedEpoch(id, epoch - 1)).toList();
        return hasSubstitute
                ? new Assignment(
                        ReplicaSet.create(nodeIds.subList(1, 4), epoch, 0),
                        List.of(ReplicaSet.create(homeIds, 15, epoch)),
                        syncedEpochs,
                        nodeIds.subList(3, 4),
                        15)
                : new Assignment(ReplicaSet.create(homeIds, 15, 0), List.of(), syncedEpochs, List.of(), 15);
    }
}
