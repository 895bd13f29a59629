package io.epochstore.node.service;

import io.epochstore.core.map.NamespaceTable;
import io.epochstore.node.replica.GatewayTraffic;
import java.util.function.Supplier;

/**
 * What the {@link BlobService}s of all loops of one node share.
 *
 * @param namespaces those of the newest map
 * @param hasTls whether the connections to other nodes have TLS
 */
public record SharedResources(
        SpoolDirectory spool,
        ChunkCache chunks,
        FingerprintTable fingerprints,
        DetachableWrites detachableWrites,
        Supplier<NamespaceTable> namespaces,
        GatewayTraffic traffic,
        boolean hasTls) {}
