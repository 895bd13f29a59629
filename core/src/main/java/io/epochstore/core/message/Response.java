package io.epochstore.core.message;

import io.epochstore.core.Digest;
import io.epochstore.core.ListedBlob;
import io.epochstore.core.Payload;
import io.epochstore.core.codec.Codec;
import io.epochstore.core.codec.Codecs;
import io.epochstore.core.codec.NestedValue;
import io.epochstore.core.codec.Since;
import io.epochstore.core.codec.Tag;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.version.ProcessVersion;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link Request}. An {@code epoch} is the responder's own, or 0 if it may not report one (P1). */
public sealed interface Response {
    Codec<Response> CODEC = Codecs.derive(Response.class);

    Done DONE = new Done();

    /** The request was refused, or did not get an answer. */
    @Tag(1)
    record Failure(ErrorCode code, long epoch, String message) implements Response {
        public Failure(ErrorCode code, String message) {
            this(code, 0, message);
        }
    }

    /** The request succeeded and has no result. */
    @Tag(2)
    record Done() implements Response {}

    /**
     * Brings a map up to {@code epoch}. {@link MapHistory} creates and applies it.
     *
     * @param snapshot an encoded map, or empty
     * @param deltas consecutive encoded deltas, the last of which is for {@code epoch}
     */
    @Tag(3)
    record MapUpdate(long epoch, NestedValue snapshot, List<NestedValue> deltas) implements Response {}

    /** The node serves in this incarnation. */
    @Tag(4)
    record Pong(long epoch, long incarnation) implements Response {}

    /** The result of a {@link Request.MemberCall}. */
    @Tag(5)
    record MemberResult(NestedValue payload) implements Response {}

    /**
     * The partitions of which the store {@code storeId} holds blobs, whether or not a map assigns them to the node.
     *
     * @param hasEpochLease whether the node still reaches the majority of a ledger
     * @param cutoffsByNamespaceId those of the store, which may be ahead of the node's stored map
     */
    @Tag(6)
    record Inventory(
            long epoch,
            UUID storeId,
            List<Integer> partitions,
            @Since(3) @Nullable ProcessVersion version,
            @Since(3) boolean hasEpochLease,
            @Since(5) NavigableMap<Long, Long> cutoffsByNamespaceId)
            implements Response {

        public Inventory(
                long epoch,
                UUID storeId,
                List<Integer> partitions,
                @Nullable ProcessVersion version,
                boolean hasEpochLease) {
            this(epoch, storeId, partitions, version, hasEpochLease, Collections.emptyNavigableMap());
        }
    }

    /** The RPC addresses of the ledger's members. Only a hint, since a storage node sends it. */
    @Tag(45)
    @Since(3)
    record LedgerAddresses(List<Endpoint> members) implements Response {}

    /**
     * The durable high-water mark of the store {@code storeId}, and the highest epoch that the node knows of.
     *
     * @param incarnation of the answering process; 0 until it has registered
     * @param startId of the process's latest request to register
     * @param exclusiveIncarnation an incarnation of which no other process can be running (P1), or 0
     */
    @Tag(7)
    record Mark(
            UUID storeId,
            HighWaterMark mark,
            long epoch,
            @Since(3) long incarnation,
            @Since(4) @Nullable UUID startId,
            @Since(4) long exclusiveIncarnation)
            implements Response {
        /** Creates the answer of a process that proves nothing about its predecessors. */
        public Mark(UUID storeId, HighWaterMark mark, long epoch, long incarnation) {
            this(storeId, mark, epoch, incarnation, null, 0);
        }

        /** Creates the answer of a process that has not registered. */
        public Mark(UUID storeId, HighWaterMark mark, long epoch) {
            this(storeId, mark, epoch, 0);
        }
    }

    /**
     * The result of a {@link Request.PingPeer}.
     *
     * @param failure how the ping failed, or null if the peer answered with a {@link Pong}
     * @param isLeaseLost the peer's {@link PaddedPong#isLeaseLost}, also if the sender does not report it as a failure
     */
    @Tag(8)
    record PeerPinged(@Nullable Failure failure, @Since(3) boolean isLeaseLost) implements Response {}

