package io.epochstore.core.map;

/** The node holds every blob that was, or ever will be, acknowledged in a set that ends at or before {@code epoch}. */
public record SyncedEpoch(int nodeId, long epoch) {}
