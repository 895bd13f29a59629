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

    List<Integer> listSuspectedNodeIds();
}
