package io.epochstore.node;

import io.epochstore.core.runtime.Endpoint;
import io.epochstore.node.membership.NodeContext;
import io.epochstore.node.membership.StopCause;
import io.epochstore.node.sync.SyncService;
import java.util.function.Consumer;

/**
 * Ends the process of a retired data directory, once it has handed its blobs over (P10). A running node that is retired
 * with an empty store has completed an ordinary retire, and runs on as a gateway until its operator stops it.
 */
final class Retirement {
    private static final String EXIT_MESSAGE =
            "the data directory belongs to a retired node, and has handed all its blobs"
                    + " over; erase it to join as a new node";

    private final SyncService sync;
    private final Endpoint endpoint;
    private final Consumer<StopCause> exitHandler;
    private boolean isHandled;

    Retirement(NodeContext context, SyncService sync, Endpoint endpoint, Consumer<StopCause> exitHandler) {
        this.sync = sync;
        this.endpoint = endpoint;
        this.exitHandler = exitHandler;
        context.view().addListener(map -> {
            if (context.view().isRetired() && !isHandled) {
                isHandled = true;
                context.store().awaitWrites(() -> {
                    if (context.store().getStatus().blobCount() > 0) {
                        startHandover(map.epoch());
                    }
                });
            }
        });
    }

    /** Hands the blobs over and exits. The ledger had retired the directory at {@code retiredEpoch}. */
    void startHandover(long retiredEpoch) {
        isHandled = true;
        sync.startHandover(
                endpoint, retiredEpoch, () -> exitHandler.accept(new StopCause(StopCause.Kind.RETIRED, EXIT_MESSAGE)));
    }
}
