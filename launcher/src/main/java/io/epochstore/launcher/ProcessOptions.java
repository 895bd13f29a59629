package io.epochstore.launcher;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the processes of a local cluster run. Kept in the manifest, so that a restarted process runs as before.
 *
 * @param cpuList the CPUs of all processes, in the syntax of {@code taskset -c}
 * @param heapSize the maximum heap of each process, in the syntax of {@code -Xmx}
 * @param jvmOptions appended to the standard options; {@code {name}} stands for the process's name
 * @param nodeCapacityBytes the capacity of each storage node, by default that of the file system
 * @param nodesPerProcess the storage nodes in one JVM, which a signal affects together
 * @param firstGroupId if set, each process runs under its own group ID, by which {@link NetworkPartition} knows it
 * @param isAttached whether the processes stay in the session of the one that starts them
 */
public record ProcessOptions(
        @Nullable String cpuList,
        @Nullable String heapSize,
        List<String> jvmOptions,
        @Nullable Long nodeCapacityBytes,
        int nodesPerProcess,
        @Nullable Integer firstGroupId,
        boolean isAttached) {}
