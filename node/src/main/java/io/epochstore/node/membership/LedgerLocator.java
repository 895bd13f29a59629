package io.epochstore.node.membership;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Asks random peers for the ledger's members while no majority answers, since all that this node knows may have been replaced. */
public final class LedgerLocator {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final NodeContext context;
    private final LedgerDirectory directory;
    private final MajorityCheck majorityCheck;

    public LedgerLocator(NodeContext context, LedgerDirectory directory, MajorityCheck majorityCheck) {
        this.context = context;
        this.directory = directory;
        this.majorityCheck = majorityCheck;
    }

    public void start() {
        context.loop().scheduleRepeating(INTERVAL_NANOS, this::askPeer);
    }

    private void askPeer() {
        ClusterMap map = context.view().findMap();
        List<Endpoint> peers = map != null && majorityCheck.isMajorityUnreachable() ? map.listEndpoints() : List.of();
        if (peers.isEmpty()) {
            return;
        }
        Endpoint peer = peers.get(context.loop().getRandom().nextInt(peers.size()));
        context.transport()
                .sendRequest(peer, Lane.INTERACTIVE, new Request.GetLedgerAddresses(), TIMEOUT_NANOS, response -> {
                    if (response instanceof Response.LedgerAddresses(List<Endpoint> members)) {
                        directory.setHints(members);
                    }
                });
    }
}
