package io.epochstore.node.cache.store;

/**
 * The gauges of an {@link EntryStore}.
 *
 * @param usedBytes the disk space of the entries, and of the values that are being received
 */
public record EntryUsage(int entryCount, long usedBytes, long limitBytes) {}
