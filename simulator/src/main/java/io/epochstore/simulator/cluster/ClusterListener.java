package io.epochstore.simulator.cluster;

import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Transition;
import java.util.List;

/** The events, other than messages, that can break an invariant. */
public interface ClusterListener {
    /** The ledger has committed {@code command} in the state {@code oldState}. */
    default void observeCommit(LedgerState oldState, Command command, Transition transition) {}

    default void observeAdoption(StorageMachine machine, ClusterMap map) {}

    /** The machine has deleted {@code digests}, which were all its copies of {@code partition}. */
    default void observeRelease(StorageMachine machine, int partition, List<Digest> digests) {}

    /**
     * The machine may have lost durable copies.
     *
     * @param isDetectable whether the ledger can tell, as it can from an empty directory and cannot from an old one
     */
    default void observeDiskLoss(StorageMachine machine, boolean isDetectable) {}
}
