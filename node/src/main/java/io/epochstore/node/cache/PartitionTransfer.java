package io.epochstore.node.cache;

import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.EntryId;
import io.epochstore.core.message.EntryRequest.Offer;
import io.epochstore.core.message.EntryRequest.OfferEntries;
import io.epochstore.core.message.EntryRequest.WriteEntryChunk;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Lane;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Offers the local entries of one partition to some nodes, a batch at a time, and sends each node those that it asks for. */
final class PartitionTransfer {
    private static final int BATCH_ENTRY_COUNT = 256;

    /** The pause after each chunk follows from this rate, which keeps a handoff from competing with clients. */
    private static final long MAX_BYTES_PER_SECOND = 16 << 20;

    /** The second copy of a newer entry may still be in transit. */
    private static final long MIN_SINGLE_COPY_IDLE_MILLIS = TimeUnit.NANOSECONDS.toMillis(EntryWriter.TIMEOUT_NANOS);

    private final EntryClient client;
    private final EntryServer server;
    private final ClusterMap map;
    private final int partition;
    private final int selfId;

    /** The nodes that have not failed. */
    private final List<NodeInfo> targets;

    /** Whether each batch is deleted once all nodes have it. */
    private boolean shouldDrop;

    private Consumer<List<NodeInfo>> callback = _ -> {};
    private List<Offer> batch = List.of();
    private long batchStartNanos;

    /** The entries of {@link #batch} that may be handed over. */
    private List<Offer> offers = List.of();

    private final Deque<NodeInfo> batchTargets = new ArrayDeque<>();

    /** What the first of {@link #batchTargets} has asked for. */
    private final Deque<Offer> unsentEntries = new ArrayDeque<>();

    PartitionTransfer(
            EntryClient client,
            EntryServer server,
            ClusterMap map,
            int partition,
            int selfId,
            List<NodeInfo> targets,
            boolean shouldDrop) {
        this.client = client;
        this.server = server;
        this.map = map;
        this.partition = partition;
        this.selfId = selfId;
        this.targets = new ArrayList<>(targets);
        this.shouldDrop = shouldDrop;
    }

    static EntryId createLowerBound(ClusterMap map, int partition) {
        return EntryId.createLowerBound(new Digest((long) partition << (Long.SIZE - map.partitionBits()), 0, 0, 0));
    }

    /** Ends with a call of {@code completionCallback}, which gets the nodes that have been offered every entry. */
    void start(Consumer<List<NodeInfo>> completionCallback) {
        callback = completionCallback;
        startBatch(createLowerBound(map, partition));
    }

    private void startBatch(EntryId afterId) {
        batchStartNanos = client.loop().readNanos();
        batch = server.getStore().listEntries(afterId, BATCH_ENTRY_COUNT).stream()
                .filter(offer -> map.getPartition(offer.header().id().key()) == partition)
                .toList();
        if (batch.isEmpty() || targets.isEmpty()) {
            callback.accept(targets);
        } else {
            new ReplacementCheck(client, selfId, batch, this::handleCheckResult).start();
        }
    }

    /** Deletes what may have been replaced, or it would be handed over once the nodes that know of that have left the set. */
    private void handleCheckResult(ReplacementCheck.@Nullable Result result) {
        if (result == null) {
            callback.accept(List.of());
            return;
        }
        offers = new ArrayList<>();
        List<WriteEntryChunk> tombstones = new ArrayList<>();
        for (Offer offer : batch) {
            if (!result.singleCopyIds().contains(offer.header().id())) {
                if (!result.unconfirmedIds().contains(offer.header().id())) {
                    offers.add(offer);
                }
            } else if (offer.idleMillis() >= MIN_SINGLE_COPY_IDLE_MILLIS) {
                // Its mere removal would expose the older values that other nodes may have.
                WriteEntryChunk tombstone = WriteEntryChunk.createTombstone(offer.header(), 1);
                tombstones.add(tombstone);
                offers.add(new Offer(tombstone.header(), offer.idleMillis()));
            }
        }
        shouldDrop &= result.isComplete();
        batchTargets.addAll(targets);
        Set<EntryId> removedIds = result.isComplete() ? result.unconfirmedIds() : Set.of();
        if (removedIds.isEmpty() && tombstones.isEmpty()) {
            offerBatch();
            return;
        }
        server.runOnDiskThread(
                () -> {
                    removedIds.forEach(server.getStore()::removeEntry);
                    tombstones.forEach(server.getStore()::handleRequest);
                },
                this::offerBatch);
    }

    private void offerBatch() {
        if (batchTargets.isEmpty()) {
            finishBatch();
            return;
        }
        client.transport()
                .sendRequest(
                        batchTargets.getFirst().endpoint(),
                        Lane.BULK,
                        new OfferEntries(offers),
                        EntryWriter.TIMEOUT_NANOS,
                        this::handleOfferResponse);
    }

    private void handleOfferResponse(Response response) {
        if (response instanceof Response.MissingEntries missing) {
            Set<EntryId> missingIds = Set.copyOf(missing.ids());
            offers.stream()
                    .filter(offer -> missingIds.contains(offer.header().id()))
                    .forEach(unsentEntries::add);
            sendNextEntry();
        } else {
            abandonTarget();
        }
    }

    private void sendNextEntry() {
        if (unsentEntries.isEmpty()) {
            batchTargets.removeFirst();
            offerBatch();
        } else {
            sendChunk(unsentEntries.removeFirst(), 0);
        }
    }

    private void sendChunk(Offer offer, long offset) {
        server.runOnDiskThread(() -> server.getStore().readChunk(offer.header().id(), offset), result -> {
            if (!(result instanceof Response.Entry entry)) {
                sendNextEntry();
                return;
            }
            long idleMillis = offer.idleMillis()
                    + TimeUnit.NANOSECONDS.toMillis(client.loop().readNanos() - batchStartNanos);
            var chunk = new WriteEntryChunk(
                    entry.header(), idleMillis, offset, entry.header().isLastChunk(offset), entry.payload());
            client.transport()
                    .sendRequest(
                            batchTargets.getFirst().endpoint(),
                            Lane.BULK,
                            chunk,
                            EntryWriter.TIMEOUT_NANOS,
                            response -> handleWriteResponse(offer, chunk, response));
        });
    }

    private void handleWriteResponse(Offer offer, WriteEntryChunk chunk, Response response) {
        if (response instanceof Response.Failure) {
            abandonTarget();
            return;
        }
        int length = chunk.payload().getLength();
        boolean isEntryComplete = chunk.isLast() || response instanceof Response.Entry;
        client.loop()
                .schedule(
                        TimeUnit.SECONDS.toNanos(length) / MAX_BYTES_PER_SECOND,
                        isEntryComplete ? this::sendNextEntry : () -> sendChunk(offer, chunk.offset() + length));
    }

    private void abandonTarget() {
        targets.remove(batchTargets.removeFirst());
        unsentEntries.clear();
        shouldDrop = false;
        offerBatch();
    }

    private void finishBatch() {
        List<Offer> finishedBatch = batch;
        Runnable nextStep = () -> startBatch(finishedBatch.getLast().header().id());
        if (shouldDrop) {
            server.runOnDiskThread(
                    () -> finishedBatch.forEach(offer ->
                            server.getStore().removeEntry(offer.header().id())),
                    nextStep);
        } else {
            nextStep.run();
        }
    }
}
