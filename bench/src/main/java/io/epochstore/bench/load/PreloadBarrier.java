package io.epochstore.bench.load;

import io.epochstore.bench.BenchException;
import io.epochstore.bench.RunClock;
import io.epochstore.bench.blob.BlobCatalog;
import io.epochstore.bench.blob.BlobContent;
import io.epochstore.bench.blob.KnownBlob;
import io.epochstore.bench.check.CheckedClient;
import io.epochstore.bench.check.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Keeps a generator from reading the preload before every generator has written its share. After its share, each writes a
 * marker blob that the others can derive, so generators need no connection to each other.
 */
public final class PreloadBarrier {
    private static final long POLL_INTERVAL_MILLIS = 200;

    private final ClientInstance instance;
    private final BlobCatalog catalog;
    private final CheckedClient client;
    private final Share share;

    public PreloadBarrier(LoadContext context) {
        instance = context.instances().getFirst();
        catalog = context.catalog();
        client = instance.createCheckedClient(catalog);
        share = context.share();
    }

    /** Writes this generator's marker and waits for the others, or throws {@link BenchException} at the deadline. */
    public void waitForGenerators(RunClock clock, long deadlineNanos) throws InterruptedException {
        List<Integer> pendingIndexes =
                exchangeMarkers(IntStream.range(0, share.count()).boxed().toList());
        while (!pendingIndexes.isEmpty()) {
            if (clock.readNanos() > deadlineNanos) {
                throw new BenchException(
                        "the generators with --index %s had not finished the preload when the warm-up should have begun; start all %d, or choose a later --start-time",
                        pendingIndexes, share.count());
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
            pendingIndexes = exchangeMarkers(pendingIndexes);
        }
    }

    /** Writes the own marker and reads the others, and returns the generator indexes for which that failed. */
    private List<Integer> exchangeMarkers(List<Integer> generatorIndexes) {
        List<Integer> pendingIndexes = new ArrayList<>();
        ClosedLoop.waitForAll(List.of(ClosedLoop.startTasks(
                instance.loop(), generatorIndexes.iterator(), share.count(), (generatorIndex, onDone) -> {
                    BlobContent content = catalog.getMarkerContent(generatorIndex);
                    KnownBlob marker = new KnownBlob(content.computeDigest(), 0, 0);
                    Consumer<Verdict> handler = verdict -> {
                        if (!verdict.isOk()) {
                            pendingIndexes.add(generatorIndex);
                        }
                        onDone.run();
                    };
                    if (generatorIndex == share.index()) {
                        client.putBlob(marker, content, handler);
                    } else {
                        client.getBlob(marker, content, handler);
                    }
                })));
        return pendingIndexes.stream().sorted().toList();
    }
}