    /**
     * Bytes of a blob whose whole size is {@code size}.
     *
     * @param cacheCount above 0 if the blob is small and so hot that the client should send its next reads through that many
     *     other nodes, as a {@link BlobRequest.Relay}
     * @param storedChecksum the CRC32C that the bytes had when they were written, if the node has left their verification to
     *     the reader
     * @param isVerified whether the bytes have matched their tag or a SHA-256. Only a reader that {@linkplain
     *     BlobRequest.Read#trustsNode trusts the node} is told so
     */
    @Tag(10)
    record Content(
            long epoch,
            long size,
            @Since(2) int cacheCount,
            @Nullable Integer storedChecksum,
            @Since(4) boolean isVerified,
            Payload payload)
            implements Response, PayloadCarrier {
        public Content(long epoch, long size, int cacheCount, @Nullable Integer storedChecksum, Payload payload) {
            this(epoch, size, cacheCount, storedChecksum, false, payload);
        }

        public Content(long epoch, long size, @Nullable Integer storedChecksum, Payload payload) {
            this(epoch, size, 0, storedChecksum, payload);
        }

        public Content(long epoch, long size, Payload payload) {
            this(epoch, size, null, payload);
        }

        public Content(long epoch, long size, byte[] bytes) {
            this(epoch, size, new Payload(bytes));
        }

        public boolean isWholeBlob(Digest digest) {
            return size == payload.getLength() && Digest.compute(bytes()).equals(digest);
        }

        public byte[] bytes() {
            return payload.toArray();
        }

        @Override
        public void forEachPayload(Consumer<Payload> action) {
            action.accept(payload);
        }
    }

    /**
     * The node had no copy at {@code epoch}, which is at least the request's.
     *
     * @param hasLease true only from release 0.2.0, whose clients skip the ledger read of P6 if three members set it
     */
    @Tag(11)
    record Absent(long epoch, boolean hasLease) implements Response {
        public Absent(long epoch) {
            this(epoch, false);
        }
    }

    /** The node's copy is durable, and acknowledged in the request's {@code epoch}. */
    @Tag(12)
    record Stored(long epoch, boolean wasPresent) implements Response {}

    /**
     * One answer for each digest of the request, in order, all at {@code epoch}.
     *
     * @param hasLease as in {@link Absent}
     */
    @Tag(13)
    record Holdings(long epoch, List<Holding> holdings, boolean hasLease) implements Response {
        public Holdings(long epoch, List<Holding> holdings) {
            this(epoch, holdings, false);
        }
    }

    /**
     * Claims that the node had at {@code epoch}, in ascending order of digest. The lack of one in their range counts as
     * {@link Absent} does. It says nothing unless {@code epoch} is the request's.
     *
     * @param isAtEnd whether the range extends to the end of the partition, and not only to the last of {@code blobs}
     */
    @Tag(23)
    @Since(4)
    record BlobList(long epoch, List<ListedBlob> blobs, boolean isAtEnd) implements Response {}

    /**
     * One holding and one size for each digest of the request, in order.
     *
     * @param holdings never {@link Holding#ACKNOWLEDGED}
     * @param sizes 0 for a blob of which the node has no durable or damaged copy
     */
    @Tag(24)
    @Since(4)
    record CopyStates(List<Holding> holdings, List<Long> sizes) implements Response {}

    /** No epoch above {@code epoch} was committed when the request arrived. */
    @Tag(14)
    record FreshEpoch(long epoch) implements Response {}

    /** Two members have acknowledged a forwarded write in {@code epoch}. */
    @Tag(15)
    record Saved(long epoch, boolean wasPresent) implements Response {}

    /**
     * The node has written an upload's bytes below {@code stagedOffset}, and invites those below {@code grantedOffset}.
     *
     * @param isShared whether any of the bytes came from another upload
     */
    @Tag(16)
    record UploadWindow(
            long stagedOffset, long grantedOffset, @Since(4) boolean isShared) implements Response {
        public UploadWindow(long stagedOffset, long grantedOffset) {
            this(stagedOffset, grantedOffset, false);
        }
    }

    /** The age of the oldest write that a gateway has lately reported, or 0. */
    @Tag(46)
    @Since(4)
    record WriteAge(int ageMillis) implements Response {}

    /** The blob has so many readers that {@code cacheCount} nodes should cache each of its chunks. */
    @Tag(40)
    record HotBlob(int cacheCount) implements Response {}

    /**
     * One page for each cursor of the request, in order.
     *
     * @param tailEpochs by partition, for each tail that was requested from its start: it lists the writes of this and later epochs. A
     *     tail without an entry proves nothing.
     */
    @Tag(20)
    record LogPages(
            long epoch,
            long incarnation,
            List<LogPage> pages,
            @Since(4) NavigableMap<Integer, Long> tailEpochs) implements Response {}

