package io.epochstore.simulator.cluster;

import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.message.LogPage;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Operation;
import io.epochstore.ledger.state.Transition;
import java.util.List;
import java.util.function.Predicate;

/** The events, other than messages, that can break an invariant. */
public interface ClusterListener {
    /** The ledger has committed {@code command} in the state {@code oldState}. */
    default void observeCommit(LedgerState oldState, Command command, Transition transition) {}

    /** The commit that is reported next has accepted {@code operation}. */
    default void observeAcceptance(LedgerState oldState, Operation operation) {}

    /** A recovery has replaced the state {@code lost}. */
    default void observeRecovery(LedgerState lost, LedgerState recovered) {}

    default void observeAdoption(StorageMachine machine, ClusterMap map) {}

    /** The machine has released these claims of {@code partition}. */
    default void observeRelease(StorageMachine machine, int partition, List<LogPage.Entry> entries) {}

    /** The machine has deleted its damaged copy of {@code digest}. */
    default void observeDiscard(StorageMachine machine, Digest digest) {}

    /** The node's copies of the blobs that {@code isAffected} selects have become faulty. */
    default void observeCopyFault(String nodeName, Predicate<Digest> isAffected, CopyFault fault) {}
}
