package io.epochstore.node.gateway;

import io.epochstore.core.Limits;

/**
 * How a gateway divides its node's share of the heap limit, which also bounds the JVM's direct memory.
 *
 * @param requestLoopBytes the memory budget of each loop that serves small requests
 * @param bulkLoopBytes that of each loop that serves large transfers
 * @param maxChunkCount the chunks that each bulk loop may be sending to replicas
 * @param cacheBytes the capacity of the cache of hot large blobs
 * @param smallCacheBytes that of each loop's cache of small blobs
 */
record GatewayLimits(
        int maxConnectionCount,
        long requestLoopBytes,
        int bulkLoopCount,
        long bulkLoopBytes,
        int maxChunkCount,
        long cacheBytes,
        long smallCacheBytes) {
    /** Covers the objects of a connection, with its TLS session. */
    private static final int HEAP_BYTES_PER_CONNECTION = 64 << 10;

    private static final int MIN_CONNECTION_LIMIT = 1024;

    /** The budget of which one client's share holds the largest JSON body. */
    private static final int MIN_BULK_LOOP_BYTES = 48 << 20;

    /** Two uploads to three replicas each, with some read-ahead. */
    private static final int MIN_CHUNK_COUNT = 14;

    static GatewayLimits computeLimits(long heapBytes, int threadCount) {
        long bulkBytes = Math.max(heapBytes / 8 * 3, MIN_BULK_LOOP_BYTES);
        int bulkLoopCount = Math.clamp(bulkBytes / MIN_BULK_LOOP_BYTES, 1, Math.max(2, threadCount));
        return new GatewayLimits(
                Math.clamp(heapBytes / HEAP_BYTES_PER_CONNECTION, MIN_CONNECTION_LIMIT, Integer.MAX_VALUE),
                heapBytes / 8 / threadCount,
                bulkLoopCount,
                bulkBytes / bulkLoopCount,
                Math.clamp(heapBytes / 12 / bulkLoopCount / Limits.CHUNK_BYTES, MIN_CHUNK_COUNT, Integer.MAX_VALUE),
                heapBytes / 8,
                heapBytes / 16 / (threadCount + bulkLoopCount));
    }
}
