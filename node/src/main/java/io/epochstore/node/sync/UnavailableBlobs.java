package io.epochstore.node.sync;

import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.LostDigest;
import io.epochstore.node.NodeContext;
import io.epochstore.store.CopyState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * Handles the blobs that no reachable holder can supply. They are reported, so that an operator can declare their loss. Each
 * holder then discards its damaged copy, which unblocks the pullers of its log and lets it answer "absent".
 *
 * <p>A puller never skips a declared digest. A client may have saved the blob again, and only the holder's store knows
 * whether its copy is older than the declaration.
 */
final class UnavailableBlobs {
    private static final int MAX_DIGESTS = 64;
    private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** The time in which the holders apply a declaration. Until then their logs may still list the blob. */
    private static final long DECLARATION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final NodeContext context;
    private final Map<Digest, Long> failureNanosByDigest = new LinkedHashMap<>();
    private final Map<Digest, Long> declarationNanosByDigest = new HashMap<>();
    private final List<IntConsumer> discardListeners = new ArrayList<>();
    private long knownEpoch;

    UnavailableBlobs(NodeContext context) {
        this.context = context;
        context.view().addListener(this::applyDeclarations);
    }

    /** {@code listener} receives the partition of each discarded copy. */
    void addDiscardListener(IntConsumer listener) {
        discardListeners.add(listener);
    }

    private void applyDeclarations(ClusterMap map) {
        context.store().applyLossDeclarations(map.lostDigests());
        for (LostDigest declaration : map.lostDigests()) {
            if (declaration.epoch() > knownEpoch) {
                failureNanosByDigest.remove(declaration.digest());
                declarationNanosByDigest.put(
                        declaration.digest(), context.loop().readNanos());
            }
        }
        knownEpoch = map.epoch();
    }

    /** Records that every holder that is {@code UP} has answered a fetch, and none with an intact copy. */
    void recordFailedFetch(Digest digest, long fetchStartNanos) {
        Long declarationNanos = declarationNanosByDigest.get(digest);
        if (discardIfDeclaredLost(digest)
                || (declarationNanos != null && fetchStartNanos - declarationNanos < DECLARATION_DELAY_NANOS)) {
            return;
        }
        if (failureNanosByDigest.size() < MAX_DIGESTS || failureNanosByDigest.containsKey(digest)) {
            failureNanosByDigest.put(digest, context.loop().readNanos());
        }
    }

    /** Begins to discard this node's damaged copy if a declaration applies to it, and returns whether one does. */
    boolean discardIfDeclaredLost(Digest digest) {
        if (!context.store().isDeclaredLost(digest)) {
            return false;
        }
        int partition = context.view().getMap().getPartition(digest);
        context.store().discardDamagedCopy(digest, isDiscarded -> {
            if (isDiscarded) {
                discardListeners.forEach(listener -> listener.accept(partition));
            }
        });
        return true;
    }

    List<Digest> listDigests() {
        long nowNanos = context.loop().readNanos();
        declarationNanosByDigest.values().removeIf(nanos -> nowNanos - nanos > EXPIRY_NANOS);
        failureNanosByDigest
                .entrySet()
                .removeIf(entry -> nowNanos - entry.getValue() > EXPIRY_NANOS
                        || context.store().getCopyState(entry.getKey()) == CopyState.DURABLE);
        return List.copyOf(failureNanosByDigest.keySet());
    }
}
