package io.epochstore.launcher;

import io.epochstore.core.settings.Setting;
import io.epochstore.core.settings.Unit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The shape of a new local cluster. Each setter returns this object. */
public final class ClusterOptions {
    public static final int DEFAULT_PARTITION_COUNT = 1024;

    /** Far above the group IDs that systems assign. A process's port is added to it. */
    private static final int FIRST_GROUP_ID = 2_000_000_000;

    /** Catches a size without a unit, which counts bytes. */
    private static final long MIN_HEAP_BYTES = 16 << 20;

    int nodeCount = 6;
    int rackCount = 3;
    int ledgerCount = 3;
    int partitionCount = DEFAULT_PARTITION_COUNT;
    int basePort;
    boolean isTlsEnabled;
    final Map<String, String> settings = new LinkedHashMap<>();
    private final List<String> jvmOptions = new ArrayList<>();
    private @Nullable String cpuList;
    private boolean isAttached;
    private @Nullable String heapSize;
    private @Nullable Long nodeCapacityBytes;
    private int nodesPerProcess = 1;
    private boolean isPartitionable;

    public ClusterOptions setNodeCount(int count) {
        nodeCount = checkRange("node count", count, 3, 2000);
        return this;
    }

    public ClusterOptions setRackCount(int count) {
        rackCount = checkRange("rack count", count, 1, 2000);
        return this;
    }

    public ClusterOptions setLedgerCount(int count) {
        ledgerCount = checkRange("ledger member count", count, 1, 9);
        return this;
    }

    public ClusterOptions setPartitionCount(int count) {
        if (Integer.bitCount(checkRange("partition count", count, 2, 65_536)) != 1) {
            throw new IllegalArgumentException("partition count is %d, expected a power of two".formatted(count));
        }
        partitionCount = count;
        return this;
    }

    /** Sets the first port. With 0, the default, free ports are chosen and reserved until the cluster is closed. */
    public ClusterOptions setBasePort(int port) {
        basePort = checkRange("base port", port, 0, 65_000);
        return this;
    }

    /** Sets a cluster-wide setting, such as {@code down_timeout} to {@code 2s}. */
    public ClusterOptions putSetting(String key, String value) {
        Setting.parseKey(key).checkValue(value);
        settings.put(Setting.parseKey(key).getKey(), value);
        return this;
    }

    /** Confines all processes to these CPUs, in the syntax of {@code taskset -c}. */
    public ClusterOptions setCpuList(@Nullable String cpus) {
        cpuList = cpus;
        return this;
    }

    /**
     * Keeps the processes in this one's session. That makes them one scheduling group, as the systemd slice does, in which one
     * server's bulk threads yield to another's event loop; see {@code journal/bulk-transfers.md}. It is off by default, since
     * the processes then end with the terminal. Turn it on for a cluster that is measured and deleted.
     */
    public ClusterOptions setAttached(boolean newIsAttached) {
        isAttached = newIsAttached;
        return this;
    }

    /** Sets the maximum heap of each process, such as {@code 256MiB} or, as in {@code -Xmx}, {@code 256m}. */
    public ClusterOptions setHeapSize(@Nullable String size) {
        heapSize = size == null ? null : (parseHeapBytes(size) >> 10) + "k";
        return this;
    }

    /** Adds a JVM option to all processes. In it, <code>{name}</code> stands for the process's name. */
    public ClusterOptions addJvmOption(String option) {
        jvmOptions.add(option);
        return this;
    }

    public ClusterOptions setNodeCapacityBytes(long bytes) {
        nodeCapacityBytes = bytes;
        return this;
    }

    /** Runs this many storage nodes in each JVM, so that a machine holds more. A signal then affects all of them. */
    public ClusterOptions setNodesPerProcess(int count) {
        nodesPerProcess = checkRange("nodes per process", count, 1, 200);
        return this;
    }

    /** Generates credentials, and requires TLS and tokens on every port. */
    public ClusterOptions setTlsEnabled(boolean isEnabled) {
        isTlsEnabled = isEnabled;
        return this;
    }

    /** Permits {@link LocalCluster#partitionNetwork}, which requires {@link NetworkPartition#isSupported()}. */
    public ClusterOptions setPartitionable(boolean isEnabled) {
        isPartitionable = isEnabled;
        return this;
    }

    ProcessOptions toProcessOptions() {
        if (isPartitionable && nodesPerProcess > 1) {
            throw new IllegalArgumentException("a partitionable cluster needs one process for each node");
        }
        return new ProcessOptions(
                cpuList,
                heapSize,
                List.copyOf(jvmOptions),
                nodeCapacityBytes,
                nodesPerProcess,
                isPartitionable ? FIRST_GROUP_ID : null,
                isAttached);
    }

    private static long parseHeapBytes(String size) {
        String message = "heap size is '%s', expected at least %s, such as 384MiB or 384m"
                .formatted(size, Unit.BYTES.formatValue(MIN_HEAP_BYTES));
        long bytes;
        try {
            // The JVM's one-letter suffixes are binary units.
            bytes = Unit.BYTES.parseValue(size.strip().replaceFirst("(?i)[kmgt]$", "$0iB"));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(message, e);
        }
        if (bytes < MIN_HEAP_BYTES) {
            throw new IllegalArgumentException(message);
        }
        return bytes;
    }

    private static int checkRange(String name, int value, int min, int max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException("%s is %d, expected %d to %d".formatted(name, value, min, max));
        }
        return value;
    }
}
