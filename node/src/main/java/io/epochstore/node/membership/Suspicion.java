package io.epochstore.node.membership;

import java.util.List;

/** Which peers gossip suspects. Suspicion steers requests and informs the ledger, and decides nothing. */
public interface Suspicion {
    /** Suspects nobody. */
    Suspicion NONE = new Suspicion() {
        @Override
        public boolean isSuspected(int nodeId) {
            return false;
        }

        @Override
        public List<Integer> listSuspectedNodeIds() {
            return List.of();
        }
    };

    /** May be called from any thread. */
    boolean isSuspected(int nodeId);

    /** Whether an RPC to the peer will probably time out. A peer that has lost only UDP is suspected, but answers. */
    default boolean isRpcSuspected(int nodeId) {
        return isSuspected(nodeId);
    }

    List<Integer> listSuspectedNodeIds();
}
