package io.epochstore.bench.load;

import io.epochstore.bench.blob.BlobCatalog;
import io.epochstore.bench.blob.BlobLog;
import io.epochstore.bench.check.CheckedClient;
import io.epochstore.bench.driver.BlobDriver;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One client of the store, with its own thread, map and connections.
 *
 * @param index unique among the instances of all generators
 * @param transport for asking storage nodes directly, whichever protocol {@code driver} speaks
 * @param acknowledgedBlobs the new blobs that this instance has written
 */
public record ClientInstance(
        int index,
        EventLoop loop,
        BlobDriver driver,
        Transport transport,
        BlobLog acknowledgedBlobs,
        AtomicLong nextSequence) {

    public ClientInstance(int index, EventLoop loop, BlobDriver driver, Transport transport) {
        this(index, loop, driver, transport, new BlobLog(), new AtomicLong());
    }

    /** Returns this client with another client's log, whose blobs a {@link BlobSet} then reads through this one. */
    public ClientInstance withAcknowledgedBlobs(BlobLog log) {
        return new ClientInstance(index, loop, driver, transport, log, nextSequence);
    }

    public CheckedClient createCheckedClient(BlobCatalog catalog) {
        return new CheckedClient(loop, driver, catalog);
    }

    /** Returns the ID of a blob that no instance has written. */
    public long allocateBlobId() {
        return BlobCatalog.createBlobId(index + 1, nextSequence.getAndIncrement());
    }

    /** Sums the counters of the instances' clients. */
    public static Map<String, Long> sumCounters(List<ClientInstance> instances) {
        Map<String, Long> counters = new TreeMap<>();
        for (ClientInstance instance : instances) {
            CompletableFuture.supplyAsync(instance.driver::getCounters, instance.loop)
                    .join()
                    .forEach((key, value) -> counters.merge(key, value, Long::sum));
        }
        return counters;
    }
}
