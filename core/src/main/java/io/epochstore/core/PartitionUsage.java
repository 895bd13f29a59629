package io.epochstore.core;

/** What one node stores of one partition. */
public record PartitionUsage(int partition, long blobCount, long byteCount) {}
