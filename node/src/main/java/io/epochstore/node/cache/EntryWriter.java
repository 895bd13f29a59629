package io.epochstore.node.cache;

import io.epochstore.client.Failed;
import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.EntryHeader;
import io.epochstore.core.message.EntryId;
import io.epochstore.core.message.EntryRequest.WriteEntryChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.WriteTargets;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one value to the replicas of its key, a chunk at a time. A replica that fails, or lags behind two others, is left out, and gets the entry
 * from {@link EntryHandoff}. The write succeeds if any replica has stored it, and {@link EntryInvalidation} succeeds.
 */
public final class EntryWriter {
    /** How long the other replicas are awaited once one has acknowledged a chunk. A second copy is awaited until gossip suspects its node. */
    static final long STRAGGLER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final Failed NO_REPLICA = new Failed(ErrorCode.UNAVAILABLE, "no replica of the key responds");

    private static final Failed LOOKUP_REFUSED =
            new Failed(ErrorCode.OVERLOADED, "too few replicas of the key have reported its last write");

    private final EntryClient client;
    private final long namespaceId;
    private final long minSize;
    private final boolean isTombstone;

    /** The first {@link #replicas}, except those that lack the space for the value. */
    private final Set<Endpoint> candidates;

    private EntryId id;
    private List<Endpoint> replicas;
    private long offset;

    EntryWriter(EntryClient client, long namespaceId, Digest key, long minSize, boolean isTombstone) {
        // The files of a namespace's entries have names that a node would not know after a rollback.
        ClusterMap map = client.placement().findMap();
        this.namespaceId = map != null && map.clusterVersion() >= 5 ? namespaceId : Namespace.DEFAULT_ID;
        this.client = client;
        this.minSize = minSize;
        this.isTombstone = isTombstone;
        id = new EntryId(
                key,
                client.loop().readWallClockMillis(),
                client.loop().getRandom().nextLong());
        replicas = listResponsiveReplicas();
        candidates = new HashSet<>(replicas);
    }

    /** Returns the refusal of a value of {@code size} bytes, or null. */
    public static @Nullable Failed findSizeExcess(long size) {
        return size <= EntryHeader.MAX_VALUE_BYTES
                ? null
                : new Failed(
                        ErrorCode.TOO_LARGE,
                        "size=%d exceeds the limit of %d bytes for a cache entry"
                                .formatted(size, EntryHeader.MAX_VALUE_BYTES));
    }

    /**
     * Sends the next chunk, which the caller must not modify afterwards. Every chunk but the last has {@link
     * EntryHeader#CHUNK_BYTES}, and only an empty value has an empty one. The next call follows a successful {@code callback}.
     */
    public void writeChunk(byte[] content, boolean isLast, Consumer<@Nullable Failed> callback) {
        Failed refusal = replicas.isEmpty() ? NO_REPLICA : findSizeExcess(offset + content.length);
        if (refusal != null) {
            callback.accept(refusal);
        } else if (offset == 0) {
            new EntryLookup(client, id.key(), false, lookup -> writeFirstChunk(lookup, content, isLast, callback))
                    .start();
        } else {
            new ChunkWrite(content, isLast, false, callback).start();
        }
    }

    /** Clocks differ, so the write takes a timestamp above every one that a reader could find. */
    private void writeFirstChunk(
            EntryLookup lookup, byte[] content, boolean isLast, Consumer<@Nullable Failed> callback) {
        if (lookup.isRefused()) {
            callback.accept(LOOKUP_REFUSED);
            return;
        }
        raiseTimestamp(lookup.getMaxTimestampMillis());
        new ChunkWrite(content, isLast, true, callback).start();
    }

    private List<Endpoint> listResponsiveReplicas() {
        return client.placement().listWriteTargets(id.key()).stream()
                .map(NodeInfo::endpoint)
                .toList();
    }

    private void raiseTimestamp(long earlierMillis) {
        id = new EntryId(id.key(), Math.max(id.timestampMillis(), earlierMillis + 1), id.nonce());
    }

    private final class ChunkWrite {
        private final byte[] content;
        private final boolean isLast;

        /** Whether the write may begin again above a newer timestamp. Only once, since other writers may do the same. */
        private final boolean mayRestart;

        private final Consumer<@Nullable Failed> callback;
        private final List<Endpoint> acknowledgers = new ArrayList<>();

        /** The backlogged replicas, which get the chunk only if the others give no quorum. */
        private final List<Endpoint> omittedReplicas = new ArrayList<>(replicas);

        /** The replicas whose answer is awaited without a straggler delay. See {@link WriteTargets#awaitsAll}. */
        private final List<Endpoint> awaitedReplicas = new ArrayList<>();

