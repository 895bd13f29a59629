package io.epochstore.node.sync;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.LogPage;
import io.epochstore.core.message.Response.Blob;
import io.epochstore.core.message.Response.Blobs;
import io.epochstore.core.message.SyncRequest.FetchBlobs;
import io.epochstore.store.WriteResult;
import io.epochstore.store.index.CopyState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Fetches small blobs of any partitions from one source in one message, verifies them and stores those that arrived. It takes further
 * blobs for as long as it is queued.
 */
final class BatchTransfer implements TransferScheduler.Transfer {
    static final int MAX_BLOBS = 256;
    static final int MAX_BYTES = 256 << 10;

    /** The blobs of one partition, and the result for their caller. */
    private static final class Part {
        final TransferRoute route;
        final Consumer<WriteResult> callback;
        WriteResult result = WriteResult.OK;

        Part(TransferRoute route, Consumer<WriteResult> callback) {
            this.route = route;
            this.callback = callback;
        }
    }

    private record Item(Part part, LogPage.Entry entry) {}

    private final List<Part> parts = new ArrayList<>();
    private final Map<Digest, Item> itemsByDigest = new LinkedHashMap<>();
    private final Consumer<BatchTransfer> startListener;
    private long byteCount;

    BatchTransfer(Consumer<BatchTransfer> startListener) {
        this.startListener = startListener;
    }

    boolean hasRoomFor(List<LogPage.Entry> entries, long maxBytes) {
        return itemsByDigest.size() + entries.size() <= MAX_BLOBS
                && byteCount + entries.stream().mapToLong(LogPage.Entry::size).sum() <= Math.min(MAX_BYTES, maxBytes)
                && entries.stream().noneMatch(entry -> itemsByDigest.containsKey(entry.digest()));
    }

    /** {@code callback} receives {@code OK} unless the local store refused one of {@code entries}. */
    void addEntries(TransferRoute route, List<LogPage.Entry> entries, Consumer<WriteResult> callback) {
        var part = new Part(route, callback);
        parts.add(part);
        for (LogPage.Entry entry : entries) {
            itemsByDigest.put(entry.digest(), new Item(part, entry));
            byteCount += entry.size();
        }
    }

    @Override
    public int computeRank() {
        return parts.stream().mapToInt(part -> part.route.computeRank()).min().orElseThrow();
    }

    @Override
    public long getByteCount() {
        return byteCount;
    }

    @Override
    public void start(TransferScheduler.Permit permit) {
        startListener.accept(this);
        TransferRoute route = parts.getFirst().route;
        var countdown = new Countdown(() -> {
            permit.release();
            parts.forEach(part -> part.callback.accept(part.result));
        });
        // A client's own copy may have arrived while the transfer was queued.
        List<Digest> digests = itemsByDigest.values().stream()
                .filter(BatchTransfer::isNeeded)
                .map(item -> item.entry.digest())
                .toList();
        if (digests.isEmpty()) {
            route.scheduler().refundBytes(byteCount);
            permit.recordArrival();
            route.context().store().awaitWrites(countdown::decrement);
            return;
        }
        List<TransferRoute> routes = parts.stream().map(part -> part.route).toList();
        TransferRoute.sendRequest(routes, new FetchBlobs(digests), response -> {
            permit.recordArrival();
            if (response instanceof Blobs(List<Blob> blobs) && isAnswerTo(digests, blobs)) {
                route.scheduler()
                        .refundBytes(byteCount
                                - blobs.stream()
                                        .mapToLong(blob -> blob.payload().getLength())
                                        .sum());
                blobs.forEach(blob -> blob.payload().retain());
                route.context().loop().offload(() -> listCorrupt(blobs), corrupt -> {
                    corrupt.forEach(blob -> route.reportDamage(blob.digest()));
                    storeBlobs(
                            blobs.stream()
                                    .filter(blob -> !corrupt.contains(blob))
                                    .toList(),
                            countdown);
                    blobs.forEach(blob -> blob.payload().release());
                });
            } else {
                countdown.decrement();
            }
        });
    }

    private static boolean isNeeded(Item item) {
        CopyState state = item.part.route.context().store().getCopyState(item.entry.digest());
        return item.part.route.isStorable(item.entry) && (state == CopyState.ABSENT || state == CopyState.DAMAGED);
    }

    private static boolean isAnswerTo(List<Digest> digests, List<Blob> blobs) {
        Set<Digest> expectedDigests = new HashSet<>(digests);
        return blobs.stream()
                .allMatch(blob ->
                        expectedDigests.remove(blob.digest()) && blob.payload().getLength() <= Limits.CHUNK_BYTES);
    }

    private static List<Blob> listCorrupt(List<Blob> blobs) {
        return blobs.stream()
                .filter(blob -> !Digest.compute(blob.payload()).equals(blob.digest()))
                .toList();
    }

    private void storeBlobs(List<Blob> blobs, Countdown countdown) {
        for (Blob blob : blobs) {
            Item item = Objects.requireNonNull(itemsByDigest.get(blob.digest()));
            LogPage.Entry entry = item.entry;
            TransferRoute route = item.part.route;
            if (!route.isStorable(entry)) {
                continue;
            }
            countdown.increment();
            route.context().store().appendBlob(blob.digest(), entry.claim(), blob.payload(), blobResult -> {
                if (blobResult == WriteResult.OK) {
                    route.context().syncedBlobs().renewDigest(blob.digest());
                    route.observer().recordStoredBytes(blob.payload().getLength());
                } else if (blobResult != WriteResult.ENDED) {
                    item.part.result = blobResult;
                }
                countdown.decrement();
            });
        }
        countdown.decrement();
    }
}
