package io.epochstore.client;

import io.epochstore.client.routing.Peer;
import io.epochstore.client.routing.Route;
import io.epochstore.core.message.BlobRequest.GetFreshEpoch;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.FreshEpoch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** P6: one operation's linearizable reads of the ledger's epoch, which it shares with other operations. */
final class FreshEpochRead {
    private final ClientOperation operation;

    /** The nodes with an unanswered {@link GetFreshEpoch}. While the ledger elects a leader, repeating it would only add load. */
    private final List<Peer> pendingPeers = new ArrayList<>();

    private long freshEpoch;

    /** The index in the route from which the next node for a ledger read is searched. */
    private int nextPeerIndex;

    /** The route epoch for which the ledger has been asked since the last tick, or 0. */
    private long requestedEpoch;

    /** Whether a read that was sent for other operations is pending, and has been since the last tick. */
    private boolean awaitsSharedRead;

    /** {@code firstRead} was unsent when the operation began. */
    FreshEpochRead(ClientOperation operation, SharedEpochReads.Read firstRead) {
        this.operation = operation;
        operation.context.epochReads.recordMiss();
        Peer peer = firstRead.findPeer();
        Response response = firstRead.findResponse();
        if (response instanceof FreshEpoch(long epoch)) {
            recordEpoch(epoch);
        } else if (peer != null && response == null) {
            awaitsSharedRead = true;
            pendingPeers.add(peer);
            firstRead.addHandler(sharedResponse -> handleSharedResponse(peer, sharedResponse));
        }
    }

    /** Returns the highest result of a read that began after the operation did, or 0. */
    long getEpoch() {
        return freshEpoch;
    }

    /** Lets the next {@link #requestEpoch} repeat a read that has failed or is slow. */
    void permitRetry() {
        requestedEpoch = 0;
        awaitsSharedRead = false;
    }

    /** Asks the next node whose index {@code isEligible} accepts, unless the route's epoch is known to be committed or was asked for. */
    void requestEpoch(Route route, IntPredicate isEligible) {
        if (awaitsSharedRead || freshEpoch >= route.getEpoch() || requestedEpoch == route.getEpoch()) {
            return;
        }
        for (int step = 0; step < route.getPeerCount(); step++) {
            int index = (nextPeerIndex + step) % route.getPeerCount();
            Peer peer = route.getPeer(index);
            if (isEligible.test(index) && !pendingPeers.contains(peer)) {
                requestedEpoch = route.getEpoch();
                nextPeerIndex = index + 1;
                pendingPeers.add(peer);
                operation.context.epochReads.sendRead(peer, response -> handleResponse(peer, response));
                return;
            }
        }
    }

    /** The failure of a node outside the operation's route is not the operation's, which asks its own nodes at once. */
    private void handleSharedResponse(Peer peer, Response response) {
        awaitsSharedRead = false;
        if (response instanceof FreshEpoch) {
            handleResponse(peer, response);
            return;
        }
        pendingPeers.remove(peer);
        if (!operation.isFinished()) {
            operation.advance();
        }
    }

    private void recordEpoch(long epoch) {
        freshEpoch = Math.max(freshEpoch, epoch);
        if (epoch > operation.context.router.getEpoch()) {
            operation.awaitNewMap();
        }
    }

    private void handleResponse(Peer peer, Response response) {
        pendingPeers.remove(peer);
        if (operation.isFinished()) {
            return;
        }
        if (response instanceof FreshEpoch(long epoch)) {
            recordEpoch(epoch);
            operation.advance();
        } else {
            operation.recordFailure(ClientOperation.convertToFailure(response));
        }
    }
}