    /** The requested blobs of which the node has an intact copy, in request order. */
    @Tag(21)
    record Blobs(List<Blob> blobs) implements Response, PayloadCarrier {
        @Override
        public void forEachPayload(Consumer<Payload> action) {
            blobs.forEach(blob -> action.accept(blob.payload()));
        }
    }

    /** The work continues. The same request, sent again at once, waits for its result. */
    @Tag(22)
    record InProgress() implements Response {}

    /** A cache entry, with the chunk of its value that the request asks for, if any. */
    @Tag(60)
    @Since(EntryRequest.FIRST_VERSION)
    record Entry(EntryHeader header, Payload payload) implements Response, PayloadCarrier {
        @Override
        public void forEachPayload(Consumer<Payload> action) {
            action.accept(payload);
        }
    }

    /** The node has no such cache entry. Unlike {@link Absent}, this proves nothing. */
    @Tag(61)
    @Since(EntryRequest.FIRST_VERSION)
    record EntryMiss() implements Response {}

    /**
     * The offered cache entries that the node asks for.
     *
     * @param heldIds those that it has
     * @param supersededIds those of which it has a newer write, or may have evicted one
     */
    @Tag(62)
    @Since(EntryRequest.FIRST_VERSION)
    record MissingEntries(
            List<EntryId> ids,
            @Since(3) List<EntryId> heldIds,
            @Since(3) List<EntryId> supersededIds) implements Response {}

    /** A whole blob. */
    record Blob(Digest digest, Payload payload) {
        public byte[] content() {
            return payload.toArray();
        }
    }

    /**
     * The registration was committed in the epoch {@code incarnation}.
     *
     * @param supersededIncarnation the node's incarnation before that, or 0 if its name is new
     */
    @Tag(30)
    record Registered(UUID startId, int nodeId, long incarnation, long supersededIncarnation) implements Response {}

    /**
     * A member's answer to a heartbeat.
     *
     * @param repairBytesPerSecond the node's share of the repair budgets; meaningful only from the leader
     * @param wallClockMillis the member's time, with which the node checks its own before it accepts an earlier verification
     */
    @Tag(31)
    record HeartbeatAck(
            long epoch,
            boolean isLeader,
            long membershipVersion,
            long repairBytesPerSecond,
            @Since(4) long wallClockMillis)
            implements Response {}

    /**
     * A member's answer to a majority probe. The log indexes make a majority of these answers a linearizable read: every
     * committed entry is in the log of one of them, so an {@code appliedIndex} that reaches their highest {@code
     * lastLogIndex} comes with the newest epoch.
     *
     * @param memberName the name under which the responder is, or will be, in {@code membership}
     * @param epoch the epoch after {@code appliedIndex}; 0 until the member has caught up after its start, since its log
     *     may be from an old disk
     * @param minSpacingMicros the least time between two probes of one node
     * @param minWriteEpoch the higher of the sender's {@code lossEpoch} and the namespaces' fence, in the map of {@code epoch}
     * @param key authenticates the member's answers to the sender's datagram probes while its membership is {@code
     *     membership}; null if its map lacks the sender
     */
    @Tag(32)
    record ProbeAck(
            String memberName,
            LedgerMembership membership,
            long epoch,
            long appliedIndex,
            long lastLogIndex,
            int minSpacingMicros,
            long minWriteEpoch,
            @Since(2) @Nullable ProbeKey key)
            implements Response {}

    /**
     * What a ledger member knows of the storage nodes beyond the replicated state.
     *
     * @param epoch 0 until the member has caught up after its start
     * @param contactCount the nodes in service that send it heartbeats and answer its pings; 0 if it could not lead now
     */
    @Tag(38)
    @Since(3)
    record MemberView(long epoch, int contactCount, List<NodeAbsence> absences) implements Response {}

    /** The elapsed parts of a node's {@code repair_delay} and of its maintenance, each 0 if it does not apply. */
    record NodeAbsence(int nodeId, long downNanos, long maintenanceNanos) {}

    /**
     * A {@link Pong} with {@link Request.PaddedPing#PADDING}.
     *
     * @param isLeaseLost whether the node has failed to renew its epoch lease for {@code down_timeout}, or has none and
     *     is not {@code UP}
     */
    @Tag(50)
    @Since(3)
    record PaddedPong(String padding, boolean isLeaseLost) implements Response {}
}
