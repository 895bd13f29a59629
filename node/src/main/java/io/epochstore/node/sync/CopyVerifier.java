package io.epochstore.node.sync;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.LogPage;
import io.epochstore.node.membership.NodeContext;
import io.epochstore.store.BlobStore;
import io.epochstore.store.index.CopyState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Reads this node's copies from the disk and verifies them, at the rate of a throttle. Concurrent callers take turns. */
final class CopyVerifier {
    static final int MAX_BATCH_BYTES = 256 << 10;

    /** A smaller blob still costs a whole page and a system call. */
    private static final int MIN_CHARGED_BYTES = 4 << 10;

    private final BlobStore store;
    private final TransferScheduler scheduler;

    CopyVerifier(NodeContext context, RepairThrottle throttle) {
        this.store = context.store();
        this.scheduler = new TransferScheduler(context.loop(), throttle);
    }

    /**
     * Passes the entries that were not found intact to {@code callback}. Once {@code isCancelled} holds, those include all
     * that were not read yet.
     */
    void verifyCopies(
            List<LogPage.Entry> entries, BooleanSupplier isCancelled, Consumer<List<LogPage.Entry>> callback) {
        new Verification(entries.iterator(), isCancelled, callback).submitNextBatch();
    }

    private void submitReads(long byteCount, Consumer<TransferScheduler.Permit> action) {
        scheduler.submit(TransferKind.BACKFILL, () -> ReplicaSet.SIZE, byteCount, action);
    }

    /** A copy that is still damaged costs one chunk to confirm. The rest is charged only if it turns out intact. */
    private long getDeferredChargeBytes(LogPage.Entry entry) {
        return entry.size() > Limits.CHUNK_BYTES && store.getCopyState(entry.digest()) == CopyState.DAMAGED
                ? entry.size() - Limits.CHUNK_BYTES
                : 0;
    }

    private final class Verification {
        private final List<LogPage.Entry> unverified = new ArrayList<>();
        private final Iterator<LogPage.Entry> remaining;
        private final BooleanSupplier isCancelled;
        private final Consumer<List<LogPage.Entry>> callback;

        Verification(
                Iterator<LogPage.Entry> remaining,
                BooleanSupplier isCancelled,
                Consumer<List<LogPage.Entry>> callback) {
            this.remaining = remaining;
            this.isCancelled = isCancelled;
            this.callback = callback;
        }

        void submitNextBatch() {
            if (!remaining.hasNext() || isCancelled.getAsBoolean()) {
                remaining.forEachRemaining(unverified::add);
                callback.accept(unverified);
                return;
            }
            List<LogPage.Entry> batch = new ArrayList<>();
            long byteCount = 0;
            while (remaining.hasNext() && byteCount < MAX_BATCH_BYTES) {
                batch.add(remaining.next());
                byteCount +=
                        Math.max(batch.getLast().size() - getDeferredChargeBytes(batch.getLast()), MIN_CHARGED_BYTES);
            }
            submitReads(byteCount, permit -> verifyBatch(batch, permit::release));
        }

        private void verifyBatch(List<LogPage.Entry> batch, Runnable completion) {
            var countdown = new Countdown(() -> {
                completion.run();
                submitNextBatch();
            });
            // A page may list several claims of one blob.
            Map<Digest, List<LogPage.Entry>> entriesByDigest = batch.stream()
                    .collect(Collectors.groupingBy(LogPage.Entry::digest, LinkedHashMap::new, Collectors.toList()));
            Map<Digest, Long> deferredBytes = new HashMap<>();
            entriesByDigest.forEach((digest, entries) -> {
                countdown.increment();
                deferredBytes.put(digest, getDeferredChargeBytes(entries.getFirst()));
            });
            store.verifyBlobs(List.copyOf(entriesByDigest.keySet()), (digest, state) -> {
                long byteCount = deferredBytes.getOrDefault(digest, 0L);
                if (state != CopyState.DURABLE) {
                    unverified.addAll(entriesByDigest.getOrDefault(digest, List.of()));
                } else if (byteCount > 0) {
                    submitReads(byteCount, TransferScheduler.Permit::release);
                }
                countdown.decrement();
            });
            countdown.decrement();
        }
    }
}
