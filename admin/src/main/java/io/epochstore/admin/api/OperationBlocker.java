package io.epochstore.admin.api;

import io.epochstore.core.Digest;
import java.util.List;

/**
 * One reason why an operation is refused or cannot progress.
 *
 * @param code a stable name for scripts; docs/placement.md lists them
 * @param nodes the names of the nodes that cause it
 * @param partitionCount how many partitions it concerns
 * @param partitions the first few of them
 */
public record OperationBlocker(
        String code,
        String message,
        List<String> nodes,
        int partitionCount,
        List<Integer> partitions,
        List<Digest> digests) {}
