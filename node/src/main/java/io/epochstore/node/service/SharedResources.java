package io.epochstore.node.service;

/** What the {@link BlobService}s of all loops of one node share. */
public record SharedResources(
        SpoolDirectory spool, ChunkCache chunks, FingerprintTable fingerprints, DetachableWrites detachableWrites) {}
