package io.epochstore.bench.load;

import io.epochstore.bench.blob.BlobCatalog;
import io.epochstore.bench.blob.Preload;
import io.epochstore.bench.workload.Workload;
import java.util.List;

/**
 * What all client instances of one generator have in common.
 *
 * @param share the generator's part of the preload and of the rate
 * @param memoryBytes the limit for all operations in progress
 */
public record LoadContext(
        long seed,
        BlobCatalog catalog,
        Preload preload,
        List<ClientInstance> instances,
        Share share,
        long memoryBytes) {

    /** Hashes the preload of {@code workload}, and reserves a quarter of the heap for operations in progress. */
    public static LoadContext create(Workload workload, long salt, List<ClientInstance> instances, Share share) {
        BlobCatalog catalog = new BlobCatalog(workload.seed(), salt, workload.sizes());
        Preload preload = new Preload(catalog, workload.preloadBlobCount(), workload.getHotBlobCount());
        return new LoadContext(
                workload.seed(),
                catalog,
                preload,
                instances,
                share,
                Runtime.getRuntime().maxMemory() / 4);
    }

    public LoadContext withInstances(List<ClientInstance> newInstances) {
        return new LoadContext(seed, catalog, preload, newInstances, share, memoryBytes);
    }

    public LoadContext withMemoryBytes(long newMemoryBytes) {
        return new LoadContext(seed, catalog, preload, instances, share, newMemoryBytes);
    }
}
