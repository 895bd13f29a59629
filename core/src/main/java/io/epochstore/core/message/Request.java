package io.epochstore.core.message;

import io.epochstore.core.codec.Codec;
import io.epochstore.core.codec.Codecs;
import io.epochstore.core.codec.NestedValue;
import io.epochstore.core.codec.Since;
import io.epochstore.core.codec.Tag;
import io.epochstore.core.runtime.Endpoint;
import java.util.concurrent.TimeUnit;

/** A message to a storage node or a ledger member. Any request may be answered by a {@link Response.Failure}. */
public sealed interface Request
        permits BlobRequest,
                SyncRequest,
                LedgerRequest,
                EntryRequest,
                Request.GetMap,
                Request.Ping,
                Request.MemberCall,
                Request.GetInventory,
                Request.RaiseMark,
                Request.AnnounceMap,
                Request.GetLedgerAddresses,
                Request.PingPeer,
                Request.PaddedPing {
    Codec<Request> CODEC = Codecs.derive(Request.class);

    /**
     * Asks for the maps after {@code afterEpoch}. Answered by {@link Response.MapUpdate}. A ledger member holds the
     * request for up to {@code waitMillis} until it has a newer map; a storage node answers at once.
     */
    @Tag(1)
    record GetMap(long afterEpoch, int waitMillis) implements Request, Relayable {}

    /** Answered by {@link Response.Pong} if the storage node is registered and its disk works. */
    @Tag(2)
    record Ping() implements Request, Relayable {}

    /**
     * A call of one ledger member to another, in the ledger's own encoding. Served only on the Raft port, and answered
     * by {@link Response.MemberResult}.
     */
    @Tag(3)
    record MemberCall(NestedValue payload) implements Request {}

    /** Answered by {@link Response.Inventory}, also by a storage node that is not registered. For a ledger's recovery. */
    @Tag(4)
    record GetInventory() implements Request {}

    /** Answered by {@link Response.Mark} once the storage node's mark is durably at least {@code mark}. */
    @Tag(5)
    record RaiseMark(HighWaterMark mark) implements Request {}

    /** Tells a storage node that {@code source} has the map of {@code epoch}. Answered by {@link Response.Done}. */
    @Tag(6)
    record AnnounceMap(long epoch, Endpoint source) implements Request {}

    /** Asks a storage node for the members that it knows. Answered by {@link Response.LedgerAddresses}. */
    @Tag(45)
    @Since(3)
    record GetLedgerAddresses() implements Request {}

    /** Asks a storage node to send a {@link PaddedPing} to a peer's RPC port. Answered by {@link Response.PeerPinged}. */
    @Tag(7)
    record PingPeer(int nodeId) implements Request {
        public static final long PING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    }

    /** A {@link Ping} that also fails on a link that drops large packets. Answered by {@link Response.PaddedPong}. */
    @Tag(50)
    @Since(3)
    record PaddedPing(String padding) implements Request {
        /** Longer than a jumbo frame. */
        public static final String PADDING = " ".repeat(10_000);
    }
}