        private final List<Endpoint> pendingReplicas = new ArrayList<>();
        private final WriteEntryChunk request;
        private final long startNanos = client.loop().readNanos();
        private @Nullable EntryHeader newerWrite;
        private Failed failure = NO_REPLICA;
        private EventLoop.@Nullable Timer stragglerTimer;
        private boolean hasStragglerDelayElapsed;
        private boolean isFinished;

        ChunkWrite(byte[] content, boolean isLast, boolean mayRestart, Consumer<@Nullable Failed> callback) {
            this.content = content;
            this.isLast = isLast;
            this.mayRestart = mayRestart;
            this.callback = callback;
            var header = new EntryHeader(id, Math.max(minSize, offset + content.length), isTombstone, namespaceId);
            request = new WriteEntryChunk(header, 0, offset, isLast, new Payload(content));
        }

        void start() {
            sendChunk(WriteTargets.selectTargets(client.transport(), replicas, request.getLane()));
        }

        private void sendChunk(WriteTargets targets) {
            omittedReplicas.removeAll(targets.endpoints());
            pendingReplicas.addAll(targets.endpoints());
            if (targets.awaitsAll()) {
                awaitedReplicas.addAll(targets.endpoints());
            }
            targets.endpoints().forEach(this::sendRequest);
        }

        private void sendRequest(Endpoint replica) {
            client.transport()
                    .sendRequest(
                            replica,
                            request.getLane(),
                            request,
                            TIMEOUT_NANOS,
                            response -> handleResponse(replica, response));
        }

        private void handleResponse(Endpoint replica, Response response) {
            if (!(response instanceof Response.Failure)) {
                client.traffic()
                        .writes()
                        .recordRequest(content.length, client.loop().readNanos() - startNanos);
            }
            if (isFinished) {
                return;
            }
            if (response instanceof Response.Failure refusal
                    && refusal.code() == ErrorCode.OVERLOADED
                    && !hasQuorum()
                    && client.loop().readNanos() - startNanos < TIMEOUT_NANOS) {
                client.loop().schedule(RETRY_DELAY_NANOS, () -> retryRequest(replica, refusal));
                return;
            }
            pendingReplicas.remove(replica);
            awaitedReplicas.remove(replica);
            if (response instanceof Response.Failure refusal) {
                failure = new Failed(refusal.code(), refusal.message());
                if (refusal.code() == ErrorCode.NO_SPACE) {
                    candidates.remove(replica);
                }
            } else {
                acknowledgers.add(replica);
            }
            if (response instanceof Response.Entry entry
                    && (newerWrite == null || entry.header().isNewerThan(newerWrite.id()))) {
                newerWrite = entry.header();
            }
            advanceWrite();
        }

        private void retryRequest(Endpoint replica, Response.Failure refusal) {
            if (isFinished || hasQuorum()) {
                handleResponse(replica, refusal);
            } else {
                sendRequest(replica);
            }
        }

        private boolean hasQuorum() {
            return acknowledgers.size() >= ReplicaSet.WRITE_QUORUM;
        }

        private void advanceWrite() {
            if (!awaitedReplicas.isEmpty()) {
                return;
            }
            boolean isWaitOver = pendingReplicas.isEmpty() || hasStragglerDelayElapsed;
            if (hasQuorum() && (isLast || isWaitOver)) {
                finish();
            } else if (isWaitOver && !omittedReplicas.isEmpty()) {
                sendChunk(new WriteTargets(List.copyOf(omittedReplicas), true));
            } else if (isWaitOver && Collections.disjoint(pendingReplicas, listResponsiveReplicas())) {
                finish();
            } else if (!acknowledgers.isEmpty() && stragglerTimer == null) {
                stragglerTimer = client.loop().schedule(STRAGGLER_DELAY_NANOS, () -> {
                    stragglerTimer = null;
                    hasStragglerDelayElapsed = true;
                    advanceWrite();
                });
            }
        }

        private void finish() {
            if (stragglerTimer != null) {
                stragglerTimer.cancel();
            }
            isFinished = true;
            if (newerWrite != null && mayRestart) {
                // That write is concurrent, or a failure has hidden it from the lookup.
                raiseTimestamp(newerWrite.id().timestampMillis());
                new ChunkWrite(content, isLast, false, callback).start();
                return;
            }
            replicas = acknowledgers;
            offset += content.length;
            if (isLast && !acknowledgers.isEmpty()) {
                new EntryInvalidation(client, request.header(), acknowledgers, candidates, callback).start();
            } else {
                callback.accept(acknowledgers.isEmpty() ? failure : null);
            }
        }
    }
}
